package org.zinnia.tierlog.server;

import org.zinnia.tierlog.protocol.cluster.Parameters;

/**
 * Decides when a replica whose peers may refuse it fetches boundaries: two timeouts after its last
 * commit, and again after each further two. The server and the simulator share it.
 */
public final class DiscoveryTimer {
  private static final int CHECKS_PER_TIMEOUT = 4;
  private static final int CHECKS_PER_FETCH = 2 * CHECKS_PER_TIMEOUT;

  private long height;
  private long stalledCheckCount;

  public DiscoveryTimer(long committedHeight) {
    this.height = committedHeight;
  }

  /** Returns the time between two calls of {@link #pollFetch}. */
  public static int getCheckIntervalMs(Parameters parameters) {
    return parameters.blockTimeoutMs() / CHECKS_PER_TIMEOUT;
  }

  /** Returns whether a fetch is due. */
  public boolean pollFetch(long committedHeight) {
    if (committedHeight != height) {
      height = committedHeight;
      stalledCheckCount = 0;
      return false;
    }
    return ++stalledCheckCount % CHECKS_PER_FETCH == 0;
  }

  /** Returns how many fetches have been due since the last commit. */
  long getFetchCount() {
    return stalledCheckCount / CHECKS_PER_FETCH;
  }
}
