package org.zinnia.tierlog.core.flow;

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
    return (long) bundle.getByteCount() + OVERHEAD_BYTES;
  }

  public static long computeBatchCost(Batch batch, int bundleCount) {
    return batch.byteCount() + (1L + bundleCount) * OVERHEAD_BYTES;
  }
}
