package org.zinnia.tierlog.replica.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.message.SyncMessage.Blocks;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.protocol.agreement.Payload;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.NextEpoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;

/** The cluster has 7 members, so f is 2. */
class CommitVerifierTest {
  private final SigningCluster cluster = new SigningCluster(7, 1);
  private final LaneFixture fixture = new LaneFixture(cluster, RecoveryMarker.NONE);
  private final QuorumCertificate genesis =
      cluster.getEpoch().getValidators().getGenesisCertificate();
  private final Payload payload = cluster.createPayload(genesis.statement().engine());
  private final CommitVerifier verifier = new CommitVerifier(fixture.epochs);

  @Test
  void acceptsAnUncertifiedBlockOnlyFromMoreThanFMembers() {
    assertThat(offerBlock(1, 666)).isEmpty();
    assertThat(offerBlock(2, 666)).isEmpty();
    assertThat(offerBlock(2, 666)).isEmpty();
    assertThat(offerBlock(3, 5)).isEmpty();
    assertThat(offerBlock(4, 5)).isEmpty();
    assertThat(offerBlock(5, 5)).containsExactly(createBlock(5));
  }

  @Test
  void doesNotAddUpTheOffersOfDifferentEpochs() {
    offerBlock(1, 666);
    offerBlock(2, 666);
    Checkpoint boundary =
        new Checkpoint(
            0, 1, 0, 0, Hash.ZERO, 0, Hash.ZERO, new NextEpoch(Hash.ZERO, List.of(), null));
    fixture.epochs.addVerifiedBoundaries(
        List.of(new OrderCertificate(boundary, Hash.ZERO, genesis)));

    assertThat(offerBlock(3, 666)).isEmpty();
  }

  private List<Proposal> offerBlock(int sender, int variant) {
    return verifier.verifyBlocks(
        sender, new Blocks(0, List.of(createBlock(variant)), null), cluster.getEpoch());
  }

  private Proposal createBlock(int variant) {
    ProposalRef parent = new ProposalRef(0, Hash.compute(Bytes.encodeUtf8("parent " + variant)));
    return new Proposal(View.FIRST, parent, genesis, List.of(), payload);
  }
}
