package org.zinnia.tierlog.cli;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Sums the duration histograms of scraped metrics pages, by the value of their one label. */
final class HistogramTotals {
  private static final double MS_PER_S = 1000;

  private final Pattern samplePattern;
  private final Map<String, Double> sumsS = new TreeMap<>();

  /** The cumulative counts, by upper bound in seconds. */
  private final Map<String, NavigableMap<Double, Double>> buckets = new TreeMap<>();

  /** The percentiles are upper bounds of buckets, and null above the last bound. */
  record Summary(
      String name, long count, double meanMs, @Nullable Double p50Ms, @Nullable Double p99Ms) {}

  HistogramTotals(String metric) {
    samplePattern =
        Pattern.compile(
            "(?m)^" + metric + "_(?:sum|bucket)\\{\\w+=\"(.*?)\"(?:,le=\"([^\"]+)\")?} (\\S+)$");
  }

  /** Adds the samples of {@code page}, multiplied by {@code factor}. */
  void addPage(String page, int factor) {
    for (Matcher sample = samplePattern.matcher(page); sample.find(); ) {
      double value = factor * Double.parseDouble(sample.group(3));
      if (sample.group(2) == null) {
        sumsS.merge(sample.group(1), value, Double::sum);
      } else {
        buckets
            .computeIfAbsent(sample.group(1), _ -> new TreeMap<>())
            .merge(
                Double.parseDouble(sample.group(2).replace("Inf", "Infinity")), value, Double::sum);
      }
    }
  }

  List<Summary> listSummaries() {
    return buckets.keySet().stream().flatMap(label -> findSummary(label).stream()).toList();
  }

  /** Returns nothing for a label without observations. */
  Optional<Summary> findSummary(String label) {
    NavigableMap<Double, Double> counts = buckets.get(label);
    if (counts == null || counts.lastEntry().getValue() <= 0) {
      return Optional.empty();
    }
    double count = counts.lastEntry().getValue();
    return Optional.of(
        new Summary(
            label,
            Math.round(count),
            MS_PER_S * sumsS.getOrDefault(label, 0.0) / count,
            findUpperBoundMs(counts, 0.5 * count),
            findUpperBoundMs(counts, 0.99 * count)));
  }

  private static @Nullable Double findUpperBoundMs(Map<Double, Double> counts, double rank) {
    return counts.entrySet().stream()
        .filter(bucket -> bucket.getValue() >= rank && Double.isFinite(bucket.getKey()))
        .map(bucket -> MS_PER_S * bucket.getKey())
        .findFirst()
        .orElse(null);
  }
}
