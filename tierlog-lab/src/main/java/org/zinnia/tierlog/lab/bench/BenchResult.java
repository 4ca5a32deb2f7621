package org.zinnia.tierlog.lab.bench;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.fault.FaultAction;
import org.zinnia.tierlog.lab.fault.FaultSelector;

/**
 * The result of a run, or of merged shards. A null latency is infinite: the instruction at that
 * rank got no receipt.
 *
 * @param outcomeLatencyMs until the certified outcome; absent unless the run waited for outcomes
 * @param inconsistentRetryCount retries whose receipt had another index than the first receipt
 * @param unansweredWarmUpCount rows of the warm-up without a receipt
 * @param skippedCount rows after the warm-up that were due before a late generator had joined
 * @param missingShards the shards whose results a merge lacked
 * @param failoverCount how often a client started to submit through another member's replica
 * @param faultErrors why a fault could not be applied or undone
 * @param windows the instructions that were scheduled in each 10 s window, if there were any
 * @param timeline the same for each second
 * @param shard what {@code bench merge} needs; present only in the result of a shard
 */
public record BenchResult(
    long offeredCount,
    long savedCount,
    double savedPerS,
    Latency latencyMs,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Latency outcomeLatencyMs,
    @Nullable Double worstSecondP99Ms,
    @Nullable Double worstWindowP99Ms,
    @Nullable Double worstMemberP99Ms,
    int maxCommitGapMs,
    @Nullable Double sendLagP99Ms,
    long retryCount,
    long unansweredRetryCount,
    long inconsistentRetryCount,
    long unansweredWarmUpCount,
    long skippedCount,
    List<Integer> missingShards,
    long readCount,
    long failoverCount,
    List<ResolvedFault> faults,
    List<String> faultErrors,
    List<FaultImpact> faultImpacts,
    List<Deposition> depositions,
    List<Window> windows,
    List<Window> timeline,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ShardState shard) {
  public record Latency(
      @Nullable Double p50, @Nullable Double p99, @Nullable Double p999, @Nullable Double max) {}

  public record Window(
      long startS,
      long offeredCount,
      long savedCount,
      @Nullable Double p50Ms,
      @Nullable Double p99Ms) {}

  /** An entry of the fault schedule, with the members that its selector resolved to. */
  public record ResolvedFault(
      double atS,
      FaultAction action,
      FaultSelector selector,
      @Nullable Double durationS,
      List<Integer> members,
      long startUs,
      long endUs) {}

  /** A leader was replaced: that of {@code lane}, or of tier 2 if that is null. */
  public record Deposition(long timeUs, @Nullable Integer lane, int leader) {}

  /**
   * A shard's raw statistics.
   *
   * @param run describes the workload and the start time, which all shards of a run share
   */
  record ShardState(int index, int count, String run, RunStatistics.Snapshot statistics) {}

  /**
   * Returns whether every instruction was sent and got a receipt, all its receipts agree, and no
   * fault failed.
   */
  @JsonIgnore
  public boolean isSuccessful() {
    return savedCount == offeredCount
        && unansweredWarmUpCount == 0
        && skippedCount == 0
        && missingShards.isEmpty()
        && !lacksOutcomes()
        && inconsistentRetryCount == 0
        && faultErrors.isEmpty();
  }

  /** Returns whether the run waited for an outcome that never came. */
  public boolean lacksOutcomes() {
    return outcomeLatencyMs != null && outcomeLatencyMs.max() == null;
  }
}
