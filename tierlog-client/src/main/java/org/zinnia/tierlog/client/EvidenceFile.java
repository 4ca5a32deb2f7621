package org.zinnia.tierlog.client;

import java.util.List;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.LaneEvidence;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import tools.jackson.databind.JsonNode;

/**
 * Evidence against a lane's committee as a third party gets it, not yet verified. It makes no claim
 * in plain text: {@link ReceiptVerifier#verifyEvidence} derives the lane and the signers.
 *
 * @param epochBoundaries the certificates that end each epoch before the evidence's
 */
public record EvidenceFile(
    Hash clusterId, LaneEvidence evidence, List<OrderCertificate> epochBoundaries)
    implements ProofFile {
  static final String FORMAT_PREFIX = "tierlog-evidence/";
  private static final String FORMAT = FORMAT_PREFIX + "1";
  private static final int FIELD_COUNT = 4;

  public EvidenceFile {
    Checks.checkArgument(
        !(evidence instanceof LaneEvidence.LostQuorum),
        "the evidence reports lost disks, expected a fork or an invalid batch");
    epochBoundaries = List.copyOf(epochBoundaries);
  }

  static EvidenceFile parseTree(JsonNode root) {
    ProofJson.checkFormat(root, FORMAT);
    EvidenceFile file =
        new EvidenceFile(
            ProofJson.decodeField(root, "cluster_id", Hash::decode),
            ProofJson.decodeField(root, "evidence", LaneEvidence::decode),
            ProofJson.decodeBoundaries(root));
    ProofJson.checkFieldCount(root, FIELD_COUNT, FORMAT);
    return file;
  }

  @Override
  public String formatJson() {
    return ProofJson.finishDocument(
        ProofJson.startDocument(FORMAT, clusterId).put("evidence", evidence.toBytes().toHex()),
        epochBoundaries);
  }
}
