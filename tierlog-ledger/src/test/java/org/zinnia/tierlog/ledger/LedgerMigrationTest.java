package org.zinnia.tierlog.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.execution.StateMachine;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.MemberChange;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/** The change from the legacy ledger to the settlement application. */
class LedgerMigrationTest {
  private static final int ACCOUNT_COUNT = 300;

  private final Random random = new Random(1);
  private final Genesis genesis = createLegacyGenesis();
  private final Configuration first = Configuration.createFirst(genesis);

  private static Genesis createLegacyGenesis() {
    Genesis latest = new LedgerCluster(ACCOUNT_COUNT, 1L << 47).getGenesis();
    return new Genesis(
        "test",
        latest.seed(),
        1,
        latest.parameters(),
        latest.members(),
        ProtocolVersion.APPLICATIONS - 1);
  }

  /** Adds member 4 and removes member 1, under the legacy version. */
  private Configuration replaceMember() {
    MemberChange added = new MemberChange(4, first.getMember(0));
    return first.applyProposal(
        new GovernanceProposal(1, 0, List.of(added), List.of(1), 1, first.parameters()));
  }

  /** Follows {@link #replaceMember}, and adds member 5. */
  private Configuration addMember(@Nullable Integer protocolVersion) {
    MemberChange added = new MemberChange(5, first.getMember(0));
    return replaceMember()
        .applyProposal(
            new GovernanceProposal(
                2, 0, List.of(added), List.of(), 1, first.parameters(), protocolVersion));
  }

  /** One transfer in four has a random byte. */
  private Bytes drawTransfer(int member) {
    byte[] bytes =
        new Transfer(
                new AccountId(member, random.nextInt(ACCOUNT_COUNT + 5)),
                new AccountId(random.nextInt(7), random.nextInt(ACCOUNT_COUNT + 5)),
                random.nextLong(1, 1L << 47),
                Bytes.encodeUtf8("attachment"),
                random.nextBoolean() ? Transfer.NO_EXPIRY : random.nextInt(10))
            .toBytes()
            .toArray();
    if (random.nextInt(4) == 0) {
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(-2, 4);
    }
    return Bytes.wrap(bytes);
  }

  private void checkEqualOutcomes(List<SettlementLedger> ledgers) {
    for (int member : List.of(0, 2, 3)) {
      List<Bytes> transfers = Stream.generate(() -> drawTransfer(member)).limit(2000).toList();
      Set<Bytes> outcomes = new HashSet<>();
      for (SettlementLedger ledger : ledgers) {
        ledger.beginBlock(2, 0, 0);
        outcomes.add(Bytes.wrap(ledger.executeInstructions(0, member, transfers)));
        ledger.endBlock();
      }
      assertThat(outcomes).hasSize(1);
    }
  }

  private static List<Long> readBalances(SettlementLedger ledger) {
    StateMachine.Snapshot snapshot = ledger.createSnapshot();
    return IntStream.range(0, 6 * ACCOUNT_COUNT)
        .mapToObj(number -> number / ACCOUNT_COUNT + ":" + number % ACCOUNT_COUNT)
        .map(account -> LedgerCluster.readProvenBalance(snapshot, account))
        .toList();
  }

  private SettlementLedger restoreCopy(SettlementLedger ledger, Configuration configuration) {
    StateMachine.Snapshot snapshot = ledger.createSnapshot();
    SettlementLedger copy = new SettlementLedger(genesis);
    snapshot.toChunks().forEach(copy.createChunkCheck(snapshot.getDigest(), configuration));
    copy.restoreSnapshot(snapshot.toChunks(), snapshot.getDigest(), configuration);
    return copy;
  }

  @Test
  void transfersHaveTheSameOutcomesAndBalancesWithAndWithoutTheMigration() {
    SettlementLedger legacy = new SettlementLedger(genesis);
    SettlementLedger migrated = new SettlementLedger(genesis);
    checkEqualOutcomes(List.of(legacy, migrated));
    legacy.applyConfiguration(replaceMember());
    migrated.applyConfiguration(replaceMember());
    SettlementLedger restoredBefore = restoreCopy(legacy, replaceMember());
    Configuration upgraded = addMember(ProtocolVersion.APPLICATIONS);

    legacy.applyConfiguration(addMember(null));
    migrated.applyConfiguration(upgraded);
    restoredBefore.applyConfiguration(upgraded);
    SettlementLedger restoredAfter = restoreCopy(migrated, upgraded);

    checkEqualOutcomes(List.of(legacy, migrated, restoredBefore, restoredAfter));
    assertThat(readBalances(migrated)).isEqualTo(readBalances(legacy));
    assertThat(migrated.createSnapshot().getDigest())
        .isEqualTo(restoredBefore.createSnapshot().getDigest())
        .isEqualTo(restoredAfter.createSnapshot().getDigest())
        .isNotEqualTo(legacy.createSnapshot().getDigest());
  }

  @Test
  void aLedgerInstructionIsMalformedUntilTheMigration() {
    SettlementLedger ledger = new SettlementLedger(genesis);
    List<Bytes> close = List.of(new LedgerInstruction.CloseAccount(new AccountId(0, 0)).toBytes());

    assertThat(ledger.executeInstructions(0, 0, close)).containsOnly(Outcome.MALFORMED.getCode());
    ledger.applyConfiguration(addMember(ProtocolVersion.APPLICATIONS));
    assertThat(ledger.executeInstructions(1, 0, close))
        .containsOnly(Outcome.ACCOUNT_NOT_EMPTY.getCode());
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(ints = ProtocolVersion.APPLICATIONS)
  void aDownloadCannotExceedTheRealState(@Nullable Integer protocolVersion) {
    SettlementLedger ledger = new SettlementLedger(genesis);
    Configuration configuration = addMember(protocolVersion);
    ledger.applyConfiguration(configuration);
    StateMachine.Snapshot snapshot = ledger.createSnapshot();
    Consumer<Bytes> check = ledger.createChunkCheck(snapshot.getDigest(), configuration);

    snapshot.toChunks().forEach(check);

    assertThatThrownBy(() -> check.accept(snapshot.toChunks().getFirst()))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
