package org.zinnia.tierlog.gateway.payment;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.zinnia.tierlog.protocol.proof.BlockBounds;

/**
 * The time by which keys expire. It is the log's, except that a jump between two blocks counts only
 * as far as the host's clock confirms it: replicas that start with a wrong time leave the same
 * blocks as an outage. A host that is behind a log without such a jump is slow, and delays nothing.
 * Thread-safe.
 */
final class RetentionClock {
  /** How far a block's time may be from a correct clock. */
  private static final long MAX_DRIFT_MS = 120_000;

  private static final long SEARCH_INTERVAL_MS = 600_000;

  /** Keeps a search below the SDK's 200 concurrent reads. It can miss jumps between its probes. */
  private static final int MAX_PROBES_PER_RETENTION = 160;

  /** The probes between the host's time and the log's. */
  private static final int PROBES_PER_DIFFERENCE = 16;

  private final LogAccess log;
  private final Duration retention;

  /** By how much the host's clock is known to be slow. */
  private long hostLagMs;

  private long certifiedTimeMs;
  private long nextSearchMs = Long.MIN_VALUE;
  private boolean hasUnconfirmedJump;
  private CompletableFuture<Void> search = CompletableFuture.allOf();

  RetentionClock(LogAccess log, Duration retention) {
    this.log = log;
    this.retention = retention;
  }

  Duration getRetention() {
    return retention;
  }

  /** Returns a block time below which keys have expired. It is too low while a search runs. */
  synchronized long getCutoffMs() {
    long logTimeMs = log.getCertifiedTimeMs();
    long hostTimeMs = log.getHostTimeMs();
    if (logTimeMs > certifiedTimeMs) {
      hostLagMs = Math.clamp(logTimeMs - hostTimeMs, 0, hostLagMs);
    }
    certifiedTimeMs = logTimeMs;
    if (logTimeMs <= hostTimeMs + hostLagMs + MAX_DRIFT_MS) {
      hasUnconfirmedJump = false;
    } else if (search.isDone() && (!hasUnconfirmedJump || hostTimeMs >= nextSearchMs)) {
      nextSearchMs = hostTimeMs + SEARCH_INTERVAL_MS;
      search =
          searchJump(hostTimeMs + hostLagMs, logTimeMs)
              .thenAccept(hasJump -> onSearched(hasJump, logTimeMs - hostTimeMs));
    }
    return Math.min(logTimeMs, hostTimeMs + hostLagMs + MAX_DRIFT_MS) - retention.toMillis();
  }

  /** Like {@link #getCutoffMs}, but blocks until a search that is due has ended. */
  long fetchCutoffMs() {
    CompletableFuture<Void> current;
    synchronized (this) {
      getCutoffMs();
      current = search;
    }
    current.join();
    return getCutoffMs();
  }

  /** Returns whether a table has dropped keys while the host shared the log's wrong time. */
  synchronized boolean isPremature(long tableCutoffMs) {
    return tableCutoffMs > getCutoffMs() + MAX_DRIFT_MS && hasUnconfirmedJump;
  }

  private synchronized void onSearched(boolean hasJump, long lagMs) {
    hasUnconfirmedJump = hasJump;
    if (!hasJump) {
      hostLagMs = lagMs;
    }
  }

  /**
   * Returns whether the log has a jump within the retention, of any size above the drift. A block
   * that no replica serves may follow one.
   */
  private CompletableFuture<Boolean> searchJump(long hostTimeMs, long logTimeMs) {
    long stepMs =
        Math.max(
            (logTimeMs - hostTimeMs) / PROBES_PER_DIFFERENCE,
            retention.toMillis() / MAX_PROBES_PER_RETENTION);
    List<CompletableFuture<Boolean>> probes =
        LongStream.iterate(
                hostTimeMs - retention.toMillis(),
                timeMs -> timeMs < logTimeMs,
                timeMs -> timeMs + stepMs)
            .mapToObj(log::findBlockAfter)
            .map(read -> read.thenApply(block -> block.isEmpty() || followsJump(block.get())))
            .toList();
    return CompletableFuture.allOf(probes.toArray(CompletableFuture[]::new))
        .thenApply(_ -> probes.stream().anyMatch(CompletableFuture::join));
  }

  /** The genesis has the timestamp 0. */
  private static boolean followsJump(BlockBounds block) {
    return block.previousTimestampMs() > 0
        && block.timestampMs() - block.previousTimestampMs() > MAX_DRIFT_MS;
  }
}
