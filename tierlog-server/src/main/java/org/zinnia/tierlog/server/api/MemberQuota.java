package org.zinnia.tierlog.server.api;

import java.util.concurrent.Semaphore;

/** What is left of one member's {@link ApiLimits}. Thread-safe. */
record MemberQuota(
    int member,
    Semaphore unaryCalls,
    Semaphore streamingCalls,
    Semaphore reads,
    Semaphore bundles) {
  /** The member id under which all calls without a valid token share one quota. */
  static final int ANONYMOUS = -1;

  static MemberQuota create(int member, ApiLimits limits) {
    return new MemberQuota(
        member,
        new Semaphore(limits.maxUnaryCalls()),
        new Semaphore(limits.maxStreamingCalls()),
        new Semaphore(limits.maxConcurrentReads(), /* fair= */ true),
        new Semaphore(limits.maxPendingBundles()));
  }
}
