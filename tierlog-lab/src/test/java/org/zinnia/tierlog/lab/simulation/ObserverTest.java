package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.LoadClient;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Observer;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedKeys;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.ObserverChange;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.replica.DiscardedLogException;
import org.zinnia.tierlog.replica.ReplicaLifecycle;
import org.zinnia.tierlog.replica.ReplicaStatus;
import org.zinnia.tierlog.server.ServerHooks;

/** Member 0 of four has a standby, which feeds its observer. A regulator has an observer too. */
class ObserverTest {
  private static final int PRIMARY = 0;
  private static final int SECONDARY = 1000;
  private static final int OBSERVER = 2000;
  private static final int REGULATOR = 5000;
  private static final int TIMEOUT_MS = 30_000;
  private static final int PROMOTION_BOUND_MS = 10_000;

  private final Set<Integer> faultyIds = new HashSet<>();
  private ClusterSpec spec =
      ClusterSpec.create(4, 1, Scenario.CONTINENTAL)
          .withObservers(List.of(SECONDARY, OBSERVER, REGULATOR));
  private Cluster cluster;
  private SimulatedObservers observers;

  @Test
  void everyInvariantHoldsInASampleOfSeeds() throws InterruptedException {
    Campaign campaign =
        new Campaign(new Scenario.Overrides(8, null, null, false, false, false, true), null);

    assertThat(campaign.runSeeds(1, 12, 1).failures())
        .as("replay with: tierlog simulate --observers --members 8 --trace --seed SEED")
        .isEmpty();
  }

  @Test
  void observersFollowAcrossEpochsAndChangeNoQuorum() {
    spec = spec.withEpochDurationMs(4000);
    startCluster();
    long epoch = cluster.getLatestEpoch().getNumber();

    cluster.getScheduler().runFor(20_000);

    assertThat(observers.waitUntilCurrent()).hasSize(3);
    assertThat(cluster.getLatestEpoch().getNumber()).isGreaterThan(epoch + 2);
    assertThat(cluster.getLatestEpoch().getValidators().getMembers()).containsExactly(0, 1, 2, 3);
  }

  @Test
  void noVoterSendsBatchesToAnObserverThatAStandbyFeeds() {
    startCluster();
    cluster.getScheduler().runFor(10_000);
    Set<Integer> senders = new HashSet<>();
    cluster.addObserver(
        new Observer() {
          @Override
          public void onMessageSent(
              Machine machine, Collection<Integer> receivers, PeerMessage message) {
            if (receivers.contains(OBSERVER)
                && message instanceof PeerMessage.Sync(SyncMessage.OrderedBatch _)) {
              senders.add(machine.getSiteId());
            }
          }
        });

    cluster.getScheduler().runFor(TIMEOUT_MS);

    assertThat(senders).containsExactly(SECONDARY);
    assertThat(getLagBlockCount(OBSERVER)).isLessThan(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"crash", "pause", "partition"})
  void anObserverLeavesAFailedSourceAndReturnsToIt(String fault) {
    startCluster();
    Runnable undo = injectFault(fault, SECONDARY);

    cluster.getScheduler().runFor(3000);
    assertThat(getLagBlockCount(OBSERVER)).isLessThan(4);

    undo.run();
    waitUntil(() -> cluster.getSite(OBSERVER).getStatus().feed().source() == SECONDARY);
  }

  @Test
  void anObserverLeavesASourceThatWithholdsBatches() {
    dropAtFaultyNodes(message -> message instanceof PeerMessage.Sync(SyncMessage.BatchesRequest _));
    startCluster();
    faultyIds.add(cluster.getSite(REGULATOR).getStatus().feed().source());

    cluster.getScheduler().runFor(5000);

    assertThat(getLagBlockCount(REGULATOR)).isLessThan(8);
  }

