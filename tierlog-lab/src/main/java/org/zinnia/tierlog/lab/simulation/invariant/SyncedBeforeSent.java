package org.zinnia.tierlog.lab.simulation.invariant;
import org.zinnia.tierlog.consensus.message.EngineMessage;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.EngineState;
import org.zinnia.tierlog.consensus.message.ViewStatement;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.ReplyMessage;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.lab.simulation.cluster.DiskLoss;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.storage.SegmentStore;

/**
 * No vote, view answer or reply leaves a replica before the state that it promises is synced, and a
 * restart finds all state that was synced. Only a start that finds a hole in a damaged disk may
 * lose blocks, and it may lose engine states only if it sets the recovery marker.
 */
public final class SyncedBeforeSent implements Invariant {
  private final Map<Machine, DiskState> disks = new HashMap<>();
  private final Set<Machine> damagedMachines = new HashSet<>();

  private static final class DiskState {
    final Map<EngineId, EngineState> syncedStates = new HashMap<>();
    final List<EngineState> unsyncedStates = new ArrayList<>();
    final Map<ProposalRef, Proposal> unsyncedProposals = new HashMap<>();

    /** The blocks that order a batch which is not durable. */
    final Set<ProposalRef> incompleteBlocks = new HashSet<>();

    long syncedHeight;
    final ReplicaStore store;
    boolean hasSyncedTipLag;

    /** The highest block that has been durable with its batches and a lock on it. */
    long lockedHeight;

    /** Whether {@link #syncedStates} are those of an earlier start, and still to be found. */
    boolean isRestoringTip = true;

    DiskState(ReplicaStore store) {
      this.store = store;
      markSynced();
    }

    void addProposal(Proposal proposal) {
      unsyncedProposals.put(proposal.getRef(), proposal);
      if (proposal.getEngine().isTopLayer()
          && proposal.getBlock().cut().stream()
              .filter(tip -> tip.certificate() != null)
              .anyMatch(tip -> unsyncedProposals.containsKey(tip.batch()))) {
        incompleteBlocks.add(proposal.getRef());
      }
    }

    boolean lacksData(ProposalRef proposal) {
      return unsyncedProposals.containsKey(proposal) || incompleteBlocks.contains(proposal);
    }

    void recordLocks(Collection<EngineState> states) {
      for (EngineState state : states) {
        ProposalRef locked = state.lock().getProposal();
        if (state.getEngine().isTopLayer() && !incompleteBlocks.contains(locked)) {
          lockedHeight = Math.max(lockedHeight, locked.height());
        }
      }
    }

    void markSafetySynced() {
      recordLocks(unsyncedStates);
      unsyncedStates.forEach(state -> syncedStates.put(state.getEngine(), state));
      unsyncedStates.clear();
      unsyncedProposals.values().removeIf(proposal -> proposal.getEngine().isTopLayer());
    }

    void markSynced() {
      unsyncedProposals.clear();
      incompleteBlocks.clear();
      recordLocks(syncedStates.values());
      markSafetySynced();
      syncedHeight = store.getCommittedHeight();
      hasSyncedTipLag = store.getSalvage().getTipLag() > 0;
    }

    boolean isLockedAt(VoteStatement vote) {
      EngineState state = syncedStates.get(vote.engine());
      return state != null && !vote.getRank().isAbove(state.lock().getRank());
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
    DiskState disk = new DiskState(store);
    DiskState previous = Objects.requireNonNullElse(disks.put(machine, disk), disk);
    boolean hasHole = damagedMachines.contains(machine) && hasFoundHole(store);
    if (!hasHole && disk.syncedHeight < previous.syncedHeight) {
      throw createViolation(
          "%s restarts at height %d, but had synced %d",
          machine, disk.syncedHeight, previous.syncedHeight);
    }
    if (!hasHole && disk.hasSyncedTipLag && !previous.hasSyncedTipLag) {
      throw createViolation("%s restarts with a tip lag, but has no damage", machine);
    }
    boolean hasLostState = hasHole || (damagedMachines.contains(machine) && isBelowMark(store));
    if (!hasLostState || !store.getRecoveredState().marker().equals(RecoveryMarker.BOTH)) {
      disk.syncedStates.putAll(previous.syncedStates);
    }
    checkRecoveredStates(machine, disk);
  }

  @Override
  public void onDiskLost(Machine machine, DiskLoss loss) {
    disks.remove(machine);
    if (loss == DiskLoss.EMPTIED) {
      damagedMachines.remove(machine);
    }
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
  public void onProposalAppended(Machine machine, Proposal proposal) {
    getDisk(machine).addProposal(proposal);
  }

  @Override
  public void onSafetySynced(Machine machine) {
    getDisk(machine).markSafetySynced();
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
    if (statement instanceof VoteStatement vote && vote.isCommitVote()) {
      isSynced &= getDisk(machine).isLockedAt(vote);
    } else if (statement instanceof VoteStatement vote) {
      isSynced &= !getDisk(machine).lacksData(vote.proposal());
    }
    if (!isSynced || getDisk(machine).isRestoringTip) {
      throw createViolation("%s sends its signature of %s before syncing it", machine, statement);
    }
  }

  @Override
  public void onMessageSent(Machine machine, Collection<Integer> members, PeerMessage message) {
    long height = switch (message) {
 case ReplyMessage.ReplyDelivery reply -> reply.height();
 case PeerMessage.Agreement(EngineMessage.Vote vote) when vote.reply() != null -> vote.statement().proposal().height();
 default -> 0;
};
if (height > 0 && height > Math.max(getDisk(machine).syncedHeight, getDisk(machine).lockedHeight)) {
      throw createViolation("%s replies for height %d before syncing it", machine, height);
    }
  }

  /** Only the mark shows damage to a safety state that was durable ahead of the log. */
  private static boolean isBelowMark(ReplicaStore store) {
    return ((SegmentStore) store).getRepairReport().orElse("").contains("is an old copy");
  }

  private static boolean hasFoundHole(ReplicaStore store) {
    return ((SegmentStore) store).getRepairReport().orElse("").contains("synced data is damaged");
  }

  /** The store reports its engine states only once the log has reached their epoch. */
  private void checkRecoveredStates(Machine machine, DiskState disk) {
    ReplicaStore store = disk.store;
    if (!disk.isRestoringTip || store.getSalvage().getTipLag() > 0) {
      return;
    }
    disk.isRestoringTip = false;
    List<EngineState> expectedStates = List.copyOf(disk.syncedStates.values());
    disk.syncedStates.clear();
    for (EngineState state : store.getRecoveredState().engineStates()) {
      disk.syncedStates.put(state.getEngine(), state);
    }
    for (EngineState state : expectedStates) {
      if (state.getEngine().epoch() >= store.getBoundaries().size()
          && !disk.covers(state.getEngine(), state.view(), state.lastVoted().getRank())) {
        throw createViolation("%s restarts without the synced %s", machine, state);
      }
    }
  }

  private DiskState getDisk(Machine machine) {
    DiskState disk = Objects.requireNonNull(disks.get(machine));
    checkRecoveredStates(machine, disk);
    return disk;
  }
}
