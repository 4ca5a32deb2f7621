package org.zinnia.tierlog.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.ledger.LedgerCluster.encodeTransfer;
import static org.zinnia.tierlog.ledger.LedgerCluster.readProvenBalance;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.execution.BlockExecutor;
import org.zinnia.tierlog.execution.CertifiedState;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.BlockOutcomes;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.log.BlockCodes;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.proof.BlockOutcomesProof;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** Tests {@link BlockExecutor} with the real ledger on a real store. */
@ParameterizedClass
@ValueSource(ints = {ProtocolVersion.BLOCK_SUMMARIES - 1, ProtocolVersion.LATEST})
class LedgerExecutionTest {
  private static final Bytes PAYMENT = encodeTransfer("0:0", "1:0", 1);

  /** Passes the executor's snapshot interval, with the blocks that certify that state. */
  private static final int LONG_LOG_BLOCKS = 540;

  private final LedgerCluster cluster;

  /** The distance between two summaries, while blocks are small and certification keeps up. */
  private final int intervalBlocks;

  private MemoryDisk disk = new MemoryDisk();
  private final ScriptedLog log;
  private final List<StateSummary> summaries = new ArrayList<>();
  private BlockExecutor executor;

  LedgerExecutionTest(int protocolVersion) {
    cluster = new LedgerCluster(100, 10_000, ApplicationSpec.DEFAULT, protocolVersion);
    intervalBlocks =
        protocolVersion < ProtocolVersion.BLOCK_SUMMARIES ? StateSummary.INTERVAL_BLOCKS : 1;
    log = new ScriptedLog(cluster.getEpoch(), disk);
    executor = createExecutor();
  }

  private StateSummary getSummary(long height) {
    return summaries.stream()
        .filter(summary -> summary.block().height() == height)
        .findFirst()
        .orElseThrow();
  }

  private BlockExecutor createExecutor() {
    Genesis genesis = cluster.getGenesis();
    return new BlockExecutor(
        genesis, 0, log.getStore(), log.getStore(), new SettlementLedger(genesis), summaries::add);
  }

  private void executeAllBlocks() {
    while (executor.executeNextBlock()) {}
  }

  private void restartExecutor() {
    summaries.clear();
    executor = createExecutor();
  }

  /**
   * Commits and executes blocks that each order one payment and, optionally, certify the latest
   * state.
   */
  private void orderPayments(int blockCount, boolean certifies) {
    for (int i = 0; i < blockCount; i++) {
      Bundle bundle =
          cluster.signBundle(0, log.getStore().getNextSequence(new StreamId(0, 0)), PAYMENT);
      log.commitBlock(
          List.of(bundle), certifies && !summaries.isEmpty() ? summaries.getLast() : null, true);
      executeAllBlocks();
    }
  }

  private void certifyState(StateSummary summary, boolean hasCertificate) {
    log.commitBlock(List.of(), summary, hasCertificate);
    executeAllBlocks();
  }

  @Test
  void summaryIsReportedAtEveryIntervalEvenForEmptyBlocks() {
    IntStream.range(0, 9).forEach(_ -> log.commitBlock());

    executeAllBlocks();

    assertThat(summaries)
        .extracting(StateSummary::block)
        .isEqualTo(
            IntStream.rangeClosed(1, 9)
                .filter(height -> height % intervalBlocks == 0)
                .mapToObj(height -> log.getStore().readBlock(height).proposal().getRef())
                .toList());
    assertThat(executor.getCertifiedState()).isNull();
  }

  @Test
  void largeBlocksShareASummary() {
    Bytes[] payments = Collections.nCopies(1000, PAYMENT).toArray(Bytes[]::new);
    int bundleCount = intervalBlocks == 1 ? 4 : 1;
    for (int index = 0; index < 20; index++) {
      long sequence = (long) index * payments.length;
      List<Bundle> bundles =
          IntStream.range(0, bundleCount)
              .mapToObj(member -> cluster.signBundle(member, sequence, payments))
              .toList();
      log.commitBlock(bundles, summaries.isEmpty() ? null : summaries.getFirst(), true);
      executeAllBlocks();
    }
    orderPayments(8, false);

    assertThat(summaries)
        .map(summary -> summary.block().height())
        .isEqualTo(
            intervalBlocks == 1
                ? LongStream.rangeClosed(1, 28)
                    .filter(height -> height > 20 || height % 2 == 0)
                    .boxed()
                    .toList()
                : List.of(4L, 8L, 12L, 24L, 28L));
  }

