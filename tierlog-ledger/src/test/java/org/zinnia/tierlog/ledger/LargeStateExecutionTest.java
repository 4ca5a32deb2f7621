package org.zinnia.tierlog.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.execution.CertifiedState;
import org.zinnia.tierlog.execution.LogExecutor;
import org.zinnia.tierlog.execution.StateMachine;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.state.StateProof;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** A state that is large enough for other threads to hash it and to write its snapshots. */
class LargeStateExecutionTest {
  private static final int ACCOUNT_COUNT = 160_000;
  private static final LedgerCluster CLUSTER = new LedgerCluster(ACCOUNT_COUNT, 10_000);

  private final Random random = new Random(1);
  private final ScriptedLog log = new ScriptedLog(CLUSTER.getEpoch(), new MemoryDisk());
  private final List<StateSummary> summaries = new ArrayList<>();
  private final LogExecutor executor = createExecutor(summaries);
  private long sequence;

  private LogExecutor createExecutor(List<StateSummary> listener) {
    return new LogExecutor(
        CLUSTER.getGenesis(),
        log.getStore(),
        log.getStore(),
        () -> new SettlementLedger(CLUSTER.getGenesis()),
        listener::add);
  }

  private Bytes drawTransfer() {
    return LedgerCluster.encodeTransfer(
        "0:" + random.nextInt(ACCOUNT_COUNT),
        random.nextInt(1, 4) + ":" + random.nextInt(ACCOUNT_COUNT),
        1);
  }

  private void executeBlocks(int blockCount, int transferCount) {
    for (int count = 0; count < blockCount; count++) {
      Bundle bundle =
          CLUSTER.signBundle(
              0,
              sequence,
              Stream.generate(this::drawTransfer).limit(transferCount).toArray(Bytes[]::new));
      sequence += transferCount;
      log.commitBlock(
          List.of(bundle),
          summaries.isEmpty() ? null : summaries.getLast(),
          /* hasCertificate= */ true);
      while (executor.executeNextBlock()) {}
    }
  }

  @Test
  void aBacklogGivesTheSameSummariesAndEachIsAtMostOneBlockLate() {
    executeBlocks(24, 1000);
    List<StateSummary> replayed = new ArrayList<>();
    LogExecutor replay = createExecutor(replayed);
    int lateCount = 0;

    for (long height = 1; replay.executeNextBlock(); height++) {
      long executedHeight = height;
      long dueCount =
          summaries.stream().filter(summary -> summary.block().height() <= executedHeight).count();
      assertThat(dueCount - replayed.size()).isBetween(0L, 1L);
      lateCount += (int) (dueCount - replayed.size());
    }

    assertThat(lateCount).isPositive();
    assertThat(replayed).isEqualTo(summaries);
    assertThat(replay.getCertifiedState().summary())
        .isEqualTo(executor.getCertifiedState().summary());
  }

  @Test
  void executionGoesOnWhileASnapshotIsWritten() {
    Deque<Runnable> writes = new ArrayDeque<>();
    executor.setSnapshotRunner(
        task -> {
          writes.add(task);
          return _ -> writes.isEmpty();
        });
    executeBlocks(530, 1);
    assertThat(writes).hasSize(1);

    // These blocks replace most of the leaves that the write has yet to read.
    executeBlocks(24, 1000);
    assertThat(executor.getCertifiedState().summary().block().height()).isGreaterThan(540);
    assertThat(log.getStore().getSnapshotHeight(0)).isZero();
    writes.remove().run();
    executeBlocks(1, 1);

    assertThat(writes).isEmpty();
    assertThat(log.getStore().getSnapshotHeight(0)).isEqualTo(512);
    List<StateSummary> resumed = new ArrayList<>();
    LogExecutor restarted = createExecutor(resumed);
    while (restarted.executeNextBlock()) {}
    assertThat(resumed)
        .isEqualTo(summaries.stream().filter(summary -> summary.block().height() >= 512).toList());
  }

  @Test
  void aCertifiedStateIsReadableExactlyWhileItIsRetained() {
    executeBlocks(8, 1000);
    CertifiedState retained = executor.retainCertifiedState();
    List<Bytes> chunks = List.copyOf(retained.serializer().get());

    executeBlocks(40, 1000);

    assertThat(retained.serializer().get()).isEqualTo(chunks);
    retained.release();
    assertThat(retained.tryRetain()).isFalse();
  }

  @Test
  void theActivationConvertsTheRowsAlikeAfterARestore() {
    Genesis latest = new LedgerCluster(1000, 10_000).getGenesis();
    Genesis genesis =
        new Genesis(
            "test",
            latest.seed(),
            1,
            latest.parameters(),
            latest.members(),
            ProtocolVersion.ROW_TREES - 1);
    Configuration first = Configuration.createFirst(genesis);
    Configuration upgraded =
        first.applyProposal(
            new GovernanceProposal(
                1, 0, List.of(), List.of(), 1, first.parameters(), ProtocolVersion.ROW_TREES));
    SettlementLedger ledger = new SettlementLedger(genesis);
    ledger.beginBlock(1, 0, 1);
    ledger.executeInstructions(0, 0, List.of(LedgerCluster.encodeTransfer("0:7", "3:999", 25)));
    ledger.endBlock();
    StateMachine.Snapshot before = ledger.createSnapshot();
    SettlementLedger restored = new SettlementLedger(genesis);
    restored.restoreSnapshot(before.toChunks(), before.getDigest(), first);

    for (SettlementLedger machine : List.of(ledger, restored)) {
      machine.beginBlock(2, 1, 1);
      machine.endBlock();
      machine.applyConfiguration(upgraded);
    }

    StateMachine.Snapshot after = ledger.createSnapshot();
    assertThat(after.getDigest()).isEqualTo(restored.createSnapshot().getDigest());
    assertThat(before.toChunks().getFirst().getByte(0)).isEqualTo((byte) StateProof.BRANCH_TAG);
    assertThat(after.toChunks().getFirst().getByte(0)).isEqualTo((byte) StateProof.TABLES_TAG);
    assertThat(after.getFeed(3)).isEqualTo(before.getFeed(3));
    for (StateMachine.Snapshot state : List.of(before, after)) {
      assertThat(
              Stream.of("0:7", "3:999", "3:998")
                  .map(account -> LedgerCluster.readProvenBalance(state, account)))
          .containsExactly(9975L, 10_025L, 10_000L);
    }
  }
}
