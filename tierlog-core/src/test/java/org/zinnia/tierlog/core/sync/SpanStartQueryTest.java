package org.zinnia.tierlog.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.LaneFixture;
import org.zinnia.tierlog.core.message.SyncMessage.SpanStartOffer;
import org.zinnia.tierlog.core.message.SyncMessage.SpanStartRequest;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.core.port.SpanStart;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.NextEpoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/** The cluster has 7 members, so f is 2. */
class SpanStartQueryTest {
  private final SigningCluster cluster = new SigningCluster(7, 1);
  private final LaneFixture fixture = new LaneFixture(cluster, RecoveryMarker.NONE);
  private final QuorumCertificate genesis =
      cluster.getEpoch().getValidators().getGenesisCertificate();
  private final Proposal block =
      new Proposal(
          View.FIRST,
          genesis.getProposal(),
          genesis,
          List.of(),
          cluster.createPayload(genesis.statement().engine()));
  private final SpanStartQuery query = new SpanStartQuery(fixture.context, new Span(0, 10));

  @Test
  void acceptsOnlyAStartThatMoreThanFMembersOffer() {
    assertThat(offerStart(1, 666)).isNull();
    assertThat(offerStart(2, 666)).isNull();
    assertThat(offerStart(2, 666)).isNull();
    assertThat(offerStart(3, 5)).isNull();
    assertThat(offerStart(4, 5)).isNull();
    assertThat(offerStart(5, 5)).isEqualTo(createStart(5));
  }

  @Test
  void doesNotAddUpTheOffersOfDifferentEpochs() {
    offerStart(1, 666);
    offerStart(2, 666);
    Checkpoint boundary =
        new Checkpoint(
            0, 1, 0, 0, Hash.ZERO, 0, Hash.ZERO, new NextEpoch(Hash.ZERO, List.of(), null));
    fixture
        .context
        .epochs()
        .addVerifiedBoundaries(List.of(new OrderCertificate(boundary, Hash.ZERO, genesis)));

    assertThat(offerStart(3, 666)).isNull();
  }

  private @Nullable SpanStart offerStart(int sender, long nextSequence) {
    return query.onOffer(
        sender,
        new SpanStartOffer(new SpanStartRequest(0, 10), createStart(nextSequence).toBytes()));
  }

  private SpanStart createStart(long nextSequence) {
    return new SpanStart(
        null, MerkleAccumulator.EMPTY, List.of(), block, Map.of(new StreamId(0, 0), nextSequence));
  }
}
