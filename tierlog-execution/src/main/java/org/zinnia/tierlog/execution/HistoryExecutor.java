package org.zinnia.tierlog.execution;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.EventStore;
import org.zinnia.tierlog.core.port.ExecutionStore;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.OutcomeTransfer.MissingOutcomes;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.state.FeedLeaf;

/**
 * Executes old blocks: backfilled ones, and those whose outcomes or events damage has destroyed. It
 * stops at a missing block, and goes on when that is back. One thread calls it.
 */
final class HistoryExecutor {
  /**
   * A retry restores a whole state, which must not delay every new block while an archive is down.
   */
  static final int CALLS_PER_RETRY = 16;

  /** A quorum has executed these blocks, so the cause is local, such as a deleted jar. */
  private static final int CALLS_PER_APPLICATION_RETRY = 1024;

  private static final int EVENT_BYTES_PER_WRITE = 4 << 20;
  private static final int LEAF_COST_BYTES = 512;

  /**
   * A repetition of a span up to {@code endHeight}, for missing events of blocks up to {@code
   * lossHeight}.
   */
  private record EventRepair(long lossCount, long lossHeight, long endHeight) {}

  private record LeafRange(long firstIndex, long endIndex) {
    boolean overlapsRange(MissingOutcomes other) {
      return Math.max(firstIndex, other.firstIndex()) < Math.min(endIndex, other.endIndex());
    }
  }

  private final Genesis genesis;
  private final LogStore log;
  private final ExecutionStore store;
  private final Supplier<StateMachine> machineFactory;
  private final BlockRunner runner;

  /** By base height: how far execution has gone from the span's snapshot. */
  private final Map<Long, Long> reachedHeights = new HashMap<>();

  /** By base height: the leaves of each span that has been executed up to the next state. */
  private final Map<Long, LeafRange> completedSpans = new HashMap<>();

  private @Nullable BlockExecutor executor;

  /** Whether {@link #executor} repeats blocks below the span's snapshot. */
  private boolean isRepairing;

  /** The height at which {@link #executor} has nothing left to do. */
  private long endHeight;

  private int callsUntilRetry;

  /** By base height: the last one that has ended. */
  private final Map<Long, EventRepair> eventRepairs = new HashMap<>();

  /** What {@link #executor} does, if it runs for the events. */
  private @Nullable EventRepair eventRepair;

  private final List<FeedLeaf> repeatedEvents = new ArrayList<>();
  private long repeatedEventBytes;
  private final AtomicBoolean isEventRepairRequested = new AtomicBoolean();
  private final AtomicLong executedCount = new AtomicLong();

  HistoryExecutor(
      Genesis genesis,
      LogStore log,
      ExecutionStore store,
      Supplier<StateMachine> machineFactory,
      BlockRunner runner) {
    this.genesis = genesis;
    this.log = log;
    this.store = store;
    this.machineFactory = machineFactory;
    this.runner = runner;
  }

  /** Executes one block, and returns false if none is both due and stored. */
  boolean executeNextBlock() {
    if (callsUntilRetry > 0) {
      callsUntilRetry--;
      return false;
    }
    try {
      if (!canContinue() && !selectSpan() && !selectEventRepair()) {
        return false;
      }
      BlockExecutor current = Objects.requireNonNull(executor);
      boolean hasExecuted = current.executeNextBlock();
      if (!isRepairing) {
        reachedHeights.merge(current.getBaseHeight(), current.getExecutedHeight(), Math::max);
      }
      executedCount.addAndGet(hasExecuted ? 1 : 0);
      boolean isDone =
          current.getExecutedHeight() >= endHeight
              || (isRepairing
                  && !lacksOutcomes(current.getExecutedHeight(), endHeight)
                  && (eventRepair == null || !lacksEvents()));
      if (isDone || repeatedEventBytes >= EVENT_BYTES_PER_WRITE) {
        store.getEventStore().restoreBatches(repeatedEvents);
        repeatedEvents.clear();
        repeatedEventBytes = 0;
      }
      if (isDone) {
        executor = null;
        store.syncOutcomes();
        if (eventRepair != null) {
          eventRepairs.put(current.getBaseHeight(), eventRepair);
        }
      }
      return hasExecuted;
    } catch (ApplicationFailedException e) {
      executor = null;
      callsUntilRetry = CALLS_PER_APPLICATION_RETRY;
      System.getLogger(HistoryExecutor.class.getName())
          .log(System.Logger.Level.ERROR, "cannot execute old blocks: " + e.getMessage());
      return false;
    } catch (HistoryUnavailableException _) {
      // The state is that of half a block. A later call starts again from a stored one.
      executor = null;
      callsUntilRetry = CALLS_PER_RETRY;
      return false;
    }
  }

  /** See {@link StateTransfer#getExecutedOldBlockCount}. Any thread may call it. */
  long getExecutedCount() {
    return executedCount.get();
  }

