package org.zinnia.tierlog.core.port;

/** The remaining steps of {@link ExecutionStore#prepareSnapshot}, in order. */
public interface SnapshotDraft {
  /** Makes the chunks durable. Any thread may call it, while execution goes on. */
  void writeChunks();

  /** Atomically replaces the span's snapshot. The execution thread calls it. */
  void publish();
}
