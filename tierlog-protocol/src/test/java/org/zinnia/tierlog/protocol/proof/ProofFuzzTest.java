package org.zinnia.tierlog.protocol.proof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.MutationFuzzer;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Batch;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.BlockCodes;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.Reply;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;
import org.zinnia.tierlog.protocol.merkle.MerkleTree;

/** Mutates what a faulty replica may send to a client. No mutation may prove a false statement. */
class ProofFuzzTest {
  private static final StreamId STREAM = new StreamId(2, 5);

  private final SigningCluster cluster = new SigningCluster(4, 1);
  private final List<Bundle> bundles = IntStream.range(0, 5).mapToObj(this::createBundle).toList();
  private final List<Run> runs =
      bundles.stream()
          .map(bundle -> new Run(bundle.computeHeader(), 0, 100 + bundle.getFirstSequence()))
          .toList();
  private final MerkleTree runTree =
      new MerkleTree(runs.stream().map(Run::computeLeafHash).toList());
  private final MerkleTree logTree =
      new MerkleTree(List.of(Hash.ZERO, runTree.computeRoot(), SigningCluster.createHash(1)));
  private final Checkpoint checkpoint =
      new Checkpoint(0, 3, 0, 200, logTree.computeRoot(), 0, Hash.ZERO, null);

  @Test
  void aMutatedInstructionProofProvesNothingElse() {
    InstructionProof original =
        InstructionProof.create(
            bundles.get(1),
            4,
            new RunProof(runs.get(1), runTree.proveLeaf(1), logTree.proveLeaf(1)));
    assertVerifierIsTotal(
        original,
        InstructionProof::decode,
        proof -> {
          proof.verify(checkpoint);
          assertThat(
                  List.of(
                      proof.getStream(),
                      proof.getSequence(),
                      proof.getIndex(),
                      proof.instruction()))
              .isEqualTo(List.of(STREAM, 4L, 104L, original.instruction()));
        });
  }

  @Test
  void aMutatedBlockSliceProvesNothingElse() {
    List<BlockSlice.Part> parts =
        bundles.subList(1, 4).stream().map(bundle -> new BlockSlice.Part(bundle, 0)).toList();
    assertVerifierIsTotal(
        BlockSlice.create(103, parts, runTree, 1, logTree.proveLeaf(1)),
        BlockSlice::decode,
        slice -> assertThat(slice.verify(checkpoint)).isEqualTo(runs.subList(1, 4)));
  }

  @Test
  void aMutatedOrderCertificateCertifiesNoOtherCheckpoint() {
    QuorumCertificate genesis = cluster.getEpoch().getValidators().getGenesisCertificate();
    Proposal block =
        new Proposal(
            View.FIRST,
            genesis.getProposal(),
            genesis,
            List.of(),
            new Block(List.of(), checkpoint, null));
    OrderCertificate order =
        new OrderCertificate(checkpoint, block.getHeaderDigest(), cluster.certifyCommit(block));
    Reply reply = new Reply(0, cluster.getEd25519Signer(0).sign(Bytes.EMPTY));
    assertVerifierIsTotal(
        new SavedCheckpoint(order, List.of(reply)),
        SavedCheckpoint::decode,
        saved -> {
          assertThat(saved.order().verify(cluster.getEpoch()))
              .isEqualTo(saved.order().equals(order));
          for (Reply other : saved.replies()) {
            assertThat(other.verify(cluster.getEpoch(), Bytes.EMPTY))
                .isEqualTo(other.equals(reply));
          }
        });
  }

  /** Bug 1280: both verifiers cast the first proposal, before any signature was checked. */
  @Test
  void aChainOfBlocksWithABatchIsMalformed() {
    Proposal batch = cluster.createBatch(0, cluster.getLaneGenesis(0), new Batch(Hash.ZERO, 0));
    QuorumCertificate unsigned =
        new QuorumCertificate(
            new VoteStatement(
                cluster.getEpoch().getValidators().getEngine(),
                View.FIRST,
                batch.getRef(),
                batch.getRef()),
            AggregateSignature.NONE);
    Bytes checkpointProof =
        new CheckpointProof(new OrderCertificate(checkpoint, Hash.ZERO, unsigned), List.of(batch))
            .toBytes();
    Bytes freshnessProof = new FreshnessProof(logTree.proveLeaf(0), List.of(batch)).toBytes();

    assertThatThrownBy(
            () -> Decoder.decodeAll(checkpointProof, CheckpointProof::decode).verifyChain())
        .isInstanceOf(DecodeException.class);
    assertThatThrownBy(() -> Decoder.decodeAll(freshnessProof, FreshnessProof::decode))
        .isInstanceOf(DecodeException.class);
  }

  /** Bug 1280, with a certificate that commits nothing. */
  @Test
  void aChainWithoutACommitCertificateIsInvalid() {
    OrderCertificate order =
        new OrderCertificate(
            checkpoint, Hash.ZERO, cluster.getEpoch().getValidators().getGenesisCertificate());

    assertThatThrownBy(new CheckpointProof(order, List.of())::verifyChain)
        .isInstanceOf(InvalidProofException.class);
  }

  @Test
  void stateProofsAndBundlesDecodeCanonicallyOrNotAtAll() {
    MerkleProof path = runTree.proveLeaf(2);

    BlockCodes outcomes = new BlockCodes(9, Bytes.wrap(new byte[6]));
    StateSummary summary =
        new StateSummary(new ProposalRef(4, Hash.ZERO), 9, 1, Hash.ZERO, Hash.ZERO, Hash.ZERO);

    MutationFuzzer.assertDecoderIsTotal(
        List.of(new BlockOutcomesProof(outcomes, path)), BlockOutcomesProof::decode);
    MutationFuzzer.assertDecoderIsTotal(List.of(summary), StateSummary::decode);
    MutationFuzzer.assertDecoderIsTotal(List.of(bundles.getFirst()), Bundle::decode);
  }

  private static <T extends Encodable> void assertVerifierIsTotal(
      T sample, Function<Decoder, T> reader, Consumer<T> verifier) {
    verifier.accept(sample);
    MutationFuzzer.assertOnlyThrows(
        DecodeException.class,
        List.of(sample.toBytes()),
        input -> {
          try {
            verifier.accept(Decoder.decodeAll(input, reader));
          } catch (InvalidProofException _) {
            assertThat(input).isNotEqualTo(sample.toBytes());
          }
        });
  }

  private Bundle createBundle(int index) {
    List<Bytes> instructions =
        IntStream.range(3 * index, 3 * index + 3).mapToObj(i -> Bytes.encodeUtf8("i" + i)).toList();
    return cluster.signBundle(STREAM.member(), STREAM, 3L * index, instructions);
  }
}
