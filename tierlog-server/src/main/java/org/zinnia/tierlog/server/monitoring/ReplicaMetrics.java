package org.zinnia.tierlog.server.monitoring;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Info;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.File;
import java.nio.file.Path;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.replica.ReplicaStatus;
import org.zinnia.tierlog.server.runtime.BuildInfo;
import org.zinnia.tierlog.server.transport.TrafficCounters.Count;
import org.zinnia.tierlog.server.transport.TrafficCounters.Direction;
import org.zinnia.tierlog.storage.Archiver;

/**
 * The metrics of docs/reference/monitoring.md. Each is a callback that reads, at scrape time, a
 * value that the replica keeps anyway.
 */
final class ReplicaMetrics {
  private static final String PREFIX = "tierlog_";

  /** Receives one sample of a metric. */
  private interface SampleSink {
    void addSample(double value, String... labelValues);
  }

  private interface LaneValue {
    double readValue(ReplicaStatus status, int lane);
  }

  private final PrometheusRegistry registry;
  private final Supplier<@Nullable MonitoredReplica> replica;

  private ReplicaMetrics(
      PrometheusRegistry registry, Supplier<@Nullable MonitoredReplica> replica) {
    this.registry = registry;
    this.replica = replica;
  }

  /** While {@code replica} returns null, only the metrics of the process have samples. */
  static void registerMetrics(
      PrometheusRegistry registry,
      Supplier<@Nullable MonitoredReplica> replica,
      int member,
      Path dataDirectory) {
    ReplicaMetrics metrics = new ReplicaMetrics(registry, replica);
    metrics.addProcessMetrics(member, dataDirectory.toFile());
    metrics.addLogMetrics();
    metrics.addFeedMetrics();
    metrics.addArchiveMetrics();
    metrics.addLaneMetrics();
    metrics.addLoadMetrics();
    metrics.addPeerMetrics();
  }

  private void addProcessMetrics(int member, File dataDirectory) {
    // The library's other JVM metrics add a listener to the collector, or stop all threads.
    ProcessMetrics.builder().register(registry);
    JvmMemoryMetrics.builder().register(registry);
    JvmBufferPoolMetrics.builder().register(registry);
    JvmGarbageCollectorMetrics.builder().register(registry);
    Info.builder()
        .name(PREFIX + "replica_info")
        .help("The member id and the version.")
        .labelNames("member", "version")
        .register(registry)
        .setLabelValues(Integer.toString(member), BuildInfo.getVersion());
    addMetric(
        "ready",
        "1 if /readyz succeeds.",
        sink ->
            sink.addSample(
                toNumber(
                    HealthChecks.checkReadiness(replica.get(), HealthChecks.getMonotonicMs())
                        .isEmpty())));
    addMetric(
        "serving",
        "1 if /servingz succeeds.",
        sink ->
            sink.addSample(
                toNumber(
                    HealthChecks.checkService(replica.get(), HealthChecks.getMonotonicMs())
                        .isEmpty())));
    addMetric(
        "disk_available_bytes",
        "Free space on the data directory's file system.",
        sink -> sink.addSample((double) dataDirectory.getUsableSpace()));
    addMetric(
        "disk_size_bytes",
        "Size of the data directory's file system.",
        sink -> sink.addSample((double) dataDirectory.getTotalSpace()));
  }

  private void addFeedMetrics() {
    addStatusMetric(
        "observer", "1 for an observer or a standby.", status -> toNumber(status.isObserver()));
    addStatusMetric(
        "feed_source",
        "The id of the node that feeds it, or -1 for a voter.",
        status -> status.feed() == null ? -1 : status.feed().source());
    addStatusMetric(
        "feed_lag_blocks",
        "Committed blocks that a replica without a vote knows to be missing.",
        status -> status.feed() == null ? 0 : status.feed().lagBlockCount());
  }

  private void addLogMetrics() {
    addStatusMetric("epoch", "The current epoch.", ReplicaStatus::epoch);
    addStatusMetric(
        "committed_height",
        "Height of the last committed block.",
        status -> status.checkpoint().height());
    addStatusMetric(
        "executed_height", "Height of the last executed block.", ReplicaStatus::executedHeight);
    addReplicaMetric(
        "execution_stopped",
        "1 while the application keeps execution from advancing.",
        (source, sink) -> sink.addSample(toNumber(source.findApplicationFault().isPresent())));
    addStatusMetric(
        "instructions_total",
        "Instructions in the committed log.",
        status -> status.checkpoint().logSize());
    addStatusMetric(
        "backfill_blocks",
        "Blocks of the history that are missing: skipped by a snapshot, damaged, or without outcomes.",
        ReplicaStatus::missingBlockCount);
    addReplicaMetric(
        "backfill_sources",
        "Members that may have some of the missing history.",
        // No peer has been asked for the blocks of a failed archive.
        (source, sink) ->
            sink.addSample(
                source.findArchiveFailure().isPresent()
                    ? source.getPeerCount()
                    : source.getStatus().possibleSources().size()));
    addStatusMetric(
        "top_layer_round",
        "Tier 2's round, which counts its view changes in this epoch.",
        status -> status.topLayerView().getRoundInTerm());
    addStatusMetric(
        "top_layer_leader", "Member id of tier 2's leader.", ReplicaStatus::topLayerLeader);
    addStatusMetric("committee_lane", "The lane of this replica's committee.", ReplicaStatus::lane);
    addReplicaMetric(
        "last_commit_timestamp_seconds",
        "Timestamp of the last committed block.",
        (source, sink) -> sink.addSample(source.getStatus().checkpoint().timestampMs() / 1000.0));
  }