  @ParameterizedTest
  @ValueSource(strings = {"crash", "pause", "partition"})
  void aStandbyTakesOverAndTheOldSiteFollowsUntilItIsPromotedAgain(String fault) {
    startCluster();
    Runnable undo = injectFault(fault, PRIMARY);

    promoteSite(SECONDARY);
    // The quorum now needs the promoted site.
    cluster.getSite(3).killProcess();
    new ProgressResumes(cluster).measureRecoveryMs();

    undo.run();
    assertThat(observers.waitUntilCurrent()).contains(cluster.getSite(PRIMARY));
    assertThat(cluster.getSite(PRIMARY).getStatus().lifecycle())
        .isEqualTo(ReplicaLifecycle.LEARNER);

    promoteSite(PRIMARY);
    new ProgressResumes(cluster).measureRecoveryMs();
    assertThat(observers.waitUntilCurrent()).contains(cluster.getSite(SECONDARY));
  }

  /** Bug 1383. */
  @Test
  void aSecondSwitchDoesNotWaitForTheClocksToReachTheLogsTime() {
    spec = spec.withProtocolVersion(ProtocolVersion.LATEST);
    startCluster();
    cluster.getMachines().forEach(machine -> machine.setClockSkewMs(110_000));
    cluster.getScheduler().runFor(4000);
    cluster.getMachines().forEach(machine -> machine.setClockSkewMs(0));
    promoteSite(SECONDARY);

    promoteSite(PRIMARY);

    assertThat(observers.waitUntilCurrent()).contains(cluster.getSite(SECONDARY));
  }

  @Test
  void anOldSiteThatSkipsTheSwitchByASnapshotFollowsAndCanVoteAgain() {
    spec = spec.withSyncOptions(spec.syncOptions().withSnapshots(20, 1 << 20, 16 << 20));
    startCluster();
    Runnable undo = injectFault("partition", PRIMARY);
    promoteSite(SECONDARY);
    // Peers then hold a proof of a later start of the member.
    cluster.getSite(SECONDARY).wipeDisk();
    cluster.getSite(SECONDARY).startProcess();
    cluster.getScheduler().runFor(120_000);

    undo.run();
    assertThat(observers.waitUntilCurrent()).contains(cluster.getSite(PRIMARY));
    assertThat(cluster.getSite(PRIMARY).getStatus().installedSnapshotCount()).isPositive();

    promoteSite(PRIMARY);
  }

  @Test
  void aStandbyThatRestartsBeforeItsPromotionCommitsRecoversLikeAnyVoter() {
    startCluster();
    cluster.getSite(SECONDARY).requestPromotion();
    cluster.getScheduler().runFor(10);
    cluster.getSite(SECONDARY).killProcess();
    waitUntil(() -> cluster.getVotingSite(PRIMARY).getSiteId() == SECONDARY);

    cluster.getSite(SECONDARY).startProcess();

    waitUntil(() -> cluster.getSite(SECONDARY).getStatus().isActive());
  }

  /** Bug 1054. */
  @Test
  void aBareQuorumResumesWithAStandbyThatHasRestartedDuringItsPromotion() {
    startCluster();
    cluster.getSite(3).killProcess();
    cluster.getScheduler().runFor(5000);
    Machine standby = cluster.getSite(SECONDARY);
    standby.wipeDisk();
    standby.startProcess();
    cluster.getScheduler().runFor(10_000);
    standby.requestPromotion();
    cluster.getScheduler().runFor(10);
    standby.killProcess();
    Checks.checkState(
        cluster
            .getScheduler()
            .runUntil(() -> cluster.getVotingSite(PRIMARY).equals(standby), TIMEOUT_MS),
        "the switch has not committed");

    standby.startProcess();

    waitUntil(() -> standby.getStatus().isActive());
  }

  /** Bug 1054: the promoted disk has voted, and its backup from during the promotion has not. */
  @Test
  void aBackupOfAStandbyFromDuringItsPromotionCompletesNoQuorum() {
    startCluster();
    cluster.getSite(3).killProcess();
    Machine standby = cluster.getSite(SECONDARY);
    standby.wipeDisk();
    standby.startProcess();
    cluster.getScheduler().runFor(10_000);
    standby.requestPromotion();
    cluster.getScheduler().runFor(10);
    standby.backUpDisk();
    waitUntil(() -> standby.getStatus().isVoting());
    cluster.getScheduler().runFor(2000);

    standby.restoreDataDirectory();
    standby.startProcess();
    cluster.getScheduler().runFor(TIMEOUT_MS);

    assertThat(standby.getStatus().isActive()).isFalse();
    assertThat(standby.createRecoveryReport().isDiskTrusted()).isFalse();
  }

