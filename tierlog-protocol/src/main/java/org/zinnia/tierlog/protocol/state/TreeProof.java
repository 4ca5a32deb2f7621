package org.zinnia.tierlog.protocol.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.merkle.LeafKind;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;

/**
 * A {@link StateProof} from {@link ProtocolVersion#ROW_TREES}. Each table with rows is a Patricia
 * trie of {@link KeyDigits}, in which every subtree that fits in a {@link RowLeaf} is one. So the
 * digest depends only on the rows. A branch's hash covers its prefix, so a verifier knows the key
 * range of each pruned subtree.
 *
 * <pre>
 * tag (1) | table count (4) | for each table, in order of id (1) | key length (1) | {@link ProofNode}
 * </pre>
 */
public record TreeProof(List<TableTree> tables) implements StateProof {
  private static final int MAX_TABLES = 256 * Table.MAX_KEY_BYTES;

  /** The size of the encoding without the tables. */
  public static final int HEADER_BYTES = 1 + Integer.BYTES;

  public record TableTree(int id, int keyBytes, ProofNode root) {
    /** The size of the encoding without the nodes. */
    public static final int HEADER_BYTES = 2;

    public boolean isTable(Table table) {
      return id == table.id() && keyBytes == table.keyBytes();
    }

    public TableTree replaceRoot(ProofNode replacement) {
      return new TableTree(id, keyBytes, replacement);
    }
  }

  public TreeProof {
    tables = List.copyOf(tables);
  }

  /** Reads what follows the tag. */
  static TreeProof readTables(Decoder decoder) {
    return new TreeProof(
        decoder.readList(
            MAX_TABLES,
            in -> {
              int id = in.readByte();
              int keyBytes = in.readByte();
              Checks.checkRange("key length", keyBytes, 1, Table.MAX_KEY_BYTES);
              return new TableTree(id, keyBytes, ProofNode.decode(in, keyBytes, 0));
            }));
  }

  /** The digest covers the id, the key length and the root's hash of each table. */
  @Override
  public Hash getRoot() {
    Encoder content = new Encoder();
    tables.forEach(
        table -> content.writeByte(table.id).writeByte(table.keyBytes).write(table.root.hash()));
    return tables.isEmpty() ? Hash.ZERO : LeafKind.ROW_TABLES.hashLeaf(content.toBytes());
  }

  @Override
  public boolean followsChunk(@Nullable StateProof previous) {
    ChunkExtent extent = new ChunkExtent(tables);
    return extent.isChunk()
        && (previous == null
            ? extent.getStartPath().isEmpty()
            : previous instanceof TreeProof earlier
                && extent.getStartPath().equals(new ChunkExtent(earlier.tables).getEndPath()));
  }

  @Override
  public boolean isLastChunk() {
    return new ChunkExtent(tables).getEndPath() == null;
  }

  @Override
  public boolean isFullChunk() {
    return new ChunkExtent(tables).getByteCount() >= TARGET_BYTES;
  }

  @Override
  public OptionalInt findOtherKeyLength(Table table) {
    return tables.stream().anyMatch(tree -> tree.isTable(table))
        ? OptionalInt.empty()
        : tables.stream()
            .filter(tree -> tree.id == table.id())
            .mapToInt(TableTree::keyBytes)
            .findFirst();
  }

  /** Returns whether the first row of this chunk is above the first key of {@code query}. */
  public boolean startsAfter(Query query) {
    return new ChunkExtent(tables).startsAfter(query);
  }

  /** Returns what either proof includes. Both must have the same root. */
  public TreeProof mergeProof(TreeProof other) {
    return new TreeProof(
        IntStream.range(0, tables.size())
            .mapToObj(
                index -> {
                  TableTree table = tables.get(index);
                  return table.replaceRoot(table.root.mergeNode(other.tables.get(index).root));
                })
            .toList());
  }

  /** Returns this proof without what {@code query} does not need. */
  public TreeProof selectQuery(Query query) {
    return new TreeProof(
        tables.stream()
            .map(
                table ->
                    table.replaceRoot(
                        table.isTable(query.getTable())
                            ? table.root.selectRange(query.getFirstKey(), query.getLastKey())
                            : new ProofNode.Pruned(table.root.hash())))
            .toList());
  }

  /** Returns whether this proof has every row that matches {@code query}. */
  public boolean coversQuery(Query query) {
    return new RangeScan(query, /* stopsAtGap= */ true).scanTables(tables).gapKey == null;
  }

  @Override
  public List<Row> listRows(Query query) {
    return new RangeScan(query, /* stopsAtGap= */ false).scanTables(tables).rows;
  }

  @Override
  public QueryResult verifyQuery(Query query, Hash applicationDigest) {
    Hash root = getRoot();
    InvalidProofException.checkProof(
        root.equals(applicationDigest),
        "the rows lead to application digest %s, expected %s",
        root,
        applicationDigest);
    RangeScan scan = new RangeScan(query, /* stopsAtGap= */ true).scanTables(tables);
    byte[] gapKey = scan.gapKey;
    InvalidProofException.checkProof(
        gapKey == null || Arrays.compareUnsigned(gapKey, scan.firstKey) > 0,
        "the proof does not cover the first key of the query on table %s",
        query.getTable().name());
    return new QueryResult(
        scan.rows,
        gapKey == null ? null : Query.selectRange(query.getTable(), gapKey, scan.lastKey));
  }

  @Override
  public void encode(Encoder encoder) {
    encoder
        .writeByte(TABLES_TAG)
        .writeList(
            tables,
            (out, table) -> out.writeByte(table.id).writeByte(table.keyBytes).write(table.root));
  }

  /** Collects the rows of one query in key order. */
  private static final class RangeScan {
    final Table table;
    final byte[] firstKey;
    final byte[] lastKey;
    final boolean stopsAtGap;
    final List<Row> rows = new ArrayList<>();

    /** The lowest possible key of the pruned subtree at which the scan has stopped. */
    byte @Nullable [] gapKey;

    RangeScan(Query query, boolean stopsAtGap) {
      this.table = query.getTable();
      this.firstKey = query.getFirstKey();
      this.lastKey = query.getLastKey();
      this.stopsAtGap = stopsAtGap;
    }

    RangeScan scanTables(List<TableTree> tables) {
      tables.stream()
          .filter(tree -> tree.isTable(table))
          .forEach(tree -> scanNode(tree.root, new byte[table.keyBytes()]));
      return this;
    }

    private void scanNode(ProofNode node, byte[] lowestKey) {
      switch (node) {
        case ProofNode.Pruned _ -> gapKey = stopsAtGap ? lowestKey : null;
        case ProofNode.Leaf leaf -> {
          for (RowLeaf.Entry entry : RowLeaf.decodeEntries(leaf.encoding(), table.keyBytes())) {
            if (Arrays.compareUnsigned(entry.key(), firstKey) >= 0
                && Arrays.compareUnsigned(entry.key(), lastKey) <= 0) {
              rows.add(new Row(entry.key(), entry.value()));
            }
          }
        }
        case ProofNode.Branch(Hash _, int depth, byte[] prefix, ProofNode[] children) -> {
          int firstDigit = Math.max(0, KeyDigits.findChild(prefix, depth, firstKey));
          int lastDigit =
              Math.min(children.length - 1, KeyDigits.findChild(prefix, depth, lastKey));
          for (int digit = firstDigit; digit <= lastDigit && gapKey == null; digit++) {
            if (children[digit] != null) {
              scanNode(
                  children[digit],
                  KeyDigits.createFirstKey(prefix, depth, digit, table.keyBytes()));
            }
          }
        }
      }
    }
  }
}
