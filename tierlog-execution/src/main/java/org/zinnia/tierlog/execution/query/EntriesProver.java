package org.zinnia.tierlog.execution.query;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;
import org.zinnia.tierlog.core.port.BlockContents;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;
import org.zinnia.tierlog.protocol.proof.EntriesProof;

/** Builds one {@link EntriesProof}, of bounded size and with bounded reads. Not thread-safe. */
final class EntriesProver {
  /** A proof gets no further run once it has this size. */
  private static final int TARGET_PROOF_BYTES = 2 << 20;

  /** The store reads whole batches, so a few scattered instructions can need this many bytes. */
  private static final int TARGET_READ_BYTES = 32 << 20;

  /** One run's position in its block, and the requested indexes that it holds. */
  private record SelectedRun(int position, List<Long> indexes) {}

  private final LogStore log;
  private final BlockCache blocks;
  private final Checkpoint checkpoint;
  private final List<Long> indexes;
  private int provenCount;
  private long proofBytes;
  private long readBytes;

  /** {@code indexes} are distinct, ascending and below the log size of {@code checkpoint}. */
  EntriesProver(LogStore log, BlockCache blocks, Checkpoint checkpoint, List<Long> indexes) {
    this.log = log;
    this.blocks = blocks;
    this.checkpoint = checkpoint;
    this.indexes = indexes;
  }

  /**
   * Returns the encoded proof of a prefix of the indexes, which ends early at a missing block too.
   * It is empty only if they are.
   */
  Bytes provePrefix(LongSupplier clockNs) {
    List<EntriesProof.Subtree> subtrees = new ArrayList<>();
    long startNs = clockNs.getAsLong();
    while (provenCount < indexes.size()
        && proofBytes < TARGET_PROOF_BYTES
        && readBytes < TARGET_READ_BYTES
        && (subtrees.isEmpty() || clockNs.getAsLong() - startNs < FeedProver.TARGET_READ_NS)) {
      int previousCount = provenCount;
      try {
        subtrees.add(proveNextBlock());
      } catch (HistoryUnavailableException e) {
        if (subtrees.isEmpty()) {
          throw e;
        }
        provenCount = previousCount;
        break;
      }
    }
    return subtrees.isEmpty() ? Bytes.EMPTY : EntriesProof.joinSubtrees(subtrees);
  }

  /** Returns the first index that {@link #provePrefix} has omitted, or {@link Long#MAX_VALUE}. */
  long getFirstOmittedIndex() {
    return provenCount < indexes.size() ? indexes.get(provenCount) : Long.MAX_VALUE;
  }

  private EntriesProof.Subtree proveNextBlock() {
    ProvableBlock block =
        blocks.getBlock(log.findHeightByIndex(indexes.get(provenCount)).orElseThrow());
    Deque<SelectedRun> selection = selectRuns(block);
    List<StoredRun> storedRuns =
        selection.stream()
            .map(selected -> block.getBlock().runs().get(selected.position()))
            .toList();
    List<EntriesProof.Subtree> runs = new ArrayList<>();
    new BlockContents(log, block.withRuns(storedRuns))
        .forEachRun(
            (run, bundle) -> {
              if (proofBytes < TARGET_PROOF_BYTES) {
                SelectedRun selected = selection.removeFirst();
                Bytes encoding = EntriesProof.encodeRun(run, bundle, selected.indexes());
                runs.add(
                    new EntriesProof.Subtree(
                        block.getRunTree().proveLeaf(selected.position()), encoding));
                provenCount += selected.indexes().size();
                proofBytes += encoding.getLength() + countPathBytes(runs.getLast().path());
              }
            });
    MerkleProof path = log.proveBlock(block.getBlock().getHeight(), checkpoint.height());
    proofBytes += countPathBytes(path);
    return new EntriesProof.Subtree(path, EntriesProof.joinSubtrees(runs));
  }

  /** An upper bound, since paths share hashes. */
  private static int countPathBytes(MerkleProof path) {
    return path.siblings().size() * (Hash.BYTES + 2);
  }

  private Deque<SelectedRun> selectRuns(ProvableBlock block) {
    List<StoredRun> runs = block.getBlock().runs();
    long[] unreadBatchBytes = new long[block.getBlock().batches().size()];
    runs.forEach(run -> unreadBatchBytes[run.batchIndex()] += run.length());
    Deque<SelectedRun> selection = new ArrayDeque<>();
    long blockEndIndex = runs.getLast().run().getEndIndex();
    int start = provenCount;
    while (start < indexes.size()
        && indexes.get(start) < blockEndIndex
        && readBytes < TARGET_READ_BYTES) {
      int position = block.findRunByIndex(indexes.get(start));
      StoredRun run = runs.get(position);
      int end = start;
      while (end < indexes.size() && indexes.get(end) < run.run().getEndIndex()) {
        end++;
      }
      selection.add(new SelectedRun(position, indexes.subList(start, end)));
      readBytes += unreadBatchBytes[run.batchIndex()];
      unreadBatchBytes[run.batchIndex()] = 0;
      start = end;
    }
    return selection;
  }
}
