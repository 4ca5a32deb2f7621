package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.port.BlockContents;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.ExecutionStore;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.replica.ReplicaStatus;
import org.zinnia.tierlog.server.ServerHooks;
import org.zinnia.tierlog.storage.StoreOptions;

/**
 * A simulated cluster under load whose replicas load snapshots early. All invariants are checked.
 */
final class SnapshotCluster {
  static final int LAG_BLOCKS = 16;
  static final int TIMEOUT_MS = 120_000;
  static final StreamId BUSY_STREAM = new StreamId(0, 0);

  private static final int RANGE_BYTES = 256;

  final Cluster cluster;
  private final List<Invariant> invariants;

  SnapshotCluster(ClusterSpec spec, long seed) {
    this(spec, seed, _ -> true);
  }

  SnapshotCluster(ClusterSpec spec, long seed, Predicate<Invariant> isChecked) {
    this(spec, seed, isChecked, _ -> {});
  }

  /** {@code preparer} gets the cluster before any process starts. */
  SnapshotCluster(
      ClusterSpec spec, long seed, Predicate<Invariant> isChecked, Consumer<Cluster> preparer) {
    ClusterSpec filtered = spec;
    for (ClusterSpec.MachineSpec machine : spec.machines()) {
      if (machine.hooks().equals(ServerHooks.NONE)) {
        filtered =
            filtered.withMachine(
                machine.member(),
                new ClusterSpec.MachineSpec(machine.member(), createReplayFilter(), true));
      }
    }
    cluster = new Cluster(filtered, seed);
    preparer.accept(cluster);
    invariants = Invariant.createSafetyInvariants(cluster).stream().filter(isChecked).toList();
    invariants.forEach(cluster::addObserver);
    cluster.getMachines().forEach(Machine::startProcess);
    cluster.addClient(BUSY_STREAM, 60, 200);
    cluster.addClient(new StreamId(1, 3), 700, 0);
  }

  static ClusterSpec createSpec(int memberCount, int committeeCount, int backfillBytesPerSecond) {
    ClusterSpec spec = ClusterSpec.create(memberCount, committeeCount, NetworkProfile.LOCAL);
    return spec.withStoreOptions(StoreOptions.TINY)
        .withSyncOptions(
            spec.syncOptions().withSnapshots(LAG_BLOCKS, RANGE_BYTES, backfillBytesPerSecond));
  }

  Machine getMachine(int index) {
    return cluster.getMachines().get(index);
  }

  void commitBlocks(int blockCount) {
    long height = cluster.getCommittedHeight() + blockCount;
    waitUntil(() -> cluster.getCommittedHeight() >= height, "height " + height);
  }

  void waitUntil(BooleanSupplier condition, String description) {
    assertThat(cluster.getScheduler().runUntil(condition, TIMEOUT_MS)).as(description).isTrue();
  }

  void waitUntilActive(Machine machine) {
    waitUntil(
        () -> {
          ReplicaStatus status = machine.getStatus();
          return status != null && status.isActive() && status.isLaneActive();
        },
        machine + " is active");
  }

  /**
   * Waits for the backfill of {@code machine}, and compares every read with that of {@code
   * reference}.
   */
  void checkEquivalence(Machine machine, Machine reference) {
    waitUntilActive(machine);
    waitUntil(() -> machine.getLog().getMissingBlockCount() == 0, machine + " has backfilled");
    long height = machine.getLog().getCommittedHeight();
    commitBlocks(LAG_BLOCKS);
    invariants.forEach(invariant -> invariant.checkFinalLog(machine));
    assertThat(readEverything(machine, height)).isEqualTo(readEverything(reference, height));
  }

  static ExecutionStore getOutcomes(Machine machine) {
    return (ExecutionStore) machine.getLog();
  }

  private static List<Object> readEverything(Machine machine, long lastHeight) {
    LogStore log = machine.getLog();
    List<Object> results = new ArrayList<>();
    for (long height = 1; height <= lastHeight; height++) {
      CommittedBlock block = log.readBlock(height);
      results.addAll(
          List.of(
              block.proposal(),
              log.readAccumulator(height),
              getOutcomes(machine).readOutcomes(height)));
      block.batches().forEach(batch -> results.add(log.readBatch(batch.position())));
      new BlockContents(log, block)
          .forEachInstruction(
              (index, stream, sequence, instruction) ->
                  results.addAll(
                      List.of(
                          instruction,
                          log.findHeightByIndex(index),
                          log.findHeightBySequence(stream, sequence))));
      if (!block.runs().isEmpty()) {
        results.add(log.proveBlock(height, lastHeight));
        results.add(getOutcomes(machine).proveOutcomes(height, lastHeight));
      }
    }
    return results;
  }

  /** Keeps a replica that is far behind from replaying, which may finish before any snapshot. */
  ServerHooks createReplayFilter() {
    return new ServerHooks() {
      @Override
      public Network decorateNetwork(Network network) {
        return (members, message) -> {
          if (!(message instanceof OrderingMessage.BlockRequest request
              && cluster.getCommittedHeight() - request.blockHeight() > 2 * LAG_BLOCKS)) {
            network.multicast(members, message);
          }
        };
      }
    };
  }
}