  @Test
  void outcomesFollowLogIndexesAndOmitSkippedDuplicates() {
    Bytes unfunded = encodeTransfer("0:0", "1:0", 1_000_000);
    log.commitBlock(cluster.signBundle(0, 0, PAYMENT));
    log.commitBlock();
    log.commitBlock(
        cluster.signBundle(2, 0, PAYMENT, Bytes.EMPTY),
        cluster.signBundle(0, 0, PAYMENT, unfunded, PAYMENT));
    log.commitBlock();
    executeAllBlocks();
    certifyState(summaries.getLast(), true);

    BlockCodes outcomes = new BlockCodes(1, log.getStore().readOutcomes(3));
    assertThat(
            LongStream.range(1, 5)
                .mapToObj(new BlockOutcomes(outcomes.firstIndex(), outcomes.codes())::getOutcome))
        .containsExactly(
            Outcome.NOT_PAYER_MEMBER,
            Outcome.MALFORMED,
            Outcome.INSUFFICIENT_FUNDS,
            Outcome.SETTLED);
    assertThat(
            new BlockOutcomesProof(outcomes, log.getStore().proveOutcomes(3, 4))
                .computeOutcomeRoot())
        .isEqualTo(summaries.getLast().outcomeRoot());
    assertThat(readProvenBalance(executor.getCertifiedState().application(), "1:0"))
        .isEqualTo(10_002);
  }

  @Test
  void streamsDigestChangesWithTheCountersAlone() {
    orderPayments(4, false);
    IntStream.range(0, 4).forEach(_ -> log.commitBlock());
    orderPayments(4, false);

    assertThat(getSummary(8).streamsDigest())
        .isEqualTo(getSummary(4).streamsDigest())
        .isNotEqualTo(getSummary(12).streamsDigest());
  }

  @Test
  void certifiedStateIsTheOneThatTheCheckpointNamesAndNotTheLatest() {
    orderPayments(13, false);

    certifyState(getSummary(8), true);

    CertifiedState state = executor.getCertifiedState();
    assertThat(state.certificate().checkpoint().stateDigest())
        .isEqualTo(state.summary().computeDigest());
    assertThat(state.application().getDigest()).isEqualTo(state.summary().applicationDigest());
    assertThat(readProvenBalance(state.application(), "1:0")).isEqualTo(10_008);
  }

  /** Bug 41: the leader chooses which state is certified. */
  @Test
  void aStateIsServedHoweverManyUncertifiedOnesPrecedeIt() {
    orderPayments(64, false);
    IntStream.range(0, 64).forEach(_ -> log.commitBlock());
    executeAllBlocks();

    StateSummary latest = summaries.getLast();
    certifyState(latest, true);

    assertThat(executor.getCertifiedState()).extracting(CertifiedState::summary).isEqualTo(latest);
  }

  @Test
  void theLatestStateWithinTheLagLimitIsServedIfStatesDifferBy32Mib() {
    Genesis genesis = cluster.getGenesis();
    executor =
        new BlockExecutor(
            genesis,
            0,
            log.getStore(),
            log.getStore(),
            new ScaledStateMachine(new SettlementLedger(genesis), 32L << 20),
            summaries::add);
    orderPayments(60, false);
    StateSummary latest = summaries.getLast();
    certifyState(latest, true);

    assertThat(executor.getCertifiedState()).extracting(CertifiedState::summary).isEqualTo(latest);
  }

  @Test
  void stateIsExposedOnlyWithABlockThatHasItsOwnCertificate() {
    orderPayments(4, false);

    certifyState(summaries.getLast(), false);
    assertThat(executor.getCertifiedState()).isNull();

    orderPayments(1, false);
    assertThat(executor.getCertifiedState().certificate().checkpoint().height()).isEqualTo(6);
  }

  @Test
  void statesAreStillCertifiedWhenCertificationLagsBeyondTheRetainedSnapshots() {
    int lagIntervals = 20;
    orderPayments(lagIntervals * StateSummary.INTERVAL_BLOCKS, false);

    for (int i = 0; i < 3 * lagIntervals; i++) {
      certifyState(summaries.get(i), true);
      orderPayments(StateSummary.INTERVAL_BLOCKS - 1, false);
      CertifiedState state = executor.getCertifiedState();
      assertThat(summaries.indexOf(state.summary())).isBetween(i - lagIntervals, i);
    }
  }

  @Test
  void checkpointWithAnotherDigestStopsExecution() {
    orderPayments(40, false);
    StateSummary own = summaries.getLast();
    StateSummary other =
        new StateSummary(
            own.block(),
            own.logSize(),
            own.leafCount(),
            own.outcomeRoot(),
            own.streamsDigest(),
            Hash.ZERO);

    assertThatThrownBy(() -> certifyState(other, true))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContainingAll("diverged", "at height 40", own.computeDigest().toHex());
  }

  @Test
  void uncertifiedStateIsNeverStored() {
    orderPayments(LONG_LOG_BLOCKS, false);

    assertThat(log.getStore().readSnapshot(0)).isEmpty();
  }

