package org.zinnia.tierlog.execution.query;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.StoredBatch;

/**
 * The most recently committed or read blocks, so that fresh receipts and followers read no block
 * from the store, and share one tree for each. Thread-safe; the lock is never held during a read.
 */
public final class BlockCache {
  /** Measured in runs, of about 300 bytes each with their tree: some 50 blocks at full load. */
  private static final int MAX_WEIGHT = 1 << 15;

  /** What a block's proposal and certificates occupy, in runs. */
  private static final int BLOCK_WEIGHT = 64;

  private final LogStore log;
  private final SequencedMap<Long, ProvableBlock> blocksByLastUse =
      new LinkedHashMap<>(16, 0.75f, true);
  private long weight;

  public BlockCache(LogStore log) {
    this.log = log;
  }

  /** Adds a block without hashing or reading anything. */
  public synchronized ProvableBlock addBlock(CommittedBlock block) {
    ProvableBlock added = new ProvableBlock(block);
    if (block.batches().contains(StoredBatch.ABSENT)) {
      // Backfill may still replace its runs.
      return added;
    }
    ProvableBlock cached = blocksByLastUse.putIfAbsent(block.getHeight(), added);
    if (cached != null) {
      return cached;
    }
    weight += getWeight(added);
    while (weight > MAX_WEIGHT && blocksByLastUse.size() > 1) {
      weight -= getWeight(blocksByLastUse.pollFirstEntry().getValue());
    }
    return added;
  }

  /** Returns a committed block, from the store if it is not cached. */
  public ProvableBlock getBlock(long height) {
    ProvableBlock cached;
    synchronized (this) {
      cached = blocksByLastUse.get(height);
    }
    return cached != null ? cached : addBlock(log.readBlock(height));
  }

  private static int getWeight(ProvableBlock block) {
    return BLOCK_WEIGHT + block.getRunCount();
  }
}
