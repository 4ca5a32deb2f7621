package org.zinnia.tierlog.storage;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Writes index checkpoints. One takes several syncs, and votes wait for the thread that makes them,
 * so each group commit performs a single step. One thread at a time calls it.
 */
final class Checkpointer {
  private final ChunkFile file;
  private final LogIndex index;
  private final IndexHistory history;
  private final Queue<Runnable> steps = new ArrayDeque<>();

  Checkpointer(Disk disk, LogIndex index, long position) {
    this.history = new IndexHistory(disk, position);
    this.file = IndexCheckpoint.getFile(disk);
    this.index = index;
  }

  boolean isIdle() {
    return steps.isEmpty();
  }

  /** Abandons any checkpoint in progress. The log must be synced before the first step runs. */
  void startCheckpoint(IndexCheckpoint checkpoint) {
    steps.clear();
    index.getFiles().stream()
        .filter(EntryFile::hasUnsyncedEntries)
        .forEach(indexFile -> steps.add(indexFile::sync));
    // The files of a span are created while the store is open.
    steps.add(file.disk()::syncDirectory);
    if (history.isCheckpointDue(checkpoint.position())) {
      steps.add(() -> history.writeCheckpoint(checkpoint));
    }
    steps.add(() -> file.writeDraft(checkpoint.encodeChunks()));
    steps.add(file::publishDraft);
  }

  void runNextStep() {
    if (!steps.isEmpty()) {
      steps.remove().run();
    }
  }

  void runRemainingSteps() {
    while (!isIdle()) {
      runNextStep();
    }
  }
}
