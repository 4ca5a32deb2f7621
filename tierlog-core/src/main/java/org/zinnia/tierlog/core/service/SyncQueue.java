package org.zinnia.tierlog.core.service;

import java.util.ArrayDeque;
import java.util.Deque;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.core.port.ReplicaStore;

/**
 * Holds back actions, such as sending a signature, until everything appended before them is
 * durable.
 */
public final class SyncQueue {
  private final ReplicaStore store;
  private final ReplicaListener listener;
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private final long startPosition;
  private long syncedPosition = -1;
  private long requestedPosition = -1;

  private record Waiter(long position, Runnable action) {}

  public SyncQueue(ReplicaStore store, ReplicaListener listener) {
    this.store = store;
    this.listener = listener;
    this.startPosition = store.getAppendedPosition();
  }

  /** Runs {@code action} in a later step, or at once if nothing is unsynced. */
  public void runAfterSync(Runnable action) {
    long position = store.getAppendedPosition();
    if (position <= syncedPosition && waiters.isEmpty()) {
      action.run();
    } else {
      waiters.add(new Waiter(position, action));
    }
  }

  /** Requests one sync for everything that the poll that is ending has queued. */
  public void flush() {
    if (!waiters.isEmpty() && waiters.getLast().position() > requestedPosition) {
      requestedPosition = waiters.getLast().position();
      listener.requestSync();
    }
  }

  boolean isSyncPending() {
    return !waiters.isEmpty();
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
}
