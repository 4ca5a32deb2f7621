package org.zinnia.tierlog.lab.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.CommitteeAssignment;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.replica.sync.SyncOptions;
import org.zinnia.tierlog.storage.StoreOptions;

/**
 * What one seed runs. Each scenario enables only some kinds of fault, so that rare combinations are
 * not drowned by the disruptive kinds.
 *
 * @param leavesReplicasDown whether progress is first demanded without the replicas that may be
 *     faulty
 */
public record Scenario(
    long seed,
    ClusterSpec cluster,
    int clientCount,
    int meanSubmitIntervalMs,
    int attachmentBytes,
    List<FaultKind> faultKinds,
    int chaosMs,
    int meanFaultIntervalMs,
    boolean leavesReplicasDown,
    LiarPlan liars,
    DiskLossChaos.Extent diskLoss) {

  /**
   * Values that replace the drawn ones.
   *
   * @param hasGovernance whether the configuration changes at random during the faults
   * @param hasDiskLoss whether any number of data directories are emptied or restored
   * @param hasRetention whether replicas prune history that is a few seconds old
   * @param hasObservers whether observers follow the log, and standbys are promoted during the
   *     faults
   */
  public record Overrides(
      @Nullable Integer memberCount,
      @Nullable Integer committeeCount,
      @Nullable NetworkProfile network,
      boolean hasGovernance,
      boolean hasDiskLoss,
      boolean hasRetention,
      boolean hasObservers,
      int protocolVersion) {
    public static final Overrides NONE = new Overrides(null, null, null, false, false);

    /** Creates overrides for clusters that keep all history and have no observers. */
    public Overrides(
        @Nullable Integer memberCount,
        @Nullable Integer committeeCount,
        @Nullable NetworkProfile network,
        boolean hasGovernance,
        boolean hasDiskLoss) {
      this(
          memberCount,
          committeeCount,
          network,
          hasGovernance,
          hasDiskLoss,
          /* hasRetention= */ false,
          /* hasObservers= */ false);
    }

    /** Creates overrides for the latest protocol version. */
    public Overrides(
        @Nullable Integer memberCount,
        @Nullable Integer committeeCount,
        @Nullable NetworkProfile network,
        boolean hasGovernance,
        boolean hasDiskLoss,
        boolean hasRetention,
        boolean hasObservers) {
      this(
          memberCount,
          committeeCount,
          network,
          hasGovernance,
          hasDiskLoss,
          hasRetention,
          hasObservers,
          ProtocolVersion.LATEST);
    }

    public Overrides {
      Checks.checkRange(
          "protocol version",
          protocolVersion,
          ProtocolVersion.APPLICATIONS,
          ProtocolVersion.LATEST);
      if (memberCount != null) {
        Checks.checkRange("member count", memberCount, Limits.MIN_MEMBERS, Limits.MAX_MEMBERS);
      }
      if (committeeCount != null) {
        int maxMemberCount = Objects.requireNonNullElse(memberCount, Limits.MAX_MEMBERS);
        Checks.checkRange(
            "committee count", committeeCount, 1, maxMemberCount / Limits.MIN_MEMBERS);
      }
    }
  }

  /** Round trips of 2 to 140 ms. */
  public static final NetworkProfile CONTINENTAL =
      createNetwork(
          List.of(List.of(2.0, 26.0, 80.0), List.of(26.0, 2.0, 140.0), List.of(80.0, 140.0, 2.0)));

  /** Round trips of 4 to 320 ms. */
  private static final NetworkProfile GLOBAL =
      createNetwork(
          List.of(
              List.of(4.0, 90.0, 200.0), List.of(90.0, 4.0, 320.0), List.of(200.0, 320.0, 4.0)));

  /**
   * With it, each client's backlog after an outage is 9 MiB, which overfills the smallest lane
   * window. In runs with that window, all clients share one such backlog.
   */
  private static final int LARGE_ATTACHMENT_BYTES = 96 << 10;

  /** Backfill rates that the history of a light run, and that of a heavy one, runs into. */
  private static final int LIGHT_BACKFILL_BYTES_PER_SECOND = 512 << 10;

  private static final int HEAVY_BACKFILL_BYTES_PER_SECOND = 16 << 20;

  /**
   * One seed in this many has a longer period of faults, in which timeouts grow and snapshots are
   * stored.
   */
  private static final int LONG_RUN_PERIOD = 64;

  /** One seed in this many adds hung disks to the kinds of fault that it draws. */
  private static final int HUNG_DISK_PERIOD = 16;

  private static final int HUNG_DISK_REMAINDER = 7;
  private static final int LONG_RUN_FACTOR = 8;
  private static final long MIN_RETENTION_TIMEOUTS = 4;
  private static final int LATER_MEMBER_COUNT = 3;

  public static Scenario draw(long seed, Overrides overrides) {
    RandomGenerator random = new SplittableRandom(seed).split();
    ClusterSpec cluster = drawCluster(random, overrides);
    boolean isFaultFree = random.nextInt(20) == 0;
    List<FaultKind> kinds = new ArrayList<>(List.of(FaultKind.values()));
    kinds.remove(FaultKind.HUNG_DISK);
    Collections.shuffle(kinds, random);
    int kindCount = isFaultFree ? 0 : 1 + random.nextInt(1 + random.nextInt(kinds.size()));
    if (!isFaultFree && seed % HUNG_DISK_PERIOD == HUNG_DISK_REMAINDER) {
      kinds.addFirst(FaultKind.HUNG_DISK);
      kindCount++;
    }
    int loadDraw = random.nextInt(50);
    boolean isHeavy = loadDraw < 2 && cluster.memberCount() <= 12 && seed % LONG_RUN_PERIOD != 0;
    boolean hasSmallWindow = isHeavy && loadDraw == 1;
    int clientCount = 1 + random.nextInt(4);
    SyncOptions sync = cluster.syncOptions();
    if (isHeavy && sync.backfillBytesPerSecond() < HEAVY_BACKFILL_BYTES_PER_SECOND) {
      cluster =
          cluster.withSyncOptions(
              sync.withSnapshots(
                  sync.snapshotLagBlocks(),
                  sync.stateRangeBytes(),
                  HEAVY_BACKFILL_BYTES_PER_SECOND));
    }
    if (hasSmallWindow) {
      cluster = cluster.withSmallestLaneWindow();
    }
    if (overrides.hasRetention()) {
      long retentionS =
          Math.ceilDiv(
              (MIN_RETENTION_TIMEOUTS << Math.floorMod(seed, 3))
                  * cluster.parameters().blockTimeoutMs(),
              1000);
      cluster =
          cluster
              .withParameters(cluster.parameters().withRetentionS(retentionS))
              .withStoreOptions(StoreOptions.TINY);
    }
    Scenario scenario =
        new Scenario(
            seed,
            cluster
                .withProtocolVersion(overrides.protocolVersion())
                .withLaterMembers(overrides.hasGovernance() ? LATER_MEMBER_COUNT : 0)
                .withObservers(overrides.hasObservers() ? SimulatedObservers.SITE_IDS : List.of()),
            clientCount,
            isHeavy ? 60 : pickValue(random, List.of(60, 200, 200, 1500)),
            isHeavy ? LARGE_ATTACHMENT_BYTES / (hasSmallWindow ? clientCount : 1) : 0,
            kinds.stream().limit(kindCount).sorted().toList(),
            random.nextInt(2000, 15_000) * (seed % LONG_RUN_PERIOD == 0 ? LONG_RUN_FACTOR : 1),
            pickValue(random, List.of(300, 1000, 3000)),
            !isFaultFree && random.nextBoolean(),
            isFaultFree ? LiarPlan.NONE : LiarPlan.draw(random),
            DiskLossChaos.Extent.NONE);
    return overrides.hasDiskLoss() ? scenario.withDiskLoss(random.nextInt(3) > 0) : scenario;
  }

  /**
   * The load is light, because the log stalls for long. A recovery plan assumes no other faulty
   * disk.
   */
  private Scenario withDiskLoss(boolean isRecoverable) {
    List<FaultKind> excludedKinds =
        isRecoverable ? List.of(FaultKind.WIPED_DISK, FaultKind.ROLLED_BACK_DISK) : List.of();
    return new Scenario(
        seed,
        cluster,
        clientCount,
        meanSubmitIntervalMs,
        0,
        faultKinds.stream().filter(kind -> !excludedKinds.contains(kind)).toList(),
        chaosMs,
        meanFaultIntervalMs,
        leavesReplicasDown,
        isRecoverable ? LiarPlan.NONE : liars,
        isRecoverable ? DiskLossChaos.Extent.RECOVERABLE : DiskLossChaos.Extent.UNLIMITED);
  }

  /** Returns a one-line summary. */
  public String formatSummary() {
    return String.format(
        Locale.ROOT,
        "%d members, %d committees, base timeout %d ms, epochs of %d ms, %d clients every %d ms with %d B, %d ms of %s%s%s%s",
        cluster.memberCount(),
        cluster.committeeCount(),
        cluster.parameters().blockTimeoutMs(),
        cluster.parameters().epochDurationMs(),
        clientCount,
        meanSubmitIntervalMs,
        attachmentBytes,
        chaosMs,
        faultKinds,
        liars.lies().isEmpty() ? "" : " with " + liars.placement() + " liars that " + liars.lies(),
        diskLoss == DiskLossChaos.Extent.NONE ? "" : " and " + diskLoss + " disk loss",
        leavesReplicasDown ? ", then replicas stay down" : "");
  }

  private static ClusterSpec drawCluster(RandomGenerator random, Overrides overrides) {
    int drawnMemberCount =
        random.nextInt(
            Limits.MIN_MEMBERS, 1 + pickValue(random, List.of(5, 7, 10, 10, 13, 16, 20, 40)));
    int minMemberCount =
        Limits.MIN_MEMBERS * Objects.requireNonNullElse(overrides.committeeCount(), 1);
    int memberCount =
        Objects.requireNonNullElse(
            overrides.memberCount(), Math.max(drawnMemberCount, minMemberCount));
    int usualCommitteeCount = CommitteeAssignment.getDefaultCommitteeCount(memberCount);
    int committeeCount =
        Math.min(memberCount / Limits.MIN_MEMBERS, usualCommitteeCount + random.nextInt(4));
    NetworkProfile network =
        pickValue(
            random,
            List.of(
                NetworkProfile.LOCAL,
                NetworkProfile.LOCAL,
                CONTINENTAL,
                CONTINENTAL,
                CONTINENTAL,
                GLOBAL));
    ClusterSpec cluster =
        ClusterSpec.create(
                memberCount,
                Objects.requireNonNullElse(overrides.committeeCount(), committeeCount),
                Objects.requireNonNullElse(overrides.network(), network))
            .withStoreOptions(random.nextInt(4) == 0 ? StoreOptions.TINY : StoreOptions.DEFAULT);
    if (random.nextBoolean()) {
      cluster =
          cluster.withSyncOptions(
              cluster
                  .syncOptions()
                  .withSnapshots(
                      pickValue(random, List.of(4, 8, 24)),
                      pickValue(random, List.of(8 << 10, 1 << 20)),
                      pickValue(random, List.of(LIGHT_BACKFILL_BYTES_PER_SECOND, 32 << 20))));
    }
    return random.nextInt(3) == 0
        ? cluster.withEpochDurationMs(
            (long) random.nextInt(5, 15) * cluster.parameters().blockTimeoutMs())
        : cluster;
  }

  private static <T> T pickValue(RandomGenerator random, List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private static NetworkProfile createNetwork(List<List<Double>> roundTripsMs) {
    List<String> regions = List.of("a", "b", "c");
    return new NetworkProfile(regions, regions, roundTripsMs, 10, 0, null);
  }
}
