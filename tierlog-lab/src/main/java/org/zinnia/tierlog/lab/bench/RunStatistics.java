package org.zinnia.tierlog.lab.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The measurements of a run, in a form that merges across shards without loss. It ignores the
 * instructions that were scheduled during the warm-up. Not thread-safe.
 */
final class RunStatistics {
  /** The form in a shard's result. */
  record Snapshot(
      int warmUpS,
      Map<Integer, LatencyHistogram.Snapshot> seconds,
      MemberLatencies.Snapshot members,
      Map<Integer, Long> lastLateReceiptsUs,
      LatencyHistogram.Snapshot outcomes,
      LatencyHistogram.Snapshot sendLag,
      CommitTimeline.Snapshot timeline,
      long firstScheduledUs,
      long lastReceiptUs,
      long receiptCount,
      long retryCount,
      long answeredRetryCount,
      long inconsistentRetryCount,
      long unansweredWarmUpCount,
      long skippedCount,
      long readCount,
      long failoverCount,
      List<BenchResult.Deposition> depositions) {}

  static final int WINDOW_S = 10;

  private final int warmUpS;

  /** By the second of the run in which an instruction was scheduled. */
  private final Map<Integer, LatencyHistogram> seconds = new TreeMap<>();

  /** By the same second, the time of the last receipt that exceeded the latency bound. */
  private final Map<Integer, Long> lastLateReceiptsUs = new TreeMap<>();

  private final MemberLatencies members = new MemberLatencies();
  private final LatencyHistogram outcomes = new LatencyHistogram();
  private final LatencyHistogram sendLag = new LatencyHistogram();
  private final CommitTimeline timeline = new CommitTimeline();
  private final List<BenchResult.Deposition> depositions = new ArrayList<>();
  private final List<Integer> missingShards = new ArrayList<>();
  private long firstScheduledUs = Long.MAX_VALUE;
  private long lastReceiptUs;

  /** The receipts that came after the warm-up, whenever their rows were scheduled. */
  private long receiptCount;

  private long retryCount;
  private long answeredRetryCount;
  private long inconsistentRetryCount;
  private long unansweredWarmUpCount;
  private long skippedCount;
  private long readCount;
  private long failoverCount;

  RunStatistics(int warmUpS) {
    this.warmUpS = warmUpS;
  }

  /** Counts a distinct instruction. It is infinitely slow unless {@link #recordReceipt} follows. */
  void recordOffer(int member, long scheduledUs) {
    if (isWarmUp(scheduledUs)) {
      return;
    }
    firstScheduledUs = Math.min(firstScheduledUs, scheduledUs);
    getSecond(scheduledUs).recordOffer();
    members.getHistogram(getWindowStartS(convertToS(scheduledUs)), member).recordOffer();
  }

  /** Records an instruction's first receipt, against the scheduled time of its first row. */
  void recordReceipt(int member, long scheduledUs, long completedUs) {
    timeline.recordReceipt(completedUs);
    lastReceiptUs = Math.max(lastReceiptUs, completedUs);
    receiptCount += isWarmUp(completedUs) ? 0 : 1;
    if (isWarmUp(scheduledUs)) {
      return;
    }
    getSecond(scheduledUs).recordLatency(completedUs - scheduledUs);
    members
        .getHistogram(getWindowStartS(convertToS(scheduledUs)), member)
        .recordLatency(completedUs - scheduledUs);
    if (completedUs - scheduledUs > FaultImpact.LATENCY_BOUND_MS * 1000L) {
      lastLateReceiptsUs.merge(convertToS(scheduledUs), completedUs, Math::max);
    }
    timeline.recordOutstanding(scheduledUs, completedUs);
  }

  /** Counts an outcome that the run waits for. It is infinitely slow unless it is recorded. */
  void recordExpectedOutcome(long scheduledUs) {
    if (!isWarmUp(scheduledUs)) {
      outcomes.recordOffer();
    }
  }

  void recordOutcome(long scheduledUs, long completedUs) {
    if (!isWarmUp(scheduledUs)) {
      outcomes.recordLatency(completedUs - scheduledUs);
    }
  }

  /** Records that an instruction had no receipt when the run ended at {@code endUs}. */
  void recordUnanswered(long scheduledUs, long endUs) {
    if (isWarmUp(scheduledUs)) {
      unansweredWarmUpCount++;
    } else {
      timeline.recordOutstanding(scheduledUs, endUs);
    }
  }

  void recordSkipped(long scheduledUs) {
    skippedCount += isWarmUp(scheduledUs) ? 0 : 1;
  }

  void recordSendLag(long scheduledUs, long sentUs) {
    if (!isWarmUp(scheduledUs)) {
      sendLag.recordOffer();
      sendLag.recordLatency(sentUs - scheduledUs);
    }
  }

  void recordRetry(boolean isAnswered) {
    retryCount++;
    answeredRetryCount += isAnswered ? 1 : 0;
  }

  void recordInconsistentRetry() {
    inconsistentRetryCount++;
  }

  void recordReads(long count) {
    readCount += count;
  }

