package org.zinnia.tierlog.lab.bench;

import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;

/**
 * Poisson arrivals, the first at offset 0. Member 0 is the busiest; each member's keys count from
 * 0. A warm-up precedes the duration. Its rate rises linearly during its first half, so that cold
 * JVMs do not start with a backlog.
 */
public final class PoissonWorkload implements Workload {
  private static final double MAX_RATE_PER_S = 10_000_000;
  private static final double MIN_RATE_FRACTION = 0.05;

  private final SplittableRandom random;
  private final ZipfDistribution members;
  private final long[] nextKeys;
  private final double meanGapUs;
  private final double rampUs;
  private final double endUs;
  private final int payloadBytes;
  private double nextOffsetUs;

  public PoissonWorkload(
      int memberCount,
      double ratePerS,
      int warmUpS,
      double durationS,
      int payloadBytes,
      double zipfExponent,
      long seed) {
    Checks.checkArgument(
        ratePerS > 0 && ratePerS <= MAX_RATE_PER_S,
        "--rate is %s, expected more than 0 and at most %.0f",
        ratePerS,
        MAX_RATE_PER_S);
    double durationUs = durationS * 1e6;
    Checks.checkArgument(
        durationUs > 0 && durationUs <= TraceRow.MAX_OFFSET_US,
        "--duration-s is %s, expected more than 0 and at most %d",
        durationS,
        TraceRow.MAX_OFFSET_US / 1_000_000);
    Checks.checkRange(
        "--payload-bytes", payloadBytes, TraceRow.MIN_PAYLOAD_BYTES, Limits.MAX_INSTRUCTION_BYTES);
    rampUs = warmUpS * 1e6 / 2;
    endUs = warmUpS * 1e6 + durationUs;
    this.payloadBytes = payloadBytes;
    random = new SplittableRandom(seed);
    members = new ZipfDistribution(memberCount, zipfExponent);
    nextKeys = new long[memberCount];
    meanGapUs = 1e6 / ratePerS;
  }

  @Override
  public @Nullable TraceRow readRow() {
    if (nextOffsetUs >= endUs) {
      return null;
    }
    int member = members.drawRank(random);
    TraceRow row = new TraceRow((long) nextOffsetUs, member, payloadBytes, nextKeys[member]++);
    double rateFraction =
        nextOffsetUs < rampUs ? Math.max(MIN_RATE_FRACTION, nextOffsetUs / rampUs) : 1;
    nextOffsetUs -= meanGapUs / rateFraction * StrictMath.log1p(-random.nextDouble());
    return row;
  }

  @Override
  public boolean isRowRepeatedLater() {
    return false;
  }

  @Override
  public long getFirstOffsetUs() {
    return 0;
  }

  @Override
  public long getLastOffsetUs() {
    return (long) endUs;
  }

  @Override
  public void close() {}
}
