package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.dissemination.relay.RelayPlan;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Observer;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.lab.simulation.invariant.NoViewChange;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.server.ServerHooks;

/** A third of each committee votes, but sends batches late or never. */
class RelaySubstitutionTest {
  private static final int LATE_PUSH_MS = 1000;

  private final Set<Integer> faultyRelays = new HashSet<>();
  private Cluster cluster;
  private boolean pushesLate;
  private long pulledBytes;
  private long sentBytes;
  private long storedBytes;

  private void startCluster(int memberCount) {
    ClusterSpec spec = ClusterSpec.create(memberCount, 4, LoadScenario.CONTINENTAL);
    cluster =
        Fixtures.startCluster(
            Fixtures.addHooks(spec, createHooks()), Invariant::createSafetyInvariants);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neighborsPushInPlaceOfAFaultyRelay(boolean pushesLate) {
    this.pushesLate = pushesLate;
    startCluster(28);
    cluster.getScheduler().runFor(3000);
    cluster.addObserver(new NoViewChange());
    IntStream.range(0, 4).forEach(stream -> cluster.addClient(new StreamId(0, stream), 40, 2000));
    for (ValidatorSet committee : cluster.getEpoch(0).getCommittees()) {
      committee.getMembers().stream()
          .filter(member -> member != committee.getLeader(View.FIRST))
          .limit(2)
          .forEach(faultyRelays::add);
    }
    cluster.getScheduler().runFor(3000);

    cluster.addObserver(createByteCounter());
    cluster.getScheduler().runFor(8000);

    assertThat(pulledBytes).isLessThan(storedBytes / 10);
    assertThat(sentBytes).isLessThan(storedBytes * 6 / 5);
  }

  @Test
  void anotherMemberPushesInPlaceOfAFaultyHub() {
    startCluster(36);
    Epoch epoch = cluster.getEpoch(0);
    // Two lanes are active, and this one is the home of the client's stream.
    ValidatorSet committee = epoch.getCommittees().get(epoch.getLane(0) % 2);
    int leader = committee.getLeader(View.FIRST);
    RelayPlan plan = RelayPlan.createFirst(epoch, committee);
    int validator =
        committee.getMembers().stream()
            .filter(member -> member != leader && plan.getRelayParent(member) != leader)
            .findFirst()
            .orElseThrow();
    cluster.getScheduler().runFor(3000);
    cluster.addObserver(new NoViewChange());
    cluster.addClient(new StreamId(0, 0), 100, 40_000);
    faultyRelays.add(plan.getRelayParent(validator));
    cluster.getScheduler().runFor(2000);

    List<DisseminationMessage.BatchDelivery> deliveries = new ArrayList<>();
    cluster.addObserver(
        new Observer() {
          @Override
          public void onMessageSent(
              Machine machine, Collection<Integer> members, PeerMessage message) {
            if (!faultyRelays.contains(machine.getMember())
                && members.contains(validator)
                && message instanceof DisseminationMessage.BatchDelivery batch
                && batch.proposal().getBatch().hasContent()) {
              deliveries.add(batch);
            }
          }
        });
    cluster.getScheduler().runFor(3000);

    assertThat(deliveries)
        .hasSizeGreaterThan(10)
        .noneMatch(DisseminationMessage.BatchDelivery::pulled);
  }

  private ServerHooks createHooks() {
    return new ServerHooks() {
      // The machines start once each, in the order of their members.
      private int nextMember;

      @Override
      public Network decorateNetwork(Network network) {
        int member = nextMember++;
        return (receivers, message) -> {
          if (!(message instanceof DisseminationMessage.BatchDelivery
              && faultyRelays.contains(member))) {
            network.multicast(receivers, message);
          } else if (pushesLate) {
            cluster
                .getScheduler()
                .scheduleAfter(LATE_PUSH_MS, () -> network.multicast(receivers, message));
          }
        };
      }
    };
  }

  private Observer createByteCounter() {
    return new Observer() {
      @Override
      public void onMessageSent(Machine machine, Collection<Integer> members, PeerMessage message) {
        if (message instanceof DisseminationMessage.BatchDelivery batch) {
          long byteCount = (long) members.size() * batch.body().getLength();
          sentBytes += byteCount;
          pulledBytes += batch.pulled() ? byteCount : 0;
        }
      }

      @Override
      public void onProposalAppended(Machine machine, Proposal proposal) {
        storedBytes += proposal.getEngine().isTopLayer() ? 0 : proposal.getBatch().byteCount();
      }
    };
  }
}