  private void addArchiveMetrics() {
    addReplicaMetric(
        "archive_unreadable",
        "1 if archived history cannot be read.",
        (source, sink) -> sink.addSample(toNumber(source.findArchiveFailure().isPresent())));
    addArchiveMetric(
        "archive_pending_segments",
        "Sealed segments that have no verified copy in the archive.",
        Archiver::getPendingSegmentCount);
    addArchiveMetric(
        "archive_bytes_total",
        "Bytes of the copies that have been verified.",
        Archiver::getArchivedBytes);
  }

  private void addArchiveMetric(String name, String help, ToLongFunction<Archiver> value) {
    addReplicaMetric(
        name,
        help,
        (source, sink) ->
            source
                .getArchiver()
                .ifPresent(archiver -> sink.addSample((double) value.applyAsLong(archiver))));
  }

  private void addLaneMetrics() {
    addLaneMetric(
        "lane_leader",
        "Member id of the lane's leader.",
        (status, lane) -> status.laneLeaders().get(lane));
    addLaneMetric(
        "lane_ordered_bytes_total",
        "Bytes of the lane that were ordered in this epoch.",
        (status, lane) -> status.laneOrderedBytes().get(lane).doubleValue());
    addLaneMetric(
        "lane_stalled",
        "1 if the lane has been given bundles and its ordered tip does not move.",
        (status, lane) -> toNumber(status.stalledLanes().contains(lane)));
    addLaneMetric(
        "lane_suspended",
        "1 if a committed block records evidence against the lane.",
        (status, lane) -> toNumber(status.suspendedLanes().contains(lane)));
  }

  private void addLoadMetrics() {
    addStatusMetric(
        "credit_bytes",
        "How much of the own member's bundles may be on their way into the lanes' batches.",
        status -> status.load().creditCost());
    addStatusMetric(
        "throttled_members",
        "Members whose bundles at this replica wait for credit, and fill their allowance.",
        status -> status.load().throttledMemberCount());
    addStatusMetric(
        "hedged_streams_total",
        "Streams whose late bundles this replica has sent again.",
        status -> status.load().hedgeCount());
    addStatusMetric(
        "pace_milliseconds",
        "By how much peers answer later than usual. Every interval and timeout grows with it.",
        status -> status.load().paceMs());
    addStatusMetric(
        "unsaved_seconds",
        "The longest time for which a member has had admitted instructions here, and none ordered.",
        status -> status.isActive() ? status.load().unsavedMs() / 1000 : 0);
  }

  private void addPeerMetrics() {
    addTrafficMetric(
        "peer_messages_total",
        "Messages sent to, received from or dropped for peers.",
        Count::messageCount);
    addTrafficMetric("peer_bytes_total", "Bytes of those messages, without TLS.", Count::byteCount);
    addReplicaMetric(
        "peer_queued_bytes",
        "Bytes that wait to be sent to peers.",
        (source, sink) -> sink.addSample((double) source.getQueuedBytes()));
    addReplicaMetric(
        "upload_capacity_bytes_per_second",
        "The estimated upload capacity, by which reads and backfill are paced.",
        (source, sink) -> sink.addSample(source.getUploadCapacityBytesPerS()));
    addReplicaMetric(
        "peer_misbehavior_total",
        "Rejected messages and connections that no correct replica sends.",
        (source, sink) -> sink.addSample((double) source.getMisbehaviorCount()));
  }

  private void addStatusMetric(String name, String help, ToLongFunction<ReplicaStatus> value) {
    addReplicaMetric(
        name,
        help,
        (source, sink) -> sink.addSample((double) value.applyAsLong(source.getStatus())));
  }

  private void addLaneMetric(String name, String help, LaneValue value) {
    addReplicaMetric(
        name,
        help,
        (source, sink) -> {
          ReplicaStatus status = source.getStatus();
          for (int lane = 0; lane < status.laneLeaders().size(); lane++) {
            sink.addSample(value.readValue(status, lane), Integer.toString(lane));
          }
        },
        "lane");
  }

  private void addTrafficMetric(String name, String help, ToLongFunction<Count> value) {
    addReplicaMetric(
        name,
        help,
        (source, sink) -> {
          for (Direction direction : Direction.values()) {
            String label = direction.name().toLowerCase(Locale.ROOT);
            source
                .getTrafficCounters()
                .getCounts(direction)
                .forEach(
                    (type, count) ->
                        sink.addSample((double) value.applyAsLong(count), label, type));
          }
        },
        "direction",
        "type");
  }

  private void addReplicaMetric(
      String name,
      String help,
      BiConsumer<MonitoredReplica, SampleSink> reader,
      String... labelNames) {
    addMetric(
        name,
        help,
        sink -> {
          MonitoredReplica source = replica.get();
          if (source != null) {
            reader.accept(source, sink);
          }
        },
        labelNames);
  }

  /** Adds a counter if {@code name} ends in {@code _total}, and otherwise a gauge. */
  private void addMetric(
      String name, String help, Consumer<SampleSink> reader, String... labelNames) {
    if (name.endsWith("_total")) {
      CounterWithCallback.builder()
          .name(PREFIX + name)
          .help(help)
          .labelNames(labelNames)
          .callback(samples -> reader.accept(samples::call))
          .register(registry);
    } else {
      GaugeWithCallback.builder()
          .name(PREFIX + name)
          .help(help)
          .labelNames(labelNames)
          .callback(samples -> reader.accept(samples::call))
          .register(registry);
    }
  }

  private static int toNumber(boolean value) {
    return value ? 1 : 0;
  }
}
