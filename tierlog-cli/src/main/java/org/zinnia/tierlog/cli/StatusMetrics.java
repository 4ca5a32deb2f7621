package org.zinnia.tierlog.cli;

/** Formats a {@link ClusterStatus} for the text file collector of Prometheus's node exporter. */
final class StatusMetrics {
  private StatusMetrics() {}

  static String formatMetrics(ClusterStatus status, long nowMs) {
    return """
        # HELP tierlog_cluster_spare_replicas Active voters beyond the quorum.
        # TYPE tierlog_cluster_spare_replicas gauge
        tierlog_cluster_spare_replicas %d
        # HELP tierlog_cluster_quorum Voters that a commit needs.
        # TYPE tierlog_cluster_quorum gauge
        tierlog_cluster_quorum %d
        # HELP tierlog_cluster_status_timestamp_seconds When the replicas were asked.
        # TYPE tierlog_cluster_status_timestamp_seconds gauge
        tierlog_cluster_status_timestamp_seconds %d
        """
        .formatted(status.spareCount(), status.quorum(), nowMs / 1000);
  }
}
