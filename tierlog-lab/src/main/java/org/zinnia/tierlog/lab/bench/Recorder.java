package org.zinnia.tierlog.lab.bench;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.lab.history.HistoryEvent;
import org.zinnia.tierlog.lab.history.HistoryWriter;
import org.zinnia.tierlog.lab.stage.TraceFile;
import org.zinnia.tierlog.lab.stage.TracePoint;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * Keeps the statistics, writes the submit lines and prints progress, on a thread of its own, so
 * that neither the sender nor the clients' threads wait for a disk or a terminal. Its queue holds
 * at most two events per outstanding row, and the sender bounds those rows.
 */
final class Recorder implements AutoCloseable {
  private static final long POLL_INTERVAL_NS = 2_000_000;
  private static final long PROGRESS_INTERVAL_US = 5_000_000;
  private static final int MAX_PRINTED_FAILURES = 5;

  private sealed interface Event {}

  private record Sent(Attempt attempt) implements Event {}

  private record Receipt(Attempt attempt, long completedUs, long index) implements Event {}

  private record Failure(Attempt attempt, Throwable cause) implements Event {}

  private record Outcomes(List<Attempt> attempts, long completedUs, @Nullable Throwable failure)
      implements Event {}

  private record Skipped(long scheduledUs) implements Event {}

  private record End(long endUs) implements Event {}

  private final RunClock clock;
  private final PayloadSource payloads;
  private final @Nullable OutcomeSource outcomes;
  private final @Nullable HistoryWriter history;
  private final TraceFile stageTrace;
  private final long startWallClockMs;
  private final Consumer<String> progress;
  private final Queue<Event> events = new ConcurrentLinkedQueue<>();
  private final AtomicLong outstandingCount = new AtomicLong();
  private final CompletableFuture<RunStatistics> result;

  // The recorder's thread owns the rest.
  private final RunStatistics statistics;
  private final Set<Attempt> unanswered = new HashSet<>();

  /** By member, the instructions that have a receipt and whose outcomes are yet to be requested. */
  private final Map<Integer, List<Attempt>> savedAttempts = new HashMap<>();

  private LatencyHistogram recentLatencies = new LatencyHistogram();
  private long nextProgressUs = PROGRESS_INTERVAL_US;
  private long failureCount;

  /** With {@code outcomes}, a row is outstanding until its outcome is verified too. */
  Recorder(
      RunClock clock,
      int warmUpS,
      PayloadSource payloads,
      @Nullable OutcomeSource outcomes,
      @Nullable HistoryWriter history,
      TraceFile stageTrace,
      Consumer<String> progress) {
    this.clock = clock;
    this.statistics = new RunStatistics(warmUpS);
    this.payloads = payloads;
    this.outcomes = outcomes;
    this.history = history;
    this.stageTrace = stageTrace;
    this.startWallClockMs = System.currentTimeMillis() - clock.getNowUs() / 1000;
    this.progress = progress;
    result =
        CompletableFuture.supplyAsync(
            this::processEvents, Thread.ofPlatform().name("bench-recorder").daemon()::start);
  }

  void recordSent(Attempt attempt) {
    outstandingCount.incrementAndGet();
    events.add(new Sent(attempt));
  }

  void recordSkipped(TraceRow row) {
    events.add(new Skipped(row.offsetUs()));
  }

  /** Takes the time of the receipt, so the thread that verified it must make the call. */
  void recordResult(Attempt attempt, @Nullable Long index, @Nullable Throwable failure) {
    events.add(
        failure != null
            ? new Failure(attempt, failure)
            : new Receipt(attempt, clock.getNowUs(), Objects.requireNonNull(index)));
  }

  /** Returns how many rows still wait for a result. Throws if the recorder's thread has failed. */
  long getOutstandingCount() {
    if (result.isCompletedExceptionally()) {
      result.join();
    }
    return outstandingCount.get();
  }

  /** Ends the run. Rows that have no receipt by now count as unanswered. */
  RunStatistics finishRun() {
    events.add(new End(clock.getNowUs()));
    return result.join();
  }

  @Override
  public void close() {
    if (!result.isDone()) {
      finishRun();
    }
  }

  private RunStatistics processEvents() {
    while (true) {
      switch (events.poll()) {
        case null -> {
          requestOutcomes();
          LockSupport.parkNanos(POLL_INTERVAL_NS);
        }
        case Sent(Attempt attempt) -> processSent(attempt);
        case Skipped(long scheduledUs) -> statistics.recordSkipped(scheduledUs);
        case Receipt receipt -> processReceipt(receipt);
        case Outcomes answer -> processOutcomes(answer);
        case Failure failure -> processFailure(failure);
        case End(long endUs) -> {
          unanswered.forEach(attempt -> processUnanswered(attempt, endUs));
          stageTrace.flushEvents();
          return statistics;
        }
      }
      if (clock.getNowUs() >= nextProgressUs) {
        printProgress();
        stageTrace.flushEvents();
      }
    }
  }

