package org.zinnia.tierlog.lab.cluster;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.server.config.ReplicaConfig;

/**
 * What was fixed when a lab was created, apart from its genesis.
 *
 * @param isEmulated false if the links are real, and {@code network} only describes them
 * @param hosts member {@code m} runs on the host at index {@code m % length}; empty for a lab on
 *     one machine
 * @param segmentMib null for the default size of a segment
 */
public record LabSettings(
    long seed,
    NetworkProfile network,
    boolean isEmulated,
    double coresPerReplica,
    List<String> hosts,
    @Nullable Integer segmentMib) {
  /** Returns the network that the lab's processes impose on their connections. */
  public NetworkProfile selectEmulatedNetwork() {
    return isEmulated ? network : NetworkProfile.LOCAL;
  }

  public int selectSegmentMib() {
    return Objects.requireNonNullElse(segmentMib, ReplicaConfig.MAX_SEGMENT_MIB);
  }
}
