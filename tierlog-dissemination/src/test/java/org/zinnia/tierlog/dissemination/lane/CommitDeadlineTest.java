package org.zinnia.tierlog.dissemination.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/** Bug 1042: which batches a lane presents as its live branch. */
class CommitDeadlineTest {
  private final LaneFixture fixture =
      new LaneFixture(new SigningCluster(4, 1), RecoveryMarker.NONE);
  private final Lane lane = fixture.lanes.getFirst();
  private final ProposalRef root = lane.getChain().getRoot();
  private final long deadlineMs = 2L * fixture.start.epoch().getTiming().laneTimeoutMs();

  @Test
  void anUncommittedBatchCountsUntilItsDeadlineAndAgainOnceItIsCommitted() {
    LaneTip tip = fixture.addBatch(0, createBundle(0));
    pollAt(deadlineMs - 1);
    assertThat(lane.findLiveTip()).isEqualTo(tip.batch());

    pollAt(deadlineMs);
    assertThat(lane.findLiveTip()).isEqualTo(root);
    assertThat(lane.getBacklogCost()).isZero();

    lane.addVerifiedCertificate(tip.certificate());
    pollAt(10 * deadlineMs);
    assertThat(lane.isCommitOverdue()).isFalse();
    assertThat(lane.findLiveTip()).isEqualTo(tip.batch());
  }

  @Test
  void aForgedCertificateDoesNotMeetTheDeadline() {
    LaneTip tip = fixture.addBatch(0, createBundle(0));
    lane.offerCertificate(
        1, true, new QuorumCertificate(tip.certificate().statement(), AggregateSignature.NONE));

    pollAt(deadlineMs);

    assertThat(lane.findLiveTip()).isEqualTo(root);
    assertThat(lane.getCommittedCost()).isZero();
  }

  @Test
  void afterADiscardedBatchOnlyCommitsCountUntilTheViewEnds() {
    fixture.addBatch(0, createBundle(0));
    LaneTip ordered = fixture.addBatch(0, root, createBundle(1));
    lane.onCommitted(ordered);
    fixture.addBatch(0, createBundle(0));
    pollAt(1);
    assertThat(lane.findLiveTip()).isEqualTo(ordered.batch());

    lane.followView(new View(1, 0));
    pollAt(10 * deadlineMs);
    assertThat(lane.isCommitOverdue()).isFalse();
  }

  @Test
  void anEmptyBatchDoesNotReviveOneOfAnEarlierViewBeyondTheDeadline() {
    View view = new View(1, 0);
    lane.followView(view);
    LaneTip earlier = fixture.addBatch(0, createBundle(0));
    assertThat(lane.findLiveTip()).isEqualTo(root);

    lane.addBatch(
        1,
        new Proposal(
            view,
            earlier.batch(),
            lane.getCommittee().getGenesisCertificate(),
            List.of(),
            BatchBody.EMPTY.getBatch()),
        0,
        List.of());
    pollAt(deadlineMs);

    assertThat(lane.findLiveTip()).isEqualTo(root);
  }

  private void pollAt(long nowMs) {
    fixture.clock.setTime(nowMs, 0);
    lane.poll();
  }

  private VerifiedBundle createBundle(int stream) {
    return fixture.cluster.createBundle(new StreamId(1, stream), 0, 1, 100);
  }
}
