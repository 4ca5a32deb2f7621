package org.zinnia.tierlog.storage;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.ChunkSink;
import org.zinnia.tierlog.core.port.ExecutionStore;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.ChunkList;

/**
 * The downloaded states that are too large for a log record, which is written and read whole. Such
 * a record has only the state's first chunk and an empty one, and a file has all chunks.
 */
final class LargeStates {
  private static final int MAX_RECORD_BYTES = 16 << 20;
  private static final String NAME_PREFIX = "state-";
  private static final Pattern FILE_NAME =
      Pattern.compile(NAME_PREFIX + "([0-9]{1,18})(\\.draft)?");

  private final Disk disk;
  private final SnapshotStore snapshots;

  /** The heights that may have a file or a draft. */
  private final Set<Long> heights = ConcurrentHashMap.newKeySet();

  LargeStates(Disk disk, SnapshotStore snapshots) {
    this.disk = disk;
    this.snapshots = snapshots;
    disk.listFiles().stream()
        .map(FILE_NAME::matcher)
        .filter(Matcher::matches)
        .forEach(matcher -> heights.add(Long.valueOf(matcher.group(1))));
  }

  private ChunkFile getFile(long height) {
    return new ChunkFile(disk, NAME_PREFIX + height);
  }

  /** See {@link ExecutionStore#openStateDownload}. */
  ChunkSink openDownload(long height, long byteCount) {
    if (byteCount <= MAX_RECORD_BYTES) {
      return ChunkSink.createInMemory();
    }
    deleteUnusedFiles(Long.MAX_VALUE);
    heights.add(height);
    return getFile(height).openDraft();
  }

  /** Returns what the log records of {@code snapshot}, once the rest of it is durable. */
  CertifiedSnapshot prepareRecord(CertifiedSnapshot snapshot) {
    List<Bytes> chunks = snapshot.chunks();
    if (ChunkList.streamByteCounts(chunks).asLongStream().sum() <= MAX_RECORD_BYTES) {
      return snapshot;
    }
    ChunkFile file = getFile(snapshot.block().getHeight());
    List<Bytes> stored = file.openChunks();
    // The first chunk has the digest of the others.
    if (stored.isEmpty() || !stored.getFirst().equals(chunks.getFirst())) {
      heights.add(snapshot.block().getHeight());
      file.writeDraft(chunks);
      file.publishDraft();
    }
    return new CertifiedSnapshot(
        snapshot.block(),
        snapshot.boundaries(),
        snapshot.logAccumulator(),
        snapshot.outcomeAccumulator(),
        snapshot.nextSequences(),
        List.of(chunks.getFirst(), Bytes.EMPTY));
  }

  /**
   * Returns the state whose record has {@code recordedChunks}. After damage to its file, only the
   * first chunk is available until the span below has been executed up to {@code height}.
   */
  List<Bytes> readState(long height, List<Bytes> recordedChunks) {
    if (recordedChunks.size() != 2 || !recordedChunks.getLast().isEmpty()) {
      return recordedChunks;
    }
    List<Bytes> chunks = getFile(height).openChunks();
    if (chunks.isEmpty() && snapshots.getSnapshotHeight(height - 1) == height) {
      chunks = snapshots.readSnapshot(height - 1);
    }
    return !chunks.isEmpty()
        ? chunks
        : ChunkList.prependChunk(
            recordedChunks.getFirst(),
            new ChunkList(
                IntStream.of(0),
                _ -> {
                  throw new HistoryUnavailableException("the state at height " + height);
                }));
  }

  /** Deletes the files and drafts up to {@code maxHeight} that no span starts from. */
  void deleteUnusedFiles(long maxHeight) {
    for (long height : List.copyOf(heights)) {
      if (height <= maxHeight
          && snapshots.index().getSpans().stream()
              .noneMatch(span -> span.getBase().height() == height)) {
        heights.remove(height);
        getFile(height).deleteDraft();
        getFile(height).deleteDurably();
      }
    }
  }
}
