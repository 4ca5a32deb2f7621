package org.zinnia.tierlog.protocol.agreement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.protocol.codec.CodecAssertions.assertCanonical;
import static org.zinnia.tierlog.protocol.codec.CodecAssertions.assertRejected;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Batch;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Proposal;

class AgreementTypesTest {
  private static final EngineId LANE = new EngineId(3, 2);
  private static final EngineId TOP_LAYER = new EngineId(3, EngineId.TOP_LAYER);
  private static final View VIEW = new View(5, 1);
  private static final ProposalRef ANCESTOR = new ProposalRef(7, new Hash(1, 2, 3, 4));
  private static final ProposalRef PARENT = new ProposalRef(9, new Hash(5, 6, 7, 8));
  private static final Batch BATCH = new Batch(new Hash(9, 10, 11, 12), 400);

  private static QuorumCertificate createCertificate(
      EngineId engine, View view, @Nullable ProposalRef committed) {
    return new QuorumCertificate(
        new VoteStatement(engine, view, ANCESTOR, committed),
        new AggregateSignature(
            BitSet.valueOf(new long[] {0x1_0111}), AggregateSignature.NONE.signature()));
  }

  private static Proposal createProposal(View view, QuorumCertificate justify, Payload payload) {
    return new Proposal(view, PARENT, justify, List.of(new Nonce(1, -1)), payload);
  }

  @Test
  void certificatesHaveOneEncoding() {
    assertCanonical(createCertificate(LANE, VIEW, null), QuorumCertificate::decode);
    assertCanonical(createCertificate(TOP_LAYER, View.FIRST, PARENT), QuorumCertificate::decode);
  }

  /** Proposals are equal if their hashes are, so this also shows that the hash covers each bit. */
  @Test
  void proposalsOfBothTiersHaveOneEncoding() {
    List<LaneTip> cut =
        List.of(
            new LaneTip(PARENT, null), new LaneTip(PARENT, createCertificate(LANE, VIEW, PARENT)));
    Block block = new Block(cut, Checkpoint.GENESIS, AggregateSignature.NONE.signature());
    assertCanonical(
        createProposal(VIEW, createCertificate(LANE, VIEW, null), BATCH), Proposal::decode);
    assertCanonical(
        createProposal(VIEW, createCertificate(TOP_LAYER, VIEW, null), block), Proposal::decode);
  }

  @Test
  void fieldsOutOfRangeAreRejectedByName() {
    assertRejected(
        new Encoder().writeLong(0).writeInt(1).toBytes(), View::decode, "candidate is 1");
    assertRejected(new Encoder().writeLong(-1).writeInt(0).toBytes(), View::decode, "round is -1");
    assertRejected(
        new Encoder().writeLong(0).writeInt(-2).toBytes(), EngineId::decode, "lane is -2");
    assertRejected(
        new Encoder().writeLong(Long.MAX_VALUE).write(Hash.ZERO).toBytes(),
        ProposalRef::decode,
        "height is");
  }

  @Test
  void ranksOrderByRoundThenLowerCandidateThenHeight() {
    List<Rank> ascending =
        List.of(
            new Rank(View.FIRST, 99),
            new Rank(new View(1, 999), 50),
            new Rank(new View(1, 1), 9),
            new Rank(new View(1, 0), 3),
            new Rank(new View(1, 0), 4),
            new Rank(new View(2, 999), 0));
    for (int left = 0; left < ascending.size(); left++) {
      for (int right = 0; right < ascending.size(); right++) {
        assertThat(ascending.get(left).isAbove(ascending.get(right)))
            .as("%d above %d", left, right)
            .isEqualTo(left > right);
      }
    }
  }

  @Test
  void aVoteCommitsAJustifyOfTheSameView() {
    Proposal proposal = createProposal(VIEW, createCertificate(LANE, VIEW, null), BATCH);
    assertThat(proposal.getHeight()).isEqualTo(PARENT.height() + 1);
    assertThat(proposal.createVoteStatement())
        .isEqualTo(new VoteStatement(LANE, VIEW, proposal.getRef(), ANCESTOR));
  }

  @Test
  void aVoteDoesNotCommitAJustifyOfAnotherViewOrTheGenesis() {
    for (View view : List.of(new View(4, 1), new View(5, 2))) {
      assertThat(
              createProposal(VIEW, createCertificate(LANE, view, null), BATCH)
                  .createVoteStatement()
                  .committed())
          .isNull();
    }
    QuorumCertificate genesis =
        new QuorumCertificate(
            new VoteStatement(LANE, View.FIRST, PARENT, null), AggregateSignature.NONE);
    assertThat(createProposal(View.FIRST, genesis, BATCH).createVoteStatement().committed())
        .isNull();
  }

  @Test
  void aCertificateCommitsOnlyTheProposalThatItsVotesName() {
    assertThat(createCertificate(LANE, VIEW, PARENT).commits(PARENT)).isTrue();
    assertThat(createCertificate(LANE, VIEW, PARENT).commits(ANCESTOR)).isFalse();
    assertThat(createCertificate(LANE, VIEW, null).isCommit()).isFalse();
  }
}
