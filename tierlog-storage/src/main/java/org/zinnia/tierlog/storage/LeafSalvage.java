package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.LogLeaves;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/**
 * Reads leaves of the log accumulator that a rebuild has left in the node files, beyond what the
 * indexes now count. If a block's commit record is lost everywhere, its leaf has no other copy.
 */
final class LeafSalvage {
  /** An entry beyond the end of its file reads as a damaged one. */
  private static final long MAX_ENTRY_COUNT = 1L << 48;

  private record NodeFile(EntryFile entries, long firstNodeIndex) {}

  private final List<NodeFile> files = new ArrayList<>();

  LeafSalvage(Disk disk, LogIndex index, OutcomeStore outcomes) {
    DamageReporter reporter = DamageReporter.createReadOnly(disk);
    Map<Long, Long> leafCountsByHeight = new TreeMap<>();
    outcomes
        .listOutcomes()
        .forEach(
            span ->
                leafCountsByHeight.put(span.getBaseHeight(), span.getNodes().getOriginLeafCount()));
    index
        .getSpans()
        .forEach(
            span ->
                leafCountsByHeight.put(
                    span.getOrigin().height(), span.getNodes().getOriginLeafCount()));
    for (AccumulatorFile nodes : index.getGapNodes()) {
      files.add(
          new NodeFile(nodes.getFile(), AccumulatorFile.countNodes(nodes.getBase().leafCount())));
    }
    leafCountsByHeight.forEach(
        (height, leafCount) ->
            files.add(
                new NodeFile(
                    new EntryFile(
                        reporter,
                        SpanBase.getFileName(height, SpanIndex.NODES_FILE),
                        Hash.BYTES,
                        MAX_ENTRY_COUNT),
                    AccumulatorFile.countNodes(leafCount))));
  }

  /**
   * Returns at most {@code maxCount} leaves that extend {@code previous} to {@code logRoot}, or
   * null.
   */
  @Nullable LogLeaves findLeaves(MerkleAccumulator previous, long maxCount, Hash logRoot) {
    List<Hash> leaves = new ArrayList<>();
    for (MerkleAccumulator accumulator = previous; !accumulator.computeRoot().equals(logRoot); ) {
      Hash leaf = leaves.size() < maxCount ? findLeaf(accumulator.leafCount()) : null;
      if (leaf == null) {
        return null;
      }
      leaves.add(leaf);
      accumulator = accumulator.appendLeaf(leaf);
    }
    return new LogLeaves(previous, leaves);
  }

  private @Nullable Hash findLeaf(long leafIndex) {
    for (NodeFile file : files) {
      long entryIndex = AccumulatorFile.countNodes(leafIndex) - file.firstNodeIndex();
      Decoder entry =
          0 <= entryIndex && entryIndex < file.entries().getEntryCount()
              ? file.entries().findEntry(entryIndex)
              : null;
      if (entry != null) {
        return Hash.decode(entry);
      }
    }
    return null;
  }
}
