package org.zinnia.tierlog.execution;

import org.jspecify.annotations.Nullable;

/** A variable that has a reference to its snapshot's rows. Confined to one thread. */
final class SnapshotHolder {
  private @Nullable ExecutionSnapshot snapshot;

  @Nullable ExecutionSnapshot getSnapshot() {
    return snapshot;
  }

  void replaceSnapshot(@Nullable ExecutionSnapshot next) {
    if (next != null) {
      next.retain();
    }
    if (snapshot != null) {
      snapshot.release();
    }
    snapshot = next;
  }
}
