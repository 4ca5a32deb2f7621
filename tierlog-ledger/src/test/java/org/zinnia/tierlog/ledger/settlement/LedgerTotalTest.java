package org.zinnia.tierlog.ledger.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.Instruction;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.MemberInfo;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.LedgerTables;
import org.zinnia.tierlog.protocol.ledger.Leg;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.runtime.ApplicationRuntime;
import org.zinnia.tierlog.runtime.state.MerkleState;
import org.zinnia.tierlog.runtime.state.StateSnapshot;

/** Bug 493: the limits for each member let the state exceed the size of a snapshot. */
class LedgerTotalTest {
  private static final CurrencyCode EUR = CurrencyCode.parse("EUR");
  private static final Map<String, String> ATTRIBUTES =
      Map.of(MemberInfo.ACCOUNT_COUNT, "1", MemberInfo.OPENING_BALANCE, "9000000");
  private static final ApplicationConfiguration CONFIGURATION =
      new ApplicationConfiguration(
          Collections.nCopies(4, new MemberInfo("bank", true, List.of(), ATTRIBUTES)),
          Map.of("default_currency", "EUR", "max_reserved_legs_per_member", "1048576"));

  private ApplicationRuntime runtime = createRuntime(StateSnapshot.EMPTY);
  private long logSize;

  private static ApplicationRuntime createRuntime(StateSnapshot snapshot) {
    ApplicationRuntime created =
        new ApplicationRuntime(new SettlementFactory(), CONFIGURATION, snapshot, (_, _) -> {});
    created.applyConfiguration(CONFIGURATION);
    return created;
  }

  private Outcome executeInstruction(int member, LedgerInstruction instruction) {
    Instruction signed = new Instruction(logSize++, member, instruction.toBytes().asByteBuffer());
    return Outcome.fromCode(runtime.executeInstructions(List.of(signed))[0]);
  }

  private Outcome reserveLegs(int member, int legCount) {
    Leg leg = new Leg(new AccountId(member, 0), new AccountId(member, 0), 1, EUR);
    return executeInstruction(
        member,
        new LedgerInstruction.Reserve(Transfer.NO_EXPIRY, Collections.nCopies(legCount, leg)));
  }

  /** Bug 1133. */
  @Test
  void noMemberTakesTheReservedLegsOfAnother() {
    for (int member = 0; member < 4; member++) {
      int legCount = 0;
      while (reserveLegs(member, Leg.MAX_COUNT) == Outcome.RESERVED) {
        legCount += Leg.MAX_COUNT;
      }
      assertThat(legCount).isEqualTo((1 << 20) / 4);
    }
    assertThat(executeInstruction(0, new LedgerInstruction.VoidReservation(0)))
        .isEqualTo(Outcome.VOIDED);
    assertThat(reserveLegs(3, 1)).isEqualTo(Outcome.LIMIT_EXCEEDED);
    assertThat(reserveLegs(0, Leg.MAX_COUNT)).isEqualTo(Outcome.RESERVED);
  }

  /** Bug 1133. */
  @Test
  void anAccountThatIsAloneInItsPageIsChargedForThePage() {
    ApplicationConfiguration large =
        new ApplicationConfiguration(
            Collections.nCopies(1000, CONFIGURATION.members().getFirst()),
            Map.of("default_currency", "EUR", "max_accounts_per_member", "16777216"));
    runtime.applyConfiguration(large);
    int share = (1 << 24) / 1000;

    assertThat(openAccounts(0, 256)).isEqualTo(share / 32);
    assertThat(openAccounts(1, 1)).isBetween(share * 8 / 10, share);
  }

  /** Returns how many accounts {@code member} can open, {@code stride} indexes apart. */
  private int openAccounts(int member, int stride) {
    int count = 0;
    while (count < 60_000
        && executeInstruction(
                member,
                new LedgerInstruction.OpenAccount(new AccountId(member, (count + 1) * stride), EUR))
            == Outcome.OPENED) {
      count++;
    }
    return count;
  }

  @Test
  void theTotalOfReservedLegsLimitsANewMemberThatHasItsShareLeft() {
    for (int index = 0; index < (1 << 20) / Leg.MAX_COUNT; index++) {
      assertThat(reserveLegs(index % 4, Leg.MAX_COUNT)).isEqualTo(Outcome.RESERVED);
    }
    runtime.applyConfiguration(
        new ApplicationConfiguration(
            Collections.nCopies(5, CONFIGURATION.members().getFirst()), CONFIGURATION.settings()));

    assertThat(reserveLegs(4, 1)).isEqualTo(Outcome.LIMIT_EXCEEDED);
    assertThat(executeInstruction(0, new LedgerInstruction.VoidReservation(0)))
        .isEqualTo(Outcome.VOIDED);
    assertThat(reserveLegs(4, Leg.MAX_COUNT)).isEqualTo(Outcome.RESERVED);
    assertThat(reserveLegs(4, 1)).isEqualTo(Outcome.LIMIT_EXCEEDED);
  }

  @Test
  void limitsTheReservedLegsOfAllMembersUntilSomeAreReleased() {
    runtime.setProtocolVersion(4);
    for (int index = 0; index < (1 << 21) / Leg.MAX_COUNT; index++) {
      assertThat(reserveLegs(index % 3, Leg.MAX_COUNT)).isEqualTo(Outcome.RESERVED);
    }

    assertThat(reserveLegs(3, 1)).isEqualTo(Outcome.LIMIT_EXCEEDED);
    assertThat(executeInstruction(0, new LedgerInstruction.VoidReservation(0)))
        .isEqualTo(Outcome.VOIDED);
    assertThat(reserveLegs(3, Leg.MAX_COUNT)).isEqualTo(Outcome.RESERVED);
    assertThat(reserveLegs(0, 1)).isEqualTo(Outcome.LIMIT_EXCEEDED);
  }

  @ParameterizedTest
  @CsvSource({"4, 33554432", "5, 16777216"})
  void limitsTheOpenedAccountsOfAllMembersIncludingClosedOnes(int protocolVersion, int maxCount) {
    MerkleState state = runtime.createSnapshot().openState(ProtocolVersion.LATEST);
    state.replaceValue(
        LedgerTables.TOTALS,
        LongCodec.encodeKey(LedgerTotal.OPENED_ACCOUNTS.key()),
        LongCodec.encodeValue(maxCount - 1));
    runtime = createRuntime(state.createSnapshot());
    runtime.setProtocolVersion(protocolVersion);
    AccountId account = new AccountId(0, 1);

    assertThat(executeInstruction(0, new LedgerInstruction.OpenAccount(account, EUR)))
        .isEqualTo(Outcome.OPENED);
    assertThat(executeInstruction(0, new LedgerInstruction.CloseAccount(account)))
        .isEqualTo(Outcome.CLOSED);
    assertThat(executeInstruction(1, new LedgerInstruction.OpenAccount(new AccountId(1, 1), EUR)))
        .isEqualTo(Outcome.LIMIT_EXCEEDED);
  }
}
