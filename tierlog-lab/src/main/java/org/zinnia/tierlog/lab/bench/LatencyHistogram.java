package org.zinnia.tierlog.lab.bench;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;
import org.HdrHistogram.PackedHistogram;
import org.jspecify.annotations.Nullable;

/**
 * Latencies to three significant digits. An offered operation without a latency is infinitely slow.
 */
public final class LatencyHistogram {
  /** The form in a shard's result: HdrHistogram's compressed encoding, in Base64. */
  record Snapshot(long offeredCount, String histogram) {}

  // Quantiles, in thousandths.
  static final int P50 = 500;
  public static final int P99 = 990;
  static final int P999 = 999;
  static final int MAX = 1000;

  private static final int SIGNIFICANT_DIGITS = 3;

  private final Histogram histogram = new PackedHistogram(SIGNIFICANT_DIGITS);
  private long offeredCount;

  public void recordOffer() {
    offeredCount++;
  }

  public void recordLatency(long latencyUs) {
    histogram.recordValue(latencyUs);
  }

  public long getOfferedCount() {
    return offeredCount;
  }

  long getCompletedCount() {
    return histogram.getTotalCount();
  }

  /** Returns the nearest-rank quantile, rounded up to its bucket, or null if it is infinite. */
  public @Nullable Double computeQuantileMs(int permille) {
    long rank = Math.ceilDiv(offeredCount * permille, 1000);
    for (HistogramIterationValue bucket : histogram.recordedValues()) {
      if (bucket.getTotalCountToThisValue() >= rank) {
        return bucket.getValueIteratedTo() / 1000.0;
      }
    }
    return null;
  }

  BenchResult.Latency summarizeLatency() {
    return new BenchResult.Latency(
        computeQuantileMs(P50),
        computeQuantileMs(P99),
        computeQuantileMs(P999),
        computeQuantileMs(MAX));
  }

  public void addHistogram(LatencyHistogram other) {
    offeredCount += other.offeredCount;
    histogram.add(other.histogram);
  }

  void addSnapshot(Snapshot snapshot) {
    try {
      ByteBuffer encoding = ByteBuffer.wrap(Base64.getDecoder().decode(snapshot.histogram()));
      histogram.add(Histogram.decodeFromCompressedByteBuffer(encoding, 0));
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("a histogram is damaged: " + e.getMessage(), e);
    }
    offeredCount += snapshot.offeredCount();
  }

  Snapshot createSnapshot() {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoCompressedByteBuffer(buffer);
    return new Snapshot(
        offeredCount, Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length)));
  }

  static @Nullable Double computeWorstP99Ms(Collection<LatencyHistogram> histograms) {
    double worstMs = 0;
    for (LatencyHistogram histogram : histograms) {
      Double p99Ms = histogram.computeQuantileMs(LatencyHistogram.P99);
      if (p99Ms == null) {
        return null;
      }
      worstMs = Math.max(worstMs, p99Ms);
    }
    return worstMs;
  }

  static Map<Integer, LatencyHistogram.Snapshot> createSnapshots(
      Map<Integer, LatencyHistogram> histograms) {
    Map<Integer, LatencyHistogram.Snapshot> snapshots = new TreeMap<>();
    histograms.forEach((id, histogram) -> snapshots.put(id, histogram.createSnapshot()));
    return snapshots;
  }
}
