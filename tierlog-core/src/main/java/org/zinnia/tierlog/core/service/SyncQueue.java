package org.zinnia.tierlog.core.service;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.port.SafetySync;

/**
 * Holds back actions, such as sending a signature, until the records that they need are durable.
 */
public final class SyncQueue {
  /** The batch position of a signature that names no batch. */
  public static final long NO_BATCH = -1;

  private static final long ALL_BATCHES = Long.MAX_VALUE;

  private final ReplicaStore store;
  private final ReplicaListener listener;
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private final long startPosition;
  private long syncedPosition = -1;
  private long requiredPosition = -1;
  private long requestedPosition = -1;
  private boolean isSafetySyncRequired;

  private record Waiter(long position, long batchPosition, Runnable action) {}

  public SyncQueue(ReplicaStore store, ReplicaListener listener) {
    this.store = store;
    this.listener = listener;
    this.startPosition = store.getAppendedPosition();
  }

  /**
   * Runs {@code action} once everything appended so far is durable: in a later step, or at once if
   * nothing is unsynced.
   */
  public void runAfterSync(Runnable action) {
    runAfterSafetySync(ALL_BATCHES, action);
  }

  /**
   * Like {@link #runAfterSync}, but waits only for the engine states, the uncommitted blocks and
   * the batches up to {@code batchPosition}. It may overtake actions that wait for later batches.
   */
  public void runAfterSafetySync(long batchPosition, Runnable action) {
    long position = store.getAppendedPosition();
    if (position <= syncedPosition && waiters.isEmpty()) {
      action.run();
      return;
    }
    waiters.add(new Waiter(position, batchPosition, action));
    if (batchPosition < syncedPosition && syncedPosition <= store.getLastBatchPosition()) {
      isSafetySyncRequired = true;
    } else {
      requiredPosition = position;
    }
  }

  /** Requests at most one sync of each kind for what the poll that is ending has queued. */
  public void flush() {
    if (isSafetySyncRequired) {
      isSafetySyncRequired = false;
      listener.requestSafetySync();
    }
    if (requiredPosition > requestedPosition) {
      requestedPosition = requiredPosition;
      listener.requestSync();
    }
  }

  boolean isSyncPending() {
    return requiredPosition > syncedPosition;
  }

  /** Returns whether a completed sync has had anything to write. */
  boolean hasSyncedNewRecords() {
    return syncedPosition > startPosition;
  }

  long getSyncedPosition() {
    return syncedPosition;
  }

  public void onSynced(long position) {
    syncedPosition = Math.max(syncedPosition, position);
    while (!waiters.isEmpty() && waiters.getFirst().position() <= syncedPosition) {
      waiters.removeFirst().action().run();
    }
  }

  /**
   * A batch counts only if it was durable when the sync began, because the high-water mark records
   * that position.
   */
  public void onSafetySynced(SafetySync sync) {
    onSynced(sync.logPosition());
    Predicate<Waiter> isCovered =
        waiter ->
            waiter.position() <= sync.safetyPosition()
                && waiter.batchPosition() < sync.logPosition();
    List<Waiter> covered = waiters.stream().filter(isCovered).toList();
    waiters.removeIf(isCovered);
    covered.forEach(waiter -> waiter.action().run());
  }
}
