package org.zinnia.tierlog.dissemination.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchDelivery;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchRequest;
import org.zinnia.tierlog.core.message.DisseminationMessage.LaneCommit;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Proposal;

class LaneRepairTest {
  private final RelayFixture relay = new RelayFixture();
  private final LaneFixture fixture = relay.shell;
  private final Epoch epoch = relay.epoch;
  private final Lane lane = relay.lane;
  private final int neighbor = relay.neighbors.getFirst();
  private final Proposal first = relay.createBatch(lane.getChain().getRoot());
  private final Proposal second = relay.createBatch(first.getRef());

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

  /** Bug 820: a new view's base was requested after 150 ms, from a peer that might be paused. */
  @Test
  void theBatchBelowAPushIsFetchedFromItsSenderWithinTensOfMilliseconds() {
    QuorumCertificate base = fixture.cluster.certify(first.createVoteStatement());
    Proposal child =
        new Proposal(new View(1, 0), first.getRef(), base, List.of(), BatchBody.EMPTY.getBatch());
    lane.followView(child.getView());

    relay.pushBatch(relay.plannedParent, child);
    relay.runFor(30);

    assertThat(relay.takeRecipients(BatchRequest.class)).containsExactly(relay.plannedParent);
    relay.deliverMessage(relay.plannedParent, new BatchDelivery(first, null, true, Bytes.EMPTY));
    assertThat(lane.getChain().holds(child.getRef())).isTrue();
  }

  @Test
  void aCommittedBatchThatNobodyOffersIsFetched() {
    relay.deliverMessage(neighbor, new LaneCommit(fixture.cluster.certifyCommit(first)));
    relay.runFor(2L * epoch.getTiming().repairDelayMs());

    assertThat(relay.takeSent(BatchRequest.class))
        .extracting(sent -> sent.message().target())
        .containsExactly(first.getRef());
  }

  @Test
  void aPeerThatLacksTheTargetAnswersWithItsCommittedBatches() {
    relay.pushBatch(relay.plannedParent, first);
    lane.addVerifiedCertificate(fixture.cluster.certifyCommit(first));
    relay.dissemination.poll();

    assertThat(
            relay.dissemination.selectAnswer(
                new BatchRequest(
                    relay.engine,
                    0,
                    first.getParent(),
                    second.getRef(),
                    Limits.MAX_BATCH_BYTES,
                    null)))
        .extracting(StoredBatch::ref)
        .containsExactly(first.getRef());
  }
}
