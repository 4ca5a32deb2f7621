package org.zinnia.tierlog.replica.sync;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.budget.TokenBucket;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.protocol.Limits;

/**
 * Peers' requests that wait for the read threads. Peers take turns, each within its own byte budget
 * and all within a shared one, so faulty peers get no more than their share. A request that waits
 * too long, or that overflows its peer's queue, is dropped, and the peer asks elsewhere.
 *
 * <p>The protocol thread makes every call. A read thread only completes its {@link Read}.
 */
final class ReadQueue {
  private static final int MAX_QUEUED_PER_PEER = 32;

  /** What a request costs besides its answer, which bounds the rate of small ones. */
  private static final int REQUEST_COST_BYTES = 16 << 10;

  /** A finished read sends no event, so waiting requests look for one this often. */
  private static final int COMPLETION_POLL_MS = 2;

  private static final int BURST_MS = 100;

  /** Runs tasks off the protocol thread. */
  @FunctionalInterface
  interface ReadThreads {
    /** Returns false if it drops the task. */
    boolean submitRead(int peer, LongSupplier task);
  }

  private static final class Read {
    final int peer;
    final long expiryMs;
    final LongSupplier task;
    final @Nullable Runnable refusal;

    /** The bytes that the task read, or negative until it has finished. */
    volatile long byteCount = -1;

    volatile boolean hasStarted;
    volatile boolean isExpired;
    long submittedMs;

    Read(int peer, long expiryMs, LongSupplier task, @Nullable Runnable refusal) {
      this.peer = peer;
      this.expiryMs = expiryMs;
      this.task = task;
      this.refusal = refusal;
    }

    long runTask() {
      hasStarted = true;
      try {
        byteCount = isExpired ? 0 : task.getAsLong();
      } catch (HistoryUnavailableException _) {
        // The answer stops at a damaged batch, and the peer asks elsewhere.
        byteCount = Limits.MAX_BATCH_BYTES;
      }
      return byteCount;
    }
  }

  private final StepClock clock;
  private final ReadThreads readThreads;
  private final int peerBytesPerSecond;
  private final int maxRunningCount;
  private final int timeoutMs;
  private final long totalBytesPerSecond;
  private final TokenBucket totalBudget = new TokenBucket(BURST_MS);

  /** By peer: when its first read since the last that ran was refused. */
  private final Map<Integer, Long> refusedSinceMs = new HashMap<>();

  private final Map<Integer, TokenBucket> budgetsByPeer = new HashMap<>();

  /** In the order of their turns. No queue is empty. */
  private final SequencedMap<Integer, Deque<Read>> queuesByPeer = new LinkedHashMap<>();

  private final List<Read> running = new ArrayList<>();

  ReadQueue(
      StepClock clock,
      ReadThreads readThreads,
      int peerBytesPerSecond,
      long totalBytesPerSecond,
      int maxRunningCount,
      int timeoutMs) {
    this.clock = clock;
    this.readThreads = readThreads;
    this.peerBytesPerSecond = peerBytesPerSecond;
    this.totalBytesPerSecond = totalBytesPerSecond;
    this.maxRunningCount = maxRunningCount;
    this.timeoutMs = timeoutMs;
  }

  /** Queues a task that answers {@code peer} and returns how many bytes it read. */
  void addRead(int peer, LongSupplier task) {
    addRead(peer, task, null);
  }

  /**
   * Runs {@code refusal} instead of a task that would have to wait for the shared budget or the
   * upload.
   */
  void addRead(int peer, LongSupplier task, @Nullable Runnable refusal) {
    Deque<Read> queue = queuesByPeer.computeIfAbsent(peer, _ -> new ArrayDeque<>());
    queue.add(new Read(peer, clock.getNowMs() + timeoutMs, task, refusal));
    if (queue.size() > MAX_QUEUED_PER_PEER) {
      queue.removeFirst();
    }
  }

  void poll() {
    running.removeIf(this::chargeIfFinished);
    boolean isUploadBusy = false;
    for (Read read : running) {
      read.isExpired = read.expiryMs <= clock.getNowMs();
      isUploadBusy |= !read.hasStarted && clock.getNowMs() - read.submittedMs >= BURST_MS;
    }
    if (isUploadBusy || !totalBudget.hasCredit(clock.getNowMs())) {
      queuesByPeer.values().removeIf(queue -> queue.removeIf(this::tryRefuse) && queue.isEmpty());
    }
    while (!queuesByPeer.isEmpty() && clock.isDue(totalBudget.getAvailableAtMs())) {
      if (running.size() >= maxRunningCount) {
        clock.schedulePoll(clock.getNowMs() + COMPLETION_POLL_MS);
        return;
      }
      Read read = takeNextRead();
      if (read == null) {
        return;
      }
      if (read.expiryMs > clock.getNowMs() && readThreads.submitRead(read.peer, read::runTask)) {
        read.submittedMs = clock.getNowMs();
        running.add(read);
        refusedSinceMs.remove(read.peer);
        chargeBytes(read.peer, REQUEST_COST_BYTES);
      }
    }
  }

  /** Takes a read of the first peer that has budget left, and moves that peer to the end. */
  private @Nullable Read takeNextRead() {
    for (int peer : queuesByPeer.keySet()) {
      if (clock.isDue(getBudget(peer).getAvailableAtMs())) {
        Deque<Read> queue = Objects.requireNonNull(queuesByPeer.remove(peer));
        Read read = queue.removeFirst();
        if (!queue.isEmpty()) {
          queuesByPeer.putLast(peer, queue);
        }
        return read;
      }
    }
    return null;
  }

  /**
   * A peer that has been refused for a timeout waits for its turn, so greedy ones starve nobody.
   */
  private boolean tryRefuse(Read read) {
    long nowMs = clock.getNowMs();
    if (read.refusal == null
        || nowMs - refusedSinceMs.computeIfAbsent(read.peer, _ -> nowMs) >= timeoutMs) {
      return false;
    }
    read.refusal.run();
    return true;
  }

  private boolean chargeIfFinished(Read read) {
    long byteCount = read.byteCount;
    if (byteCount >= 0) {
      chargeBytes(read.peer, byteCount);
    }
    return byteCount >= 0;
  }

  private void chargeBytes(int peer, long byteCount) {
    totalBudget.chargeCost(
        byteCount, Math.ceilDiv(totalBytesPerSecond * BURST_MS, 1000), clock.getNowMs());
    getBudget(peer).chargeCost(byteCount, peerBytesPerSecond, clock.getNowMs());
  }

  private TokenBucket getBudget(int peer) {
    return budgetsByPeer.computeIfAbsent(peer, _ -> TokenBucket.createPerSecond());
  }
}
