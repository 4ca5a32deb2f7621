package org.zinnia.tierlog.lab.bench;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * Hands each row of a shard to its member's client at the row's offset, whatever became of earlier
 * rows. When a client has no room, the member's rows wait in a backlog of their own, so other
 * members are not delayed. It runs on the caller's thread.
 */
final class Sender {
  /** With {@link #MAX_BACKLOG_ROWS_PER_PASS}, a backlog drains at a million rows a second. */
  private static final long BACKLOG_INTERVAL_US = 5_000;

  /**
   * Waking for each row of a high rate costs more CPU than sending it. The delay counts as latency.
   */
  private static final long MIN_PARK_US = 500;

  /** Bounds how long one member's backlog can delay the rows that are due. */
  private static final int MAX_BACKLOG_ROWS_PER_PASS = 5000;

  private static final int HEAP_BYTES_PER_OUTSTANDING_ROW = 400;
  private static final int HEAP_BYTES_PER_RETAINED_PAYLOAD = 1100;

  private record MemberKey(int member, long key) {}

  private final LoadTarget target;
  private final PayloadSource payloads;
  private final RunClock clock;
  private final Recorder recorder;
  private final long maxOutstandingRows;

  /** The first attempts of the instructions that have a retry still to come. */
  private final Map<MemberKey, Attempt> awaitingRetry = new HashMap<>();

  private final Map<Integer, Queue<Attempt>> backlogsByMember = new HashMap<>();
  private long nextBacklogPassUs;
  private boolean isSkipping;

  Sender(LoadTarget target, PayloadSource payloads, RunClock clock, Recorder recorder) {
    this.target = target;
    this.payloads = payloads;
    this.clock = clock;
    this.recorder = recorder;
    int payloadBytes = payloads.isDeterministic() ? 0 : HEAP_BYTES_PER_RETAINED_PAYLOAD;
    this.maxOutstandingRows =
        Runtime.getRuntime().maxMemory() / (HEAP_BYTES_PER_OUTSTANDING_ROW + payloadBytes);
  }

  /**
   * Leaves out the rows before the first that is not yet due. Sending them at once would charge the
   * cluster with a burst, and with latency that only the generator has caused.
   */
  void skipOverdueRows() {
    isSkipping = true;
  }

  /** Returns once every row has a result, or {@code drainUs} after the last row. */
  void sendRows(Workload workload, Shard shard, long drainUs) throws InterruptedException {
    for (TraceRow row = workload.readRow(); row != null; row = workload.readRow()) {
      isSkipping = isSkipping && row.offsetUs() < clock.getNowUs();
      if (shard.ownsId(row.member()) && isSkipping) {
        new Attempt(row, 0, null).retainPayload(payloads);
        recorder.recordSkipped(row);
      } else if (shard.ownsId(row.member())) {
        sendRow(row, waitUntil(row.offsetUs()), workload.isRowRepeatedLater());
      }
    }
    long deadlineUs = waitUntil(workload.getLastOffsetUs()) + drainUs;
    while (recorder.getOutstandingCount() > 0 && clock.getNowUs() < deadlineUs) {
      waitUntil(Math.min(deadlineUs, clock.getNowUs() + BACKLOG_INTERVAL_US));
    }
  }

  /** Serves the backlogs until {@code timeUs}, and returns the current time. */
  private long waitUntil(long timeUs) throws InterruptedException {
    while (true) {
      long nowUs = clock.getNowUs();
      if (nowUs >= nextBacklogPassUs) {
        nextBacklogPassUs = nowUs + BACKLOG_INTERVAL_US;
        checkOutstandingRows();
        backlogsByMember.values().removeIf(this::submitBacklog);
        nowUs = clock.getNowUs();
      }
      if (nowUs >= timeUs) {
        return nowUs;
      }
      clock.parkUntil(Math.max(nowUs + MIN_PARK_US, Math.min(timeUs, nextBacklogPassUs)));
    }
  }

  private void checkOutstandingRows() {
    Checks.checkState(
        recorder.getOutstandingCount() + awaitingRetry.size() <= maxOutstandingRows,
        "more than %d rows wait for a receipt or a retry; lower the load or raise the heap limit (-Xmx)",
        maxOutstandingRows);
  }

  private void sendRow(TraceRow row, long nowUs, boolean isRepeatedLater) {
    MemberKey key = new MemberKey(row.member(), row.key());
    Attempt attempt = new Attempt(row, nowUs, awaitingRetry.remove(key));
    attempt.retainPayload(payloads);
    if (isRepeatedLater) {
      awaitingRetry.put(key, attempt.getFirstAttempt());
    }
    recorder.recordSent(attempt);
    if (backlogsByMember.containsKey(row.member()) || !submitAttempt(attempt)) {
      backlogsByMember.computeIfAbsent(row.member(), _ -> new ArrayDeque<>()).add(attempt);
    }
  }

  /** Returns whether the backlog has become empty. */
  private boolean submitBacklog(Queue<Attempt> backlog) {
    for (int i = 0;
        i < MAX_BACKLOG_ROWS_PER_PASS && !backlog.isEmpty() && submitAttempt(backlog.element());
        i++) {
      backlog.remove();
    }
    return backlog.isEmpty();
  }

  private boolean submitAttempt(Attempt attempt) {
    Attempt first = attempt.getFirstAttempt();
    Bytes payload = attempt.getPayload(payloads);
    // A backlog is FIFO, so the first attempt has its identifier before a retry is submitted.
    LoadTarget.Accepted accepted =
        attempt.isRetry()
            ? target.retryInstruction(Objects.requireNonNull(first.token), payload)
            : target.submitInstruction(attempt.row.member(), payload);
    if (accepted == null) {
      return false;
    }
    attempt.token = accepted.token();
    var _ =
        accepted
            .index()
            .whenComplete((index, failure) -> recorder.recordResult(attempt, index, failure));
    return true;
  }
}
