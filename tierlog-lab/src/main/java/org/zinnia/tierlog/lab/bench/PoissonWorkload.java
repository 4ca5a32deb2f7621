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
  private final double busyShare;
  private final double meanGapUs;
  private final double rampUs;
  private final double endUs;
  private final int payloadBytes;
  private double nextOffsetUs;

  public PoissonWorkload(
      int memberCount, Load.Rate load, int warmUpS, double zipfExponent, long seed) {
    double ratePerS = load.ratePerS();
    double busyRatePerS = load.busyRatePerS();
    Checks.checkArgument(
        ratePerS > 0 && ratePerS <= MAX_RATE_PER_S,
        "--rate is %s, expected more than 0 and at most %.0f",
        ratePerS,
        MAX_RATE_PER_S);
    Checks.checkArgument(
        busyRatePerS >= 0 && busyRatePerS <= MAX_RATE_PER_S,
        "--busy-rate is %s, expected 0 to %.0f",
        busyRatePerS,
        MAX_RATE_PER_S);
    double durationUs = load.durationS() * 1e6;
    Checks.checkArgument(
        durationUs > 0 && durationUs <= TraceRow.MAX_OFFSET_US,
        "--duration-s is %s, expected more than 0 and at most %d",
        load.durationS(),
        TraceRow.MAX_OFFSET_US / 1_000_000);
    payloadBytes = load.payloadBytes();
    Checks.checkRange(
        "--payload-bytes", payloadBytes, TraceRow.MIN_PAYLOAD_BYTES, Limits.MAX_INSTRUCTION_BYTES);
    rampUs = warmUpS * 1e6 / 2;
    endUs = warmUpS * 1e6 + durationUs;
    random = new SplittableRandom(seed);
    busyShare = busyRatePerS / (ratePerS + busyRatePerS);
    members = new ZipfDistribution(busyShare > 0 ? memberCount - 1 : memberCount, zipfExponent);
    nextKeys = new long[memberCount];
    meanGapUs = 1e6 / (ratePerS + busyRatePerS);
  }

  @Override
  public @Nullable TraceRow readRow() {
    if (nextOffsetUs >= endUs) {
      return null;
    }
    int member = drawMember();
    TraceRow row = new TraceRow((long) nextOffsetUs, member, payloadBytes, nextKeys[member]++);
    double rateFraction =
        nextOffsetUs < rampUs ? Math.max(MIN_RATE_FRACTION, nextOffsetUs / rampUs) : 1;
    nextOffsetUs -= meanGapUs / rateFraction * StrictMath.log1p(-random.nextDouble());
    return row;
  }

  private int drawMember() {
    if (busyShare == 0) {
      return members.drawRank(random);
    }
    return random.nextDouble() < busyShare ? 0 : 1 + members.drawRank(random);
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
