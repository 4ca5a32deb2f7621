package org.zinnia.tierlog.server.monitoring;

/** Takes the durations that a replica measures. Implementations are thread-safe. */
public interface DurationRecorder {
  void recordStage(Stage stage, long durationNs);

  /**
   * Records a round trip between the protocol threads of this replica and one in {@code region}.
   */
  void recordRoundTrip(String region, long durationNs);
}
