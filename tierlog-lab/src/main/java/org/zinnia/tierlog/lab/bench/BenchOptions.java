package org.zinnia.tierlog.lab.bench;

import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.fault.FaultSchedule;
import org.zinnia.tierlog.protocol.Checks;

/**
 * The settings of a run.
 *
 * @param warmUpS the first seconds of the run, which the result leaves out
 * @param zipfExponent the skew of payees, and for a rate load also of members
 * @param isFifo whether each member writes one stream, instead of one for each lane
 * @param waitsForOutcomes whether each client also verifies the outcome after each receipt
 * @param drainS how long to wait for receipts after the last row
 * @param shard null for a whole run, whose result then omits the state for merging
 * @param startAt null to start as soon as the clients are connected
 */
public record BenchOptions(
    Load load,
    int warmUpS,
    double zipfExponent,
    long seed,
    boolean isFifo,
    boolean waitsForOutcomes,
    FaultSchedule faults,
    int readerCount,
    double drainS,
    @Nullable Path historyFile,
    @Nullable Shard shard,
    @Nullable Instant startAt) {
  public static final double DEFAULT_ZIPF_EXPONENT = 1.2;
  public static final long DEFAULT_SEED = 1;
  public static final double DEFAULT_DRAIN_S = 60;

  private static final int MAX_READERS = 1000;
  private static final int MAX_WARM_UP_S = 3600;
  private static final int MAX_DRAIN_S = 24 * 3600;

  public BenchOptions {
    Checks.checkRange("--warm-up-s", warmUpS, 0, MAX_WARM_UP_S);
    Checks.checkRange("--readers", readerCount, 0, MAX_READERS);
    Checks.checkArgument(
        drainS >= 0 && drainS <= MAX_DRAIN_S,
        "--drain-s is %s, expected 0 to %d",
        drainS,
        MAX_DRAIN_S);
  }

  /** Returns the settings of a whole run at {@code ratePerS}, with the defaults and no history. */
  public static BenchOptions createForRate(
      double ratePerS, double durationS, FaultSchedule faults) {
    return new BenchOptions(
        new Load.Rate(ratePerS, 0, durationS, Load.DEFAULT_PAYLOAD_BYTES, false),
        0,
        DEFAULT_ZIPF_EXPONENT,
        DEFAULT_SEED,
        false,
        false,
        faults,
        0,
        DEFAULT_DRAIN_S,
        null,
        null,
        null);
  }
}
