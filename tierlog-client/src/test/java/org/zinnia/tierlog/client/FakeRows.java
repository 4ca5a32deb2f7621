package org.zinnia.tierlog.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.state.RowPage;
import org.zinnia.tierlog.protocol.state.StateProof;

/** An application state whose proofs have as few pages as possible. Immutable. */
final class FakeRows {
  private final List<RowPage> pages;

  FakeRows(Map<Table, List<Row>> rowsByTable) {
    Map<byte[], RowPage> pagesByStem = new TreeMap<>(Arrays::compareUnsigned);
    rowsByTable.forEach(
        (table, rows) ->
            rows.forEach(
                row ->
                    pagesByStem
                        .computeIfAbsent(
                            RowPage.createStem(table, row.getKey()), RowPage::createEmpty)
                        .putValue(RowPage.getSlot(row.getKey()), row.getValue())));
    pages = new ArrayList<>(pagesByStem.values());
    pages.forEach(RowPage::freeze);
  }

  /** Proves the page of {@code firstKey}, or else its neighbours. */
  StateProof proveRows(int tableId, byte[] firstKey) {
    byte[] stem = RowPage.createStem(new Table(tableId, "any", firstKey.length), firstKey);
    return provePages(
        pages.stream().filter(page -> page.compareStem(stem) <= 0).count() - 1,
        pages.stream().filter(page -> page.compareStem(stem) < 0).count());
  }

  StateProof provePages(long firstIndex, long lastIndex) {
    Encoder encoder = new Encoder();
    for (int index = 0; index < pages.size(); index++) {
      RowPage page = pages.get(index);
      if (index < pages.size() - 1) {
        encoder.writeByte(StateProof.BRANCH_TAG);
      }
      if (firstIndex <= index && index <= lastIndex) {
        encoder.writeByte(StateProof.LEAF_TAG).writeBytes(page.toBytes());
      } else {
        encoder.writeByte(StateProof.PRUNED_TAG).write(page.freeze());
      }
    }
    return Decoder.decodeAll(encoder.toBytes(), StateProof::decode);
  }
}
