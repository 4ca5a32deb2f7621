package org.zinnia.tierlog.dissemination.lane;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.zinnia.tierlog.core.message.BatchOffer;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchDelivery;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchOffers;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.PeerMessageCodec;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.dissemination.RecordingShell;
import org.zinnia.tierlog.dissemination.relay.Gossip;
import org.zinnia.tierlog.dissemination.relay.RelayPlan;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Proposal;

/** The dissemination of member 0 in a cluster of one region, and a lane of another committee. */
final class RelayFixture {
  final LaneFixture shell = new LaneFixture(new SigningCluster(24, 6), RecoveryMarker.NONE);
  final Epoch epoch = shell.start.epoch();
  final Lane lane = shell.lanes.get(epoch.getLane(0) == 0 ? 1 : 0);
  final EngineId engine = lane.getCommittee().getEngine();
  final int plannedParent = RelayPlan.createFirst(epoch, lane.getCommittee()).getRelayParent(0);

  /** Those that have no other role in the lane. */
  final List<Integer> neighbors =
      Gossip.listNeighbors(epoch, 0).stream()
          .filter(member -> !lane.getCommittee().contains(member))
          .toList();

  boolean isCatchingUp;
  boolean hasOtherWork;
  boolean isOverloaded;

  final Dissemination dissemination =
      new Dissemination(
          shell.clock,
          shell.outbox,
          shell.random,
          shell.store,
          shell.misbehavior,
          new LaneEnvironment(
              epoch,
              shell.lanes,
              _ -> {},
              () -> isCatchingUp,
              () -> hasOtherWork,
              () -> isOverloaded,
              () -> 1));

  record Sent<T>(int recipient, T message) {}

  Proposal createBatch(ProposalRef parent) {
    return shell.cluster.createBatch(lane.getIndex(), parent, BatchBody.EMPTY.getBatch());
  }

  BatchDelivery signBatch(Proposal batch, Bytes body) {
    int leader = epoch.getCommittees().get(batch.getEngine().lane()).getLeader(batch.getView());
    return new BatchDelivery(batch, null, false, body)
        .withSignature(epoch, shell.cluster.getEd25519Signer(leader));
  }

  /** Returns whether the batch's lane then holds it. */
  boolean pushBatch(int sender, Proposal batch) {
    deliverMessage(sender, signBatch(batch, Bytes.EMPTY));
    return shell.lanes.get(batch.getEngine().lane()).getChain().holds(batch.getRef());
  }

  void offerBatch(int neighbor, Proposal batch) {
    sendOffer(neighbor, signBatch(batch, Bytes.EMPTY).createOffer());
  }

  void sendOffer(int neighbor, BatchOffer offer) {
    deliverMessage(neighbor, new BatchOffers(epoch.getValidators().getEngine(), 0, List.of(offer)));
  }

  void deliverMessage(int sender, PeerMessage.Scoped message) {
    dissemination.onMessage(sender, message, List.of());
    dissemination.poll();
  }

  void runFor(long durationMs) {
    for (long step = 0; step < durationMs; step++) {
      shell.clock.setTime(shell.clock.getNowMs() + 1, 0);
      dissemination.poll();
    }
  }

  /** Removes and returns the sent messages of one type. */
  <T> List<Sent<T>> takeSent(Class<T> type) {
    List<Sent<T>> sent = new ArrayList<>();
    for (Iterator<RecordingShell.Packet> packets = shell.listener.outgoing.iterator();
        packets.hasNext(); ) {
      RecordingShell.Packet packet = packets.next();
      PeerMessage message = Decoder.decodeAll(packet.frame(), PeerMessageCodec::decode);
      if (type.isInstance(message)) {
        packets.remove();
        sent.add(new Sent<>(packet.recipient(), type.cast(message)));
      }
    }
    return sent;
  }

  List<Integer> takeRecipients(Class<?> type) {
    return takeSent(type).stream().map(Sent::recipient).toList();
  }
}
