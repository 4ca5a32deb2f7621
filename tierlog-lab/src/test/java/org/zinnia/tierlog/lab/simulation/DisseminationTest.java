package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Observer;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.lab.simulation.invariant.NoViewChange;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.log.StreamId;

/** What a committee of 25 uploads for large batches. */
class DisseminationTest {
  private static final int COMMITTEE_SIZE = 25;
  private static final int LARGE_ATTACHMENT_BYTES = 60_000;

  private final TrafficCounter counter = new TrafficCounter();
  private Cluster cluster;
  private int leader;

  /** Counts the payload bytes of each receiver of a message. */
  private static final class TrafficCounter implements Observer {
    final Map<Integer, Long> batchBytesBySender = new HashMap<>();
    final Map<ProposalRef, Integer> sizesByBatch = new HashMap<>();
    final Set<PeerMessage> hubNotices = new HashSet<>();
    long pulledBytes;

    @Override
    public void onMessageSent(Machine machine, Collection<Integer> members, PeerMessage message) {
      if (message instanceof DisseminationMessage.BatchDelivery batch) {
        long byteCount = (long) members.size() * batch.body().getLength();
        batchBytesBySender.merge(machine.getMember(), byteCount, Long::sum);
        sizesByBatch.put(batch.proposal().getRef(), batch.body().getLength());
        pulledBytes += batch.pulled() ? byteCount : 0;
      } else if (message instanceof DisseminationMessage.RelayHubs) {
        hubNotices.add(message);
      }
    }

    /** Returns how many copies of the lane's batches the member has sent. */
    double countCopies(int member) {
      return (double) batchBytesBySender.getOrDefault(member, 0L)
          / sizesByBatch.values().stream().mapToLong(size -> size).sum();
    }

    void reset() {
      batchBytesBySender.clear();
      sizesByBatch.clear();
      hubNotices.clear();
      pulledBytes = 0;
    }
  }

  @BeforeEach
  void startCluster() throws IOException {
    cluster =
        new Cluster(
            ClusterSpec.create(
                COMMITTEE_SIZE,
                1,
                NetworkProfile.readFile(Path.of("../networks/continental.json"))),
            Fixtures.SEED);
    Invariant.createSafetyInvariants(cluster).forEach(cluster::addObserver);
    cluster.addObserver(counter);
    cluster.getMachines().forEach(Machine::startProcess);
    cluster.getScheduler().runFor(4000);
    leader = cluster.getEpoch(0).getCommittees().getFirst().getLeader(View.FIRST);
  }

  @Test
  void theLeaderSendsALargeBatchOnlyToTheHubs() {
    addLargeClient();
    measureTraffic();

    assertThat(counter.countCopies(leader)).isBetween(4.0, 12.0);
    assertThat(listHubs())
        .allSatisfy(hub -> assertThat(counter.countCopies(hub)).isLessThanOrEqualTo(4.2));
    assertThat(counter.pulledBytes).isZero();
  }

  @Test
  void pausedHubsAreReplacedAndReturn() {
    addLargeClient();
    measureTraffic();
    double normalCopyCount = counter.countCopies(leader);
    List<Machine> hubs = listHubs().stream().map(cluster.getMachines()::get).toList();
    cluster.addObserver(new NoViewChange());

    hubs.forEach(hub -> hub.setPaused(true));
    measureTraffic();
    assertThat(counter.countCopies(leader)).isLessThan(normalCopyCount + 1);
    assertThat(counter.pulledBytes).isZero();

    hubs.forEach(hub -> hub.setPaused(false));
    cluster.getScheduler().runFor(3000);
    measureTraffic();
    assertThat(counter.countCopies(leader)).isLessThan(normalCopyCount + 1);
    assertThat(listHubs()).hasSameElementsAs(hubs.stream().map(Machine::getMember).toList());
  }

  @Test
  void shortPausesOfHubsLeaveTheLeadersHubsUnchanged() {
    addLargeClient();
    measureTraffic();

    for (int hub : listHubs().subList(0, 3)) {
      cluster.getMachines().get(hub).setPaused(true);
      cluster.getScheduler().runFor(300);
      cluster.getMachines().get(hub).setPaused(false);
      cluster.getScheduler().runFor(800);
    }

    assertThat(counter.hubNotices).hasSize(1);
  }

  private void addLargeClient() {
    cluster.addClient(new StreamId(leader, 0), 40, LARGE_ATTACHMENT_BYTES);
  }

  private void measureTraffic() {
    cluster.getScheduler().runFor(1500);
    counter.reset();
    cluster.getScheduler().runFor(1000);
  }

  private List<Integer> listHubs() {
    return counter.batchBytesBySender.keySet().stream()
        .filter(member -> member != leader && counter.countCopies(member) > 0.5)
        .toList();
  }
}
