package org.zinnia.tierlog.dissemination.lane;

import java.util.HashMap;
import java.util.Map;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.budget.TokenBucket;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.protocol.Limits;

/**
 * Bounds the disk and memory that each peer's batches take in one lane. A batch is stored before
 * anything proves that it will be ordered, so a peer may hold a quota of unordered batches, and may
 * have batches discarded only at a low rate.
 */
final class SourceQuotas {
  /**
   * A correct leader stays near one window. One block may order two, so a peer may supply three.
   */
  private static final int QUOTA_WINDOWS = 3;

  /** A peer may have one window discarded in this time. A leader change discards a few batches. */
  private static final int WASTE_REFILL_MS = 120_000;

  private final StepClock clock;
  private final long windowBytes;
  private final Map<Integer, Long> heldBytes = new HashMap<>();
  private final Map<Integer, TokenBucket> wasteBudgets = new HashMap<>();

  /** By how much the leaders' pushed chunks exceed what the lane has had ordered since. */
  private long chunkBytes;

  SourceQuotas(StepClock clock, int windowBytes) {
    this.clock = clock;
    this.windowBytes = windowBytes;
  }

  /** With {@code usesReserve} the quota is doubled. */
  boolean hasRoom(int source, long byteCount, boolean usesReserve) {
    return heldBytes.getOrDefault(source, 0L) + byteCount <= getQuotaBytes(usesReserve);
  }

  /** Chunks precede their batch, and the leader signs them, so all relay parents share a quota. */
  boolean hasRoomForChunk(boolean usesReserve) {
    return chunkBytes < getQuotaBytes(usesReserve);
  }

  /** A bundle's first chunk counts as full, which bounds the number of short chunks too. */
  void onChunk(DisseminationMessage.PushedChunk chunk) {
    chunkBytes += chunk.offset() == 0 ? Limits.CHUNK_BYTES : chunk.bytes().getLength();
  }

  private long getQuotaBytes(boolean usesReserve) {
    return QUOTA_WINDOWS * windowBytes * (usesReserve ? 2 : 1);
  }

  /** Returns whether {@code source} may send batches that this replica has not asked for. */
  boolean mayPush(int source) {
    TokenBucket budget = wasteBudgets.get(source);
    return budget == null || budget.hasCredit(clock.getNowMs());
  }

  /** Called when a view has ended: correct relays pass on whatever its leader has proposed. */
  void clearWaste() {
    wasteBudgets.clear();
    chunkBytes = 0;
  }

  void onHeld(int source, long byteCount) {
    heldBytes.merge(source, byteCount, Long::sum);
  }

  void onOrdered(int source, long byteCount) {
    chunkBytes = Math.max(0, chunkBytes - byteCount);
    heldBytes.merge(source, -byteCount, Long::sum);
  }

  void onDiscarded(int source, long byteCount) {
    heldBytes.merge(source, -byteCount, Long::sum);
    wasteBudgets
        .computeIfAbsent(source, _ -> new TokenBucket(WASTE_REFILL_MS))
        .chargeCost(byteCount, windowBytes, clock.getNowMs());
  }
}
