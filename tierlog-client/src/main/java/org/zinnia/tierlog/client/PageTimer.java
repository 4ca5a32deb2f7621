package org.zinnia.tierlog.client;

/**
 * Decides how long a follower waits for a page. The timeout grows while pages are too large for the
 * link. It shrinks while a replica sends small pages, although the client knows of later entries.
 */
final class PageTimer {
  /** Half of what a correct replica sends to a follower that is far behind. */
  private static final int FULL_PAGE_BYTES = 1 << 20;

  /** What a replica counts for the proofs of one block. */
  private static final int SLICE_BYTES = 2400;

  /** A call that times out after receiving less than this was not limited by the link. */
  private static final int MIN_TRANSFER_BYTES = 8 << 10;

  private static final int MAX_FACTOR = 64;

  private int factor = 1;
  private long targetIndex;

  /** The caller's waits, and the verified bytes, since {@link #targetIndex} was set. */
  private long waitedMs;

  private long verifiedBytes;

  long computeTimeoutMs(long baseMs) {
    return Math.clamp(2 * baseMs * factor - waitedMs, 0, factor * baseMs);
  }

  void onTimeout(long receivedBytes) {
    if (receivedBytes >= MIN_TRANSFER_BYTES) {
      factor = Math.min(2 * factor, MAX_FACTOR);
    }
  }

  /** Starts a new period in which the follower must reach {@code floor}, or get a full page. */
  void setTarget(long floor) {
    targetIndex = floor;
    waitedMs = 0;
    verifiedBytes = 0;
  }

  /**
   * Records a page after which the follower is at {@code nextIndex}, and returns whether that ends
   * the period.
   */
  boolean recordPage(LogPage page, int sliceCount, long nextIndex, long waitMs, long baseMs) {
    waitedMs += waitMs;
    verifiedBytes +=
        (long) sliceCount * SLICE_BYTES
            + page.entries().stream()
                .mapToLong(entry -> Integer.BYTES + entry.instruction().getLength())
                .sum();
    boolean isPeriodOver = nextIndex >= targetIndex || verifiedBytes >= FULL_PAGE_BYTES;
    if (isPeriodOver && 4 * waitedMs < factor * baseMs) {
      factor = Math.max(1, factor / 2);
    }
    return isPeriodOver;
  }
}
