package org.zinnia.tierlog.server;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.server.monitoring.Stage;
import org.zinnia.tierlog.storage.MarkStorage;

/** Records the duration of each write of the mark. */
record TimedMarkStorage(MarkStorage storage, ReplicaTimers timers) implements MarkStorage {
  @Override
  public @Nullable Mark readMark() {
    return storage.readMark();
  }

  @Override
  public boolean isOverwritable() {
    return storage.isOverwritable();
  }

  @Override
  public void writeMark(Mark mark) {
    long startNs = System.nanoTime();
    storage.writeMark(mark);
    timers.recordSince(Stage.SYNC_MARK, startNs);
  }

  @Override
  public long drawId() {
    return storage.drawId();
  }
}
