package org.zinnia.tierlog.dissemination.chunk;

import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.DisseminationMessage;

/**
 * Whether a lane leader's chunks arrive at the minimum speed. A leader earns time only with bytes
 * that have arrived, so a liar gains a second for each megabyte that it delivers.
 */
public final class TransferProgress {
  /** The minimum speed at which a leader's bundle reaches each replica. */
  private static final int MIN_BYTES_PER_MS = 1000;

  /** The minimum speed is halved this many times at most. */
  private static final int MAX_BACKOFF_EXPONENT = 5;

  /** The minimum speed is restored this many timeouts after it was last halved. */
  private static final int BACKOFF_RESET_TIMEOUTS = 128;

  /** Further bundles earn no time, or a leader could send chunks for ever and commit nothing. */
  private static final int MAX_BUNDLES_PER_COMMIT = 2;

  private final StepClock clock;
  private final long timeoutMs;
  private int backoffExponent;
  private long backoffResetMs;
  private long firstChunkMs;
  private long chunkByteCount;
  private long deadlineMs = Long.MIN_VALUE;

  /**
   * How many bundles have begun in this view while the committed height was {@link #countedHeight}.
   */
  private int bundleCount;

  private long countedHeight;

  /** Whether the view's latest chunk was behind the minimum speed. */
  private boolean isTooSlow;

  public TransferProgress(StepClock clock, int laneTimeoutMs) {
    this.clock = clock;
    this.timeoutMs = laneTimeoutMs;
  }

  /**
   * Reports a verified chunk of the current view.
   *
   * @param committedHeight of the lane's ordered tip
   */
  public void onChunk(DisseminationMessage.Chunk chunk, long committedHeight) {
    long nowMs = clock.getNowMs();
    chunkByteCount += chunk.bytes().getLength();
    if (chunk.offset() == 0) {
      firstChunkMs = nowMs;
      bundleCount = committedHeight > countedHeight ? 1 : bundleCount + 1;
      countedHeight = committedHeight;
      backoffExponent = nowMs < backoffResetMs ? backoffExponent : 0;
    }
    if (bundleCount > MAX_BUNDLES_PER_COMMIT) {
      return;
    }
    long dueMs = firstChunkMs + computeTransferMs(chunk.offset() + chunk.bytes().getLength());
    isTooSlow = nowMs > dueMs;
    deadlineMs = Math.min(nowMs, dueMs) + timeoutMs;
  }

  /**
   * Links below the minimum speed would depose every leader, so each view that ends during a slow
   * transfer halves it.
   */
  public void onNewView() {
    if (isTooSlow) {
      backoffExponent = Math.min(backoffExponent + 1, MAX_BACKOFF_EXPONENT);
      backoffResetMs = clock.getNowMs() + BACKOFF_RESET_TIMEOUTS * timeoutMs;
    }
    isTooSlow = false;
    bundleCount = 0;
    deadlineMs = Long.MIN_VALUE;
  }

  /** Returns how much longer than at the minimum speed the backoff lets a megabyte take. */
  public long getBackoffMs() {
    return clock.getNowMs() < backoffResetMs ? 1000L * ((1 << backoffExponent) - 1) : 0;
  }

  /** Returns true until a timeout after the last timely chunk, which covers the batch's votes. */
  public boolean isArriving() {
    return !clock.isDue(deadlineMs);
  }

  public long getChunkByteCount() {
    return chunkByteCount;
  }

  /** Returns the time of {@code byteCount} at the present minimum speed. */
  public long computeTransferMs(long byteCount) {
    return (byteCount << backoffExponent) / MIN_BYTES_PER_MS;
  }
}