  private void processSent(Attempt attempt) {
    unanswered.add(attempt);
    statistics.recordSendLag(attempt.row.offsetUs(), attempt.sentUs);
    if (!attempt.isRetry()) {
      statistics.recordOffer(attempt.row.member(), attempt.row.offsetUs());
      if (outcomes != null) {
        statistics.recordExpectedOutcome(attempt.row.offsetUs());
      }
    }
  }

  private void processReceipt(Receipt receipt) {
    Attempt first = receipt.attempt().getFirstAttempt();
    if (first.receiptIndex == Attempt.NO_RECEIPT) {
      first.receiptIndex = receipt.index();
      statistics.recordReceipt(first.row.member(), first.row.offsetUs(), receipt.completedUs());
      traceStages(first, receipt.completedUs());
      if (outcomes != null) {
        outstandingCount.incrementAndGet();
        savedAttempts.computeIfAbsent(first.row.member(), _ -> new ArrayList<>()).add(first);
      }
      recentLatencies.recordOffer();
      recentLatencies.recordLatency(receipt.completedUs() - first.row.offsetUs());
    } else if (first.receiptIndex != receipt.index()) {
      statistics.recordInconsistentRetry();
    }
    finishAttempt(
        receipt.attempt(), new HistoryEvent.Completion(receipt.completedUs(), receipt.index()));
    unanswered.remove(receipt.attempt());
    outstandingCount.decrementAndGet();
  }

  /** A block's receipts arrive together, so each member needs about one read for each block. */
  private void requestOutcomes() {
    savedAttempts.forEach(
        (member, attempts) -> {
          var _ =
              Objects.requireNonNull(outcomes)
                  .readOutcomes(
                      member, attempts.stream().map(attempt -> attempt.receiptIndex).toList())
                  .whenComplete(
                      (_, failure) ->
                          events.add(new Outcomes(attempts, clock.getNowUs(), failure)));
        });
    savedAttempts.clear();
  }

  private void processOutcomes(Outcomes answer) {
    for (Attempt attempt : answer.attempts()) {
      if (answer.failure() == null) {
        statistics.recordOutcome(attempt.row.offsetUs(), answer.completedUs());
        outstandingCount.decrementAndGet();
      } else {
        processFailure(new Failure(attempt, answer.failure()));
      }
    }
  }

  private void traceStages(Attempt attempt, long completedUs) {
    if (attempt.token != null && !statistics.isWarmUp(attempt.row.offsetUs())) {
      InstructionId id = attempt.token.id();
      stageTrace.recordEvent(
          id, TracePoint.SCHEDULED, startWallClockMs + attempt.row.offsetUs() / 1000);
      stageTrace.recordEvent(id, TracePoint.VERIFIED, startWallClockMs + completedUs / 1000);
    }
  }

  private void processFailure(Failure failure) {
    if (++failureCount <= MAX_PRINTED_FAILURES) {
      TraceRow row = failure.attempt().row;
      progress.accept(
          "member %d, key %d failed: %s"
              .formatted(row.member(), row.key(), failure.cause().getMessage()));
    }
    outstandingCount.decrementAndGet();
  }

  private void processUnanswered(Attempt attempt, long endUs) {
    if (attempt.getFirstAttempt().receiptIndex == Attempt.NO_RECEIPT) {
      statistics.recordUnanswered(attempt.row.offsetUs(), endUs);
    }
    finishAttempt(attempt, null);
  }

  private void finishAttempt(Attempt attempt, HistoryEvent.@Nullable Completion completion) {
    if (attempt.isRetry()) {
      statistics.recordRetry(completion != null);
    }
    if (history != null) {
      TraceRow row = attempt.row;
      Hash payloadHash = Hash.compute(attempt.getPayload(payloads));
      history.writeEvent(
          new HistoryEvent.Submit(
              row.member(),
              row.key(),
              attempt.token == null ? null : attempt.token.id(),
              payloadHash,
              row.offsetUs(),
              attempt.sentUs,
              completion));
    }
  }

  private void printProgress() {
    long savedCount = recentLatencies.getCompletedCount();
    String latencies =
        savedCount == 0
            ? ""
            : String.format(
                Locale.ROOT,
                ", p50 %.0f ms, p99 %.0f ms",
                recentLatencies.computeQuantileMs(LatencyHistogram.P50),
                recentLatencies.computeQuantileMs(LatencyHistogram.P99));
    progress.accept(
        "%4d s: %d saved/s%s, %d outstanding"
            .formatted(
                nextProgressUs / 1_000_000,
                savedCount * 1_000_000 / PROGRESS_INTERVAL_US,
                latencies,
                outstandingCount.get()));
    recentLatencies = new LatencyHistogram();
    nextProgressUs += PROGRESS_INTERVAL_US;
  }
}
