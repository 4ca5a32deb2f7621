package org.zinnia.tierlog.dissemination.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchDelivery;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchOffers;
import org.zinnia.tierlog.core.message.DisseminationMessage.LaneCommit;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelayCancellation;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelayRefusal;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelaySubscription;
import org.zinnia.tierlog.dissemination.relay.Gossip;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Batch;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StreamId;

/** What a replica sends to its neighbours. */
class SubscriptionTest {
  private final RelayFixture relay = new RelayFixture();
  private final int neighbor = relay.neighbors.getFirst();
  private final Proposal first = relay.createBatch(relay.lane.getChain().getRoot());
  private final Proposal second = relay.createBatch(first.getRef());

  @Test
  void aSubscriberGetsEachBatchOnceHoweverOftenItAsks() {
    relay.pushBatch(relay.plannedParent, first);
    subscribe(neighbor, relay.engine);
    relay.pushBatch(relay.plannedParent, second);
    relay.deliverMessage(neighbor, new RelayCancellation(relay.engine));
    subscribe(neighbor, relay.engine);

    assertThat(listPushes(neighbor)).containsExactly(first, second);
  }

  @Test
  void neighborsTogetherGetABoundedNumberOfLanesAndAStrangerNone() {
    int stranger =
        IntStream.range(1, 24)
            .filter(member -> !Gossip.listNeighbors(relay.epoch, 0).contains(member))
            .findFirst()
            .orElseThrow();
    List<Integer> neighbors = List.copyOf(Gossip.listNeighbors(relay.epoch, 0)).subList(0, 4);
    List<Lane> lanes =
        relay.shell.lanes.stream().filter(lane -> !lane.getCommittee().contains(0)).toList();
    for (int member : Stream.concat(Stream.of(stranger), neighbors.stream()).toList()) {
      lanes.forEach(lane -> subscribe(member, lane.getCommittee().getEngine()));
    }

    // The first two get all five lanes, and the others the three that are theirs in any case.
    assertThat(relay.takeRecipients(RelayRefusal.class))
        .containsExactly(neighbors.get(2), neighbors.get(2), neighbors.get(3), neighbors.get(3));
    relay.pushBatch(relay.plannedParent, first);
    assertThat(relay.takeRecipients(BatchDelivery.class))
        .contains(neighbors.getFirst())
        .doesNotContain(stranger);
  }

  @Test
  void eachNeighborIsOfferedABatchOnceAndAnIdleLaneCostsNoMessage() {
    relay.pushBatch(relay.plannedParent, first);
    relay.runFor(5000);

    assertThat(relay.takeRecipients(BatchOffers.class))
        .containsExactlyInAnyOrderElementsOf(Gossip.listNeighbors(relay.epoch, 0));
  }

  @Test
  void aReplicaWithOtherWorkNeitherOffersNorPushes() {
    relay.hasOtherWork = true;
    subscribe(neighbor, relay.engine);
    relay.pushBatch(relay.plannedParent, first);
    relay.runFor(1000);

    assertThat(relay.takeSent(BatchOffers.class)).isEmpty();
    assertThat(listPushes(neighbor)).isEmpty();
    assertThat(relay.takeRecipients(RelayRefusal.class)).contains(neighbor);
  }

  @Test
  void anUnsignedBatchIsPassedOnOnlyWithASignedDescendant() {
    subscribe(neighbor, relay.engine);
    Proposal forged =
        relay.shell.cluster.createBatch(
            relay.lane.getIndex(), first.getParent(), new Batch(Hash.ZERO, 0));
    for (Proposal batch : List.of(forged, first)) {
      relay.deliverMessage(relay.plannedParent, new BatchDelivery(batch, null, false, Bytes.EMPTY));
    }
    relay.runFor(1000);
    assertThat(relay.takeSent(BatchOffers.class)).isEmpty();
    assertThat(listPushes(neighbor)).isEmpty();

    relay.pushBatch(relay.plannedParent, second);

    assertThat(listPushes(neighbor)).containsExactly(first, second);
  }

  @Test
  void aCommitThatStaysUnorderedIsSentToEachNeighborOnce() {
    LaneTip tip =
        relay.shell.addBatch(
            relay.lane.getIndex(), relay.shell.cluster.createBundle(new StreamId(1, 0), 0, 1, 8));
    relay.lane.addVerifiedCertificate(Objects.requireNonNull(tip.certificate()));
    relay.runFor(200);
    assertThat(relay.takeSent(LaneCommit.class)).isEmpty();

    relay.runFor(5000);

    assertThat(relay.takeRecipients(LaneCommit.class))
        .containsExactlyInAnyOrderElementsOf(Gossip.listNeighbors(relay.epoch, 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAReplicaThatIsShortOfCpuShedsSubscribersAndKeepsItsShare(boolean isShortOfCpu) {
    relay.shell.clock.setQueueDelayUs(isShortOfCpu ? 20_000 : 500);
    relay.neighbors.subList(0, 4).forEach(member -> subscribe(member, relay.engine));
    Bytes body = Bytes.wrap(new byte[1_000_000]);
    for (int count = 0; count < 30; count++) {
      relay.takeSent(BatchDelivery.class);
      relay.runFor(50);
      Proposal batch = relay.createBatch(relay.lane.getChain().getNewest());
      relay.deliverMessage(relay.plannedParent, relay.signBatch(batch, body));
    }

    assertThat(relay.takeSent(BatchDelivery.class)).hasSize(isShortOfCpu ? 1 : 4);
    assertThat(relay.takeSent(RelayRefusal.class)).hasSize(isShortOfCpu ? 3 : 0);
  }

  private void subscribe(int member, EngineId lane) {
    relay.deliverMessage(member, new RelaySubscription(lane, new Rank(View.FIRST, 0), true));
  }

  private List<Proposal> listPushes(int member) {
    return relay.takeSent(BatchDelivery.class).stream()
        .filter(sent -> sent.recipient() == member)
        .map(sent -> sent.message().proposal())
        .toList();
  }
}
