package org.zinnia.tierlog.server.api;

/**
 * What one member may occupy on one replica. No limit is shared, so a member can exhaust only its
 * own. Callers without a token share one set of limits, which {@link AnonymousCalls} divides.
 *
 * @param maxUnaryCalls calls in progress, waiting ones included
 * @param maxStreamingCalls open Submit and Follow calls
 * @param maxConcurrentReads tasks on the read executor; the member's other calls wait their turn
 * @param maxPendingBundles submitted bundles that have no result yet
 * @param maxWaitMs how long a read waits for the replica to reach a state
 * @param requestTimeoutMs how long a call with a single request may take to send it
 */
record ApiLimits(
    int maxUnaryCalls,
    int maxStreamingCalls,
    int maxConcurrentReads,
    int maxPendingBundles,
    long maxWaitMs,
    long requestTimeoutMs) {
  static final ApiLimits DEFAULT = new ApiLimits(256, 16, 2, 4096, 10_000);

  ApiLimits(
      int maxUnaryCalls,
      int maxStreamingCalls,
      int maxConcurrentReads,
      int maxPendingBundles,
      long maxWaitMs) {
    this(
        maxUnaryCalls, maxStreamingCalls, maxConcurrentReads, maxPendingBundles, maxWaitMs, 30_000);
  }
}
