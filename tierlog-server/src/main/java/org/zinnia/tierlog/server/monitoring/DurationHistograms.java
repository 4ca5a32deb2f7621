package org.zinnia.tierlog.server.monitoring;

import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The histograms of docs/reference/monitoring.md. */
public final class DurationHistograms implements DurationRecorder {
  public static final String STAGE_METRIC = "tierlog_stage_seconds";
  public static final String ROUND_TRIP_METRIC = "tierlog_peer_round_trip_seconds";

  private static final double[] UPPER_BOUNDS_S = {
    0.00025, 0.0005, 0.001, 0.002, 0.004, 0.008, 0.016, 0.032, 0.048, 0.064, 0.096, 0.128, 0.192,
    0.256, 0.384, 0.512, 0.768, 1, 2, 5
  };

  /** Members name their own regions, so further ones share one label. */
  private static final int MAX_REGION_COUNT = 16;

  private final Map<Stage, DistributionDataPoint> stages = new EnumMap<>(Stage.class);
  private final Histogram roundTrips;
  private final Set<String> regions = new HashSet<>();

  DurationHistograms(PrometheusRegistry registry) {
    Histogram histogram =
        registerHistogram(registry, STAGE_METRIC, "Duration of a stage of the commit.", "stage");
    for (Stage stage : Stage.values()) {
      stages.put(stage, histogram.labelValues(stage.getLabel()));
    }
    roundTrips =
        registerHistogram(
            registry, ROUND_TRIP_METRIC, "Round trip to a peer's protocol thread.", "region");
    roundTrips.initLabelValues("other");
  }

  @Override
  public void recordStage(Stage stage, long durationNs) {
    Objects.requireNonNull(stages.get(stage)).observe(Unit.nanosToSeconds(durationNs));
  }

  @Override
  public synchronized void recordRoundTrip(String region, long durationNs) {
    if (regions.size() < MAX_REGION_COUNT) {
      regions.add(region);
    }
    roundTrips
        .labelValues(regions.contains(region) ? region : "other")
        .observe(Unit.nanosToSeconds(durationNs));
  }

  private static Histogram registerHistogram(
      PrometheusRegistry registry, String name, String help, String labelName) {
    return Histogram.builder()
        .name(name)
        .help(help)
        .labelNames(labelName)
        .classicOnly()
        .classicUpperBounds(UPPER_BOUNDS_S)
        .withoutExemplars()
        .register(registry);
  }
}
