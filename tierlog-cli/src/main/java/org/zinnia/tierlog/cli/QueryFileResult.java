package org.zinnia.tierlog.cli;

import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.client.Proven;
import org.zinnia.tierlog.client.QueryFile;
import org.zinnia.tierlog.client.ReceiptVerifier;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.state.QueryResult;

/** What {@code verify} says of the answer to a query. An invalid one has only a cause. */
record QueryFileResult(
    String file, boolean valid, @Nullable String cause, @Nullable ProvenRange range) {
  /**
   * All rows from {@code firstKey} to {@code lastKey}, or if there is a {@code nextKey}, those
   * below it.
   */
  record ProvenRange(
      int tableId,
      long logSize,
      String firstKey,
      String lastKey,
      @Nullable String nextKey,
      List<HexRow> rows) {}

  record HexRow(String key, String value) {}

  static QueryFileResult verifyFile(ReceiptVerifier verifier, Path file, QueryFile content) {
    try {
      Proven<QueryResult> answer = verifier.verifyQuery(content);
      HexFormat hex = HexFormat.of();
      Query query = content.query();
      Query remainder = answer.value().remainder();
      return new QueryFileResult(
          file.toString(),
          true,
          null,
          new ProvenRange(
              query.getTable().id(),
              answer.logSize(),
              hex.formatHex(query.getFirstKey()),
              hex.formatHex(query.getLastKey()),
              remainder == null ? null : hex.formatHex(remainder.getFirstKey()),
              answer.value().rows().stream()
                  .map(
                      row -> new HexRow(hex.formatHex(row.getKey()), hex.formatHex(row.getValue())))
                  .toList()));
    } catch (InvalidProofException e) {
      return new QueryFileResult(file.toString(), false, e.getMessage(), null);
    }
  }

  String formatText() {
    if (range == null) {
      return file + ": INVALID: " + cause;
    }
    return "%s: valid: at log size %d, table %d has %d rows from key %s to %s"
            .formatted(
                file,
                range.logSize(),
                range.tableId(),
                range.rows().size(),
                range.firstKey(),
                range.nextKey() == null ? range.lastKey() : "below " + range.nextKey())
        + range.rows().stream()
            .map(row -> "\n" + row.key() + "," + row.value())
            .collect(Collectors.joining());
  }
}
