package org.zinnia.tierlog.lab.simulation;

import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.ApplicationFactory;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;

/** Runs a range of seeds on several threads. Its summary does not depend on the thread count. */
public final class Campaign {
  private static final int MAX_LISTED_FAILURES = 100;

  private final Scenario.Overrides overrides;
  private final @Nullable Consumer<String> trace;
  private final @Nullable ApplicationFactory application;

  // Guarded by this.
  private final NavigableMap<Long, RunResult> failures = new TreeMap<>();
  private final Map<String, Long> failureCounts = new TreeMap<>();
  private final Histogram recoveriesMs = new Histogram(4);
  private final Histogram slowNetworkRecoveriesMs = new Histogram(4);
  private final Histogram lyingRecoveriesMs = new Histogram(4);
  private long runCount;
  private long simulatedMs;
  private long messageCount;
  private long savedCount;
  private int traceDigest;

  /**
   * The totals of a campaign.
   *
   * @param traceDigest the exclusive or of the runs' digests
   * @param recoveryMs over the passed runs whose bound is 5 s
   * @param slowNetworkRecoveryMs over the other passed runs
   * @param lyingRecoveryMs while the liars still lied, over the runs whose bound is 5 s
   * @param failures the failed runs with the lowest seeds
   */
  public record Summary(
      long runCount,
      long simulatedMs,
      long messageCount,
      long savedCount,
      String traceDigest,
      Distribution recoveryMs,
      Distribution slowNetworkRecoveryMs,
      Distribution lyingRecoveryMs,
      Map<String, Long> failureCounts,
      List<RunResult> failures) {}

  /**
   * Percentiles of a time in milliseconds.
   *
   * @param lateCount how many of the times exceed 5 s
   * @param bucketCounts how many lie in each 100 ms from 0 on, so that campaigns can be merged
   */
  public record Distribution(
      long count,
      long lateCount,
      long p50,
      long p90,
      long p99,
      long p999,
      long max,
      List<Long> bucketCounts) {
    private static final int BUCKET_MS = 100;

    public static Distribution create(Histogram histogram) {
      return new Distribution(
          histogram.getTotalCount(),
          histogram.getTotalCount() - histogram.getCountBetweenValues(0, ProgressResumes.BOUND_MS),
          histogram.getValueAtPercentile(50),
          histogram.getValueAtPercentile(90),
          histogram.getValueAtPercentile(99),
          histogram.getValueAtPercentile(99.9),
          histogram.getMaxValue(),
          LongStream.iterate(
                  0, startMs -> startMs <= histogram.getMaxValue(), startMs -> startMs + BUCKET_MS)
              .mapToObj(
                  startMs -> histogram.getCountBetweenValues(startMs, startMs + BUCKET_MS - 1))
              .toList());
    }
  }

  public Campaign(Scenario.Overrides overrides, @Nullable Consumer<String> trace) {
    this(overrides, trace, null);
  }

  /** Runs {@code application}, unless it is null, instead of the built-in ledger. */
  public Campaign(
      Scenario.Overrides overrides,
      @Nullable Consumer<String> trace,
      @Nullable ApplicationFactory application) {
    this.application = application;
    this.overrides = overrides;
    this.trace = trace;
  }

  public Summary runSeeds(long firstSeed, long seedCount, int threadCount)
      throws InterruptedException {
    return runSeeds(firstSeed, seedCount, threadCount, _ -> {});
  }

  /** Also passes the number of finished runs to {@code progress}, on the workers' threads. */
  public Summary runSeeds(long firstSeed, long seedCount, int threadCount, LongConsumer progress)
      throws InterruptedException {
    AtomicLong finishedCount = new AtomicLong();
    AtomicLong startedCount = new AtomicLong();
    Callable<Boolean> worker =
        () -> {
          for (long offset = startedCount.getAndIncrement();
              offset < seedCount;
              offset = startedCount.getAndIncrement()) {
            Simulation simulation =
                new Simulation(Scenario.draw(firstSeed + offset, overrides), trace);
            if (application != null) {
              simulation.setApplication(application);
            }
            addResult(simulation.runScenario());
            progress.accept(finishedCount.incrementAndGet());
          }
          return true;
        };
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (Future<Boolean> future : executor.invokeAll(Collections.nCopies(threadCount, worker))) {
        future.get();
      }
    } catch (ExecutionException e) {
      throw new IllegalStateException("the simulator failed: " + e.getCause(), e);
    }
    return createSummary();
  }

  private synchronized void addResult(RunResult result) {
    runCount++;
    simulatedMs += result.simulatedMs();
    messageCount += result.messageCount();
    savedCount += result.savedCount();
    traceDigest ^= HexFormat.fromHexDigits(result.traceDigest());
    if (result.lyingRecoveryMs() != null && result.recoveryBoundMs() == ProgressResumes.BOUND_MS) {
      lyingRecoveriesMs.recordValue(result.lyingRecoveryMs());
    }
    if (result.failure() != null) {
      failureCounts.merge(result.failure().invariant(), 1L, Long::sum);
      failures.put(result.seed(), result);
      if (failures.size() > MAX_LISTED_FAILURES) {
        failures.pollLastEntry();
      }
    } else if (result.recoveryMs() != null) {
      (result.recoveryBoundMs() == ProgressResumes.BOUND_MS
              ? recoveriesMs
              : slowNetworkRecoveriesMs)
          .recordValue(result.recoveryMs());
    }
  }

  private synchronized Summary createSummary() {
    return new Summary(
        runCount,
        simulatedMs,
        messageCount,
        savedCount,
        HexFormat.of().toHexDigits(traceDigest),
        Distribution.create(recoveriesMs),
        Distribution.create(slowNetworkRecoveriesMs),
        Distribution.create(lyingRecoveriesMs),
        new TreeMap<>(failureCounts),
        List.copyOf(failures.values()));
  }
}
