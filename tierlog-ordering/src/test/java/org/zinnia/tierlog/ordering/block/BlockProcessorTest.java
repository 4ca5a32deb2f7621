package org.zinnia.tierlog.ordering.block;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Proposal;

class BlockProcessorTest {
  private final SigningCluster cluster = new SigningCluster(4, 1);
  private final Epoch epoch = cluster.getEpoch();
  private final LaneFixture fixture = new LaneFixture(cluster, RecoveryMarker.NONE);
  private final BlockRules rules = new BlockRules(epoch, fixture.lanes);
  private final BlockChain chain = new BlockChain(fixture.start, fixture.counters, fixture.lanes);
  private final BlockInbox inbox = new BlockInbox(chain);

  /** Bug 58: in release 0.1.0 another member led the same view. */
  @ParameterizedTest(name = "isCertified={0}")
  @ValueSource(booleans = {true, false})
  void aBoundaryWithAnotherMembersSeedSignatureIsHeldOnlyIfItIsCertified(boolean isCertified) {
    HeldBlock parent = chain.getRootBlock();
    int signer = (epoch.getValidators().getLeader(View.FIRST) + 1) % 4;
    Bytes seedSignature = cluster.sign(signer, rules.getSeedStatement());
    List<LaneTip> cut = BlockRules.repeatCut(parent);
    Checkpoint checkpoint =
        rules.createCheckpoint(
            parent,
            View.FIRST,
            chain.sequence(parent, cut),
            0,
            0,
            parent.checkpoint().stateDigest(),
            seedSignature,
            null,
            List.of());
    Proposal boundary =
        new Proposal(
            View.FIRST,
            parent.ref(),
            epoch.getValidators().getGenesisCertificate(),
            List.of(),
            new Block(cut, checkpoint, seedSignature));
    inbox.add(boundary, BlockInbox.Source.PULL);

    createProcessor().validateBlocks(isCertified ? boundary.getRef() : parent.ref());

    assertThat(chain.holds(boundary.getRef())).isEqualTo(isCertified);
  }

  /** Bug 571: once committed, the forged signatures made every replica distrust its own disk. */
  @ParameterizedTest(name = "isForged={0}")
  @ValueSource(booleans = {true, false})
  void aPulledAncestorIsHeldOnlyIfItsCertificateIsValid(boolean isForged) {
    HeldBlock parent = chain.getRootBlock();
    List<LaneTip> cut = BlockRules.repeatCut(parent);
    Checkpoint checkpoint =
        rules.createCheckpoint(
            parent,
            View.FIRST,
            chain.sequence(parent, cut),
            0,
            0,
            parent.checkpoint().stateDigest(),
            null,
            null,
            List.of());
    QuorumCertificate forged =
        new QuorumCertificate(
            new VoteStatement(
                epoch.getValidators().getEngine(), new View(9, 0), parent.ref(), null),
            new AggregateSignature(
                BitSet.valueOf(new long[] {0b1111}), AggregateSignature.NONE.signature()));
    Proposal ancestor =
        new Proposal(
            View.FIRST,
            parent.ref(),
            isForged ? forged : epoch.getValidators().getGenesisCertificate(),
            List.of(),
            new Block(cut, checkpoint, null));
    inbox.add(ancestor, BlockInbox.Source.PULL);

    createProcessor().validateBlocks(parent.ref());

    assertThat(chain.holds(ancestor.getRef())).isEqualTo(!isForged);
  }

  /** Bug 621: a vote for its child overtakes commit records, but not proposed blocks. */
  @Test
  void aBlockThatArrivesCommittedIsAlsoStoredAsAProposal() {
    HeldBlock parent = chain.getRootBlock();
    List<LaneTip> cut = BlockRules.repeatCut(parent);
    Checkpoint checkpoint =
        rules.createCheckpoint(
            parent,
            View.FIRST,
            chain.sequence(parent, cut),
            0,
            0,
            parent.checkpoint().stateDigest(),
            null,
            null,
            List.of());
    Proposal block =
        new Proposal(
            View.FIRST,
            parent.ref(),
            epoch.getValidators().getGenesisCertificate(),
            List.of(),
            new Block(cut, checkpoint, null));
    inbox.add(block, BlockInbox.Source.PULL);
    inbox.addCommit(
        new QuorumCertificate(block.createVoteStatement().toCommitVote(), AggregateSignature.NONE));

    assertThat(createProcessor().commitNextBlock()).isNotNull();

    assertThat(fixture.store.getAppendedPosition()).as("appended records").isEqualTo(2);
  }

  private BlockProcessor createProcessor() {
    return new BlockProcessor(
        fixture.clock,
        fixture.store,
        fixture.diskTrust,
        fixture.misbehavior,
        epoch,
        fixture.lanes,
        chain,
        inbox,
        rules, new CutVerifier(fixture.listener, epoch, fixture.lanes, chain), new ExecutedStates());
  }
}
