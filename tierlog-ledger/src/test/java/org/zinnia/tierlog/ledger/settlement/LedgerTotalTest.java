package org.zinnia.tierlog.ledger.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.Instruction;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.MemberInfo;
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

  @Test
  void limitsTheReservedLegsOfAllMembersUntilSomeAreReleased() {
    for (int index = 0; index < (1 << 21) / Leg.MAX_COUNT; index++) {
      assertThat(reserveLegs(index % 3, Leg.MAX_COUNT)).isEqualTo(Outcome.RESERVED);
    }

    assertThat(reserveLegs(3, 1)).isEqualTo(Outcome.LIMIT_EXCEEDED);
    assertThat(executeInstruction(0, new LedgerInstruction.VoidReservation(0)))
        .isEqualTo(Outcome.VOIDED);
    assertThat(reserveLegs(3, Leg.MAX_COUNT)).isEqualTo(Outcome.RESERVED);
    assertThat(reserveLegs(0, 1)).isEqualTo(Outcome.LIMIT_EXCEEDED);
  }

  @Test
  void limitsTheOpenedAccountsOfAllMembersIncludingClosedOnes() {
    MerkleState state = new MerkleState(runtime.createSnapshot());
    state.replaceValue(
        LedgerTables.TOTALS,
        LongCodec.encodeKey(LedgerTotal.OPENED_ACCOUNTS.key()),
        LongCodec.encodeValue((1 << 25) - 1));
    runtime = createRuntime(state.createSnapshot());
    AccountId account = new AccountId(0, 1);

    assertThat(executeInstruction(0, new LedgerInstruction.OpenAccount(account, EUR)))
        .isEqualTo(Outcome.OPENED);
    assertThat(executeInstruction(0, new LedgerInstruction.CloseAccount(account)))
        .isEqualTo(Outcome.CLOSED);
    assertThat(executeInstruction(1, new LedgerInstruction.OpenAccount(new AccountId(1, 1), EUR)))
        .isEqualTo(Outcome.LIMIT_EXCEEDED);
  }
}
