package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.invariant.RecoversBeforeSigning;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.NamedProcess;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.governance.RecoveryCertificate;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.server.ServerHooks;

/** Bug 1202: members switch sites after the backups, and all sites then lose their data. */
class CarriedPromotionTest {
  private static final int TIMEOUT_MS = 30_000;
  private static final List<Integer> SECONDARY_SITES = List.of(1000, 1001, 1002, 1003);

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("seedCount", 12));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void onePlanResumesWithTheSitesThatItsCarriedChangesPromote(long seed) {
    Cluster cluster = startAndBackUp(seed);
    RandomGenerator random = cluster.getRandom();
    List<Integer> switchedSites = new ArrayList<>(SECONDARY_SITES);
    Collections.shuffle(switchedSites, random);
    switchedSites.subList(2 + (int) (seed % 3), switchedSites.size()).clear();
    switchedSites.forEach(site -> promoteSite(cluster, cluster.getSite(site)));
    cluster.getScheduler().runFor(2000);

    cluster.getMachines().forEach(Machine::restoreDataDirectory);
    cluster.getMachines().stream()
        .skip(1)
        .filter(_ -> random.nextInt(3) == 0)
        .forEach(Machine::wipeDisk);
    cluster.getScheduler().runFor(2000);
    cluster.getMachines().forEach(Machine::startProcess);
    cluster.getScheduler().runFor(5000);
    SimulatedOperators operators = new SimulatedOperators(cluster);
    RecoveryCertificate plan = operators.signPlan();
    assertThat(plan.statement().promotedProcesses())
        .map(NamedProcess::siteId)
        .containsExactlyInAnyOrderElementsOf(switchedSites);
    operators.submitPlan(plan);
    cluster.getScheduler().runFor(RecoveryPlan.TERM_DELAY_MS);

    assertThat(operators.waitUntilAll(status -> status.isActive() && status.isLaneActive()))
        .isTrue();
    assertThat(cluster.getLatestEpoch().getTerm().number()).isEqualTo(plan.statement().term());
    assertThat(switchedSites).allMatch(site -> cluster.getSite(site).getStatus().isVoting());
    assertThat(new SimulatedObservers(cluster).waitUntilCurrent()).hasSameSizeAs(SECONDARY_SITES);
  }

  /** Bug 1231: the primary site knows the boundary of its demotion, whose block no disk has. */
  @Test
  void aSiteVotesAgainOnceAPlanHasGivenUpItsDemotion() {
    Cluster cluster = startAndBackUp(1);
    promoteSite(cluster, cluster.getSite(1000));
    cluster.getMachines().forEach(Machine::restoreDataDirectory);
    cluster.getScheduler().runFor(2000);
    List<Machine> quorum = Fixtures.getMachines(cluster, 0, 1, 2);
    quorum.forEach(Machine::startProcess);
    cluster.getScheduler().runFor(5000);
    SimulatedOperators operators = new SimulatedOperators(cluster);
    RecoveryCertificate plan = operators.signPlan(quorum, Limits.MAX_COUNTER);
    quorum.getFirst().addBoundaries();
    cluster.getScheduler().runFor(1);

    operators.submitPlan(plan);
    cluster.getScheduler().runFor(RecoveryPlan.TERM_DELAY_MS + TIMEOUT_MS);

    assertThat(quorum).allMatch(machine -> machine.getStatus().isVoting());
  }

  /**
   * Bug 1237: only member 1's primary site has a backup, and the backfill outlasts the plan's
   * delay.
   */
  @ParameterizedTest(name = "isRemoved={0}")
  @ValueSource(booleans = {false, true})
  void votersGetTheHistoryOfASiteThatLosesItsVote(boolean isRemoved) {
    // A replay could finish before any snapshot.
    ServerHooks replayFilter =
        new ServerHooks() {
          @Override
          public boolean acceptMessage(int sender, InboundMessage message) {
            return !(message.getMessage() instanceof OrderingMessage.BlockRequest request
                    && request.blockHeight() == 0)
                && !message
                    .getMessage()
                    .equals(new PeerMessage.Sync(new SyncMessage.FollowRequest(0)));
          }
        };
    Cluster cluster =
        Fixtures.startCluster(
            Fixtures.addHooks(SnapshotCluster.createSpec(5, 1, 8000), replayFilter)
                .withObservers(List.of(1001))
                .withProtocolVersion(ProtocolVersion.LATEST),
            _ -> List.of());
    cluster.addClient(new StreamId(0, 0), 100, 1000);
    new SimulatedObservers(cluster).admitObservers();
    cluster.getScheduler().runFor(15_000);
    Machine source = cluster.getSite(1);
    source.killProcess();
    source.backUpDisk();
    source.startProcess();
    cluster.getScheduler().runFor(3000);
    SimulatedOperators operators = new SimulatedOperators(cluster);
    if (isRemoved) {
      operators.changeMembers(List.of(), List.of(1));
    } else {
      promoteSite(cluster, cluster.getSite(1001));
    }
    cluster.getScheduler().runFor(3000);
    cluster.getMachines().forEach(Machine::wipeDisk);
    source.restoreDataDirectory();
    cluster.getScheduler().runFor(2000);
    cluster.getMachines().forEach(Machine::startProcess);
    cluster.getScheduler().runFor(5000);
    List<Machine> voters = Fixtures.getMachines(cluster, 0, 2, 3, 4);

    operators.submitPlan(operators.signPlan());
    cluster.getScheduler().runFor(RecoveryPlan.TERM_DELAY_MS);
    assertThat(voters).allMatch(voter -> voter.getStatus().missingBlockCount() > 0);

    assertThat(
            cluster
                .getScheduler()
                .runUntil(
                    () ->
                        voters.stream()
                            .map(Machine::getStatus)
                            .allMatch(
                                status -> status.isActive() && status.missingBlockCount() == 0),
                    600_000))
        .isTrue();
  }

  private static Cluster startAndBackUp(long seed) {
    Cluster cluster =
        new Cluster(
            ClusterSpec.create(4, 1, Scenario.CONTINENTAL)
                .withObservers(SECONDARY_SITES)
                .withProtocolVersion(ProtocolVersion.LATEST),
            seed);
    cluster.addObserver(new RecoversBeforeSigning(cluster));
    cluster.getMachines().forEach(Machine::startProcess);
    SimulatedObservers observers = new SimulatedObservers(cluster);
    observers.admitObservers();
    observers.waitUntilCurrent();
    cluster.getMachines().forEach(Machine::killProcess);
    cluster.getMachines().forEach(Machine::backUpDisk);
    cluster.getMachines().forEach(Machine::startProcess);
    return cluster;
  }

  private static void promoteSite(Cluster cluster, Machine site) {
    long deadlineMs = cluster.getScheduler().getNowMs() + TIMEOUT_MS;
    while (!site.getStatus().isVoting()) {
      assertThat(cluster.getScheduler().getNowMs()).isLessThan(deadlineMs);
      site.requestPromotion();
      cluster.getScheduler().runFor(200);
    }
  }
}