  /** Bug 1183: only the demoted sites have the boundary's block. */
  @Test
  void standbysThatLearnOfTheirPromotionBeforeItsBlockCopyThatFromTheDemotedSites() {
    List<Integer> siteIds = List.of(1000, 1001, 1002);
    spec = ClusterSpec.create(4, 1, NetworkProfile.LOCAL).withObservers(siteIds);
    startCluster();
    cluster.getSite(3).killProcess();
    List<Machine> standbys = siteIds.stream().map(cluster::getSite).toList();
    // The interval after this record makes one boundary take all three switches.
    cluster
        .getSite(0)
        .submitObserverChange(
            PRIMARY, new ObserverChange(OBSERVER, SimulatedKeys.createMember(spec, OBSERVER, 0)));
    waitUntil(() -> cluster.getLatestEpoch().getConfiguration().hasNode(OBSERVER));
    cluster.getScheduler().runFor(1500);
    standbys.forEach(Machine::requestPromotion);
    cluster.getScheduler().runFor(100);
    Runnable heal = Fixtures.partition(cluster, standbys);
    waitUntil(() -> cluster.getVotingSite(PRIMARY).getSiteId() == SECONDARY);
    assertThat(IntStream.range(0, 3).mapToObj(cluster::getVotingSite)).isEqualTo(standbys);
    cluster.getScheduler().runFor(2000);

    standbys.forEach(Machine::addBoundaries);
    cluster.getScheduler().runFor(2000);
    heal.run();

    waitUntil(() -> standbys.stream().allMatch(standby -> standby.getStatus().isVoting()));
    new ProgressResumes(cluster).waitUntilSaved();
  }

  @Test
  void aStandbyWithASlowDiskIsNotPromoted() {
    startCluster();
    cluster.getSite(SECONDARY).setMinSyncMs(1500);
    cluster.getScheduler().runFor(TIMEOUT_MS);

    cluster.getSite(SECONDARY).requestPromotion();
    cluster.getScheduler().runFor(PROMOTION_BOUND_MS);

    assertThat(cluster.getVotingSite(PRIMARY).getSiteId()).isEqualTo(PRIMARY);
  }

  @Test
  void aLeaderThatOmitsTheSwitchIsReplaced() {
    dropAtFaultyNodes(OrderingMessage.MemberRecordReport.class::isInstance);
    startCluster();
    faultyIds.add(cluster.getSite(1).getStatus().topLayerLeader());

    promoteSite(SECONDARY);
  }

  /**
   * The observer's source is 80 ms away, so one answer of 4 MiB for each round trip is too little.
   */
  @Test
  void atTheTargetLoadADistantObserverKeepsUpAndAStandbyTakesOver() {
    spec =
        ClusterSpec.create(8, 2, LoadScenario.CONTINENTAL).withObservers(List.of(1007, OBSERVER));
    cluster =
        new Cluster(spec.withSyncOptions(spec.syncOptions().withSources(List.of(1007, 7))), 1);
    cluster.limitProcessors(() -> 400);
    cluster.getMachines().forEach(Machine::startProcess);
    new SimulatedObservers(cluster).admitObservers();
    cluster.getScheduler().runFor(4000);
    for (int member = 0; member < 6; member++) {
      offerLoad(cluster.addLoadClient(member, (_, _, _) -> {}));
    }

    cluster.getScheduler().runFor(8000);
    ReplicaStatus status = cluster.getSite(OBSERVER).getStatus();
    assertThat(status.checkpoint().logSize()).isGreaterThan(3 * 6500);
    assertThat(status.feed().source()).isEqualTo(1007);

    cluster.getSite(7).setPaused(true);
    cluster.getScheduler().runFor(500);
    promoteSite(1007);
  }

  /** Offers 8 MB/s. */
  private void offerLoad(LoadClient client) {
    client.createInstruction();
    cluster.getScheduler().scheduleAfter(2, () -> offerLoad(client));
  }

