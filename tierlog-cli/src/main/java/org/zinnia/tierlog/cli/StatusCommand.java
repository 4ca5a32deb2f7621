package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.BoundaryFetcher;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.protocol.SmallFiles;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.FreshnessProof;
import org.zinnia.tierlog.protocol.proof.WireBytes;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierlog status}. */
@Command(
    name = "status",
    description = "Ask every replica for its state, and print lanes, leaders, lag and suspensions.")
final class StatusCommand implements Callable<Integer> {
  private static final long BASE_TIMEOUT_MS = 5000;

  /** The CPU time of one TLS handshake in a cold JVM. */
  private static final long TIMEOUT_PER_REPLICA_MS = 15;

  /** A larger membership would push the summary off the screen. */
  private static final int MAX_LISTED_REPLICAS = 30;

  @Mixin ClientOptions clientOptions = new ClientOptions();
  @Mixin Output output = new Output();

  @Option(names = "--all", description = "List the active replicas too, however many there are.")
  boolean listsAll;

  @Option(
      names = "--metrics-file",
      paramLabel = "FILE",
      description = "Also write the number of spare replicas there, in Prometheus's format.")
  @Nullable Path metricsFile;

  @Override
  public Integer call() throws IOException {
    ClusterStatus status;
    try (ClientContext context = clientOptions.createContext()) {
      TierlogClient client =
          clientOptions
              .newClient(
                  context,
                  /* isLongRunning= */ false,
                  metricsFile == null ? null : Path.of(metricsFile + ".rejected-pin"))
              .setReadTimeoutMs(
                  Math.min(clientOptions.timeoutS * 1000L, FreshnessProof.LEASE_DURATION_MS))
              .createStatusClient();
      EpochChain epochs = context.getEpochs();
      clientOptions.epochOptions.bootstrapEpochs(epochs);
      // With too few answers, the status still lists who gave one.
      BoundaryFetcher.fetchLatest(epochs);
      Epoch askedEpoch = epochs.getLatestEpoch();
      Map<Integer, ClusterStatus.Answer> answers =
          fetchAnswers(
              client,
              Stream.concat(
                      askedEpoch.getConfiguration().listActiveMembers().stream(),
                      listOwnObservers(askedEpoch).stream())
                  .toList(),
              clientOptions.timeoutS);
      if (answers.values().stream()
          .anyMatch(answer -> answer.response().getEpoch() > askedEpoch.getNumber())) {
        BoundaryFetcher.fetchLatest(epochs);
      }
      Epoch latest = epochs.getLatestEpoch();
      ClusterStatus reported = ClusterStatus.create(latest, answers, listOwnObservers(latest));
      status =
          reported.spareCount() < 0
              ? reported
              : client
                  .refreshFloor()
                  .thenApply(reported::withFreshCheckpoint)
                  .exceptionally(_ -> reported)
                  .join();
    }
    if (metricsFile != null) {
      SmallFiles.replaceFile(
          metricsFile,
          StatusMetrics.formatMetrics(status, System.currentTimeMillis())
              .getBytes(StandardCharsets.UTF_8));
    }
    output.printResult(
        status,
        () ->
            formatStatus(status)
                + formatLearners(status.learners())
                + formatObservers(status.observers()));
    return status.height() != null ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
  }

  static Map<Integer, ClusterStatus.Answer> fetchAnswers(
      TierlogClient client, List<Integer> members, long timeoutS) throws IOException {
    long timeoutMs =
        Math.min(timeoutS * 1000, BASE_TIMEOUT_MS + TIMEOUT_PER_REPLICA_MS * members.size());
    Map<Integer, ClusterStatus.Answer> answers = new ConcurrentHashMap<>();
    try {
      CompletableFuture.allOf(
              members.stream()
                  .map(
                      member ->
                          client
                              .fetchReplicaStatus(member, timeoutMs)
                              .thenAccept(
                                  response ->
                                      answers.put(
                                          member,
                                          new ClusterStatus.Answer(
                                              response,
                                              WireBytes.decodeField(
                                                  response.getCheckpoint(), Checkpoint::decode),
                                              System.currentTimeMillis()))))
                  .toArray(CompletableFuture[]::new))
          .join();
    } catch (CompletionException e) {
      // A replica without an answer is listed as unreachable.
      if (answers.isEmpty()) {
        throw new IOException(
            "none of the %d replicas answered: %s"
                .formatted(members.size(), ErrorReporter.findRootCause(e).getMessage()),
            e);
      }
    }
    return answers;
  }

