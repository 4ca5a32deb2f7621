package org.zinnia.tierlog.lab.simulation.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.replica.sync.SyncOptions;
import org.zinnia.tierlog.server.ServerHooks;
import org.zinnia.tierlog.storage.StoreOptions;

/**
 * What a simulated cluster consists of.
 *
 * @param machines one for each member, in member order, then any of later members, and then any
 *     twins: further machines with the keys of a member
 */
public record ClusterSpec(
    int memberCount,
    int committeeCount,
    NetworkProfile network,
    Parameters parameters,
    StoreOptions storeOptions,
    SyncOptions syncOptions,
    List<MachineSpec> machines,
    int protocolVersion) {

  /**
   * One machine.
   *
   * @param hooks decorate the replica's disk and outgoing network, and filter its inbound messages
   * @param isHonest whether observers see the machine, so that the invariants apply to it
   */
  public record MachineSpec(int member, ServerHooks hooks, boolean isHonest) {}

  /** Describes honest members with the production parameters for two cores. */
  public static ClusterSpec create(int memberCount, int committeeCount, NetworkProfile network) {

    Parameters derived = deriveParameters(memberCount, committeeCount, network);
    return new ClusterSpec(
        memberCount,
        committeeCount,
        network,
        derived,
        StoreOptions.DEFAULT,
        SyncOptions.derive(derived),
        IntStream.range(0, memberCount)
            .mapToObj(member -> new MachineSpec(member, ServerHooks.NONE, true))
            .toList(),
        ProtocolVersion.LATEST);
  }

  public ClusterSpec withEpochDurationMs(long durationMs) {
    return withParameters(parameters.withEpochDurationMs(durationMs));
  }

  /** Draws the first leaders from the best connected region, as a lab does. */
  public ClusterSpec withLeaderRegion() {
    return withParameters(parameters.withLeaderRegion(network.findLeaderRegion(memberCount)));
  }

  /** Uses the lane window of a cluster with very many committees. */
  public ClusterSpec withSmallestLaneWindow() {
    return withParameters(
        deriveParameters(memberCount, Limits.MAX_COMMITTEES, network)
            .withEpochDurationMs(parameters.epochDurationMs()));
  }

  public ClusterSpec withParameters(Parameters next) {
    return new ClusterSpec(
        memberCount,
        committeeCount,
        network,
        next,
        storeOptions,
        syncOptions,
        machines,
        protocolVersion);
  }

  public ClusterSpec withStoreOptions(StoreOptions options) {
    return new ClusterSpec(
        memberCount,
        committeeCount,
        network,
        parameters,
        options,
        syncOptions,
        machines,
        protocolVersion);
  }

  public ClusterSpec withSyncOptions(SyncOptions options) {
    return new ClusterSpec(
        memberCount,
        committeeCount,
        network,
        parameters,
        storeOptions,
        options,
        machines,
        protocolVersion);
  }

  public ClusterSpec withProtocolVersion(int version) {
    return new ClusterSpec(
        memberCount,
        committeeCount,
        network,
        parameters,
        storeOptions,
        syncOptions,
        machines,
        version);
  }

  /** Adds the machines of {@code count} members that governance may add. */
  public ClusterSpec withLaterMembers(int count) {
    ClusterSpec spec = this;
    for (int member = memberCount; member < memberCount + count; member++) {
      spec = spec.withMachine(member, new MachineSpec(member, ServerHooks.NONE, true));
    }
    return spec;
  }

  /** Adds the machines of secondary sites and observers, which start once they are listed. */
  public ClusterSpec withObservers(List<Integer> siteIds) {
    ClusterSpec spec = this;
    for (int siteId : siteIds) {
      spec =
          spec.withMachine(spec.machines.size(), new MachineSpec(siteId, ServerHooks.NONE, true));
    }
    return spec;
  }

  public boolean hasObservers() {
    return machines.size() > memberCount
        && machines.stream()
            .skip(memberCount)
            .anyMatch(machine -> NodeIds.isObserver(machine.member()));
  }

  /** Returns whether the cluster has machines for later members, and so runs governance. */
  public boolean hasGovernance() {
    return machines.size() > memberCount && machines.get(memberCount).member() == memberCount;
  }

  /**
   * Replaces the machine at {@code index}, or adds a twin if {@code index} is the machine count.
   */
  public ClusterSpec withMachine(int index, MachineSpec machine) {
    List<MachineSpec> next = new ArrayList<>(machines);
    next.subList(index, Math.min(index + 1, next.size())).clear();
    next.add(index, machine);
    return new ClusterSpec(
        memberCount,
        committeeCount,
        network,
        parameters,
        storeOptions,
        syncOptions,
        List.copyOf(next),
        protocolVersion);
  }

  private static Parameters deriveParameters(
      int memberCount, int committeeCount, NetworkProfile network) {
    return Parameters.derive(network.computeMaxRoundTripMs(memberCount), 2, committeeCount)
        .scaleForMembers(memberCount);
  }
}
