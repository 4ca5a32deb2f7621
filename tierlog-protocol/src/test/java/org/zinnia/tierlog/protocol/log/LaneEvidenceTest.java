package org.zinnia.tierlog.protocol.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.NextEpoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.CodecAssertions;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.MutationFuzzer;
import org.zinnia.tierlog.protocol.crypto.Hash;

class LaneEvidenceTest {
  private static final StreamId STREAM = new StreamId(0, 0);

  private final SigningCluster cluster = new SigningCluster(8, 2);
  private final Epoch epoch = cluster.getEpoch();
  private final ValidatorSet committee = epoch.getCommittees().getFirst();
  private final Proposal left = createBatch(0, cluster.getLaneGenesis(0));
  private final Proposal right = createBatch(0, cluster.getLaneGenesis(0));
  private final Proposal rightChild = createBatch(0, right.getRef());

  @Test
  void twoCommitsAtOneHeightAreAForkAndNameOnlyTheirCommonSigners() {
    VoteStatement statement = cluster.certifyCommit(right).statement();
    QuorumCertificate second =
        new QuorumCertificate(
            statement, cluster.signAll(committee, statement, committee.getMembers().subList(1, 4)));
    LaneEvidence.Fork fork = new LaneEvidence.Fork(cluster.certifyCommit(left), second, List.of());

    assertThat(fork.verify(epoch)).isTrue();
    assertThat(fork.findDoubleSigners(epoch))
        .containsExactlyInAnyOrderElementsOf(committee.getMembers().subList(1, 3));
  }

  @Test
  void commitsAtDifferentHeightsNeedThePathBetweenThemAndNameNobody() {
    assertThat(createFork(left, rightChild, rightChild).verify(epoch)).isTrue();
    assertThat(createFork(left, rightChild, rightChild).findDoubleSigners(epoch)).isEmpty();
    assertThat(createFork(left, rightChild).verify(epoch)).isFalse();
  }

  @Test
  void commitsOnOneChainAreNoFork() {
    assertThat(createFork(right, right).verify(epoch)).isFalse();
    assertThat(createFork(right, rightChild, rightChild).verify(epoch)).isFalse();
    Proposal leftChild = createBatch(0, left.getRef());
    assertThat(createFork(right, rightChild, leftChild).verify(epoch)).isFalse();
  }

  @Test
  void commitsOfDifferentLanesAreNoFork() {
    assertThat(createFork(left, createBatch(1, cluster.getLaneGenesis(1))).verify(epoch)).isFalse();
  }

  @Test
  void aForkNeedsTwoValidCertificatesOfTheEpoch() {
    QuorumCertificate valid = cluster.certifyCommit(left);
    QuorumCertificate forged =
        new QuorumCertificate(cluster.certifyCommit(right).statement(), valid.signature());
    Epoch next =
        epoch.createNext(
            new Checkpoint(0, 1, 0, 0, Hash.ZERO, 0, Hash.ZERO, new NextEpoch(Hash.ZERO)));

    assertThat(new LaneEvidence.Fork(valid, forged, List.of()).verify(epoch)).isFalse();
    assertThat(new LaneEvidence.Fork(forged, valid, List.of()).verify(epoch)).isFalse();
    assertThat(createFork(left, right).verify(next)).isFalse();
  }

  @Test
  void aCommittedBatchIsEvidenceOnlyIfOneOfItsBundlesIsUnauthorised() {
    assertThat(createBatchEvidence(1).verify(epoch)).isTrue();
    assertThat(createBatchEvidence(STREAM.member()).verify(epoch)).isFalse();
  }

  @Test
  void anUnauthorisedBundleMustBeInTheBatchThatTheCertificateCommits() {
    LaneEvidence.InvalidBatch invalid = createBatchEvidence(1);
    QuorumCertificate otherCommit = cluster.certifyCommit(left);
    QuorumCertificate forged =
        new QuorumCertificate(invalid.commit().statement(), otherCommit.signature());

    assertThat(
            List.of(
                new LaneEvidence.InvalidBatch(otherCommit, left, invalid.bundles()),
                new LaneEvidence.InvalidBatch(otherCommit, invalid.batch(), invalid.bundles()),
                new LaneEvidence.InvalidBatch(forged, invalid.batch(), invalid.bundles())))
        .noneMatch(evidence -> evidence.verify(epoch));
  }

  @Test
  void evidenceCannotNestThroughABlock() {
    Block block = new Block(List.of(), Checkpoint.GENESIS, null, createFork(left, right));
    Proposal nested =
        new Proposal(
            View.FIRST,
            left.getRef(),
            epoch.getValidators().getGenesisCertificate(),
            List.of(),
            block);

    CodecAssertions.assertRejected(
        createFork(left, right, nested).toBytes(), LaneEvidence::decode, "expected a batch");
  }

  @Test
  void mutatedEvidenceIsRejectedOrVerifiedWithoutAnException() {
    MutationFuzzer.assertOnlyThrows(
        DecodeException.class,
        List.of(
            createFork(left, rightChild, rightChild).toBytes(), createBatchEvidence(1).toBytes()),
        input -> {
          LaneEvidence evidence = Decoder.decodeAll(input, LaneEvidence::decode);
          assertThat(evidence.toBytes()).isEqualTo(input);
          assertThat(!evidence.verify(epoch) || evidence.getEngine().equals(committee.getEngine()))
              .isTrue();
        });
  }

  private Proposal createBatch(int lane, ProposalRef parent) {
    return cluster.createBatch(lane, parent, cluster.createPayload(committee.getEngine()));
  }

  private LaneEvidence.Fork createFork(Proposal lower, Proposal higher, Proposal... path) {
    return new LaneEvidence.Fork(
        cluster.certifyCommit(lower), cluster.certifyCommit(higher), List.of(path));
  }

  /** Commits a batch with one authorised bundle, and a second that {@code signer} has signed. */
  private LaneEvidence.InvalidBatch createBatchEvidence(int signer) {
    List<BundleSummary> bundles =
        List.of(
            cluster.createBundle(STREAM, 0, 1, 1).getSummary(),
            BundleSummary.compute(cluster.signBundle(signer, STREAM, 1, List.of(Bytes.EMPTY))));
    Proposal batch =
        cluster.createBatch(
            0, cluster.getLaneGenesis(0), new Batch(BundleSummary.computeBodyDigest(bundles), 1));
    return new LaneEvidence.InvalidBatch(cluster.certifyCommit(batch), batch, bundles);
  }
}
