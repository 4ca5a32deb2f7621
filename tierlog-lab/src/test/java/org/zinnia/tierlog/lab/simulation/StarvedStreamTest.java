package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.MempoolMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;
import org.zinnia.tierlog.mempool.entry.Admission;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;
import org.zinnia.tierlog.replica.Replica;
import org.zinnia.tierlog.server.ServerHooks;

/** Bug 55: liars that delay a stream or a governance record without end. */
class StarvedStreamTest {
  @Test
  void theOnlyLanesLeaderIsReplacedIfItCensorsOneStreamOfAMember() {
    assertThat(measureCensorshipMs(0, 0)).isLessThan(2L * ProgressResumes.BOUND_MS);
  }

  @Test
  void theOnlyLanesLeaderIsReplacedIfItCensorsOneStreamAndAnnouncesAQueue() {
    assertThat(measureCensorshipMs(2000, 0)).isLessThan(2L * ProgressResumes.BOUND_MS);
  }

  /** The load makes the queue plausible. */
  @Test
  void theOnlyLanesLeaderIsReplacedIfItCensorsOneStreamAndAlwaysAnnouncesAQueue() {
    assertThat(measureCensorshipMs(100, 96 << 10)).isLessThan(2L * ProgressResumes.BOUND_MS);
  }

  /** Returns the time to save an instruction of a stream that the only lane's leader drops. */
  private static long measureCensorshipMs(int noticeIntervalMs, int otherStreamAttachmentBytes) {
    ClusterSpec spec = ClusterSpec.create(4, 1, Scenario.CONTINENTAL);
    ValidatorSet committee =
        new Cluster(spec, Fixtures.SEED).getEpoch(0).getCommittees().getFirst();
    int leader = committee.getLeader(View.FIRST);
    int victim = (leader + 1) % spec.memberCount();
    StreamId censoredStream = new StreamId(victim, 1);
    ServerHooks censor =
        new ServerHooks() {
          private final List<Network> networks = new ArrayList<>();
          private long nextNoticeMs = Long.MIN_VALUE;

          @Override
          public Network decorateNetwork(Network network) {
            networks.add(network);
            return network;
          }

          @Override
          public long pollReplica(Replica replica, long nowMs, long wallClockMs) {
            if (noticeIntervalMs > 0 && nowMs >= nextNoticeMs) {
              nextNoticeMs = nowMs + noticeIntervalMs;
              networks
                  .getLast()
                  .multicast(
                      committee.getMembers().stream().filter(member -> member != leader).toList(),
                      new MempoolMessage.CreditGrant(committee.getEngine(), victim, 0, true));
            }
            return replica.poll();
          }

          @Override
          public boolean acceptMessage(int sender, InboundMessage inbound) {
            return !(inbound.getMessage() instanceof MempoolMessage.BundleForward forward
                && forward.bundle().getStream().equals(censoredStream));
          }

          @Override
          public Admission submitBundle(Replica replica, VerifiedBundle bundle) {
            return new Admission.Refused("censored", 0);
          }
        };
    Cluster cluster =
        Fixtures.startCluster(
            spec.withMachine(leader, new ClusterSpec.MachineSpec(leader, censor, false)),
            Invariant::createSafetyInvariants);
    cluster.addClient(new StreamId(victim, 0), 50, otherStreamAttachmentBytes);
    cluster.getScheduler().runFor(4000);
    assertThat(cluster.getMachines().get(victim).getStatus().laneLeaders()).containsExactly(leader);
    cluster.addClient(censoredStream, 500, 0);

    return new ProgressResumes(cluster).waitUntilSaved();
  }

  /** Bug 162: liars have feigned relay queues, and the lane's pace must recover after them. */
  @Test
  void aLaneDrainsItsBacklogAfterFeignedRelayQueues() {
    RunResult result =
        new Simulation(Scenario.draw(220_035, Scenario.Overrides.NONE), null).runScenario();

    assertThat(result.failure()).isNull();
  }

  /** The liar commits one bundle every 380 ms, and the only other lane is idle. */
  @Test
  void aStreamLeavesASlowLeaderForAnIdleLane() {
    RunResult result =
        new Simulation(Scenario.draw(16_258, Scenario.Overrides.NONE), null).runScenario();

    assertThat(result.failure()).isNull();
  }

  /** Bug 55. */
  @Test
  void aRecordIsOrderedAlthoughOneMemberDoesNotConfirmIt() {
    ServerHooks silence =
        new ServerHooks() {
          @Override
          public boolean acceptMessage(int sender, InboundMessage inbound) {
            return !(inbound.getMessage() instanceof PeerMessage.ReadinessQuery);
          }
        };
    ClusterSpec spec =
        ClusterSpec.create(4, 1, Scenario.CONTINENTAL)
            .withLaterMembers(1)
            .withMachine(3, new ClusterSpec.MachineSpec(3, silence, false));
    Cluster cluster = Fixtures.startCluster(spec, Invariant::createSafetyInvariants);
    cluster.getScheduler().runFor(4000);

    cluster.getMachines().getFirst().submitGovernance(Fixtures.signFifthMember(cluster));
    cluster.getScheduler().runFor(ProgressResumes.BOUND_MS);

    assertThat(cluster.getLatestEpoch().getConfiguration().number()).isEqualTo(1);
  }
}
