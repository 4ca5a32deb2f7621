package org.zinnia.tierlog.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.zinnia.tierlog.core.message.MessageReader;
import org.zinnia.tierlog.core.port.Keyring;
import org.zinnia.tierlog.core.port.ReplicaKeys;
import org.zinnia.tierlog.dissemination.MemoryStore;
import org.zinnia.tierlog.dissemination.RecordingShell;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.replica.sync.SyncOptions;

/** Replicas under steady load that advance in ticks. A message arrives in the following tick. */
final class LockstepCluster {
  private static final int TICK_MS = 20;
  private static final int BUNDLE_INTERVAL_MS = 100;

  private final SigningCluster keys;
  private final MessageReader reader;
  private final List<RecordingShell> shells = new ArrayList<>();
  private final List<Replica> replicas = new ArrayList<>();
  private final long[] nextSequences;
  private final int[] pollVerificationCounts;
  private Predicate<RecordingShell.Packet> isDropped = _ -> false;
  private long nowMs;

  LockstepCluster(SigningCluster keys) {
    this(keys, replicaKeys -> replicaKeys);
  }

  LockstepCluster(SigningCluster keys, Function<ReplicaKeys, Keyring> keyringFactory) {
    Epoch epoch = keys.getEpoch();
    this.keys = keys;
    reader = new MessageReader(new EpochChain(epoch));
    nextSequences = new long[epoch.getMembers().size()];
    pollVerificationCounts = new int[nextSequences.length];
    for (int member = 0; member < nextSequences.length; member++) {
      RecordingShell shell = new RecordingShell(keys, member);
      shells.add(shell);
      replicas.add(
          new Replica(
              new EpochChain(epoch),
              keyringFactory.apply(shell.keys),
              shell.store,
              shell,
              shell,
              new EmptyStateTransfer(),
              SyncOptions.derive(epoch.getParameters()),
              new Random(member),
              0,
              0));
    }
  }

  Replica getReplica(int member) {
    return replicas.get(member);
  }

  /** Returns the checkpoint of each block that the member has committed. */
  List<Checkpoint> getCheckpoints(int member) {
    MemoryStore store = shells.get(member).store;
    return LongStream.rangeClosed(1, store.getCommittedHeight())
        .mapToObj(height -> store.readBlock(height).getCheckpoint())
        .toList();
  }

  List<Nonce> listCommittedNonces(int member) {
    MemoryStore store = shells.get(member).store;
    return LongStream.rangeClosed(1, store.getCommittedHeight())
        .boxed()
        .flatMap(height -> store.readBlock(height).proposal().getNonces().stream())
        .toList();
  }

  int getPollVerificationCount(int member) {
    return pollVerificationCounts[member];
  }

  void dropPackets(Predicate<RecordingShell.Packet> condition) {
    isDropped = condition;
  }

  /** Runs the cluster, and shows {@code observer} each packet just before it is delivered. */
  void runFor(long durationMs, Consumer<RecordingShell.Packet> observer) {
    for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs += TICK_MS) {
      replicas.forEach(replica -> replica.setTime(nowMs, nowMs));
      for (RecordingShell.Packet packet : takePackets()) {
        observer.accept(packet);
        getReplica(packet.recipient())
            .onMessage(packet.sender(), reader.readMessage(packet.frame()));
      }
      if (nowMs % BUNDLE_INTERVAL_MS == 0) {
        int member = (int) (nowMs / BUNDLE_INTERVAL_MS % replicas.size());
        getReplica(member)
            .submit(keys.createBundle(new StreamId(member, 0), nextSequences[member]++, 1, 8));
      }
      IntStream.range(0, replicas.size()).forEach(this::poll);
    }
  }

  /** Empties the network. */
  List<RecordingShell.Packet> takePackets() {
    List<RecordingShell.Packet> packets =
        shells.stream()
            .flatMap(shell -> shell.outgoing.stream())
            .filter(isDropped.negate())
            .toList();
    shells.forEach(shell -> shell.outgoing.clear());
    return packets;
  }

  private void poll(int member) {
    Replica replica = getReplica(member);
    RecordingShell shell = shells.get(member);
    while (!shell.executedStates.isEmpty()) {
      replica.onExecuted(shell.executedStates.remove());
    }
    int verificationCount = keys.getBls().getVerificationCount();
    replica.poll();
    pollVerificationCounts[member] += keys.getBls().getVerificationCount() - verificationCount;
    replica.onSynced(shell.store.sync());
  }
}