  /** See {@link StateTransfer#requestEventRepair}. Any thread may call it. */
  void requestEventRepair() {
    isEventRepairRequested.set(true);
  }

  /** Discards what it knows of the spans, after some may have been merged. */
  void forgetSpans() {
    executor = null;
    completedSpans.clear();
  }

  private boolean canContinue() {
    return executor != null
        && store.getExecutableHeight(executor.getExecutedHeight()) > executor.getExecutedHeight();
  }

  /** Runs whenever execution is idle, so it skips the store's queries for completed spans. */
  private boolean selectSpan() {
    List<MissingOutcomes> missing = store.getOutcomeTransfer().listMissingOutcomes();
    List<Long> baseHeights =
        log.getSpans().stream()
            .map(Span::baseHeight)
            .filter(height -> completedSpans.containsKey(height) || store.hasBaseState(height))
            .toList();
    reachedHeights.keySet().retainAll(baseHeights);
    completedSpans.keySet().retainAll(baseHeights);
    for (int index = 0; index < baseHeights.size(); index++) {
      long baseHeight = baseHeights.get(index);
      LeafRange completed = completedSpans.get(baseHeight);
      if (completed != null && missing.stream().noneMatch(completed::overlapsRange)) {
        continue;
      }
      long nextBaseHeight = index + 1 < baseHeights.size() ? baseHeights.get(index + 1) : 0;
      long snapshotHeight = store.getSnapshotHeight(baseHeight);
      long reachedHeight = Math.max(snapshotHeight, reachedHeights.getOrDefault(baseHeight, 0L));
      if (completed == null && nextBaseHeight > 0 && reachedHeight >= nextBaseHeight) {
        completedSpans.put(
            baseHeight,
            new LeafRange(
                log.readAccumulator(baseHeight).leafCount(),
                log.readAccumulator(nextBaseHeight).leafCount()));
      }
      if (Math.min(nextBaseHeight, store.getExecutableHeight(snapshotHeight)) > reachedHeight) {
        startExecutor(baseHeight, nextBaseHeight, /* isRepair= */ false);
        return true;
      }
      long repairHeight = Math.min(snapshotHeight, store.getExecutableHeight(baseHeight));
      if (lacksOutcomes(baseHeight, repairHeight)) {
        startExecutor(baseHeight, repairHeight, /* isRepair= */ true);
        return true;
      }
    }
    return false;
  }

  /** Batch numbers do not tell the heights of missing events, so whole spans are repeated. */
  private boolean selectEventRepair() {
    if (!isEventRepairRequested.getAndSet(false) || !lacksEvents()) {
      return false;
    }
    EventStore.Gaps gaps = store.getEventStore().getGaps();
    List<Long> baseHeights =
        log.getSpans().stream().map(Span::baseHeight).filter(store::hasBaseState).toList();
    eventRepairs.keySet().retainAll(baseHeights);
    for (long baseHeight : baseHeights) {
      long lastHeight =
          Math.min(store.getSnapshotHeight(baseHeight), store.getExecutableHeight(baseHeight));
      EventRepair previous = eventRepairs.get(baseHeight);
      if (previous == null || previous.lossCount() != gaps.lossCount()) {
        previous = new EventRepair(gaps.lossCount(), gaps.height(), baseHeight);
      }
      if (previous.endHeight() < Math.min(previous.lossHeight(), lastHeight)) {
        startExecutor(baseHeight, lastHeight, /* isRepair= */ true);
        eventRepair = new EventRepair(gaps.lossCount(), previous.lossHeight(), lastHeight);
        return true;
      }
    }
    return false;
  }

  private boolean lacksEvents() {
    return !store.getEventStore().getGaps().ranges().isEmpty();
  }

  private void collectEvents(List<FeedLeaf> leaves) {
    if (lacksEvents()) {
      repeatedEvents.addAll(leaves);
      repeatedEventBytes +=
          leaves.stream()
              .mapToLong(leaf -> LEAF_COST_BYTES + (long) leaf.batch().encodedEvents().getLength())
              .sum();
    }
  }

  private boolean lacksOutcomes(long baseHeight, long lastHeight) {
    // The first test reads nothing from the disk.
    return store.lacksOutcomes(0, Long.MAX_VALUE)
        && store.lacksOutcomes(
            log.readAccumulator(baseHeight).leafCount(),
            log.readAccumulator(lastHeight).leafCount());
  }

  private void startExecutor(long baseHeight, long lastHeight, boolean isRepair) {
    // Releases the earlier state before the next one is allocated.
    executor = null;
    executor =
        new BlockExecutor(
            genesis,
            baseHeight,
            log,
            store,
            machineFactory.get(),
            _ -> {},
            runner,
            new SnapshotWriter(store));
    executor.storeOutcomes(lastHeight);
    isRepairing = isRepair;
    eventRepair = null;
    repeatedEvents.clear();
    repeatedEventBytes = 0;
    endHeight = lastHeight;
    if (isRepair) {
      executor.startFromBase(this::collectEvents);
    }
  }
}
