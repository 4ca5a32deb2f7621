package org.zinnia.tierlog.core.budget;

import org.zinnia.tierlog.protocol.log.Batch;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * The unit of every window, quota and fair share: bytes, plus a fixed charge for each signature and
 * each batch. A member that sends tiny bundles thus pays for the work that they cause.
 */
public final class Cost {
  /** Verifying a signature takes about as long as receiving, storing and relaying this much. */
  private static final int OVERHEAD_BYTES = 4096;

  private Cost() {}

  public static long computeBundleCost(VerifiedBundle bundle) {
    return computeBundleCost(bundle.getByteCount());
  }

  public static long computeBundleCost(long byteCount) {
    return byteCount + OVERHEAD_BYTES;
  }

  /**
   * Returns what a bundle of {@code bundleCost} uses of its member's equal share. Quiet members
   * cannot fill their bundles, so the signature counts only up to twice its own cost.
   */
  public static long computeShareCost(long bundleCost) {
    return Math.max(bundleCost - OVERHEAD_BYTES, Math.min(bundleCost, 2L * OVERHEAD_BYTES));
  }

  /** Returns the cost of a batch whose bytes take its leader about as long as its votes do. */
  public static long computeRoundCost(int committeeSize) {
    return (long) committeeSize * OVERHEAD_BYTES;
  }

  public static long computeBatchCost(Batch batch, int bundleCount) {
    return batch.byteCount() + (1L + bundleCount) * OVERHEAD_BYTES;
  }
}
