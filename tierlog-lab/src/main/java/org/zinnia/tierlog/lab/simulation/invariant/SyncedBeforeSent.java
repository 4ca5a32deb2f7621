package org.zinnia.tierlog.lab.simulation.invariant;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.EngineState;
import org.zinnia.tierlog.consensus.message.ViewStatement;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.BlockContents;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;

/**
 * No vote, view answer or reply leaves a replica before the state that it promises is synced, and a
 * restart finds all state that was synced. A damaged disk may lose blocks, and engine states only
 * if it sets the recovery marker.
 */
public final class SyncedBeforeSent implements Invariant {
  private final Map<Machine, DiskState> disks = new HashMap<>();
  private final Set<Machine> damagedMachines = new HashSet<>();

  private static final class DiskState {
    final Map<EngineId, EngineState> syncedStates = new HashMap<>();
    final List<EngineState> unsyncedStates = new ArrayList<>();
    long syncedHeight;
    long appendedHeight;

    void markSynced() {
      unsyncedStates.forEach(state -> syncedStates.put(state.getEngine(), state));
      unsyncedStates.clear();
      syncedHeight = appendedHeight;
    }

    boolean covers(EngineId engine, View view, @Nullable Rank vote) {
      EngineState state = syncedStates.get(engine);
      return state != null
          && !view.isAbove(state.view())
          && (vote == null || !vote.isAbove(state.lastVoted().getRank()));
    }
  }

  @Override
  public void onStarted(Machine machine, ReplicaStore store) {
    DiskState previous = getDisk(machine);
    DiskState disk = new DiskState();
    disk.unsyncedStates.addAll(store.getRecoveredState().engineStates());
    if (store.getSalvage().getTipLag() > 0) {
      // The store reports its engine states only once the log has reached their epoch.
      disk.syncedStates.putAll(previous.syncedStates);
    }
    disk.appendedHeight = store.getCommittedHeight() + store.getSalvage().getTipLag();
    disk.markSynced();
    disks.put(machine, disk);
    boolean isDamaged = damagedMachines.contains(machine);
    if (isDamaged && store.getRecoveredState().marker().equals(RecoveryMarker.BOTH)) {
      return;
    }
    if (!isDamaged && disk.syncedHeight < previous.syncedHeight) {
      throw createViolation(
          "%s restarts at height %d, but had synced %d",
          machine, disk.syncedHeight, previous.syncedHeight);
    }
    for (EngineState state : previous.syncedStates.values()) {
      if (state.getEngine().epoch() == store.getBoundaries().size()
          && !disk.covers(state.getEngine(), state.view(), state.lastVoted().getRank())) {
        throw createViolation("%s restarts without the synced %s", machine, state);
      }
    }
  }

  @Override
  public void onDiskLost(Machine machine, boolean isRollback) {
    disks.remove(machine);
  }

  @Override
  public void onDiskDamaged(Machine machine) {
    damagedMachines.add(machine);
  }

  @Override
  public void onEngineStateAppended(Machine machine, EngineState state) {
    getDisk(machine).unsyncedStates.add(state);
  }

  @Override
  public void onCommitted(Machine machine, BlockContents contents) {
    getDisk(machine).appendedHeight = contents.block().getHeight();
  }

  @Override
  public void onSynced(Machine machine) {
    getDisk(machine).markSynced();
  }

  @Override
  public void onSignatureSent(Machine machine, Statement statement) {
    boolean isSynced =
        statement instanceof VoteStatement vote
            ? getDisk(machine).covers(vote.engine(), vote.view(), vote.getRank())
            : getDisk(machine).covers(statement.engine(), ((ViewStatement) statement).view(), null);
    if (!isSynced) {
      throw createViolation("%s sends its signature of %s before syncing it", machine, statement);
    }
  }

  @Override
  public void onMessageSent(Machine machine, Collection<Integer> members, PeerMessage message) {
    if (message instanceof PeerMessage.ReplyDelivery reply
        && reply.height() > getDisk(machine).syncedHeight) {
      throw createViolation("%s replies for height %d before syncing it", machine, reply.height());
    }
  }

  private DiskState getDisk(Machine machine) {
    return disks.computeIfAbsent(machine, _ -> new DiskState());
  }
}
