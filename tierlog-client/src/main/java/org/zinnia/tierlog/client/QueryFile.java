package org.zinnia.tierlog.client;

import java.util.List;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.state.StateProof;
import tools.jackson.databind.JsonNode;

/**
 * The answer to a query as a third party gets it, not yet verified. {@link
 * ReceiptVerifier#verifyQuery} derives the rows from the proof.
 *
 * @param query the file has only the id of its table, and no name
 * @param epochBoundaries the certificates that end each epoch before that of {@code order}
 */
public record QueryFile(
    Hash clusterId,
    Query query,
    OrderCertificate order,
    StateSummary summary,
    StateProof proof,
    List<OrderCertificate> epochBoundaries)
    implements ProofFile {
  static final String FORMAT_PREFIX = "tierlog-query/";
  private static final String FORMAT = FORMAT_PREFIX + "1";
  private static final int FIELD_COUNT = 9;

  public QueryFile {
    epochBoundaries = List.copyOf(epochBoundaries);
  }

  static QueryFile parseTree(JsonNode root) {
    ProofJson.checkFormat(root, FORMAT);
    byte[] firstKey = parseKey(root, "first_key");
    Table table =
        new Table(
            ProofJson.parseField(root, "table_id", JsonNode::intValue), "table", firstKey.length);
    QueryFile file =
        new QueryFile(
            ProofJson.decodeField(root, "cluster_id", Hash::decode),
            Query.selectRange(table, firstKey, parseKey(root, "last_key")),
            ProofJson.decodeField(root, "order_certificate", OrderCertificate::decode),
            ProofJson.decodeField(root, "state_summary", StateSummary::decode),
            ProofJson.decodeField(root, "state_proof", StateProof::decode),
            ProofJson.decodeBoundaries(root));
    ProofJson.checkFieldCount(root, FIELD_COUNT, FORMAT);
    return file;
  }

  private static byte[] parseKey(JsonNode root, String name) {
    return ProofJson.parseField(root, name, node -> Bytes.parseHex(node.stringValue())).toArray();
  }

  @Override
  public String formatJson() {
    return ProofJson.finishDocument(
        ProofJson.startDocument(FORMAT, clusterId)
            .put("table_id", query.getTable().id())
            .put("first_key", Bytes.wrap(query.getFirstKey()).toHex())
            .put("last_key", Bytes.wrap(query.getLastKey()).toHex())
            .put("order_certificate", order.toBytes().toHex())
            .put("state_summary", summary.toBytes().toHex())
            .put("state_proof", proof.toBytes().toHex()),
        epochBoundaries);
  }
}
