package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.lab.simulation.SnapshotCluster.BUSY_STREAM;
import static org.zinnia.tierlog.lab.simulation.SnapshotCluster.LAG_BLOCKS;
import static org.zinnia.tierlog.lab.simulation.SnapshotCluster.createSpec;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedClient;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.server.ServerHooks;
import org.zinnia.tierlog.storage.Disk;
import org.zinnia.tierlog.storage.Scrub;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.StoreOptions;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** Snapshots and backfill among honest replicas. */
class SnapshotTest {
  private static final int FAST_BACKFILL = 32 << 20;
  private static final int SLOW_BACKFILL = 24 << 10;

  @Test
  void row10PausedReplicaRejoinsFromASnapshotAndKeepsItsPrefix() {
    SnapshotCluster run = new SnapshotCluster(createSpec(8, 2, FAST_BACKFILL), 1);
    Machine paused = run.getMachine(5);
    run.commitBlocks(20);
    long prefixHeight = paused.getLog().getCommittedHeight();

    isolateFor(run, paused, 10 * LAG_BLOCKS);
    run.waitUntil(() -> paused.getLog().getSpans().size() == 2, "a snapshot is installed");

    assertThat(paused.getLog().getContiguousHeight(0)).isGreaterThanOrEqualTo(prefixHeight);
    assertThat(paused.getLog().getMissingBlockCount()).isPositive();
    run.checkEquivalence(paused, run.getMachine(0));
  }

  @Test
  void aReplicaBelowTheLagThresholdReplays() {
    SnapshotCluster run = new SnapshotCluster(createSpec(4, 1, FAST_BACKFILL), 2);
    run.commitBlocks(20);

    isolateFor(run, run.getMachine(3), LAG_BLOCKS / 4);

    run.checkEquivalence(run.getMachine(3), run.getMachine(0));
    assertThat(run.getMachine(3).getLog().getSpans()).hasSize(1);
  }

  @Test
  void aWipedReplicaVotesBeforeItsBackfillEndsAndNeverDeniesWhatIsInTheGap() {
    SnapshotCluster run =
        new SnapshotCluster(createSpec(4, 1, SLOW_BACKFILL).withEpochDurationMs(4000), 3);
    Machine wiped = run.getMachine(3);
    run.commitBlocks(300);

    wiped.wipeDisk();
    wiped.startProcess();
    run.waitUntilActive(wiped);

    LogStore log = wiped.getLog();
    LogStore reference = run.getMachine(0).getLog();
    long gapSequence = reference.getNextSequence(BUSY_STREAM) * 3 / 4;
    long gapHeight = reference.findHeightBySequence(BUSY_STREAM, gapSequence).orElseThrow();
    long gapIndex = reference.readBlock(gapHeight).getCheckpoint().logSize() - 1;
    assertThat(gapHeight)
        .isBetween(log.getContiguousHeight(0) + 1, log.getSpans().getLast().baseHeight());
    List.<Runnable>of(
            () -> log.readBlock(gapHeight),
            () -> log.findHeightBySequence(BUSY_STREAM, gapSequence),
            () -> log.findHeightByIndex(gapIndex),
            () -> log.proveBlock(gapHeight, log.getCommittedHeight()),
            () -> SnapshotCluster.getOutcomes(wiped).readOutcomes(gapHeight))
        .forEach(
            read -> assertThatThrownBy(read::run).isInstanceOf(HistoryUnavailableException.class));
    assertThat(log.findHeightBySequence(BUSY_STREAM, log.getNextSequence(BUSY_STREAM))).isEmpty();
    assertThat(log.getBoundaries().getFirst().checkpoint())
        .isEqualTo(reference.getBoundaries().getFirst().checkpoint());
    assertThat(log.getBoundaries())
        .hasSize((int) Objects.requireNonNull(wiped.getStatus()).epoch());
    run.checkEquivalence(wiped, run.getMachine(0));
  }

  @Test
  void backfillKeepsToItsRate() {
    int bytesPerSecond = 128 << 10;
    SnapshotCluster run =
        new SnapshotCluster(createSpec(4, 1, bytesPerSecond).withEpochDurationMs(2000), 4);
    Machine wiped = run.getMachine(3);
    run.commitBlocks(300);
    wiped.wipeDisk();
    wiped.startProcess();
    run.waitUntil(() -> wiped.getLog().getMissingBlockCount() > 0, "a snapshot is installed");
    long missingCount = wiped.getLog().getMissingBlockCount();

    run.cluster.getScheduler().runFor(3000);

    // A block counts as at least 4 KiB. The budget starts with one second, and an epoch may exceed
    // it.
    assertThat(missingCount - wiped.getLog().getMissingBlockCount())
        .isBetween(32L, 4L * bytesPerSecond / 4096 + 32);
  }

