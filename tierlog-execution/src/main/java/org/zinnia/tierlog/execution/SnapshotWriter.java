package org.zinnia.tierlog.execution;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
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

  private record Write(
      ExecutionSnapshot snapshot, SnapshotDraft draft, CompletableFuture<Void> completion) {}

  private final ExecutionStore store;
  private Executor executor = Runnable::run;
  private @Nullable Write write;

  SnapshotWriter(ExecutionStore store) {
    this.store = store;
  }

  void setExecutor(Executor executor) {
    this.executor = executor;
  }

  void startWrite(ExecutionSnapshot snapshot) {
    finishWrite();
    SnapshotDraft draft = store.prepareSnapshot(snapshot.getHeight(), snapshot::toChunks);
    snapshot.retain();
    boolean isLarge = snapshot.application().getEncodedBytes() >= MIN_BACKGROUND_BYTES;
    write =
        new Write(
            snapshot,
            draft,
            CompletableFuture.runAsync(draft::writeChunks, isLarge ? executor : Runnable::run));
    pollWrite();
  }

  /** Publishes a snapshot whose chunks are durable. */
  void pollWrite() {
    if (write != null && write.completion.isDone()) {
      finishWrite();
    }
  }

  boolean isWriting() {
    return write != null;
  }

  /** Waits for the current write, and publishes its snapshot or throws its failure. */
  void finishWrite() {
    Write current = write;
    if (current == null) {
      return;
    }
    write = null;
    try {
      current.completion.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    } finally {
      current.snapshot.release();
    }
    current.draft.publish();
  }
}
