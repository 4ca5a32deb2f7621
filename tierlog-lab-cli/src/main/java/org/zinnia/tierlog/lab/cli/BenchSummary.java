package org.zinnia.tierlog.lab.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.bench.BenchResult;
import org.zinnia.tierlog.lab.bench.FaultImpact;

/** The text form of a bench result. */
final class BenchSummary {
  private BenchSummary() {}

  static String formatResult(BenchResult result) {
    List<String> lines = new ArrayList<>();
    lines.add(
        formatLine(
            "saved",
            "%,d of %,d instructions, %,.0f/s",
            result.savedCount(),
            result.offeredCount(),
            result.savedPerS()));
    if (result.offeredCount() > 0) {
      lines.add(formatLatency("latency", result.latencyMs()));
      if (result.outcomeLatencyMs() != null) {
        lines.add(formatLatency("outcome", result.outcomeLatencyMs()));
      }
      lines.add(
          formatLine(
              "worst p99",
              "%s in a second, %s in a 10 s window, %s for a member",
              formatMs(result.worstSecondP99Ms()),
              formatMs(result.worstWindowP99Ms()),
              formatMs(result.worstMemberP99Ms())));
      lines.add(formatLine("commit gap", "max %,d ms", result.maxCommitGapMs()));
      lines.add(formatLine("send lag", "p99 %s", formatMs(result.sendLagP99Ms())));
    }
    if (result.retryCount() > 0) {
      lines.add(
          formatLine(
              "retries",
              "%,d, of which %,d unanswered and %,d with another index",
              result.retryCount(),
              result.unansweredRetryCount(),
              result.inconsistentRetryCount()));
    }
    if (result.readCount() > 0) {
      lines.add(formatLine("reads", "%,d pages", result.readCount()));
    }
    for (BenchResult.ResolvedFault fault : result.faults()) {
      lines.add(
          formatLine(
              "fault",
              "%s %s from %.1f s to %.1f s, members %s",
              fault.action(),
              fault.selector(),
              fault.startUs() / 1e6,
              fault.endUs() / 1e6,
              fault.members()));
    }
    for (FaultImpact impact : result.faultImpacts()) {
      lines.add(
          formatLine(
              "impact",
              "%s %s: worst second %s, within 2 s after %d s, honest leaders deposed: %d of lanes, %d of tier 2",
              impact.action(),
              impact.selector(),
              formatMs(impact.worstSecondP99Ms()),
              impact.recoveredS(),
              impact.deposedHonestLaneLeaderCount(),
              impact.deposedHonestTopLeaderCount()));
    }
    return String.join("\n", lines);
  }

  private static String formatLatency(String label, BenchResult.Latency latency) {
    return formatLine(
        label,
        "p50 %s, p99 %s, p99.9 %s, max %s",
        formatMs(latency.p50()),
        formatMs(latency.p99()),
        formatMs(latency.p999()),
        formatMs(latency.max()));
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static String formatLine(String label, String format, Object... values) {
    return "%-12s".formatted(label) + String.format(Locale.ROOT, format, values);
  }

  private static String formatMs(@Nullable Double valueMs) {
    return valueMs == null ? "infinite" : String.format(Locale.ROOT, "%,.1f ms", valueMs);
  }
}
