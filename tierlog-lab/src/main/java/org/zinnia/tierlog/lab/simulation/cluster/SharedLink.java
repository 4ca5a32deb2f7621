package org.zinnia.tierlog.lab.simulation.cluster;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** One direction of a machine's bandwidth, which its busy connections use in turn. */
final class SharedLink {
  private static final int MIN_TURN_BYTES = 1448;

  /** Like the transport, a connection drops new messages while this much waits. */
  private static final int MAX_QUEUED_BYTES = 16 << 20;

  private final Scheduler scheduler;
  private long bytesPerMs;

  /** The connections that have bytes waiting, in service order. */
  private final SequencedMap<Integer, Backlog> queues = new LinkedHashMap<>();

  /** What remains of the millisecond {@code budgetMs}. */
  private long budgetBytes;

  private long budgetMs = -1;
  private boolean isPaused;

  private static final class Backlog {
    final Deque<Transfer> transfers = new ArrayDeque<>();
    long byteCount;
  }

  private static final class Transfer {
    final Runnable onCompleted;
    long remainingBytes;

    Transfer(int byteCount, Runnable onCompleted) {
      this.remainingBytes = byteCount;
      this.onCompleted = onCompleted;
    }
  }

  SharedLink(Scheduler scheduler, double bandwidthMbitS) {
    this.scheduler = scheduler;
    setBandwidth(bandwidthMbitS);
  }

  void setBandwidth(double bandwidthMbitS) {
    bytesPerMs = Math.max(1, Math.round(bandwidthMbitS * 1000 / Byte.SIZE));
  }

  long getBacklogMs() {
    return queues.values().stream().mapToLong(backlog -> backlog.byteCount).sum() / bytesPerMs;
  }

  void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
  }

  /** Runs {@code onCompleted} when the bytes have passed: at once, later or never. */
  void transmit(int connection, int byteCount, Runnable onCompleted) {
    if (queues.isEmpty()) {
      refillBudget();
      if (byteCount <= budgetBytes) {
        budgetBytes -= byteCount;
        onCompleted.run();
        return;
      }
      scheduler.scheduleAfter(0, this::serveConnections);
    }
    Backlog backlog = queues.computeIfAbsent(connection, _ -> new Backlog());
    if (backlog.byteCount + byteCount <= MAX_QUEUED_BYTES) {
      backlog.transfers.add(new Transfer(byteCount, onCompleted));
      backlog.byteCount += byteCount;
    }
  }

  private void serveConnections() {
    refillBudget();
    while (budgetBytes > 0 && !queues.isEmpty()) {
      long turnBytes = Math.min(budgetBytes, Math.max(MIN_TURN_BYTES, bytesPerMs / queues.size()));
      Map.Entry<Integer, Backlog> first = queues.pollFirstEntry();
      serveTurn(first.getValue(), turnBytes);
      if (!first.getValue().transfers.isEmpty()) {
        queues.putLast(first.getKey(), first.getValue());
      }
    }
    if (!queues.isEmpty()) {
      scheduler.scheduleAfter(1, this::serveConnections);
    }
  }

  private void serveTurn(Backlog backlog, long turnBytes) {
    Deque<Transfer> transfers = backlog.transfers;
    for (long endBytes = budgetBytes - turnBytes;
        budgetBytes > endBytes && !transfers.isEmpty(); ) {
      Transfer transfer = transfers.getFirst();
      long byteCount = Math.min(budgetBytes - endBytes, transfer.remainingBytes);
      budgetBytes -= byteCount;
      backlog.byteCount -= byteCount;
      transfer.remainingBytes -= byteCount;
      if (transfer.remainingBytes == 0) {
        transfers.removeFirst().onCompleted.run();
      }
    }
  }

  private void refillBudget() {
    if (budgetMs != scheduler.getNowMs()) {
      budgetMs = scheduler.getNowMs();
      budgetBytes = isPaused ? 0 : bytesPerMs;
    }
  }
}
