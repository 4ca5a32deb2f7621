package org.zinnia.tierlog.lab.simulation.invariant;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.zinnia.tierlog.consensus.EngineState;
import org.zinnia.tierlog.consensus.message.ViewStatement;
import org.zinnia.tierlog.lab.simulation.cluster.DiskLoss;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;

/**
 * Over all its incarnations, a replica votes for one proposal at most at each view and height, and
 * signs nothing in a view below one that it has signed in.
 *
 * <p>A replica that has lost its disk cannot know which views it had answered, and the protocol
 * does not need it to: the commit of its nonce has made those answers unusable. Only they are
 * forgotten. A replica whose disk was silently rolled back counts among the f faulty ones until its
 * nonce commits, and only until then may it contradict an earlier vote.
 */
public final class NoConflictingVotes implements Invariant {
  private final Map<Slot, VoteStatement> votes = new HashMap<>();
  private final Map<Machine, Map<EngineId, View>> highestViews = new HashMap<>();
  private final Map<Machine, Map<EngineId, View>> highestVotedViews = new HashMap<>();
  private final Map<Machine, Set<EngineId>> rolledBackEngines = new HashMap<>();

  private record Slot(int member, EngineId engine, Rank rank) {}

  @Override
  public void onSignatureSent(Machine machine, Statement statement) {
    View view =
        statement instanceof VoteStatement vote ? vote.view() : ((ViewStatement) statement).view();
    View highest =
        highestViews.computeIfAbsent(machine, _ -> new HashMap<>()).put(statement.engine(), view);
    if (highest != null && highest.isAbove(view)) {
      throw createViolation(
          "%s signs %s after it has signed in view %s", machine, statement, highest);
    }
    if (statement instanceof VoteStatement vote) {
      checkVote(machine, vote);
    }
  }

  private void checkVote(Machine machine, VoteStatement vote) {
    VoteStatement earlier =
        votes.putIfAbsent(new Slot(machine.getMember(), vote.engine(), vote.getRank()), vote);
    View highest =
        highestVotedViews
            .computeIfAbsent(machine, _ -> new HashMap<>())
            .merge(vote.engine(), vote.view(), (old, next) -> old.isAbove(next) ? old : next);
    if (rolledBackEngines.getOrDefault(machine, Set.of()).contains(vote.engine())) {
      return;
    }
    if (earlier != null && !areCompatible(earlier, vote)) {
      throw createViolation("%s votes for both %s and %s", machine, earlier, vote);
    }
    if (highest.isAbove(vote.view())) {
      throw createViolation("%s signs %s after it has voted in view %s", machine, vote, highest);
    }
  }

  private static boolean areCompatible(VoteStatement first, VoteStatement second) {
    return first.equals(second)
        || first.toCommitVote().equals(second)
        || second.toCommitVote().equals(first);
  }

  @Override
  public void onDiskLost(Machine machine, DiskLoss loss) {
    highestViews.remove(machine);
    rolledBackEngines.put(
        machine,
        new HashSet<>(
            loss == DiskLoss.ROLLED_BACK
                ? highestVotedViews.getOrDefault(machine, Map.of()).keySet()
                : Set.of()));
  }

  /**
   * When its nonce commits, a replica adopts the commit certificate as both its lock and its last
   * vote.
   */
  @Override
  public void onEngineStateAppended(Machine machine, EngineState state) {
    Set<EngineId> engines = rolledBackEngines.get(machine);
    if (engines != null
        && state.lock().isCommit()
        && state.lock().statement().equals(state.lastVoted())) {
      engines.remove(state.getEngine());
    }
  }
}
