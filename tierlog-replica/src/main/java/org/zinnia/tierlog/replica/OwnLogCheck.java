package org.zinnia.tierlog.replica;

import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.FastReads;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.replica.sync.DeferredReads;

/**
 * Searches the replica's store for blocks that a recovery plan has discarded. Local blocks are
 * checked at once. Archived ones are read on a read thread, and again after a failure.
 */
final class OwnLogCheck {
  private static final int RETRY_DELAY_MS = 5000;

  private final EpochChain epochs;
  private final ReplicaStore store;
  private final DiscardedLogFilter filter;
  private final DeferredReads reads;
  private final Deadline retryDeadline;

  /** The first intact block from each of these heights on has yet to be checked. */
  private final NavigableSet<Long> pendingHeights = new TreeSet<>();

  OwnLogCheck(
      StepClock clock,
      EpochChain epochs,
      ReplicaStore store,
      ReplicaListener listener,
      DiscardedLogFilter filter) {
    this.epochs = epochs;
    this.store = store;
    this.filter = filter;
    this.reads = new DeferredReads(listener, clock);
    this.retryDeadline = new Deadline(clock);
  }

  /**
   * Starts to check the replica's own epochs and blocks against the latest term.
   *
   * @throws DiscardedLogException if it has stored a discarded block
   * @throws DiscardedEpochException if only its epoch chain has one
   */
  void startCheck() {
    if (epochs.getMixedEpoch() >= 0) {
      throw filter.createBoundaryFailure(epochs.getMixedEpoch() - 1);
    }
    for (long number = 0; number < epochs.getLatestEpoch().getNumber(); number++) {
      Epoch next = epochs.getEpoch(number + 1);
      // Damage may have detached the discarded blocks from every span.
      if (next.getTerm().number() > epochs.getEpoch(number).getTerm().number()) {
        pendingHeights.add(next.getStartCheckpoint().height());
      }
    }
    store.getSpans().stream()
        .map(Span::endHeight)
        .filter(height -> height > 0)
        .forEach(pendingHeights::add);
    reads.discardResults();
    retryDeadline.expire();
    poll();
  }

  /** Continues the check, and throws {@link DiscardedLogException} at a discarded block. */
  void poll() {
    if (pendingHeights.isEmpty() || !retryDeadline.hasExpired()) {
      return;
    }
    boolean isReading = false;
    for (long height : List.copyOf(pendingHeights)) {
      try {
        reads.runRead(() -> readBlocks(height), height).forEach(filter::checkBlock);
        pendingHeights.remove(height);
      } catch (FastReads.SlowReadException _) {
        isReading = true;
      } catch (HistoryUnavailableException _) {
        // The archive has failed, and the height stays pending.
      }
    }
    if (!isReading) {
      reads.discardResults();
      if (!pendingHeights.isEmpty()) {
        retryDeadline.restart(RETRY_DELAY_MS);
      }
    }
  }

  /** Returns whether the last span's end, and the detached blocks above it, have been checked. */
  boolean isTipChecked() {
    return pendingHeights.ceiling(store.getCommittedHeight()) == null;
  }

  private List<CommittedBlock> readBlocks(long height) {
    return Stream.of(store.getSalvage().findNextBlock(height), findSpanBlock(height))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Also finds a span's base, which may have no commit record. */
  private @Nullable CommittedBlock findSpanBlock(long height) {
    try {
      return store.getSpans().stream().anyMatch(span -> span.endHeight() == height)
          ? store.readTip(height).lastBlock()
          : null;
    } catch (HistoryUnavailableException e) {
      e.rethrowIfOutage();
      // A damaged block may never be restored.
      return null;
    }
  }
}