  private String formatStatus(ClusterStatus status) {
    Table lanes = new Table("lane", "state", "leader", "active", "quorum", "stall_reports");
    for (ClusterStatus.Lane lane : status.lanes()) {
      lanes.addRow(
          lane.lane(),
          lane.state(),
          lane.leader(),
          lane.activeCount() + "/" + lane.size(),
          lane.quorum(),
          lane.stallReportCount());
    }
    boolean listsActive = listsAll || status.replicas().size() <= MAX_LISTED_REPLICAS;
    Table replicas =
        new Table(
            "member",
            "name",
            "lane",
            "state",
            "height",
            "lag_ms",
            "execution_lag",
            "missing_blocks");
    for (ClusterStatus.Replica replica : status.replicas()) {
      if (listsActive || !replica.state().equals(ClusterStatus.ACTIVE)) {
        replicas.addRow(
            replica.member(),
            replica.name(),
            replica.lane(),
            replica.state(),
            replica.height(),
            replica.lagMs(),
            replica.executionLagBlocks(),
            replica.missingBlockCount());
      }
    }
    return String.join(
        "\n",
        "log       epoch %d, height %s, %s instructions"
            .formatted(
                status.epoch(),
                formatValue("%d", status.height()),
                formatValue("%,d", status.logSize())),
        "tier 2    led by member %s in round %s"
            .formatted(
                formatValue("%d", status.topLayerLeader()),
                formatValue("%d", status.topLayerRound())),
        "replicas  %d of %d active, quorum %d, %s"
            .formatted(
                status.activeCount(),
                status.replicas().size(),
                status.quorum(),
                status.spareCount() < 0
                    ? "NO QUORUM" + formatRecoveryHint(status)
                    : status.spareCount() + " spare"),
        "",
        lanes.formatText(),
        listsActive
                || status.replicas().stream()
                    .anyMatch(row -> !row.state().equals(ClusterStatus.ACTIVE))
            ? replicas.formatText()
            : "");
  }

  /** Replicas that run but stay recovering have lost their data or their high-water marks. */
  private static String formatRecoveryHint(ClusterStatus status) {
    return status.replicas().stream().anyMatch(row -> row.state().equals(ClusterStatus.RECOVERING))
        ? "\n          If replicas stay recovering, too few may have a trusted disk. Their logs say why,"
            + "\n          and 'tierlog recovery propose' tells whether the log needs a recovery plan."
        : "";
  }

  private static String formatLearners(List<ClusterStatus.Learner> learners) {
    Table table = new Table("learner", "name", "state", "height");
    learners.forEach(
        learner ->
            table.addRow(learner.member(), learner.name(), learner.state(), learner.height()));
    return learners.isEmpty() ? "" : "\n" + table.formatText();
  }

  /** Another bank's observers need not be reachable. */
  private List<Integer> listOwnObservers(Epoch epoch) {
    return epoch.getConfiguration().observers().listIds().stream()
        .filter(id -> NodeIds.getOwner(id) == NodeIds.getOwner(clientOptions.member))
        .toList();
  }

  private static String formatObservers(List<ClusterStatus.Observer> observers) {
    Table table = new Table("observer", "name", "state", "height", "lag_ms", "source");
    observers.forEach(
        row ->
            table.addRow(
                row.id(), row.name(), row.state(), row.height(), row.lagMs(), row.source()));
    return observers.isEmpty() ? "" : "\n" + table.formatText();
  }

  private static String formatValue(String format, @Nullable Number value) {
    return value == null ? "(unconfirmed)" : format.formatted(value);
  }
}
