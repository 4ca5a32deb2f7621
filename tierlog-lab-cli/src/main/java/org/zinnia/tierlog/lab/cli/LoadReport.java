package org.zinnia.tierlog.lab.cli;

import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.zinnia.tierlog.cli.Table;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.LoadResult;
import org.zinnia.tierlog.lab.simulation.cluster.Usage;

/** The text form of a {@link LoadResult}. */
final class LoadReport {
  private static final String SUMMARY_FORMAT =
      "%-28s %4s %6s %9s %9s %8s %10s %11s %11s %7s %7s %7s %9s %6s";

  static final String HEADING =
      SUMMARY_FORMAT.formatted(
          "fault",
          "seed",
          "p50 ms",
          "worst p99",
          "small p99",
          "fair p99",
          "member p99",
          "recovered s",
          "caught up s",
          "unsaved",
          "deposed",
          "goodput",
          "duplicate",
          "pulled");

  private LoadReport() {}

  static String formatSummary(LoadResult result) {
    return SUMMARY_FORMAT.formatted(
        result.fault(),
        result.seed(),
        result.p50Ms(),
        result.worstP99Ms(),
        result.worstSmallP99Ms(),
        result.fairP99Ms(),
        result.worstMemberP99Ms(),
        Objects.toString(result.recoveredS(), "never"),
        Objects.toString(result.caughtUpS(), "never"),
        result.unsavedCount(),
        result.deposedHonestLaneLeaderCount() + "+" + result.deposedHonestTopLeaderCount(),
        Math.round(result.goodputMegabytesPerS()),
        Math.round(result.duplicatePercent()) + "%",
        Math.round(result.pulledPercent()) + "%");
  }

  static String formatDetails(LoadResult result, NetworkProfile network) {
    return formatSeconds(result)
        + formatLeaderChanges(result, network)
        + result.stages().entrySet().stream()
            .map(
                stage ->
                    "%s %d/%d"
                        .formatted(
                            stage.getKey(), stage.getValue().meanMs(), stage.getValue().p99Ms()))
            .collect(Collectors.joining(", ", "Stages, mean/p99 ms: ", "\n"));
  }

  private static String formatSeconds(LoadResult result) {
    Table table =
        new Table(
            "second",
            "p50",
            "p99",
            "busiest",
            "small",
            "submitted",
            "forwarded",
            "proposed",
            "saved",
            "received",
            "pulled",
            "blocks",
            "messages",
            "handshakes",
            "moves",
            "entry",
            "CPU %");
    for (LoadResult.Second second : result.seconds()) {
      LoadResult.Latencies latencies = second.latencies();
      Usage total = second.traffic().total();
      Usage mean = second.traffic().mean();
      table.addRow(
          second.number(),
          latencies.p50Ms(),
          latencies.p99Ms(),
          latencies.busiestP99Ms(),
          latencies.smallP99Ms(),
          getMegabytes(total, Usage.Counter.SUBMITTED_BYTES),
          getMegabytes(total, Usage.Counter.FORWARDED_BYTES),
          getMegabytes(total, Usage.Counter.PROPOSED_BYTES),
          Math.round(latencies.savedMegabytes()),
          getMegabytes(mean, Usage.Counter.RECEIVED_BYTES),
          getMegabytes(mean, Usage.Counter.PULLED_BYTES),
          second.traffic().blockCount(),
          mean.getCount(Usage.Counter.SENT_MESSAGES),
          total.getCount(Usage.Counter.HANDSHAKES) / 2,
          total.getCount(Usage.Counter.SUBMIT_CALLS),
          second.busiestEntryReplica()
              + (result.faultyMembers().contains(second.busiestEntryReplica()) ? "*" : ""),
          mean.getCount(Usage.Counter.BUSY_US) / 10_000 + "/" + second.traffic().maxBusyMs() / 10);
    }
    return table.formatText();
  }

  private static String formatLeaderChanges(LoadResult result, NetworkProfile network) {
    IntFunction<String> describeMember =
        member ->
            member
                + " "
                + network.getRegion(member)
                + (result.faultyMembers().contains(member) ? " faulty" : "");
    Table table = new Table("ms", "engine", "view", "from", "to", "first proposal ms");
    for (LoadResult.LeaderChange change : result.leaderChanges()) {
      table.addRow(
          change.timeMs(),
          change.engine().isTopLayer() ? "tier 2" : "lane " + change.engine().lane(),
          change.view(),
          describeMember.apply(change.previousLeader()),
          describeMember.apply(change.leader()),
          change.firstProposalMs());
    }
    return result.leaderChanges().isEmpty() ? "" : table.formatText();
  }

  private static long getMegabytes(Usage usage, Usage.Counter counter) {
    return Math.round(usage.getCount(counter) / 1e6);
  }
}
