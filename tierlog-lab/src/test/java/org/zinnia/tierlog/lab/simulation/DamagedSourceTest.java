package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.governance.RecoveryCertificate;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.replica.DiscardedLogException;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** Bug 1027: the only disk has damage near its end, and has lost an executed block too. */
class DamagedSourceTest {
  /** The backfill outlasts the plan's wait. */
  private static final int BACKFILL_BYTES_PER_SECOND = 44 << 10;

  private static final int STANDBY = 1000;

  private boolean isSourceDemoted;
  private boolean isLastStateNew;
  private Cluster cluster;
  private long planHeight;
  private Machine survivor;
  private List<Machine> emptied;

  @Test
  void aFastBackfillEndsWithinThePlansWaitAndNeedsNoSourceAfterwards() {
    checkPlan(
        32 << 20,
        () -> {
          cluster.getScheduler().runFor(RecoveryPlan.TERM_DELAY_MS - 1000);
          survivor.killProcess();
          cluster.getScheduler().runFor(30_000);
          assertThat(emptied).allMatch(machine -> machine.getStatus().isActive());
        });
  }

  @Test
  void aPlanKeepsTheIntactBlocksOnBothSidesOfTheLostOne() {
    checkPlan(BACKFILL_BYTES_PER_SECOND, () -> runUntilSourceExits(/* isSourceRestarted= */ false));
  }

  @Test
  void aPlanKeepsThemIfTheSourceRestartsDuringTheBackfill() {
    checkPlan(BACKFILL_BYTES_PER_SECOND, () -> runUntilSourceExits(/* isSourceRestarted= */ true));
  }

  /** Bug 1117. */
  @Test
  void aPlanKeepsThemIfTheSourceIsCutOffForFiveMinutes() {
    checkPlan(
        BACKFILL_BYTES_PER_SECOND,
        () -> {
          cluster.getScheduler().runFor(RecoveryPlan.TERM_DELAY_MS + 10_000);
          Runnable healPartition = Fixtures.partition(cluster, List.of(survivor));
          assertThatThrownBy(
                  () -> {
                    cluster.getScheduler().runFor(300_000);
                    healPartition.run();
                    cluster.getScheduler().runFor(600_000);
                  })
              .isInstanceOf(DiscardedLogException.class);
        });
  }

  @ParameterizedTest(name = "copyCount={0}")
  @ValueSource(ints = {1, 2})
  void theOtherVotersTakeTheSnapshotFromAPeerWhileTheSourceIsPaused(int copyCount) {
    checkPlan(
        32 << 20,
        () -> {
          assertThat(
                  cluster
                      .getScheduler()
                      .runUntil(
                          () -> emptied.stream().filter(this::holdsPlanBlock).count() >= copyCount,
                          60_000))
              .isTrue();
          survivor.setPaused(true);
          cluster.getScheduler().runFor(120_000);
          assertThat(emptied).allMatch(machine -> machine.getStatus().isActive());
          survivor.setPaused(false);
          assertThatThrownBy(() -> cluster.getScheduler().runFor(600_000))
              .isInstanceOf(DiscardedLogException.class);
        });
  }

  @Test
  @ExpectedToFail(
      value =
          "Bug 1622: a replica offers an installed snapshot only once it has committed a block that names it",
      withExceptions = AssertionError.class)
  void theyDoSoIfOnlyThePlansBlockNamesTheSnapshot() {
    isLastStateNew = true;
    checkPlan(
        32 << 20,
        () -> {
          // The other two voters must not have begun to copy from the source.
          Runnable heal = cluster.getNetwork().blockLinks(List.of(survivor), emptied.subList(1, 3));
          Checks.checkState(
              cluster.getScheduler().runUntil(() -> holdsPlanBlock(emptied.getFirst()), 60_000),
              "no voter has copied the plan's block");
          survivor.setPaused(true);
          cluster.getScheduler().runFor(120_000);
          assertThat(emptied).allMatch(machine -> machine.getStatus().isActive());
          heal.run();
          survivor.setPaused(false);
          assertThatThrownBy(() -> cluster.getScheduler().runFor(600_000))
              .isInstanceOf(DiscardedLogException.class);
        });
  }

  /** Bug 1330: the plan's boundary makes the source a standby. */
  @ParameterizedTest(name = "isSourceRestarted={0}")
  @ValueSource(booleans = {false, true})
  void aPlanKeepsThemIfItCarriesTheDemotionOfTheSource(boolean isSourceRestarted) {
    isSourceDemoted = true;
    checkPlan(
        BACKFILL_BYTES_PER_SECOND,
        () -> {
          cluster.getScheduler().runFor(RecoveryPlan.TERM_DELAY_MS + 10_000);
          assertThat(cluster.getVotingSite(0)).isNotEqualTo(survivor);
          assertThatThrownBy(
                  () -> {
                    if (isSourceRestarted) {
                      RepairCluster.restartProcess(survivor);
                    }
                    cluster.getScheduler().runFor(600_000);
                  })
              .isInstanceOf(DiscardedLogException.class);
          survivor.killProcess();
          cluster.getScheduler().runFor(120_000);
        });
  }