  @Test
  void aSecondSnapshotDuringBackfillLeavesTwoGapsThatBothClose() {
    SnapshotCluster run =
        new SnapshotCluster(createSpec(4, 1, SLOW_BACKFILL).withEpochDurationMs(4000), 5);
    Machine wiped = run.getMachine(3);
    run.commitBlocks(100);
    wiped.wipeDisk();
    wiped.startProcess();
    run.waitUntilActive(wiped);

    isolateFor(run, wiped, 4 * LAG_BLOCKS);
    run.waitUntil(() -> wiped.getLog().getSpans().size() == 3, "a second snapshot is installed");

    assertThat(wiped.getLog().getContiguousHeight(0))
        .isLessThan(wiped.getLog().getSpans().get(1).baseHeight());
    run.checkEquivalence(wiped, run.getMachine(0));
  }

  @Test
  void row12StreamCountersSurviveResyncingEveryReplicaInTurn() {
    SnapshotCluster run = new SnapshotCluster(createSpec(4, 1, FAST_BACKFILL), 6);
    StreamId idleStream = new StreamId(2, 7);
    SimulatedClient idleClient = run.cluster.addClient(idleStream, Integer.MAX_VALUE / 2, 0);
    idleClient.createInstruction();
    run.commitBlocks(4 * LAG_BLOCKS);
    long firstHeight = run.getMachine(0).getLog().findHeightBySequence(idleStream, 0).orElseThrow();

    for (int member = 0; member < 4; member++) {
      Machine machine = run.getMachine(member);
      machine.wipeDisk();
      machine.startProcess();
      run.waitUntil(() -> machine.getLog().getSpans().size() == 2, "a snapshot is installed");
      assertThat(machine.getLog().getNextSequence(idleStream)).isEqualTo(1);
      run.checkEquivalence(machine, run.getMachine((member + 1) % 4));
    }
    // A client that has lost its receipts resends the stream from sequence 0.
    SimulatedClient resender = run.cluster.addClient(idleStream, Integer.MAX_VALUE / 2, 0);
    resender.createInstruction();
    resender.createInstruction();
    idleClient.createInstruction();
    run.waitUntil(() -> resender.getSavedCount() == 2, "the resent stream is saved");
    run.commitBlocks(4);

    for (Machine machine : run.cluster.getMachines()) {
      assertThat(machine.getLog().findHeightBySequence(idleStream, 0)).hasValue(firstHeight);
      assertThat(machine.getLog().getNextSequence(idleStream)).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void row13PowerCutsDuringInstallationAndBackfillLoseNothing(long seed) {
    SnapshotCluster run =
        new SnapshotCluster(createSpec(4, 1, 64 << 10).withEpochDurationMs(3000), seed);
    Machine wiped = run.getMachine(3);
    run.commitBlocks(100);
    wiped.wipeDisk();

    for (int operationCount = (int) seed; operationCount < 300; operationCount += 6) {
      wiped.startProcess();
      wiped.cutPowerAfter(operationCount);
      run.waitUntil(() -> wiped.getStatus() == null, "the power is cut");
    }
    wiped.startProcess();

    assertThat(wiped.getLog().getSpans()).hasSizeGreaterThan(1);
    run.checkEquivalence(wiped, run.getMachine(0));
  }

  @Test
  void row5AnInstalledSnapshotKeepsTheRecoveryMarker() {
    SnapshotCluster run = new SnapshotCluster(createSpec(4, 1, FAST_BACKFILL), 7);
    Machine wiped = run.getMachine(3);
    run.commitBlocks(4 * LAG_BLOCKS);
    wiped.wipeDisk();
    wiped.startProcess();
    // Without its nonce the replica cannot recover, although it has all the data.
    run.waitUntil(() -> wiped.getLog().getSpans().size() == 2, "a snapshot is installed");
    run.cluster.getNetwork().blockLinks(run.cluster.getMachines(), run.cluster.getMachines());
    run.cluster.getScheduler().runFor(5000);
    assertThat(Objects.requireNonNull(wiped.getStatus()).isActive()).isFalse();

    wiped.cutPower();
    wiped.startProcess();

    assertThat(wiped.getLog().getSpans()).hasSize(2);
    assertThat(((ReplicaStore) wiped.getLog()).getRecoveredState().marker())
        .isEqualTo(RecoveryMarker.BOTH);
  }

  @Test
  void boundariesAreFollowedAcrossSeveralOffers() {
    SnapshotCluster run =
        new SnapshotCluster(createSpec(4, 1, FAST_BACKFILL).withEpochDurationMs(1000), 8);
    Machine wiped = run.getMachine(3);
    run.waitUntil(
        () ->
            run.cluster.getLatestEpoch().getNumber()
                > SyncMessage.SnapshotOffer.MAX_BOUNDARIES + 16,
        "enough epochs");

    wiped.wipeDisk();
    wiped.startProcess();
    run.waitUntil(() -> wiped.getLog().getSpans().size() == 2, "a snapshot is installed");

    assertThat(wiped.getLog().getMissingBlockCount())
        .isGreaterThan(wiped.getLog().getCommittedHeight() / 2);
    run.checkEquivalence(wiped, run.getMachine(0));
  }

  @Test
  void damagedOldBatchesAreOverwrittenWithCopiesFromPeers() {
    AtomicReference<MemoryDisk> disk = new AtomicReference<>();
    ServerHooks hooks =
        new ServerHooks() {
          @Override
          public Disk decorateDisk(Disk original) {
            disk.set((MemoryDisk) original);
            return original;
          }
        };
    SnapshotCluster run =
        new SnapshotCluster(
            createSpec(4, 1, FAST_BACKFILL)
                .withStoreOptions(StoreOptions.DEFAULT)
                .withMachine(3, new ClusterSpec.MachineSpec(3, hooks, true)),
            9);
    SegmentStore store = (SegmentStore) run.getMachine(3).getLog();
    run.waitUntil(() -> store.getSnapshotHeight(0) > 0, "execution has stored a snapshot");
    List<Long> positions =
        LongStream.of(0, 40, 80)
            .map(sequence -> store.findHeightBySequence(BUSY_STREAM, sequence).orElseThrow())
            .mapToObj(height -> store.readBlock(height).batches().getFirst().position())
            .toList();

    // The first flip is in a frame's header, and the others are in payloads.
    for (int index = 0; index < positions.size(); index++) {
      Objects.requireNonNull(disk.get())
          .flipByte("00000000.log", positions.get(index) + index * 50L);
    }
    assertThatThrownBy(() -> store.readBatch(positions.getLast()))
        .isInstanceOf(HistoryUnavailableException.class);
    Scrub scrub = store.startScrub();
    run.waitUntil(() -> !scrub.checkNextBytes(1 << 16), "the scrub has passed all damage");

    run.checkEquivalence(run.getMachine(3), run.getMachine(0));
    run.getMachine(3).cutPower();
    run.getMachine(3).startProcess();
    SegmentStore reopened = (SegmentStore) run.getMachine(3).getLog();
    assertThat(reopened.getRecoveredState().marker()).isEqualTo(RecoveryMarker.NONE);
    assertThat(reopened.startScrub().checkNextBytes(Long.MAX_VALUE)).isFalse();
  }

  private static void isolateFor(SnapshotCluster run, Machine machine, int blockCount) {
    Runnable reconnection =
        run.cluster.getNetwork().blockLinks(run.cluster.getMachines(), List.of(machine));
    machine.setPaused(true);
    run.commitBlocks(blockCount);
    machine.setPaused(false);
    reconnection.run();
  }

  /**
   * Bug 1168: one lost answer, as after a reset of the connection, discarded the whole download.
   */
  @Test
  void completesADownloadThatLosesEveryThirdAnswer() {
    AtomicInteger answerCount = new AtomicInteger();
    ServerHooks hooks =
        new ServerHooks() {
          @Override
          public boolean acceptMessage(int sender, InboundMessage message) {
            return switch (message.getMessage()) {
              case PeerMessage.Sync(SyncMessage.StateRange _) ->
                  answerCount.incrementAndGet() % 3 != 0;
              // Replay must not close the lag first.
              case DisseminationMessage.BatchDelivery _ -> false;
              default -> true;
            };
          }
        };
    SnapshotCluster lossy =
        new SnapshotCluster(
            SnapshotCluster.createSpec(4, 1, 32 << 20)
                .withMachine(3, new ClusterSpec.MachineSpec(3, hooks, true)),
            1);
    Machine machine = lossy.getMachine(3);

    lossy.waitUntil(
        () -> machine.getStatus().installedSnapshotCount() > 0, "a snapshot is installed");
    assertThat(answerCount).hasValueGreaterThan(3);
  }

  @Test
  void completesADownloadWhoseSourcesEachFailAfterTwoRanges() {
    AtomicInteger rangeCount = new AtomicInteger();
    AtomicInteger sourceCount = new AtomicInteger();
    ServerHooks hooks =
        new ServerHooks() {
          private int source = -1;

          @Override
          public boolean acceptMessage(int sender, InboundMessage message) {
            if (message.getMessage() instanceof PeerMessage.Sync(SyncMessage.StateRange _)) {
              if (sender != source) {
                source = sender;
                sourceCount.incrementAndGet();
                rangeCount.set(0);
              }
              return rangeCount.incrementAndGet() <= 2;
            }
            // Replay must not close the lag first.
            return !(message.getMessage() instanceof DisseminationMessage.BatchDelivery);
          }
        };
    SnapshotCluster lossy =
        new SnapshotCluster(
            createSpec(4, 1, 32 << 20).withMachine(3, new ClusterSpec.MachineSpec(3, hooks, true)),
            1);
    Machine machine = lossy.getMachine(3);

    boolean isInstalled =
        lossy
            .cluster
            .getScheduler()
            .runUntil(
                () -> machine.getStatus().installedSnapshotCount() > 0, SnapshotCluster.TIMEOUT_MS);

    assertThat(isInstalled).as("a snapshot is installed after %s sources", sourceCount).isTrue();
  }
}
