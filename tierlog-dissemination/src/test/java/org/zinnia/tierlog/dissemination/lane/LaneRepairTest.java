package org.zinnia.tierlog.dissemination.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.PeerMessageCodec;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.dissemination.relay.RelayExemption;
import org.zinnia.tierlog.dissemination.relay.RelayPlan;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Proposal;

class LaneRepairTest {
  private final LaneFixture fixture =
      new LaneFixture(new SigningCluster(8, 2), RecoveryMarker.NONE);
  private final Epoch epoch = fixture.start.epoch();
  private final int repairDelayMs = epoch.getTiming().repairDelayMs();
  private final Lane lane = fixture.lanes.get(1 - epoch.getLane(0));
  private final EngineId engine = lane.getCommittee().getEngine();
  private final int relayParent =
      RelayPlan.createFirst(epoch, lane.getCommittee()).getRelayParent(0);
  private final int neighbor =
      IntStream.range(1, 8)
          .filter(new TipGossip(fixture.clock, fixture.outbox, epoch, fixture.lanes)::isNeighbor)
          .filter(member -> member != relayParent && member != lane.getLeader())
          .findFirst()
          .orElseThrow();
  private boolean isRepairUrgent;
  private boolean isOverloaded;
  private final Dissemination dissemination =
      new Dissemination(
          fixture.clock,
          fixture.outbox,
          fixture.random,
          fixture.store,
          fixture.misbehavior,
          new LaneEnvironment(
              epoch,
              fixture.lanes,
              new RelayExemption(1, () -> false),
              _ -> {},
              () -> false,
              () -> isRepairUrgent,
              () -> isOverloaded));
  private final Proposal first = createBatch(lane.getChain().getRoot());
  private final Proposal second = createBatch(first.getRef());

  /** Bug 530: replicas that were short of CPU fetched batches that were only queued. */
  @Test
  void anOverloadDoublesTheRepairDelay() {
    isOverloaded = true;
    offerBatch(first);

    assertThat(isRequestSentAfter(repairDelayMs)).isFalse();
    assertThat(isRequestSentAfter(repairDelayMs)).isTrue();
  }

  @Test
  void aSubstitutesDuplicateDoesNotLengthenTheRepairDelay() {
    fetchFirstBatch();
    deliverBatch(neighbor, first, /* isPulled= */ false);

    offerBatch(second);

    assertThat(isRequestSentAfter(repairDelayMs)).isTrue();
  }

  @Test
  void aSilentRelayParentIsNotAwaitedAgainForEachBatch() {
    fetchFirstBatch();
    deliverBatch(relayParent, first, /* isPulled= */ false);
    offerBatch(second);
    assertThat(isRequestSentAfter(repairDelayMs)).isFalse();
    assertThat(isRequestSentAfter(repairDelayMs)).isTrue();
    answerRequest(second);

    offerBatch(createBatch(second.getRef()));

    assertThat(isRequestSentAfter(0)).isTrue();
  }

  /** Bug 800: one slow relay parent of tier 2's leader delayed a lane for all members. */
  @Test
  void anUrgentRepairIgnoresALengthenedDelay() {
    isRepairUrgent = true;
    fetchFirstBatch();
    deliverBatch(relayParent, first, /* isPulled= */ false);

    offerBatch(second);

    assertThat(isRequestSentAfter(repairDelayMs - 1)).isFalse();
    assertThat(isRequestSentAfter(1)).isTrue();
  }

  /** Bug 800: each liar could cost tier 2's leader a pairing in each lane. */
  @Test
  void aForgerInOneLaneIsIgnoredInAll() {
    Lane ownLane = fixture.lanes.get(epoch.getLane(0));
    Proposal ownBatch =
        fixture.cluster.createBatch(
            ownLane.getIndex(), ownLane.getChain().getRoot(), BatchBody.EMPTY.getBatch());
    QuorumCertificate forged = forgeCommit(first);
    lane.offerCertificate(neighbor, false, forged);
    ownLane.offerCertificate(neighbor, false, forgeCommit(ownBatch));

    assertThat(lane.verifyCertificate(forged)).isFalse();

    assertThat(ownLane.getCertificates().findHighest(_ -> true)).isNull();
  }

  @Test
  void onlyTheLatestCertificateOfAMemberOutsideTheCommitteeIsKept() {
    lane.offerCertificate(0, false, forgeCommit(first));
    lane.offerCertificate(0, false, forgeCommit(second));

    assertThat(lane.getCertificates().listCertificates(_ -> true))
        .containsExactly(forgeCommit(second));
  }

  private QuorumCertificate forgeCommit(Proposal batch) {
    return new QuorumCertificate(
        fixture.cluster.certifyCommit(batch).statement(), AggregateSignature.NONE);
  }

  /** Bug 820: it was requested after the repair delay, from a peer that might be paused. */
  @Test
  void theBaseOfANewViewIsFetchedAtOnceFromTheSenderOfItsChild() {
    QuorumCertificate base = fixture.cluster.certify(first.createVoteStatement());
    Proposal child =
        new Proposal(new View(1, 0), first.getRef(), base, List.of(), BatchBody.EMPTY.getBatch());

    deliverBatch(relayParent, child, /* isPulled= */ false);

    assertThat(isRequestSentAfter(0)).isTrue();
    deliverBatch(relayParent, first, /* isPulled= */ true);
    assertThat(lane.getChain().holds(child.getRef())).isTrue();
  }

  @Test
  void aPeerThatLacksTheTargetAnswersWithItsCommittedBatches() {
    deliverBatch(relayParent, first, /* isPulled= */ false);
    lane.addVerifiedCertificate(fixture.cluster.certifyCommit(first));
    dissemination.poll();

    assertThat(
            dissemination.selectAnswer(
                new DisseminationMessage.BatchRequest(
                    engine, 0, first.getParent(), second.getRef(), Limits.MAX_BATCH_BYTES, null)))
        .extracting(StoredBatch::ref)
        .containsExactly(first.getRef());
  }

  private Proposal createBatch(ProposalRef parent) {
    return fixture.cluster.createBatch(lane.getIndex(), parent, BatchBody.EMPTY.getBatch());
  }

  private void fetchFirstBatch() {
    offerBatch(first);
    assertThat(isRequestSentAfter(repairDelayMs)).isTrue();
    answerRequest(first);
  }

  private void answerRequest(Proposal batch) {
    deliverBatch(neighbor, batch, /* isPulled= */ true);
    dissemination.onMessage(neighbor, new DisseminationMessage.BatchResponseEnd(engine), List.of());
  }

  private void deliverBatch(int sender, Proposal batch, boolean isPulled) {
    dissemination.onMessage(
        sender,
        new DisseminationMessage.BatchDelivery(batch, null, isPulled, Bytes.EMPTY),
        List.of());
  }

  private void offerBatch(Proposal batch) {
    fixture.listener.outgoing.clear();
    QuorumCertificate commit = fixture.cluster.certifyCommit(batch);
    dissemination.onLaneTips(
        neighbor,
        new DisseminationMessage.LaneTips(epoch.getValidators().getEngine(), List.of(commit)));
    dissemination.poll();
  }

  /** Advances the clock, and returns whether a request has been sent since the last offer. */
  private boolean isRequestSentAfter(int delayMs) {
    fixture.clock.setTime(fixture.clock.getNowMs() + delayMs, 0);
    dissemination.poll();
    return fixture.listener.outgoing.stream()
        .map(packet -> Decoder.decodeAll(packet.frame(), PeerMessageCodec::decode))
        .anyMatch(DisseminationMessage.BatchRequest.class::isInstance);
  }
}