  void recordFailovers(long count) {
    failoverCount += count;
  }

  void recordMissingShard(int index) {
    missingShards.add(index);
  }

  void recordDepositions(List<BenchResult.Deposition> observed) {
    depositions.addAll(observed);
  }

  BenchResult createResult(
      List<BenchResult.ResolvedFault> faults,
      List<String> faultErrors,
      BenchResult.@Nullable ShardState shard) {
    LatencyHistogram total = new LatencyHistogram();
    Map<Integer, LatencyHistogram> windows = new TreeMap<>();
    seconds.forEach(
        (second, histogram) ->
            getHistogram(windows, getWindowStartS(second)).addHistogram(histogram));
    windows.values().forEach(total::addHistogram);
    long savedCount = total.getCompletedCount();
    return new BenchResult(
        total.getOfferedCount(),
        savedCount,
        savedCount == 0 ? 0 : receiptCount * 1e6 / Math.max(1, lastReceiptUs - firstScheduledUs),
        total.summarizeLatency(),
        outcomes.getOfferedCount() == 0 ? null : outcomes.summarizeLatency(),
        LatencyHistogram.computeWorstP99Ms(seconds.values()),
        LatencyHistogram.computeWorstP99Ms(windows.values()),
        members.computeWorstP99Ms(),
        timeline.computeMaxGapMs(),
        sendLag.computeQuantileMs(LatencyHistogram.P99),
        retryCount,
        retryCount - answeredRetryCount,
        inconsistentRetryCount,
        unansweredWarmUpCount,
        skippedCount,
        List.copyOf(missingShards),
        readCount,
        failoverCount,
        faults,
        faultErrors,
        FaultImpact.computeImpacts(
            faults, summarizeWindows(seconds), depositions, members, lastLateReceiptsUs),
        List.copyOf(depositions),
        summarizeWindows(windows),
        summarizeWindows(seconds),
        shard);
  }

  Snapshot createSnapshot() {
    return new Snapshot(
        warmUpS,
        LatencyHistogram.createSnapshots(seconds),
        members.createSnapshot(),
        new TreeMap<>(lastLateReceiptsUs),
        outcomes.createSnapshot(),
        sendLag.createSnapshot(),
        timeline.createSnapshot(),
        firstScheduledUs,
        lastReceiptUs,
        receiptCount,
        retryCount,
        answeredRetryCount,
        inconsistentRetryCount,
        unansweredWarmUpCount,
        skippedCount,
        readCount,
        failoverCount,
        List.copyOf(depositions));
  }

  void addSnapshot(Snapshot snapshot) {
    snapshot.seconds().forEach((second, part) -> getHistogram(seconds, second).addSnapshot(part));
    members.addSnapshot(snapshot.members());
    snapshot
        .lastLateReceiptsUs()
        .forEach((second, timeUs) -> lastLateReceiptsUs.merge(second, timeUs, Math::max));
    outcomes.addSnapshot(snapshot.outcomes());
    sendLag.addSnapshot(snapshot.sendLag());
    timeline.addSnapshot(snapshot.timeline());
    firstScheduledUs = Math.min(firstScheduledUs, snapshot.firstScheduledUs());
    lastReceiptUs = Math.max(lastReceiptUs, snapshot.lastReceiptUs());
    receiptCount += snapshot.receiptCount();
    retryCount += snapshot.retryCount();
    answeredRetryCount += snapshot.answeredRetryCount();
    inconsistentRetryCount += snapshot.inconsistentRetryCount();
    unansweredWarmUpCount += snapshot.unansweredWarmUpCount();
    skippedCount += snapshot.skippedCount();
    readCount += snapshot.readCount();
    failoverCount += snapshot.failoverCount();
    depositions.addAll(snapshot.depositions());
  }

  private LatencyHistogram getSecond(long scheduledUs) {
    return getHistogram(seconds, convertToS(scheduledUs));
  }

  private int getWindowStartS(int second) {
    return second - (second - warmUpS) % WINDOW_S;
  }

  private static int convertToS(long timeUs) {
    return (int) (timeUs / 1_000_000);
  }

  boolean isWarmUp(long scheduledUs) {
    return scheduledUs < warmUpS * 1_000_000L;
  }

  private static LatencyHistogram getHistogram(Map<Integer, LatencyHistogram> histograms, int id) {
    return histograms.computeIfAbsent(id, _ -> new LatencyHistogram());
  }

  private static List<BenchResult.Window> summarizeWindows(
      Map<Integer, LatencyHistogram> byStartS) {
    return byStartS.entrySet().stream()
        .map(entry -> summarizeWindow(entry.getKey(), entry.getValue()))
        .toList();
  }

  private static BenchResult.Window summarizeWindow(int startS, LatencyHistogram histogram) {
    return new BenchResult.Window(
        startS,
        histogram.getOfferedCount(),
        histogram.getCompletedCount(),
        histogram.computeQuantileMs(LatencyHistogram.P50),
        histogram.computeQuantileMs(LatencyHistogram.P99));
  }
}
