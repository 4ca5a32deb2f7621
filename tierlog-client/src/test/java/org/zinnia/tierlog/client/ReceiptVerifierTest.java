package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.client.FakeLog.Snapshot;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.MutationFuzzer;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Reply;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;
import org.zinnia.tierlog.protocol.proof.BlockBounds;
import org.zinnia.tierlog.protocol.proof.BlockBoundsProof;
import org.zinnia.tierlog.protocol.proof.CheckpointProof;
import org.zinnia.tierlog.protocol.proof.InstructionProof;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.proof.OutcomeProof;
import org.zinnia.tierlog.protocol.proof.RunProof;

class ReceiptVerifierTest {
  private static final StreamId STREAM = new StreamId(1, 0);

  private static FakeCluster cluster;
  private static Snapshot snapshot;
  private static InstructionProof proof;
  private static ReceiptFile valid;

  private ReceiptVerifier verifier;

  @BeforeAll
  static void createReceipt() throws Exception {
    cluster = new FakeCluster();
    cluster.commitBundle("1:0:0", "a");
    cluster.getLog().endEpoch();
    cluster.commitBundle("1:0:0", "duplicate", "b", "c");
    cluster.getLog().endEpoch();
    snapshot = cluster.getLog().getLatest();
    proof = snapshot.proveInstruction(STREAM, 2).orElseThrow();
    valid = createFile(proof, snapshot.createSaved(), cluster.getLog().getBoundaries());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** Every rejection below must hold although the cache has seen the valid receipt. */
  @BeforeEach
  void verifyValidReceipt() {
    verifier = new ReceiptVerifier(cluster.getGenesis(), FakeCluster.CRYPTO);
    verifier.verifyReceipt(valid);
  }

  @Test
  void receiptSurvivesAFileWithAByteOrderMarkAndCrlf(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("receipt.json");
    valid.write(file);
    Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n"));

    assertThat(verifier.verifyReceipt(ReceiptFile.read(file)).getEntry())
        .isEqualTo(new LogEntry(2, new InstructionId(1, 0, 2), Bytes.encodeUtf8("c")));
  }

  @Test
  void repliesMustBeEnoughDistinctValidOnesOfOneCommittee() {
    Reply first = snapshot.signReply(1, 0);
    Reply second = snapshot.signReply(1, 3);
    assertThat(verifier.verifyReceipt(withReplies(first, second)).getIndex()).isEqualTo(2);

    assertRejected(withReplies(), "no replies");
    assertRejected(withReplies(first), "1 replies from committee 1, expected at least 2");
    assertRejected(withReplies(first, first), "is repeated");
    assertRejected(withReplies(first, snapshot.signReply(0, 0)), "different committees");
    assertRejected(
        withReplies(first, new Reply(second.member(), first.signature())), "invalid signature");
    assertRejected(withReplies(new Reply(-1, first.signature()), first), "unknown member -1");
  }

  @Test
  void orderCertificateNeedsAQuorumOfTheMembership() {
    OrderCertificate weak = FakeLog.signOrder(snapshot.epoch, snapshot.order.checkpoint(), 5);

    assertRejected(
        createFile(
            proof,
            new SavedCheckpoint(weak, valid.savedCheckpoint().replies()),
            valid.epochBoundaries()),
        "not a quorum's commit");
  }

  @Test
  void epochChainMustBeCompleteAndCertified() {
    OrderCertificate first = valid.epochBoundaries().getFirst();
    OrderCertificate second = valid.epochBoundaries().getLast();
    Snapshot start = cluster.getLog().getFirst();

    assertRejected(withBoundaries(first), "1 epoch boundaries, but is of epoch 2");
    assertRejected(withBoundaries(second, first), "epoch boundary 0 ends epoch 1");
    assertRejected(withBoundaries(start.order, second), "does not end epoch 0");
    assertRejected(
        withBoundaries(FakeLog.signOrder(start.epoch, first.checkpoint(), 5), second),
        "not signed by a quorum");
  }

  @Test
  void receiptOfAnEpochThatHasLeftTheCacheStillVerifies() throws Exception {
    try (FakeCluster other = new FakeCluster()) {
      ReceiptVerifier otherVerifier = new ReceiptVerifier(other.getGenesis(), FakeCluster.CRYPTO);
      other.getLog().endEpoch();
      SavedCheckpoint old = other.getLog().getLatest().createSaved();
      IntStream.range(0, 12).forEach(_ -> other.getLog().endEpoch());
      other.getLog().getBoundaries().forEach(otherVerifier.getEpochs()::addBoundary);

      assertThat(otherVerifier.verifySaved(old).boundaries()).hasSize(1);
      assertThatThrownBy(() -> otherVerifier.verifyReceipt(valid))
          .hasMessageContaining("the genesis is of cluster");
    }
  }

  @Test
  void pathCannotBeReadAsAnotherPositionOfTheBundle() {
    // Leaf 2 of 3 and leaf 1 of 2 have the same siblings and the same root.
    MerkleProof shifted = new MerkleProof(1, 2, proof.path().siblings());

    assertRejected(
        withProof(new InstructionProof(proof.instruction(), shifted, proof.runProof())),
        "is for 2 leaves");
  }

  @Test
  void skippedDuplicateHasNoReceipt() {
    Bundle bundle = cluster.createBundle(FakeCluster.createToken("1:0:0"), "duplicate", "b", "c");

    assertRejected(
        withProof(InstructionProof.create(bundle, 0, proof.runProof())), "skipped as duplicates");
  }

  @Test
  void alteredPayloadOrIndexIsRejected() {
    RunProof runProof = proof.runProof();
    Run moved = new Run(runProof.run().bundle(), 1, 5);

    assertRejected(
        withProof(new InstructionProof(Bytes.encodeUtf8("x"), proof.path(), runProof)),
        "its bundle's root");
    assertRejected(
        withProof(
            new InstructionProof(
                proof.instruction(),
                proof.path(),
                new RunProof(moved, runProof.runPath(), runProof.blockPath()))),
        "log root");
  }

  @Test
  void readableFieldsMustMatchTheProof() {
    assertRejected(
        editJson("\"index\" : 2", "\"index\" : 3"), "claims index 3, but its proof shows 2");
    assertRejected(editJson("\"1:0:2\"", "\"2:0:2\""), "claims id 2:0:2");
    assertRejected(
        editJson(valid.instructionSha256().toHex(), Hash.ZERO.toHex()),
        "claims instruction_sha256");
  }

  @Test
  void outcomeAndTimeMustBeTheCertifiedOnes() {
    OutcomeProof settled = createOutcomeProof(snapshot.order, Outcome.SETTLED);
    BlockBoundsProof block =
        cluster.getLog().proveBounds(checkpoint -> checkpoint.logSize() > 2, 0);
    Receipt receipt = verifier.verifyReceipt(withExecution(Outcome.SETTLED, settled, block));
    assertThat(receipt.getOutcome()).contains(Outcome.SETTLED);
    assertThat(receipt.getBlock()).contains(new BlockBounds(1, 3, 4, 5));

    Outcome rejected = Outcome.INSUFFICIENT_FUNDS;
    assertRejected(withExecution(rejected, settled, block), "claims outcome");
    assertRejected(
        withExecution(rejected, createOutcomeProof(snapshot.order, rejected), block),
        "outcome root");
    OrderCertificate weak = FakeLog.signOrder(snapshot.epoch, snapshot.order.checkpoint(), 5);
    assertRejected(
        withExecution(Outcome.SETTLED, createOutcomeProof(weak, Outcome.SETTLED), block),
        "not a quorum's commit");
    BlockBoundsProof weakBlock =
        new BlockBoundsProof(new CheckpointProof(weak, List.of()), block.current());
    assertRejected(withExecution(Outcome.SETTLED, settled, weakBlock), "not a quorum's commit");
    assertRejected(
        withExecution(Outcome.SETTLED, settled, cluster.getLog().proveBounds(_ -> true, 0)),
        "of another block");
  }

  @Test
  void receiptsShareOneEpochChainThatSurvivesATornAppend(@TempDir Path directory)
      throws IOException {
    Path path = EpochChainFile.resolvePath(directory, valid.clusterId());
    Files.writeString(path, valid.epochBoundaries().getFirst().toBytes().toHex() + "\r\n00a");
    assertThatThrownBy(() -> new EpochChainFile(path).expandReceipt(withBoundaries()))
        .hasMessageContaining("boundary 1");

    ReceiptFile compact = new EpochChainFile(path).compactReceipt(verifier.verifyReceipt(valid));

    assertThat(compact.epochBoundaries()).isEmpty();
    assertThat(new EpochChainFile(path).compactReceipt(verifier.verifyReceipt(valid)))
        .isEqualTo(compact);
    assertThat(Files.readAllLines(path)).hasSize(2);
    assertThat(new EpochChainFile(path).expandReceipt(compact)).isEqualTo(valid);
  }

  @Test
  void malformedFileNamesTheCause() {
    assertMalformed("receipt/1", "receipt/2", "format is \"tierlog-receipt/2\"");
    assertMalformed("\"index\"", "\"position\"", "field index is missing");
    assertMalformed("\"index\" : 2", "\"index\" : 2.5", "field index has the wrong JSON type");
    assertMalformed("\"index\" : 2", "\"index\" : \"2\"", "field index has the wrong JSON type");
    assertMalformed("\"index\" : 2", "\"index\" : 9, \"index\" : 2", "Duplicate");
    assertMalformed("\"index\" : 2", "\"index\" : 2, \"amount\" : 9", "expected only the 8");
    assertMalformed(
        proof.toBytes().toHex(),
        proof.toBytes().toHex() + "00",
        "field instruction_proof: 1 trailing bytes");
    assertMalformed("{", "[", "invalid JSON");
  }

  @Test
  void mutatedFileIsRejectedOrProvesTheSameInstruction() {
    MutationFuzzer.assertOnlyThrows(
        IllegalArgumentException.class,
        List.of(Bytes.encodeUtf8(valid.formatJson())),
        json -> {
          ReceiptFile file = ReceiptFile.parseJson(json.toArray());
          try {
            Receipt receipt = verifier.verifyReceipt(file);
            assertThat(receipt.getEntry()).isEqualTo(verifier.verifyReceipt(valid).getEntry());
          } catch (InvalidProofException _) {
            assertThat(file).isNotEqualTo(valid);
          }
        });
  }

  private void assertRejected(ReceiptFile file, String cause) {
    assertThatThrownBy(() -> verifier.verifyReceipt(file))
        .isInstanceOf(InvalidProofException.class)
        .hasMessageContaining(cause);
  }

  private static void assertMalformed(String target, String replacement, String cause) {
    assertThatThrownBy(() -> editJson(target, replacement))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(cause);
  }

  private static ReceiptFile editJson(String target, String replacement) {
    return ReceiptFile.parseJson(
        valid.formatJson().replace(target, replacement).getBytes(StandardCharsets.UTF_8));
  }

  private static OutcomeProof createOutcomeProof(OrderCertificate order, Outcome outcome) {
    return new OutcomeProof(
        order, snapshot.summary, Snapshot.proveOutcomes(snapshot.summary.logSize(), outcome));
  }

  /** Passes the receipt through its JSON. */
  private static ReceiptFile withExecution(
      Outcome claimed, OutcomeProof outcomeProof, BlockBoundsProof block) {
    ReceiptFile file =
        new ReceiptFile(
            valid.clusterId(),
            valid.id(),
            valid.index(),
            valid.instructionSha256(),
            proof,
            valid.savedCheckpoint(),
            valid.epochBoundaries(),
            new ExecutionProof(claimed, outcomeProof, block));
    return ReceiptFile.parseJson(file.formatJson().getBytes(StandardCharsets.UTF_8));
  }

  private static ReceiptFile withReplies(Reply... replies) {
    return createFile(
        proof, new SavedCheckpoint(snapshot.order, List.of(replies)), valid.epochBoundaries());
  }

  private static ReceiptFile withBoundaries(OrderCertificate... boundaries) {
    return createFile(proof, valid.savedCheckpoint(), List.of(boundaries));
  }

  private static ReceiptFile withProof(InstructionProof other) {
    return createFile(other, valid.savedCheckpoint(), valid.epochBoundaries());
  }

  /** Claims whatever the proof says. */
  private static ReceiptFile createFile(
      InstructionProof claimed, SavedCheckpoint saved, List<OrderCertificate> boundaries) {
    return createFile(cluster.getGenesis(), claimed, saved, boundaries);
  }

  static ReceiptFile createFile(
      Genesis genesis,
      InstructionProof claimed,
      SavedCheckpoint saved,
      List<OrderCertificate> boundaries) {
    return new ReceiptFile(
        genesis.computeClusterId(),
        new InstructionId(claimed.getStream(), claimed.getSequence()),
        claimed.getIndex(),
        Hash.compute(claimed.instruction()),
        claimed,
        saved,
        boundaries);
  }
}