  @Test
  void aRevokedObserverGetsNoLaterBlock() {
    startCluster();
    cluster.getSite(1).submitObserverChange(PRIMARY, new ObserverChange(OBSERVER, null));
    waitUntil(() -> !cluster.getLatestEpoch().getConfiguration().hasNode(OBSERVER));

    cluster.getScheduler().runFor(10_000);

    ReplicaStatus status = cluster.getSite(OBSERVER).getStatus();
    assertThat(status.lifecycle()).isEqualTo(ReplicaLifecycle.HALTED);
    assertThat(status.checkpoint().height())
        .isLessThanOrEqualTo(cluster.getLatestEpoch().getStartCheckpoint().height());
  }

  @Test
  void observersFollowARecoveryPlanThatKeepsTheirBlocks() {
    startCluster();
    List<Machine> wiped = Fixtures.getMachines(cluster, 1, 2);
    wiped.forEach(Machine::killProcess);
    cluster.getScheduler().runFor(2000);
    wiped.forEach(Machine::wipeDisk);
    wiped.forEach(Machine::startProcess);

    assertThat(new SimulatedOperators(cluster).recoverTopLayer()).as("needs a plan").isTrue();
    cluster.getScheduler().runFor(5000);

    assertThat(cluster.getLatestEpoch().getTerm().number()).isPositive();
    assertThat(observers.waitUntilCurrent()).hasSize(3);
  }

