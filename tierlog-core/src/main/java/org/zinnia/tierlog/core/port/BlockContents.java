package org.zinnia.tierlog.core.port;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.StreamId;

/** Reads the instructions that a committed block orders from the batches that hold them. */
public record BlockContents(LogStore store, CommittedBlock block) {
  /** Receives instructions. Each is a slice of its batch's body, and keeps that body reachable. */
  @FunctionalInterface
  public interface InstructionVisitor {
    void visitInstruction(long index, StreamId stream, long sequence, Bytes instruction);
  }

  /** Visits the block's instructions by log index. Duplicates that the log skipped are left out. */
  public void forEachInstruction(InstructionVisitor visitor) {
    forEachRun(
        (run, bundle) -> {
          for (int i = 0; i < run.getInstructionCount(); i++) {
            visitor.visitInstruction(
                run.firstIndex() + i,
                bundle.getStream(),
                run.getFirstSequence() + i,
                bundle.getInstruction(run.skippedCount() + i));
          }
        });
  }

  /**
   * Visits each run with its whole bundle. A batch is read once, and released after its last run.
   */
  public void forEachRun(BiConsumer<Run, Bundle> visitor) {
    List<StoredRun> runs = block.runs();
    int[] remainingRunCounts = new int[block.batches().size()];
    runs.forEach(run -> remainingRunCounts[run.batchIndex()]++);
    Map<Integer, Bytes> bodies = new HashMap<>();
    for (StoredRun run : runs) {
      Bytes body = bodies.computeIfAbsent(run.batchIndex(), this::readBody);
      if (--remainingRunCounts[run.batchIndex()] == 0) {
        bodies.remove(run.batchIndex());
      }
      visitor.accept(run.run(), decodeBundle(body, run));
    }
  }

  /** Reads the whole bundle of one of the block's runs. */
  public Bundle readBundle(StoredRun run) {
    return decodeBundle(readBody(run.batchIndex()), run);
  }

  private Bytes readBody(int batchIndex) {
    StoredBatch batch = block.batches().get(batchIndex);
    try {
      return store.readBatch(batch.position()).body();
    } catch (HistoryUnavailableException e) {
      // A repair may have moved the batch since the block was cached.
      StoredBatch moved =
          store.readBlock(block.getHeight()).batches().stream()
              .filter(other -> other.ref().equals(batch.ref()) && !other.equals(batch))
              .findAny()
              .orElseThrow(() -> e);
      return store.readBatch(moved.position()).body();
    }
  }

  private static Bundle decodeBundle(Bytes body, StoredRun run) {
    return Decoder.decodeAll(body.slice(run.offset(), run.length()), Bundle::decode);
  }
}
