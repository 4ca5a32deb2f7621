package org.zinnia.tierlog.protocol.cluster;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * Pacing and windows, set by the genesis and by governance. Safety depends on none of the times.
 *
 * @param roundTripMs a bound on a request and its answer, which paces every retry
 * @param laneIntervalMs the proposal interval of a lane
 * @param blockIntervalMs the proposal interval of tier 2
 * @param laneTimeoutMs the base timeout of a lane
 * @param blockTimeoutMs the base timeout of tier 2
 * @param resendTimeoutMs how long a client waits for a receipt before it may try another replica
 * @param bundleLingerMs how long a client collects instructions for one bundle
 * @param laneWindowBytes the most that a lane may run ahead of its ordered tip
 * @param epochDurationMs how long an epoch lasts, by block timestamps
 * @param leaderRegion the region that each epoch's first leaders are drawn from, or empty for all
 * @param retentionS the age at which replicas delete history, or null to keep all of it
 */
public record Parameters(
    int roundTripMs,
    int laneIntervalMs,
    int blockIntervalMs,
    int laneTimeoutMs,
    int blockTimeoutMs,
    int resendTimeoutMs,
    int bundleLingerMs,
    int laneWindowBytes,
    long epochDurationMs,
    String leaderRegion,
    @JsonSetter(nulls = Nulls.SET) @Nullable Long retentionS)
    implements Encodable {
  /** An interval of this divided by the cores per replica leaves half of them for instructions. */
  private static final int ROUND_COST_CORE_MS = 96;

  /** Two thirds of the lanes can have 100 MB/s in flight for 2.5 s. */
  private static final int TOTAL_WINDOW_BYTES = 384 << 20;

  /** Up to this many validators, a round trip also covers the leader's work for each of them. */
  private static final int FREE_FAN_OUT = 50;

  private static final int MIN_LANE_INTERVAL_MS = 50;
  private static final int FOUR_CORE_LINGER_MS = 25;
  private static final int MIN_LINGER_MS = 10;
  private static final int MAX_TIME_MS = 600_000;
  private static final long MAX_RETENTION_S = 1L << 32;
  private static final long DEFAULT_EPOCH_DURATION_MS = 24 * 3_600_000L;

  public Parameters {
    Checks.checkRange("roundTripMs", roundTripMs, 1, MAX_TIME_MS);
    Checks.checkRange("laneIntervalMs", laneIntervalMs, 1, MAX_TIME_MS);
    Checks.checkRange("blockIntervalMs", blockIntervalMs, 1, MAX_TIME_MS);
    Checks.checkRange(
        "laneTimeoutMs", laneTimeoutMs, 4L * roundTripMs + laneIntervalMs, MAX_TIME_MS);
    Checks.checkRange(
        "blockTimeoutMs", blockTimeoutMs, 4L * roundTripMs + blockIntervalMs, MAX_TIME_MS);
    Checks.checkRange("resendTimeoutMs", resendTimeoutMs, 1, MAX_TIME_MS);
    Checks.checkRange("bundleLingerMs", bundleLingerMs, 0, MAX_TIME_MS);
    Checks.checkRange("laneWindowBytes", laneWindowBytes, 2L * Limits.MAX_BATCH_BYTES, 1 << 28);
    Checks.checkRange("epochDurationMs", epochDurationMs, 1000, Limits.MAX_COUNTER);
    if (retentionS != null) {
      Checks.checkRange("retention_s", retentionS, 1, MAX_RETENTION_S);
    }
  }

  /** Creates parameters under which replicas keep all history. */
  public Parameters(
      int roundTripMs,
      int laneIntervalMs,
      int blockIntervalMs,
      int laneTimeoutMs,
      int blockTimeoutMs,
      int resendTimeoutMs,
      int bundleLingerMs,
      int laneWindowBytes,
      long epochDurationMs,
      String leaderRegion) {
    this(
        roundTripMs,
        laneIntervalMs,
        blockIntervalMs,
        laneTimeoutMs,
        blockTimeoutMs,
        resendTimeoutMs,
        bundleLingerMs,
        laneWindowBytes,
        epochDurationMs,
        leaderRegion,
        null);
  }

  /**
   * Derives all parameters from two facts about the deployment.
   *
   * @param networkRoundTripMs the longest round trip between two members, jitter included
   * @param coresPerReplica below two cores, the fixed cost of a round sets the intervals
   */
  public static Parameters derive(
      int networkRoundTripMs, double coresPerReplica, int committeeCount) {
    Checks.checkArgument(
        coresPerReplica > 0, "coresPerReplica is %s, expected more than 0", coresPerReplica);
    Checks.checkRange("committeeCount", committeeCount, 1, Limits.MAX_COMMITTEES);
    int slowIntervalMs = (int) (ROUND_COST_CORE_MS / coresPerReplica);
    int laneIntervalMs = Math.max(MIN_LANE_INTERVAL_MS, slowIntervalMs);
    int blockIntervalMs = Math.max(100, slowIntervalMs);
    // On a shared core a message also waits for its receiver to be scheduled.
    int roundTripMs =
        Math.max(
            Math.max(ParameterLimits.MIN_ROUND_TRIP_MS, networkRoundTripMs),
            slowIntervalMs * 2 / 5);
    int blockTimeoutMs =
        Math.max(ParameterLimits.MIN_TIMEOUT_MS, 4 * roundTripMs + blockIntervalMs);
    return new Parameters(
        roundTripMs,
        laneIntervalMs,
        blockIntervalMs,
        blockTimeoutMs,
        blockTimeoutMs,
        ParameterLimits.computeMinResendTimeoutMs(roundTripMs, laneIntervalMs, blockIntervalMs),
        // Each bundle costs every replica a signature.
        coresPerReplica >= 4 ? FOUR_CORE_LINGER_MS : Math.max(50, laneIntervalMs / 2),
        Math.clamp(
            TOTAL_WINDOW_BYTES / committeeCount,
            2 * Limits.MAX_BATCH_BYTES,
            TOTAL_WINDOW_BYTES / 4),
        DEFAULT_EPOCH_DURATION_MS,
        "");
  }

  /**
   * Returns a bound on the time that a leader needs to send to every validator and read its answer,
   * besides the round trip. See journal/large-fan-out.md.
   */
  public static int computeFanOutMs(int validatorCount) {
    return Math.max(0, validatorCount - FREE_FAN_OUT);
  }

  /** Returns whether a proposal interval is that of replicas with a third of a core or less. */
  public static boolean isPackedInterval(int intervalMs) {
    return intervalMs >= 3 * ROUND_COST_CORE_MS;
  }

  /**
   * Adapts derived parameters to a large membership. Each of the four rounds that order a bundle
   * takes longer, and every replica verifies the bundles of more members.
   */
  public Parameters scaleForMembers(int memberCount) {
    int fanOutMs = computeFanOutMs(memberCount);
    int scaledLaneIntervalMs = laneIntervalMs + fanOutMs / 10;
    int scaledBlockIntervalMs = Math.max(blockIntervalMs, fanOutMs / 4);
    // On shared cores, each burst of work delays every replica, and retries would prolong it.
    boolean isPacked = isPackedInterval(blockIntervalMs);
    int queueingMs = isPacked ? fanOutMs : 0;
    return new Parameters(
        roundTripMs + queueingMs,
        scaledLaneIntervalMs,
        scaledBlockIntervalMs,
        Math.max(laneTimeoutMs, 4 * roundTripMs + scaledLaneIntervalMs) + 4 * queueingMs,
        blockTimeoutMs + scaledBlockIntervalMs - blockIntervalMs + 4 * queueingMs,
        resendTimeoutMs + fanOutMs + 5 * queueingMs,
        isPacked ? bundleLingerMs : scaleLingerMs(memberCount),
        laneWindowBytes,
        epochDurationMs,
        leaderRegion,
        retentionS);
  }

  /**
   * Each member seals one bundle per linger, so fewer members can have a shorter one. Below four
   * cores the further bundles cost more time than that saves. See journal/bundle-signatures.md.
   */
  private int scaleLingerMs(int memberCount) {
    return bundleLingerMs == FOUR_CORE_LINGER_MS && memberCount < FREE_FAN_OUT
        ? Math.max(MIN_LINGER_MS, bundleLingerMs * memberCount / FREE_FAN_OUT)
        : bundleLingerMs + computeFanOutMs(memberCount) / 5;
  }

  public static Parameters decode(Decoder in) {
    return new Parameters(
            in.readInt(),
            in.readInt(),
            in.readInt(),
            in.readInt(),
            in.readInt(),
            in.readInt(),
            in.readInt(),
            in.readInt(),
            in.readLong(),
            "",
            in.readExtension(Decoder::readLong))
        .withLeaderRegion(in.readString(Limits.MAX_MESSAGE_BYTES));
  }

  public Parameters withEpochDurationMs(long durationMs) {
    return withSchedule(durationMs, leaderRegion, retentionS);
  }

  public Parameters withLeaderRegion(String region) {
    return withSchedule(epochDurationMs, region, retentionS);
  }

  public Parameters withRetentionS(@Nullable Long newRetentionS) {
    return withSchedule(epochDurationMs, leaderRegion, newRetentionS);
  }

  private Parameters withSchedule(long durationMs, String region, @Nullable Long newRetentionS) {
    return new Parameters(
        roundTripMs,
        laneIntervalMs,
        blockIntervalMs,
        laneTimeoutMs,
        blockTimeoutMs,
        resendTimeoutMs,
        bundleLingerMs,
        laneWindowBytes,
        durationMs,
        region,
        newRetentionS);
  }

  @Override
  public void encode(Encoder encoder) {
    encoder
        .writeInt(roundTripMs)
        .writeInt(laneIntervalMs)
        .writeInt(blockIntervalMs)
        .writeInt(laneTimeoutMs)
        .writeInt(blockTimeoutMs)
        .writeInt(resendTimeoutMs)
        .writeInt(bundleLingerMs)
        .writeInt(laneWindowBytes)
        .writeLong(epochDurationMs)
        .writeExtension(retentionS, Encoder::writeLong)
        .writeString(leaderRegion);
  }
}
