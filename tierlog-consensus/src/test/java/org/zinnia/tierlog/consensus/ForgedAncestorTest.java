package org.zinnia.tierlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.log.Proposal;

class ForgedAncestorTest {
  /** Bug 571. Earlier releases voted for a block without verifying its ancestors' certificates. */
  @Test
  void aForgedSignatureInACommittedBlockIsNoEvidenceOfAnOldDisk() {
    ValidatorFixture fixture = new ValidatorFixture(new SigningCluster(4, 1), Tier.TOP_LAYER, 1);
    fixture.startEngine(RecoveryStage.NONCE_COMMITTED);
    EngineId engine = fixture.validators.getEngine();
    ProposalRef root = fixture.genesis.getProposal();
    QuorumCertificate forged =
        new QuorumCertificate(
            new VoteStatement(engine, new View(9, 0), root, null),
            new AggregateSignature(
                BitSet.valueOf(new long[] {0b1111}), AggregateSignature.NONE.signature()));

    Proposal block =
        new Proposal(View.FIRST, root, forged, List.of(), fixture.cluster.createPayload(engine));

    fixture.engine.onVerifiedCertificate(
        new QuorumCertificate(block.createVoteStatement().toCommitVote(), AggregateSignature.NONE));
    fixture.engine.onCommitted(block);
    fixture.pollUntilIdle();

    assertThat(fixture.host.isDiskTrusted()).isTrue();
    assertThat(fixture.engine.isActive()).isTrue();
    assertThat(fixture.host.durableState.lock()).isEqualTo(fixture.genesis);
  }
}
