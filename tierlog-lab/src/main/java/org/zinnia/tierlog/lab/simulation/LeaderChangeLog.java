package org.zinnia.tierlog.lab.simulation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.EngineState;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Observer;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.Proposal;

/** Records the rounds that honest replicas enter, in both tiers. */
final class LeaderChangeLog implements Observer {
  private final Cluster cluster;
  private final Map<EngineId, NavigableMap<Long, Round>> roundsByEngine = new LinkedHashMap<>();

  private static final class Round {
    final long startMs;
    View view;
    @Nullable Long firstProposalMs;

    Round(long startMs, View view) {
      this.startMs = startMs;
      this.view = view;
    }
  }

  LeaderChangeLog(Cluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void onEngineStateAppended(Machine machine, EngineState state) {
    if (state.view().round() > 0) {
      Round round = getRound(state.lock().statement().engine(), state.view());
      if (state.view().isAbove(round.view)) {
        round.view = state.view();
      }
    }
  }

  /** A proposal opens no round, since a lying relay parent can forge a batch of any view. */
  @Override
  public void onProposalAppended(Machine machine, Proposal proposal) {
    Map<Long, Round> rounds = roundsByEngine.get(proposal.getEngine());
    Round round = rounds == null ? null : rounds.get(proposal.getView().round());
    if (round != null && round.firstProposalMs == null) {
      round.firstProposalMs = cluster.getScheduler().getNowMs();
    }
  }

  /** Lists the changes in chronological order, with times relative to {@code originMs}. */
  List<LoadResult.LeaderChange> listChanges(long originMs) {
    List<LoadResult.LeaderChange> changes = new ArrayList<>();
    roundsByEngine.forEach(
        (engine, rounds) -> {
          ValidatorSet validators = cluster.getValidators(engine);
          int previousLeader = validators.getLeader(View.FIRST);
          long previousStartMs = 0;
          long transferDelayMs =
              cluster.getEpoch(engine.epoch()).getTiming().computeTransferDelayMs();
          for (Round round : rounds.values()) {
            int leader = validators.getLeader(round.view);
            changes.add(
                new LoadResult.LeaderChange(
                    round.startMs - originMs,
                    engine,
                    round.view,
                    previousLeader,
                    leader,
                    round.firstProposalMs == null ? null : round.firstProposalMs - originMs,
                    validators.isPreferredLeader(leader, previousLeader)
                        && round.view.candidate() == 0
                        && round.startMs - previousStartMs >= transferDelayMs));
            previousStartMs = round.startMs;
            previousLeader = leader;
          }
        });
    changes.sort(Comparator.comparingLong(LoadResult.LeaderChange::timeMs));
    return changes;
  }

  private Round getRound(EngineId engine, View view) {
    return roundsByEngine
        .computeIfAbsent(engine, _ -> new TreeMap<>())
        .computeIfAbsent(view.round(), _ -> new Round(cluster.getScheduler().getNowMs(), view));
  }
}