  /** Switches member 0 to its standby, and returns the survivor to its state before that. */
  private void demoteSurvivorAfterBackup() {
    survivor.killProcess();
    survivor.backUpDisk();
    survivor.startProcess();
    Machine standby = cluster.getSite(STANDBY);
    for (int count = 0; count < 150 && !standby.getStatus().isVoting(); count++) {
      standby.requestPromotion();
      cluster.getScheduler().runFor(200);
    }
    assertThat(standby.getStatus().isVoting()).as("the standby votes").isTrue();
    cluster.getScheduler().runFor(3000);
    survivor.restoreDataDirectory();
    emptied = cluster.getMachines().stream().filter(machine -> !machine.equals(survivor)).toList();
  }

  private void runUntilSourceExits(boolean isSourceRestarted) {
    cluster.getScheduler().runFor(RecoveryPlan.TERM_DELAY_MS + 10_000);
    assertThat(emptied)
        .allMatch(
            machine ->
                machine.getStatus().isActive() && machine.getStatus().missingBlockCount() > 32);
    assertThatThrownBy(
            () -> {
              if (isSourceRestarted) {
                RepairCluster.restartProcess(survivor);
              }
              cluster.getScheduler().runFor(600_000);
            })
        .isInstanceOf(DiscardedLogException.class);
  }

  private void checkPlan(int backfillBytesPerSecond, Runnable afterSubmission) {
    ClusterSpec spec = SnapshotCluster.createSpec(4, 1, backfillBytesPerSecond);
    if (isSourceDemoted) {
      spec = spec.withObservers(List.of(STANDBY)).withProtocolVersion(ProtocolVersion.LATEST);
    }
    cluster = Fixtures.startCluster(spec, _ -> List.of(), 0);
    if (isSourceDemoted) {
      new SimulatedObservers(cluster).admitObservers();
    }
    survivor = cluster.getSite(0);
    emptied = Fixtures.getMachines(cluster, 1, 2, 3);
    cluster.getScheduler().runUntil(() -> survivor.getLog().getCommittedHeight() > 400, 120_000);
    CommittedBlock lost = findBlockWithBatch(40);
    List<CommittedBlock> intact =
        List.of(findBlockWithBatch(10), findBlockWithBatch(80), findBlockWithBatch(350));
    long tipPosition = findDamagedTip().batches().getFirst().position();
    if (isSourceDemoted) {
      demoteSurvivorAfterBackup();
    }
    List<MemoryDisk> disks = new ArrayList<>();
    emptied.forEach(Machine::wipeDisk);
    survivor.damageDisk(disks::add);
    survivor.damageDisk(disk -> flipLogByte(disk, tipPosition));
    cluster.getScheduler().runFor(2000);
    cluster.getMachines().forEach(Machine::startProcess);
    cluster.getScheduler().runFor(2000);
    flipLogByte(disks.getFirst(), lost.batches().getFirst().position());
    SegmentStore store = RepairCluster.getStore(survivor);
    assertThat(store.startScrub().checkNextBytes(Long.MAX_VALUE)).isFalse();
    cluster.getScheduler().runFor(2000);
    assertThat(store.getSalvage().listLostRanges()).hasSize(1);
    assertThat(store.getSalvage().getTipLag()).isPositive();

    SimulatedOperators operators = new SimulatedOperators(cluster);
    RecoveryCertificate plan = operators.signPlan(cluster.getMachines(), Limits.MAX_COUNTER);
    operators.submitPlan(
        isSourceDemoted ? operators.carryChanges(plan.statement(), cluster.getEpochs()) : plan);
    planHeight = plan.statement().getHeight();
    afterSubmission.run();

    // The source exits once more than f voters have its blocks. The last one needs only them.
    assertThat(emptied.stream().filter(machine -> hasBlocks(machine, intact)))
        .hasSizeGreaterThan(1);
    survivor.killProcess();
    assertThat(
            cluster
                .getScheduler()
                .runUntil(
                    () -> emptied.stream().allMatch(machine -> hasBlocks(machine, intact)), 30_000))
        .as("every voter has the intact blocks")
        .isTrue();
  }

  private static boolean hasBlocks(Machine machine, List<CommittedBlock> blocks) {
    try {
      return blocks.stream()
          .allMatch(
              block ->
                  machine
                      .getLog()
                      .readBlock(block.getHeight())
                      .proposal()
                      .equals(block.proposal()));
    } catch (HistoryUnavailableException _) {
      return false;
    }
  }

  /** The block before it is the last intact one, and may be the first to name its state. */
  private CommittedBlock findDamagedTip() {
    LongUnaryOperator executedHeights =
        height -> survivor.getLog().readBlock(height).getCheckpoint().executedHeight();
    return Stream.iterate(
            findBlockWithBatch(394), block -> findBlockWithBatch(block.getHeight() + 1))
        .filter(
            block ->
                isLastStateNew
                    == (executedHeights.applyAsLong(block.getHeight() - 1)
                        > executedHeights.applyAsLong(block.getHeight() - 2)))
        .findFirst()
        .orElseThrow();
  }

  private boolean holdsPlanBlock(Machine machine) {
    QuorumCertificate held = machine.createRecoveryReport().highestHeld();
    return held != null && held.getProposal().height() >= planHeight;
  }

  private CommittedBlock findBlockWithBatch(long firstHeight) {
    return LongStream.iterate(firstHeight, height -> height + 1)
        .mapToObj(survivor.getLog()::readBlock)
        .filter(block -> !block.batches().isEmpty())
        .findFirst()
        .orElseThrow();
  }

  private static void flipLogByte(MemoryDisk disk, long position) {
    disk.flipByte(RepairCluster.getSegmentName(position), position & 0xffff_ffffL);
  }
}
