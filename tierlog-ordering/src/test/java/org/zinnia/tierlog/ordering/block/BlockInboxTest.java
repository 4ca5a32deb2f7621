package org.zinnia.tierlog.ordering.block;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.LaneEvidence;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Proposal;

class BlockInboxTest {
  private final SigningCluster cluster = new SigningCluster(4, 1);
  private final QuorumCertificate genesis =
      cluster.getEpoch().getValidators().getGenesisCertificate();
  private final LaneFixture fixture = new LaneFixture(cluster, RecoveryMarker.NONE);
  private final BlockInbox inbox =
      new BlockInbox(new BlockChain(fixture.start, fixture.counters, fixture.lanes));

  @Test
  void unvalidatedBlocksAreBoundedInBytes() {
    List<Proposal> blocks = createChain(1000, Proposal.MAX_NONCES);

    inbox.addChain(blocks, blocks.getLast().getRef());

    assertThat(
            blocks.stream()
                .filter(block -> !inbox.getPath(block.getRef()).isEmpty())
                .mapToInt(block -> block.toBytes().getLength())
                .sum())
        .isBetween(1, 4 * Limits.MAX_MESSAGE_BYTES);
  }

  @Test
  void onlyAChainWithoutAGapConnectsToTheRoot() {
    List<Proposal> blocks = createChain(3, 0);
    ProposalRef tip = blocks.getLast().getRef();

    assertThat(inbox.connectsToRoot(blocks, tip)).isTrue();
    assertThat(inbox.connectsToRoot(blocks.subList(1, 3), tip)).isFalse();
    assertThat(inbox.connectsToRoot(blocks.subList(0, 2), tip)).isFalse();
    assertThat(inbox.connectsToRoot(List.of(blocks.getFirst(), blocks.getLast()), tip)).isFalse();
  }

  @Test
  void theCommittedPathEndsAtTheHighestCommitBelowAGap() {
    List<Proposal> blocks = createChain(6, 0);
    for (Proposal block : blocks) {
      ProposalRef ref = block.getRef();
      inbox.addCommit(
          new QuorumCertificate(
              new VoteStatement(genesis.statement().engine(), View.FIRST, ref, ref),
              AggregateSignature.NONE));
    }
    inbox.addChain(blocks, blocks.get(2).getRef());
    inbox.addChain(blocks.subList(4, 6), blocks.getLast().getRef());

    assertThat(inbox.getCommittedPath()).isEqualTo(blocks.subList(0, 3));
  }

  @Test
  void theLargestValidBlockFitsTheSizeLimit() {
    BitSet signers = new BitSet();
    signers.set(0, Limits.MAX_MEMBERS);
    ProposalRef ref = genesis.getProposal();
    QuorumCertificate commit =
        new QuorumCertificate(
            new VoteStatement(genesis.statement().engine(), View.FIRST, ref, ref),
            new AggregateSignature(signers, AggregateSignature.NONE.signature()));
    Block block =
        new Block(
            Collections.nCopies(Limits.MAX_COMMITTEES, new LaneTip(ref, commit)),
            Checkpoint.GENESIS,
            null);
    int doubleSignerBytes = 2 * Limits.MAX_MEMBERS * Integer.BYTES;
    int boundaryBytes = 1024 + GovernanceProposal.MAX_BYTES;

    assertThat(
            block.toBytes().getLength()
                + doubleSignerBytes
                + boundaryBytes
                + LaneEvidence.MAX_BYTES)
        .isLessThan(Block.MAX_BYTES);
  }

  private List<Proposal> createChain(int blockCount, int nonceCount) {
    List<Proposal> blocks = new ArrayList<>();
    for (ProposalRef parent = genesis.getProposal();
        blocks.size() < blockCount;
        parent = blocks.getLast().getRef()) {
      blocks.add(
          new Proposal(
              View.FIRST,
              parent,
              genesis,
              Collections.nCopies(nonceCount, new Nonce(1, 2)),
              new Block(List.of(), Checkpoint.GENESIS, null)));
    }
    return blocks;
  }
}
