package org.zinnia.tierlog.mempool.queue;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/** Bundles that share one weight in a {@link BundleQueue}. */
interface Flow {
  boolean isEmpty();

  /** Returns whether the flow, which is full at {@code maxCost}, has added the bundle. */
  boolean offerBundle(VerifiedBundle bundle, long maxCost);

  /** Returns the next bundle that continues its stream, and drops obsolete ones before it. */
  @Nullable VerifiedBundle findNextBundle();

  /** Removes the result of {@link #findNextBundle}. */
  void removeBundle(VerifiedBundle bundle);

  default void expireBlockedStreams() {}
}