  /** Bug 1178. */
  @Test
  void onePlanResumesFromABoundaryThatPromotesALostDisk() {
    spec = spec.withProtocolVersion(ProtocolVersion.LATEST);
    assertThat(resumeFromUncommittedSwitch(1)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1178: in version 4, a plan does not name a standby that its own block promotes",
      withExceptions = AssertionError.class)
  void onePlanResumesFromABoundaryThatPromotesALostDiskInVersion4() {
    spec = spec.withProtocolVersion(4);
    assertThat(resumeFromUncommittedSwitch(1)).isTrue();
  }

  /** Bug 1178. */
  @Test
  void aSecondPlanResumesFromABoundaryThatPromotesALostDiskInVersion4() {
    spec = spec.withProtocolVersion(4);
    assertThat(resumeFromUncommittedSwitch(2)).isTrue();
  }

  /** Returns whether the promoted site votes after {@code planCount} plans. */
  private boolean resumeFromUncommittedSwitch(int planCount) {
    startCluster();
    cluster.getSite(3).killProcess();
    cluster.getScheduler().runFor(5000);
    List<Proposal> boundaries = new ArrayList<>();
    cluster.addObserver(
        new Observer() {
          @Override
          public void onProposalAppended(Machine machine, Proposal proposal) {
            if (proposal.getEngine().isTopLayer()
                && proposal.getBlock().checkpoint().isBoundary()) {
              boundaries.add(proposal);
            }
          }
        });
    Machine standby = cluster.getSite(SECONDARY);
    standby.requestPromotion();
    waitUntil(
        () ->
            boundaries.stream()
                .anyMatch(
                    block ->
                        block.getJustify().getProposal().height()
                            >= boundaries.getFirst().getHeight()));
    // The leader stores its lock on the boundary, and no vote reaches it any more.
    Runnable heal = cluster.getNetwork().blockLinks(cluster.getMachines(), cluster.getMachines());
    cluster.getScheduler().runFor(100);
    cluster.getMachines().forEach(Machine::killProcess);
    cluster.getScheduler().runFor(2000);
    heal.run();
    standby.copyMark();
    cluster.getSite(1).copyMark();
    Stream.of(PRIMARY, SECONDARY, 1, 2).map(cluster::getSite).forEach(Machine::startProcess);
    cluster.getScheduler().runFor(5000);
    Checks.checkState(
        cluster.getVotingSite(PRIMARY).getSiteId() == PRIMARY, "the switch has committed");

    SimulatedOperators operators = new SimulatedOperators(cluster);
    for (int count = 0; count < planCount; count++) {
      operators.submitPlan(
          operators.signPlan(IntStream.range(0, 3).mapToObj(cluster::getVotingSite).toList()));
      cluster.getScheduler().runFor(RecoveryPlan.TERM_DELAY_MS + TIMEOUT_MS);
    }
    Checks.checkState(
        cluster.getVotingSite(PRIMARY).equals(standby), "the plan has not kept the switch");
    return standby.getStatus().isVoting();
  }

  /** Bug 1052: its log starts in an epoch in which it had another id. */
  @Test
  void aBareQuorumResumesByAPlanThatNeedsAnEmptiedSecondarySite() {
    startCluster();
    promoteSite(SECONDARY);
    cluster.getScheduler().runFor(3000);
    List<Machine> quorum =
        List.of(cluster.getSite(SECONDARY), cluster.getSite(1), cluster.getSite(2));
    cluster.getMachines().stream()
        .filter(machine -> !quorum.contains(machine))
        .forEach(Machine::killProcess);
    cluster.getSite(SECONDARY).wipeDisk();
    cluster.getScheduler().runFor(2000);
    cluster.getSite(SECONDARY).startProcess();
    cluster.getScheduler().runFor(5000);
    SimulatedOperators operators = new SimulatedOperators(cluster);

    operators.submitPlan(operators.signPlan(quorum));
    cluster.getScheduler().runFor(RecoveryPlan.TERM_DELAY_MS);

    waitUntil(() -> cluster.getSite(SECONDARY).getStatus().isActive());
  }

  @Test
  void anObserverWithADiscardedBlockStops() {
    cluster = Fixtures.startCluster(spec, _ -> List.of());
    new SimulatedObservers(cluster).admitObservers();
    cluster.getScheduler().runFor(5000);
    List<Machine> voters = cluster.getHonestMachines();
    voters.forEach(Machine::backUpDisk);
    cluster.getScheduler().runFor(5000);
    voters.forEach(Machine::restoreDataDirectory);
    voters.forEach(Machine::startProcess);

    cluster.getScheduler().runFor(5000);
    SimulatedOperators operators = new SimulatedOperators(cluster);

    operators.submitPlan(operators.signPlan(voters, Limits.MAX_COUNTER));

    assertThatThrownBy(() -> cluster.getScheduler().runFor(3 * TIMEOUT_MS))
        .isInstanceOf(DiscardedLogException.class);
  }

  private void startCluster() {
    cluster = Fixtures.startCluster(spec, Invariant::createSafetyInvariants, 0, 1);
    observers = new SimulatedObservers(cluster);
    observers.admitObservers();
    cluster.getScheduler().runFor(4000);
    assertThat(observers.waitUntilCurrent()).hasSize(3);
  }

  private void dropAtFaultyNodes(Predicate<PeerMessage> filter) {
    for (int member : List.of(0, 1, 2, 3)) {
      ServerHooks hooks =
          new ServerHooks() {
            @Override
            public boolean acceptMessage(int sender, InboundMessage inbound) {
              return !faultyIds.contains(member) || !filter.test(inbound.getMessage());
            }
          };
      spec = spec.withMachine(member, new ClusterSpec.MachineSpec(member, hooks, true));
    }
  }

  /** Returns the action that ends the fault. */
  private Runnable injectFault(String fault, int siteId) {
    Machine machine = cluster.getSite(siteId);
    return switch (fault) {
      case "crash" -> {
        machine.killProcess();
        yield machine::startProcess;
      }
      case "pause" -> {
        machine.setPaused(true);
        yield () -> machine.setPaused(false);
      }
      default -> Fixtures.partition(cluster, List.of(machine));
    };
  }

  private void promoteSite(int siteId) {
    Machine site = cluster.getSite(siteId);
    long deadlineMs = cluster.getScheduler().getNowMs() + PROMOTION_BOUND_MS;
    while (!site.getStatus().isVoting()) {
      assertThat(cluster.getScheduler().getNowMs()).isLessThan(deadlineMs);
      site.requestPromotion();
      cluster.getScheduler().runFor(200);
    }
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(cluster.getScheduler().runUntil(condition, TIMEOUT_MS)).isTrue();
  }

  private long getLagBlockCount(int siteId) {
    return cluster.getCommittedHeight() - cluster.getSite(siteId).getLog().getCommittedHeight();
  }
}
