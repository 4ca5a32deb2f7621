package org.zinnia.tierlog.execution;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.ExecutionStore;
import org.zinnia.tierlog.core.port.SnapshotDraft;

/**
 * Stores one snapshot at a time, and writes a large one's chunks while execution goes on. The
 * execution thread makes every call, and calls {@link #finishWrite} before it changes the span's
 * snapshot in any other way.
 */
final class SnapshotWriter {
  /** A smaller state is written in about the time that the syncs before it take. */
  private static final long MIN_BACKGROUND_BYTES = 4 << 20;

  private record Write(SnapshotDraft draft, BackgroundRunner.Completion completion) {}

  private final ExecutionStore store;
  private BackgroundRunner runner = BackgroundRunner.DIRECT;
  private @Nullable Write write;

  SnapshotWriter(ExecutionStore store) {
    this.store = store;
  }

  void setRunner(BackgroundRunner runner) {
    this.runner = runner;
  }

  void startWrite(ExecutionSnapshot snapshot) {
    finishWrite();
    SnapshotDraft draft = store.prepareSnapshot(snapshot.getHeight(), snapshot::toChunks);
    boolean isLarge = snapshot.application().getEncodedBytes() >= MIN_BACKGROUND_BYTES;
    snapshot.retain();
    Runnable task =
        () -> {
          try {
            draft.writeChunks();
          } finally {
            snapshot.release();
          }
        };
    write = new Write(draft, (isLarge ? runner : BackgroundRunner.DIRECT).startTask(task));
    pollWrite();
  }

  /** Publishes a snapshot whose chunks are durable, or throws the failure of its write. */
  void pollWrite() {
    publishDraft(/* waits= */ false);
  }

  /** Like {@link #pollWrite}, but waits for the chunks. */
  void finishWrite() {
    publishDraft(/* waits= */ true);
  }

  boolean isWriting() {
    return write != null;
  }

  private void publishDraft(boolean waits) {
    Write current = write;
    // A failure is thrown only once.
    write = null;
    if (current != null && current.completion.pollTask(waits)) {
      current.draft.publish();
    } else {
      write = current;
    }
  }
}
