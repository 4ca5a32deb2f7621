package org.zinnia.tierlog.server.egress;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Gives live traffic priority over background transfers, on all of a replica's connections.
 * Thread-safe. See journal/egress.md.
 *
 * <p>It models the upload as one queue that drains at the estimated capacity. Votes, batches and
 * receipts are added to that queue and never wait. A page of the log or an answer to a lagging peer
 * gets its <em>turn</em> only when the queue is empty.
 */
public final class EgressScheduler {
  /** A page holds the link for this long, which is the most that it can delay a vote. */
  private static final double PAGE_DURATION_S = 0.02;

  private static final int MIN_PAGE_BYTES = 32 << 10;
  private static final int MAX_PAGE_BYTES = 2 << 20;

  /** Unused capacity is kept for this long, which covers a late timer. */
  private static final double BURST_S = 0.01;

  /** The queue holds this much besides one large answer, so it is soon empty after an overload. */
  private static final double MAX_QUEUE_S = 0.25;

  private static final int MAX_ANSWER_BYTES = 4 << 20;

  /** Background transfers always get this part of the capacity, so that they end in an overload. */
  private static final double MIN_BACKGROUND_SHARE = 0.1;

  private static final long PROBING_DURATION_NS = 2_000_000_000L;

  /** The scheduler's clock and timer. */
  public interface Timer {
    long getNowNs();

    void scheduleTask(Runnable task, long delayNs);
  }

  /** The permission for one background transfer. */
  public final class Turn {
    private final int pageBytes;

    private Turn(int pageBytes) {
      this.pageBytes = pageBytes;
    }

    /** Returns the size that the transfer should have, if it can be divided. */
    public int getPageBytes() {
      return pageBytes;
    }

    /** Must be called once, after {@code byteCount} has been passed to {@link #chargeBytes}. */
    public void finishTransfer(long byteCount) {
      settleTurn(pageBytes, byteCount);
      grantTurns();
    }
  }

  private final Timer timer;
  private final CapacityEstimator capacity;

  /** By member, in the order of their turns. No queue is empty. */
  private final SequencedMap<Integer, Deque<CompletableFuture<Turn>>> requests =
      new LinkedHashMap<>();

  /** Negative while there is unused capacity. */
  private double queuedBytes;

  /** The expected size of the transfers that have a turn, and are still being read. */
  private long reservedBytes;

  /** What background transfers have sent beyond their least share. */
  private double backgroundDebtBytes;

  private long updatedNs;
  private boolean isTimerSet;
  private volatile long probingEndNs;

  public EgressScheduler(Timer timer) {
    this.timer = timer;
    this.updatedNs = timer.getNowNs();
    this.probingEndNs = updatedNs;
    this.capacity = new CapacityEstimator(updatedNs);
  }

  /** Creates a scheduler on the system's clock. Turns stop when {@code thread} does. */
  public static EgressScheduler create(ScheduledExecutorService thread) {
    return new EgressScheduler(
        new Timer() {
          @Override
          public long getNowNs() {
            return System.nanoTime();
          }

          @Override
          public void scheduleTask(Runnable task, long delayNs) {
            try {
              var _ = thread.schedule(task, delayNs, TimeUnit.NANOSECONDS);
            } catch (RejectedExecutionException _) {
              // The replica is shutting down.
            }
          }
        });
  }

  /** Counts bytes that are sent now, of any class. */
  public synchronized void chargeBytes(long byteCount) {
    drainQueue();
    double maxBytes = MAX_QUEUE_S * capacity.getBytesPerS();

    // Without background transfers, a long queue only means that the estimate is too low.
    queuedBytes =
        Math.min(queuedBytes + byteCount, isProbing() ? maxBytes + MAX_ANSWER_BYTES : 2 * maxBytes);
  }

  /**
   * Queues a background transfer for {@code member}. Members take turns. The future may complete on
   * any thread, and may be cancelled.
   */
  public CompletableFuture<Turn> requestTurn(int member) {
    CompletableFuture<Turn> request = new CompletableFuture<>();
    synchronized (this) {
      Deque<CompletableFuture<Turn>> queue =
          requests.computeIfAbsent(member, _ -> new ArrayDeque<>());
      queue.removeIf(CompletableFuture::isDone);
      queue.add(request);
    }
    grantTurns();
    return request;
  }

