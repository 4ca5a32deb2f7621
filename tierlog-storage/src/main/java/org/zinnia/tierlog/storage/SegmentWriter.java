package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.storage.LogRecord.SafetyEntry;
import org.zinnia.tierlog.storage.LogRecord.SegmentEnd;
import org.zinnia.tierlog.storage.LogRecord.SegmentHeader;

/**
 * The group commit: a queue of records, and the segment that they are written to.
 *
 * <p>The appender calls {@link #enqueueRecord}. One thread at a time calls {@link #writeQueue},
 * {@link #sync} and {@link #close}; the checksums are computed there. A segment is synced before
 * the next one is created, so only the newest can have a torn tail.
 */
final class SegmentWriter implements AutoCloseable {
  private record QueuedRecord(LogRecord record, List<Bytes> payload, long safetyVersion) {}

  private final Disk disk;
  private final SegmentHeader header;
  private final StoreOptions options;

  private long secret;

  /** A record leaves the queue only after it can be read from its file. */
  private final ConcurrentNavigableMap<Long, QueuedRecord> queue = new ConcurrentSkipListMap<>();

  private final AtomicLong queuedBytes = new AtomicLong();
  private volatile long appendedPosition;
  private long appendedVersion;
  private long writtenVersion;

  /**
   * The open segment if it has the secret of sealed ones, as release 0.2.0 leaves it, or else -1.
   */
  private final long exposedStart;

  private long writtenPosition;
  private RecordStamp syncedStamp;
  private DiskFile watermarkFile;
  private @Nullable DiskFile segment;

  /** Continues a log that ends at the synced position of {@code end}. */
  SegmentWriter(Disk disk, SegmentHeader header, StoreOptions options, RecordStamp end) {
    this.disk = disk;
    this.header = header;
    this.options = options;
    this.watermarkFile = disk.openFile(SyncWatermark.FILE_NAME);
    this.secret = end.secret();
    this.appendedPosition = end.syncedPosition();
    this.writtenPosition = end.syncedPosition();
    this.syncedStamp = end;
    this.appendedVersion = end.safetyVersion();
    this.writtenVersion = end.safetyVersion();
    long start = Positions.getSegmentStart(end.syncedPosition());
    this.exposedStart =
        start > 0
                && start < end.syncedPosition()
                && SegmentSecrets.findSecret(disk, start).isEmpty()
            ? start
            : -1;
  }

  /** Queues a record, in a new segment if the current one is full, and returns its position. */
  long enqueueRecord(LogRecord record) {
    long position = appendedPosition;
    if (Positions.getOffset(position) >= options.segmentBytes()
        || Positions.getSegmentStart(position) == exposedStart) {
      position = Positions.getNextSegmentStart(enqueueAt(position, new SegmentEnd()));
    }
    if (Positions.getOffset(position) == 0) {
      position = enqueueAt(position, header);
    }
    appendedPosition = enqueueAt(position, record);
    return position;
  }

  long getAppendedPosition() {
    return appendedPosition;
  }

  /** Returns the version of the last safety state that has been written. */
  long getWrittenVersion() {
    return writtenVersion;
  }

  boolean isQueueFull() {
    return queuedBytes.get() > options.maxQueuedBytes();
  }

  @Nullable LogRecord findQueuedRecord(long position) {
    QueuedRecord queued = queue.get(position);
    return queued == null ? null : queued.record();
  }

  /** Writes the records queued so far, with one write for each segment. */
  void writeQueue() {
    long endPosition = appendedPosition;
    while (writtenPosition < endPosition) {
      long start = queue.firstKey();
      Map<Long, QueuedRecord> group =
          queue.headMap(Math.min(endPosition, Positions.getNextSegmentStart(start)));
      DiskFile file = openSegment(start);
      List<Bytes> parts = new ArrayList<>();
      group.forEach(
          (position, queued) -> {
            writtenVersion = queued.safetyVersion();
            parts.addAll(Frame.encode(position, createStamp(), queued.payload()));
          });
      file.write(Positions.getOffset(start), parts);
      long byteCount = Frame.countBytes(parts);
      writtenPosition = start + byteCount;
      group.clear();
      queuedBytes.addAndGet(-byteCount);
    }
  }

  /** Makes the records queued so far durable, and returns the position that follows them. */
  long sync() {
    writeQueue();
    if (segment != null && syncedStamp.syncedPosition() < writtenPosition) {
      segment.sync();
      syncedStamp = new RecordStamp(secret, writtenPosition, writtenVersion);
      SyncWatermark.writeStamp(watermarkFile, syncedStamp);
    }
    return syncedStamp.syncedPosition();
  }

  RecordStamp getSyncedStamp() {
    return syncedStamp;
  }

  /** Restores a watermark file that has been deleted or replaced. It excludes {@link #sync}. */
  void reopenWatermark() {
    if (!syncedStamp.equals(SyncWatermark.readStamp(disk))) {
      watermarkFile.close();
      watermarkFile = disk.openFile(SyncWatermark.FILE_NAME);
      SyncWatermark.writeStamp(watermarkFile, syncedStamp);
    }
  }

  @Override
  public void close() {
    try (DiskFile _ = watermarkFile) {
      if (segment != null) {
        segment.close();
      }
    }
  }

  private RecordStamp createStamp() {
    return new RecordStamp(secret, syncedStamp.syncedPosition(), writtenVersion);
  }

  /** Returns the position that follows the record. */
  private long enqueueAt(long position, LogRecord record) {
    List<Bytes> payload = RecordCodec.encodeRecord(record);
    long byteCount = Frame.getHeaderBytes(RecordStamp.BYTES) + Frame.countBytes(payload);
    if (record instanceof SafetyEntry(SafetyState state)) {
      appendedVersion = state.version();
    }
    queue.put(position, new QueuedRecord(record, payload, appendedVersion));
    queuedBytes.addAndGet(byteCount);
    return position + byteCount;
  }

  private DiskFile openSegment(long position) {
    if (segment != null && Positions.getOffset(position) == 0) {
      segment.sync();
      segment.close();
      segment = null;
    }
    if (segment == null) {
      if (position > 0 && Positions.getOffset(position) == 0) {
        secret = SegmentSecrets.createSecret(disk, position, secret);
      }
      segment = disk.openFile(Positions.getFileName(position), Disk.Access.APPEND);
      disk.syncDirectory();
    }
    return segment;
  }
}
