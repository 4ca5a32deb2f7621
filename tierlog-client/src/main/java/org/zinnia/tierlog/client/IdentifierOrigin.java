package org.zinnia.tierlog.client;

import java.util.Objects;
import java.util.stream.LongStream;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * When this client assigned an identifier, and the latest epoch that it knew then. No earlier block
 * can hold the instruction, whichever process sends its retry token.
 */
record IdentifierOrigin(FreshnessLease.Reading time, long epoch) {
  /** Of each second of a retention period. The rest allows for clocks that run at other rates. */
  private static final long USABLE_MS_PER_SECOND = 900;

  static IdentifierOrigin createNow(ClusterAccess cluster) {
    return new IdentifierOrigin(
        cluster.getLease().readClocks(), cluster.getEpochs().getLatestEpoch().getNumber());
  }

  /**
   * Returns whether no correct replica can have pruned the instruction yet. Such a replica keeps a
   * block for a whole period by its monotonic clock, whatever the log's time does.
   */
  boolean isWithinRetention(ClusterAccess cluster) {
    EpochChain epochs = cluster.getEpochs().copy();
    long latestEpoch = epochs.getLatestEpoch().getNumber();
    long elapsedMs = cluster.getLease().readClocks().measureSince(time);
    return LongStream.rangeClosed(Math.min(epoch, latestEpoch), latestEpoch)
        .mapToObj(number -> epochs.getEpoch(number).getParameters().retentionS())
        .filter(Objects::nonNull)
        .allMatch(retentionS -> elapsedMs < retentionS * USABLE_MS_PER_SECOND);
  }
}