  /** Returns whether delay samples are needed. They cost nothing without background transfers. */
  public boolean isProbing() {
    return timer.getNowNs() - probingEndNs < 0;
  }

  /** Returns the queue delay in nanoseconds that the model expects for a probe that is sent now. */
  public synchronized long registerProbe() {
    drainQueue();
    capacity.onProbeSent(updatedNs);
    return convertToNs(Math.max(0, queuedBytes));
  }

  /**
   * Takes the answer to a probe.
   *
   * @param isLarge whether the probe followed a large pushed transfer on its connection
   * @param excessDelayNs its queue delay, minus the result of {@link #registerProbe}
   */
  public synchronized void onDelaySample(
      int peer, boolean isLarge, long sentNs, long excessDelayNs) {
    drainQueue();
    long foundDelayNs = capacity.onDelaySample(peer, isLarge, sentNs, excessDelayNs, updatedNs);
    // Background transfers pause until the real queue has drained.
    queuedBytes += foundDelayNs * capacity.getBytesPerS() / 1e9;
  }

  public synchronized double getCapacityBytesPerS() {
    return capacity.getBytesPerS();
  }

  private void grantTurns() {
    while (true) {
      CompletableFuture<Turn> request;
      Turn turn;
      synchronized (this) {
        request = takeDueRequest();
        if (request == null) {
          return;
        }
        turn =
            new Turn(
                (int)
                    Math.clamp(
                        PAGE_DURATION_S * capacity.getBytesPerS(), MIN_PAGE_BYTES, MAX_PAGE_BYTES));
        reservedBytes += turn.pageBytes;
        backgroundDebtBytes = turn.pageBytes;
      }
      if (!request.complete(turn)) {
        settleTurn(turn.pageBytes, 0);
      }
    }
  }

  private @Nullable CompletableFuture<Turn> takeDueRequest() {
    if (requests.isEmpty()) {
      return null;
    }
    drainQueue();
    probingEndNs = updatedNs + PROBING_DURATION_NS;
    double aheadBytes = backgroundDebtBytes / MIN_BACKGROUND_SHARE;
    if (!capacity.isFeedbackOverdue(updatedNs)) {
      aheadBytes = Math.min(aheadBytes, queuedBytes + reservedBytes);
    }
    if (aheadBytes > 0) {

      setTimer(convertToNs(aheadBytes));
      return null;
    }

    Map.Entry<Integer, Deque<CompletableFuture<Turn>>> first = requests.pollFirstEntry();
    CompletableFuture<Turn> request = first.getValue().removeFirst();
    if (!first.getValue().isEmpty()) {
      requests.putLast(first.getKey(), first.getValue());
    }
    return request;
  }

  /** The estimate and the reservations may change meanwhile, so a long delay is split. */
  private void setTimer(long delayNs) {
    if (!isTimerSet) {
      isTimerSet = true;
      timer.scheduleTask(
          this::onTimerExpired, Math.clamp(delayNs, 1_000_000, (long) (PAGE_DURATION_S * 1e9)));
    }
  }

  private void onTimerExpired() {
    synchronized (this) {
      isTimerSet = false;
    }
    grantTurns();
  }

  private synchronized void settleTurn(int pageBytes, long byteCount) {
    drainQueue();
    reservedBytes -= pageBytes;
    backgroundDebtBytes += byteCount - pageBytes;
  }

  private void drainQueue() {
    long nowNs = timer.getNowNs();
    double drainedBytes = (nowNs - updatedNs) * capacity.getBytesPerS() / 1e9;
    updatedNs = nowNs;
    double previousBytes = queuedBytes;
    queuedBytes =
        Math.max(queuedBytes - drainedBytes, -BURST_S * capacity.getBytesPerS() - reservedBytes);
    backgroundDebtBytes = Math.max(backgroundDebtBytes - MIN_BACKGROUND_SHARE * drainedBytes, 0);
    capacity.onTransmitted(previousBytes - queuedBytes, nowNs);
  }

  private long convertToNs(double byteCount) {
    return (long) (byteCount * 1e9 / capacity.getBytesPerS());
  }
}
