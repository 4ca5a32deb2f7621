package org.zinnia.tierlog.protocol.state;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Row;

/**
 * The proven answer to a query.
 *
 * @param rows in key order
 * @param remainder the part of the key range that exceeded the size of one answer, or null
 */
public record QueryResult(List<Row> rows, @Nullable Query remainder) {
  public QueryResult {
    rows = List.copyOf(rows);
  }
}
