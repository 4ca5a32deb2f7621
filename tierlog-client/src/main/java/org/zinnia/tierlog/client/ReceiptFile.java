package org.zinnia.tierlog.client;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.proof.BlockBoundsProof;
import org.zinnia.tierlog.protocol.proof.InstructionProof;
import org.zinnia.tierlog.protocol.proof.OutcomeProof;
import org.zinnia.tierlog.protocol.state.StateProof;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A receipt as a third party gets it, not yet verified: JSON around canonical encodings. The
 * identifier, index and digest are claims for a human reader, which {@link ReceiptVerifier}
 * compares with what the proof shows.
 *
 * @param epochBoundaries the certificates that end each epoch before {@link #getEpoch}, or none if
 *     an {@link EpochChainFile} holds them
 * @param execution null if the receipt does not prove the outcome
 */
public record ReceiptFile(
    Hash clusterId,
    InstructionId id,
    long index,
    Hash instructionSha256,
    InstructionProof instructionProof,
    SavedCheckpoint savedCheckpoint,
    List<OrderCertificate> epochBoundaries,
    @Nullable ExecutionProof execution)
    implements ProofFile {
  private static final String FORMAT = "tierlog-receipt/1";
  private static final int FIELD_COUNT = 8;
  private static final String OUTCOME_FORMAT = "tierlog-outcome-receipt/1";
  private static final int OUTCOME_FIELD_COUNT = FIELD_COUNT + 3;
  private static final String SCHEMA_FIELD = "schema_proof";

  public ReceiptFile {
    epochBoundaries = List.copyOf(epochBoundaries);
  }

  /** Creates a receipt that does not prove the outcome. */
  public ReceiptFile(
      Hash clusterId,
      InstructionId id,
      long index,
      Hash instructionSha256,
      InstructionProof instructionProof,
      SavedCheckpoint savedCheckpoint,
      List<OrderCertificate> epochBoundaries) {
    this(
        clusterId,
        id,
        index,
        instructionSha256,
        instructionProof,
        savedCheckpoint,
        epochBoundaries,
        null);
  }

  /**
   * Returns the latest epoch of its certificates, which is how many boundaries verifying it needs.
   */
  public long getEpoch() {
    return Math.max(
        savedCheckpoint.order().checkpoint().epoch(), execution == null ? 0 : execution.getEpoch());
  }

  /**
   * Returns the same receipt with other boundaries. With none, its size does not grow with the
   * epoch.
   */
  public ReceiptFile withBoundaries(List<OrderCertificate> boundaries) {
    return new ReceiptFile(
        clusterId,
        id,
        index,
        instructionSha256,
        instructionProof,
        savedCheckpoint,
        boundaries,
        execution);
  }

  /**
   * Reads a file without verifying it.
   *
   * @throws IllegalArgumentException if it is malformed; the message names the file and the field
   */
  public static ReceiptFile read(Path file) throws IOException {
    return ProofJson.readFile(file, "receipt file", ReceiptFile::parseTree);
  }

  /**
   * Parses a receipt without verifying it.
   *
   * @throws IllegalArgumentException if it is malformed
   */
  public static ReceiptFile parseJson(byte[] json) {
    return parseTree(ProofJson.parseTree(json));
  }

  static ReceiptFile parseTree(JsonNode root) {
    boolean hasOutcome = root.path("format").asString("").equals(OUTCOME_FORMAT);
    String format = hasOutcome ? OUTCOME_FORMAT : FORMAT;
    ProofJson.checkFormat(root, format);
    ReceiptFile file =
        new ReceiptFile(
            ProofJson.decodeField(root, "cluster_id", Hash::decode),
            ProofJson.parseField(root, "id", node -> InstructionId.parse(node.stringValue())),
            ProofJson.parseField(root, "index", JsonNode::longValue),
            ProofJson.decodeField(root, "instruction_sha256", Hash::decode),
            ProofJson.decodeField(root, "instruction_proof", InstructionProof::decode),
            ProofJson.decodeField(root, "saved_checkpoint", SavedCheckpoint::decode),
            ProofJson.decodeBoundaries(root),
            hasOutcome ? parseExecution(root) : null);
    ProofJson.checkFieldCount(
        root,
        hasOutcome ? OUTCOME_FIELD_COUNT + (root.has(SCHEMA_FIELD) ? 1 : 0) : FIELD_COUNT,
        format);
    return file;
  }

  private static ExecutionProof parseExecution(JsonNode root) {
    return new ExecutionProof(
        ProofJson.parseField(
            root, "outcome", node -> parseOutcomeName(node.stringValue(), root.has(SCHEMA_FIELD))),
        ProofJson.decodeField(root, "outcome_proof", OutcomeProof::decode),
        ProofJson.decodeField(root, "block_proof", BlockBoundsProof::decode),
        root.has(SCHEMA_FIELD)
            ? ProofJson.decodeField(root, SCHEMA_FIELD, StateProof::decode)
            : null);
  }

  private static String parseOutcomeName(String name, boolean isOfJar) {
    return isOfJar
        ? OutcomeCode.createSuccess(0, name.toLowerCase(Locale.ROOT)).name()
        : Outcome.parseName(name).formatName();
  }

  @Override
  public String formatJson() {
    ObjectNode root =
        ProofJson.startDocument(execution == null ? FORMAT : OUTCOME_FORMAT, clusterId)
            .put("id", id.toString())
            .put("index", index)
            .put("instruction_sha256", instructionSha256.toHex())
            .put("instruction_proof", instructionProof.toBytes().toHex())
            .put("saved_checkpoint", savedCheckpoint.toBytes().toHex());
    if (execution != null) {
      root.put("outcome", execution.outcome())
          .put("outcome_proof", execution.outcomeProof().toBytes().toHex())
          .put("block_proof", execution.blockProof().toBytes().toHex());
      if (execution.schemaProof() != null) {
        root.put(SCHEMA_FIELD, execution.schemaProof().toBytes().toHex());
      }
    }
    return ProofJson.finishDocument(root, epochBoundaries);
  }
}
