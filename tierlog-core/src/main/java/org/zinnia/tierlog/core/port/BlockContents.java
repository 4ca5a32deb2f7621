package org.zinnia.tierlog.core.port;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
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
    forEachRun(byte[]::new, visitor);
  }

  /**
   * {@code allocator} is called only while no batch is in use, so it may always return one array.
   */
  public void forEachRun(IntFunction<byte[]> allocator, BiConsumer<Run, Bundle> visitor) {
    List<StoredRun> runs = block.runs();
    int[] remainingRunCounts = new int[block.batches().size()];
    runs.forEach(run -> remainingRunCounts[run.batchIndex()]++);
    Map<Long, Bytes> bodies = new HashMap<>();
    for (StoredRun run : runs) {
      Bundle bundle = readBundle(run, bodies, bodies.isEmpty() ? allocator : byte[]::new);
      if (--remainingRunCounts[run.batchIndex()] == 0) {
        bodies.remove(block.batches().get(run.batchIndex()).position());
      }
      visitor.accept(run.run(), bundle);
    }
  }

  /** Reads the whole bundle of one of the block's runs. */
  public Bundle readBundle(StoredRun run) {
    return readBundle(run, new HashMap<>(), byte[]::new);
  }

  private Bundle readBundle(StoredRun run, Map<Long, Bytes> bodies, IntFunction<byte[]> allocator) {
    try {
      return decodeBundle(readBody(block, run, bodies, allocator), run);
    } catch (HistoryUnavailableException e) {
      // A repair may have stored the batch again since the block was cached.
      CommittedBlock current = store.readBlock(block.getHeight());
      StoredRun moved =
          current.runs().stream()
              .filter(other -> other.run().firstIndex() == run.run().firstIndex())
              .findAny()
              .orElseThrow(() -> e);
      return decodeBundle(readBody(current, moved, bodies, byte[]::new), moved);
    }
  }

  private Bytes readBody(
      CommittedBlock owner, StoredRun run, Map<Long, Bytes> bodies, IntFunction<byte[]> allocator) {
    return bodies.computeIfAbsent(
        owner.batches().get(run.batchIndex()).position(),
        position -> store.readBatch(position, allocator).body());
  }

  private static Bundle decodeBundle(Bytes body, StoredRun run) {
    return Decoder.decodeAll(body.slice(run.offset(), run.length()), Bundle::decode);
  }
}
