package org.zinnia.tierlog.gateway.payment;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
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

  /** Keeps a search below the SDK's 200 concurrent reads. */
  private static final int MAX_CONCURRENT_PROBES = 128;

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
    if (isConfirmed(logTimeMs, hostTimeMs)) {
      hasUnconfirmedJump = false;
    } else if (search.isDone() && (!hasUnconfirmedJump || hostTimeMs >= nextSearchMs)) {
      nextSearchMs = hostTimeMs + SEARCH_INTERVAL_MS;
      search =
          searchJump(logTimeMs - retention.toMillis(), logTimeMs - 1)
              .thenAccept(hasJump -> onSearched(hasJump, logTimeMs - hostTimeMs));
    }
    long nowMs = isConfirmed(logTimeMs, hostTimeMs) ? logTimeMs : hostTimeMs + hostLagMs;
    return nowMs - retention.toMillis();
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

  private boolean isConfirmed(long logTimeMs, long hostTimeMs) {
    return logTimeMs <= hostTimeMs + hostLagMs + MAX_DRIFT_MS;
  }

  private synchronized void onSearched(boolean hasJump, long lagMs) {
    hasUnconfirmedJump = hasJump;
    if (!hasJump) {
      hostLagMs = lagMs;
    }
  }

  /**
   * Returns whether a jump overlaps the times from {@code firstMs} to {@code lastMs}. Every jump is
   * longer than the distance between two probes. A block that no replica serves may follow one.
   */
  private CompletableFuture<Boolean> searchJump(long firstMs, long lastMs) {
    List<CompletableFuture<Optional<BlockBounds>>> probes =
        LongStream.iterate(
                lastMs, timeMs -> timeMs > firstMs - MAX_DRIFT_MS, timeMs -> timeMs - MAX_DRIFT_MS)
            .limit(MAX_CONCURRENT_PROBES)
            .mapToObj(timeMs -> log.findBlockAfter(Math.max(firstMs, timeMs)))
            .toList();
    return CompletableFuture.allOf(probes.toArray(CompletableFuture[]::new))
        .thenCompose(
            _ -> {
              boolean hasJump =
                  probes.stream()
                      .anyMatch(
                          probe -> probe.join().map(RetentionClock::followsJump).orElse(true));
              return hasJump
                      || probes.size() < MAX_CONCURRENT_PROBES
                      || probes.getLast().join().orElseThrow().previousTimestampMs() <= 0
                  ? CompletableFuture.completedFuture(hasJump)
                  : searchJump(firstMs, lastMs - MAX_CONCURRENT_PROBES * MAX_DRIFT_MS);
            });
  }

  /** The genesis has the timestamp 0. */
  private static boolean followsJump(BlockBounds block) {
    return block.previousTimestampMs() > 0
        && block.timestampMs() - block.previousTimestampMs() > MAX_DRIFT_MS;
  }
}
