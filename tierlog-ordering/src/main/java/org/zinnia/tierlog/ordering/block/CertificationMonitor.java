package org.zinnia.tierlog.ordering.block;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;

/**
 * Times each state from its execution by this replica until a committed block certifies it or a
 * later one. Balances, outcomes and new clients all wait for that.
 */
final class CertificationMonitor {
  /** An idle log reports, proposes and commits a state in four blocks at most. Two are a margin. */
  private static final int MAX_IDLE_BLOCKS = 6;

  private final StepClock clock;
  private final long timeoutMs;
  private final NavigableMap<Long, Long> executedAtMsByHeight = new TreeMap<>();
  private @Nullable View view;
  private long viewStartHeight;

  CertificationMonitor(StepClock clock, Epoch epoch) {
    this.clock = clock;
    // A leader's execution may lag this long under load before it has to leave out a batch.
    this.timeoutMs =
        Math.max(
                (long) BlockRules.TOLERATED_EXECUTION_LAG_INTERVALS
                    * epoch.getParameters().blockIntervalMs(),
                (long) MAX_IDLE_BLOCKS * epoch.getTiming().idleBlockIntervalMs())
            + epoch.getTiming().orderDeadlineMs();
  }

  /**
   * Returns whether the leader of {@code currentView} is overdue with a state, or certifies only
   * states that this replica could not retain.
   */
  boolean pollStates(View currentView, ExecutedStates states, Checkpoint committed) {
    long executedHeight = states.getExecutedHeight();
    long certifiedHeight = committed.executedHeight();
    if (!currentView.equals(view)) {
      view = currentView;
      viewStartHeight = committed.height();
      executedAtMsByHeight.clear();
    }
    executedAtMsByHeight.headMap(certifiedHeight, true).clear();
    boolean isOverdue =
        !executedAtMsByHeight.isEmpty()
            && clock.isDue(executedAtMsByHeight.firstEntry().getValue() + timeoutMs);
    // Nothing is added while a state is overdue, which bounds the table.
    if (!isOverdue && executedHeight > certifiedHeight) {
      executedAtMsByHeight.putIfAbsent(executedHeight, clock.getNowMs());
    }
    return isOverdue || states.getFirstSkippedHeight() > viewStartHeight;
  }
}
