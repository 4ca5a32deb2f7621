package org.zinnia.tierlog.execution.query;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleTree;

/**
 * A committed block that finds and proves its runs. Thread-safe. It hashes the runs only when the
 * first proof is needed, since most blocks hold nothing that a client of this replica waits for.
 */
public final class ProvableBlock {
  private final CommittedBlock block;
  private @Nullable MerkleTree runTree;

  ProvableBlock(CommittedBlock block) {
    this.block = block;
  }

  public int getRunCount() {
    return block.runs().size();
  }

  public Run getRun(int position) {
    return block.runs().get(position).run();
  }

  public LocatedRun locateRun(int position) {
    return new LocatedRun(block.getHeight(), getRun(position), getRunTree().proveLeaf(position));
  }

  CommittedBlock getBlock() {
    return block;
  }

  /** Returns a copy of the block with only some of its runs, so that a read skips the others. */
  CommittedBlock withRuns(List<StoredRun> runs) {
    return new CommittedBlock(
        block.proposal(), block.certificate(), block.descendants(), block.batches(), runs);
  }

  synchronized MerkleTree getRunTree() {
    if (runTree == null) {
      runTree =
          new MerkleTree(block.runs().stream().map(run -> run.run().computeLeafHash()).toList());
    }
    return runTree;
  }

  /**
   * Returns the position of the run that holds a log index, which the store placed in this block.
   */
  int findRunByIndex(long index) {
    for (int low = 0, high = getRunCount(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (index < getRun(middle).firstIndex()) {
        high = middle;
      } else if (index >= getRun(middle).getEndIndex()) {
        low = middle + 1;
      } else {
        return middle;
      }
    }
    throw new IllegalStateException(
        "block " + block.getHeight() + " has no run with index " + index);
  }

  /**
   * Returns the position of the run that holds an instruction, which the store placed in this
   * block.
   */
  int findRunBySequence(StreamId stream, long sequence) {
    return findRun(
        run ->
            run.bundle().stream().equals(stream)
                && run.getFirstSequence() <= sequence
                && sequence < run.bundle().getEndSequence(),
        "sequence " + sequence + " of " + stream);
  }

  private int findRun(Predicate<Run> condition, String description) {
    for (int position = 0; position < getRunCount(); position++) {
      if (condition.test(getRun(position))) {
        return position;
      }
    }
    throw new IllegalStateException(
        "block " + block.getHeight() + " has no run with " + description);
  }
}
