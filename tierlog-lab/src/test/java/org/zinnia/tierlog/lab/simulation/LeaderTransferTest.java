package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.lab.simulation.LoadResult.LeaderChange;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.lab.simulation.invariant.NoViewChange;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.replica.ReplicaStatus;
import org.zinnia.tierlog.server.ServerHooks;

/** Which members lead after a fault or an epoch change, on the continental network. */
class LeaderTransferTest {
  private static final ClusterSpec SPEC =
      ClusterSpec.create(16, 1, LoadScenario.CONTINENTAL).withLeaderRegion();

  private Cluster cluster;
  private LeaderChangeLog changes;
  private List<Integer> centralMembers;
  private List<Integer> liars = List.of();

  @Test
  void theLeadReturnsToTheLeaderRegionOnceItVotesAgainAndThenStays() {
    startCluster(SPEC);
    setCentralMembersPaused(true);
    cluster.getScheduler().runFor(600);
    assertThat(listLeaders()).doesNotContainAnyElementsOf(centralMembers);
    cluster.getScheduler().runFor(20_000);
    setCentralMembersPaused(false);
    cluster.getScheduler().runFor(2000);
    int savedCount = cluster.getClients().getFirst().getLatenciesMs().size();

    cluster.getScheduler().runFor(28_000);

    assertThat(listLeaders()).isSubsetOf(centralMembers);
    assertThat(cluster.getClients().getFirst().getLatenciesMs().stream().skip(savedCount))
        .isNotEmpty()
        .allMatch(latencyMs -> latencyMs < 700);
    cluster.addObserver(new NoViewChange());
    cluster.getScheduler().runFor(40_000);
  }

  @Test
  void committeesWithoutTheLeaderRegionStartInTheLargestRegionAndStay() {
    startCluster(ClusterSpec.create(8, 2, LoadScenario.CONTINENTAL).withLeaderRegion());
    cluster.addObserver(new NoViewChange());

    cluster.getScheduler().runFor(30_000);

    assertThat(getStatus().laneLeaders())
        .map(member -> cluster.getEpoch(0).getMember(member).region())
        .containsOnly("east");
  }

  @Test
  @Tag("slow")
  void liarsThatOwnTheLeaderRegionGetTheLeadEverLessOften() {
    startCluster(SPEC);
    liars = centralMembers;

    cluster.getScheduler().runFor(150_000);

    List<Long> timesMs =
        changes.listChanges(0).stream()
            .filter(change -> change.engine().isTopLayer() && change.isTransfer())
            .map(LeaderChange::timeMs)
            .toList();
    assertThat(timesMs).hasSizeBetween(3, 4);
    assertThat(timesMs.get(2) - timesMs.get(1))
        .isGreaterThan(3 * (timesMs.get(1) - timesMs.get(0)) / 2);
    assertThat(listLeaders()).doesNotContainAnyElementsOf(liars);
  }

  @Test
  void anEpochsPausedFirstLeaderIsReplacedWithinOneTimeout() {
    startCluster(SPEC.withEpochDurationMs(5000));
    long epoch = getStatus().epoch() + 1;
    cluster.getScheduler().runUntil(() -> cluster.getLatestEpoch().getNumber() == epoch, 10_000);
    int leader = cluster.getEpoch(epoch).getValidators().getLeader(View.FIRST);

    cluster.getMachines().get(leader).setPaused(true);
    cluster.getScheduler().runFor(SPEC.parameters().blockTimeoutMs());

    assertThat(getStatus().epoch()).isEqualTo(epoch);
    assertThat(getStatus().topLayerLeader()).isNotEqualTo(leader);
  }

  private void startCluster(ClusterSpec spec) {
    ServerHooks hooks =
        new ServerHooks() {
          @Override
          public boolean acceptMessage(int sender, InboundMessage inbound) {
            // The liars vote, and propose nothing as leaders.
            return switch (inbound.getMessage()) {
              case PeerMessage.Agreement(EngineMessage.Propose _) -> !liars.contains(sender);
              case DisseminationMessage.BatchDelivery batch ->
                  batch.pulled()
                      || !liars.contains(
                          cluster
                              .getValidators(batch.engine())
                              .getLeader(batch.proposal().getView()));
              default -> true;
            };
          }
        };
    cluster =
        Fixtures.startCluster(Fixtures.addHooks(spec, hooks), Invariant::createSafetyInvariants, 0);
    changes = new LeaderChangeLog(cluster);
    cluster.addObserver(changes);
    centralMembers =
        IntStream.range(0, spec.memberCount())
            .filter(member -> cluster.getEpoch(0).getValidators().getRegionRank(member) == 0)
            .boxed()
            .toList();
    cluster.getScheduler().runFor(3000);
  }

  private void setCentralMembersPaused(boolean isPaused) {
    centralMembers.forEach(member -> cluster.getMachines().get(member).setPaused(isPaused));
  }

  private List<Integer> listLeaders() {
    return List.of(getStatus().topLayerLeader(), getStatus().laneLeaders().getFirst());
  }

  private ReplicaStatus getStatus() {
    return cluster.getMachines().getFirst().getStatus();
  }
}
