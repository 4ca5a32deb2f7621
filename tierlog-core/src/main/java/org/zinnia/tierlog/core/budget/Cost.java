package org.zinnia.tierlog.core.budget;

import java.util.concurrent.TimeUnit;
import org.zinnia.tierlog.protocol.log.Batch;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * The unit of every window, quota and fair share: bytes, plus a fixed charge for each signature and
 * each batch. A member that sends tiny bundles thus pays for the work that they cause.
 */
public final class Cost {
  /** Verifying a signature takes about as long as receiving, storing and relaying this much. */
  private static final int OVERHEAD_BYTES = 4096;

  /** An SDK client seals one bundle per linger, besides full ones. */
  private static final int SMALL_BUNDLES_PER_LINGER = 8;

  /** From this size on, a bundle's bytes cost more than its signature. */
  private static final int LARGE_BUNDLE_BYTES = 4 * OVERHEAD_BYTES;

  private Cost() {}

  /**
   * Returns the time per bundle of {@code byteCount}, at the highest rate that a member may send.
   */
  public static long computeBundleIntervalNs(int byteCount, int lingerMs) {
    return TimeUnit.MILLISECONDS.toNanos(lingerMs)
        * Math.max(0, LARGE_BUNDLE_BYTES - byteCount)
        / LARGE_BUNDLE_BYTES
        / SMALL_BUNDLES_PER_LINGER;
  }

  public static long computeBundleCost(VerifiedBundle bundle) {
    return computeBundleCost(bundle.getByteCount());
  }

  public static long computeBundleCost(long byteCount) {
    return byteCount + OVERHEAD_BYTES;
  }

  /**
   * Returns what a bundle uses of its member's fair share. Quiet members cannot fill their bundles,
   * so the signature is charged only up to twice its own cost, or their share would have fewer
   * bytes.
   */
  public static long computeShareCost(long byteCount) {
    return Math.max(byteCount, Math.min(computeBundleCost(byteCount), 2L * OVERHEAD_BYTES));
  }

  /** Returns the cost of a batch whose bytes take its leader about as long as its votes do. */
  public static long computeRoundCost(int committeeSize) {
    return (long) committeeSize * OVERHEAD_BYTES;
  }

  public static long computeBatchCost(Batch batch, int bundleCount) {
    return batch.byteCount() + (1L + bundleCount) * OVERHEAD_BYTES;
  }
}