  @Test
  void restartReportsTheSnapshotFirstAndThenTheReplayedSummaries() {
    orderPayments(LONG_LOG_BLOCKS, true);
    List<StateSummary> expected =
        summaries.stream().filter(summary -> summary.block().height() >= 512).toList();

    disk.killProcess();
    log.openStore(disk);
    int lostBlockCount = LONG_LOG_BLOCKS - (int) log.getStore().getCommittedHeight();
    restartExecutor();
    executeAllBlocks();
    orderPayments(lostBlockCount, true);

    assertThat(summaries).isEqualTo(expected);
  }

  /**
   * The counters are restored with the snapshot, so an old instruction cannot take effect twice.
   */
  @Test
  void instructionFromBeforeTheSnapshotIsNotExecutedAgain() {
    orderPayments(LONG_LOG_BLOCKS, true);
    log.getStore().sync();
    disk.cutPower(new Random(1));
    log.openStore(disk);
    restartExecutor();

    log.commitBlock(cluster.signBundle(0, 0, PAYMENT));
    log.commitBlock(cluster.signBundle(0, LONG_LOG_BLOCKS - 1, PAYMENT, PAYMENT));
    log.commitBlock();
    log.commitBlock();
    executeAllBlocks();
    certifyState(summaries.getLast(), true);

    assertThat(readProvenBalance(executor.getCertifiedState().application(), "1:0"))
        .isEqualTo(10_000 + LONG_LOG_BLOCKS + 1);
  }

  @Test
  void blockThatRepeatsASequenceStopsExecution() {
    Bundle bundle = cluster.signBundle(0, 0, PAYMENT);
    log.commitBlock(bundle, bundle);

    assertThatThrownBy(this::executeAllBlocks).hasMessageContaining("starts at sequence 0");
  }

  @Test
  void snapshotThatContradictsItsSummaryIsReplacedByReplay() {
    orderPayments(LONG_LOG_BLOCKS, true);
    List<StateSummary> expected = List.copyOf(summaries);
    List<Bytes> intact = List.copyOf(log.getStore().readSnapshot(0));
    // These bytes belong to a stream counter, the accumulator, the block hash, the log size and a
    // balance.
    int[][] chunksAndOffsets = {
      {0, intact.get(0).getLength() - 13}, {0, 160}, {0, 20}, {0, 48}, {1, 23}
    };

    for (int[] target : chunksAndOffsets) {
      List<Bytes> chunks = new ArrayList<>(intact);
      byte[] altered = chunks.get(target[0]).toArray();
      altered[target[1]]++;
      chunks.set(target[0], Bytes.wrap(altered));
      log.getStore().writeSnapshot(512, chunks);
      restartExecutor();
      executeAllBlocks();

      assertThat(summaries).as("chunk %d, offset %d", target[0], target[1]).isEqualTo(expected);
    }
  }

  /**
   * Execution trails ordering by the whole log, and loses power at each of its writes and syncs.
   */
  @Test
  void powerCutAtAnyWriteOfALaggingExecutorAppliesEachIndexOnce() {
    for (int i = 0; i < LONG_LOG_BLOCKS / 20; i++) {
      orderPayments(1, true);
      IntStream.range(0, 19)
          .forEach(_ -> certifyState(summaries.isEmpty() ? null : summaries.getLast(), true));
    }
    StateSummary expected = summaries.getLast();
    log.getStore().sync();
    disk.cutPower(new Random(0));
    disk.deleteFile("snapshot");
    MemoryDisk unexecutedDisk = disk.copy();

    Set<Long> resumeHeights = new HashSet<>();
    boolean hasFailed = true;
    for (int operationCount = 0; hasFailed; operationCount++) {
      disk = unexecutedDisk.copy();
      log.openStore(disk);
      restartExecutor();
      disk.scheduleFailure(operationCount);
      hasFailed = executeUntilDiskFails();
      disk.cutPower(new Random(operationCount));
      log.openStore(disk);
      restartExecutor();
      executeAllBlocks();

      resumeHeights.add(summaries.getFirst().block().height());
      assertThat(summaries.getLast())
          .as("cut after %d operations", operationCount)
          .isEqualTo(expected);
      BlockCodes first = new BlockCodes(0, log.getStore().readOutcomes(1));
      assertThat(
              new BlockOutcomesProof(first, log.getStore().proveOutcomes(1, LONG_LOG_BLOCKS))
                  .computeOutcomeRoot())
          .isEqualTo(expected.outcomeRoot());
    }
    assertThat(resumeHeights).containsExactlyInAnyOrder((long) intervalBlocks, 512L);
  }

  private boolean executeUntilDiskFails() {
    try {
      executeAllBlocks();
      return false;
    } catch (UncheckedIOException _) {
      return true;
    }
  }
}
