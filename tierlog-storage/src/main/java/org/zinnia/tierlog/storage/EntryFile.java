package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.DamagedStoreException;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * An append-only array of checksummed entries of one size. Appending only buffers, and the file may
 * be longer or shorter than the array after a crash: the owner records how many entries it synced.
 *
 * <p>Any thread reads. One thread at a time appends, and one at a time writes to the disk.
 */
final class EntryFile {
  private static final int SCRUB_READ_ENTRIES = 4096;

  private final PartitionedFile file;
  private final int contentBytes;
  private final int entryBytes;
  private final List<Bytes> buffer = new ArrayList<>();
  private long writtenCount;
  private long syncedCount;

  /** Continues after {@code entryCount} entries that were synced. */
  EntryFile(DamageReporter reporter, String name, int contentBytes, long entryCount) {
    this.file = new PartitionedFile(reporter, name);
    this.contentBytes = contentBytes;
    this.entryBytes = contentBytes + Checksums.BYTES;
    this.writtenCount = entryCount;
    this.syncedCount = entryCount;
  }

  synchronized long getEntryCount() {
    return writtenCount + buffer.size();
  }

  /** Returns the index of the new entry. */
  synchronized long appendEntry(Encodable content) {
    long index = getEntryCount();
    buffer.add(encodeEntry(index, content));
    return index;
  }

  Decoder readEntry(long index) {
    Decoder content = index < getFirstIndex() ? null : findEntry(index);
    if (content == null) {
      throw file.reportDamage(index * entryBytes, entryBytes);
    }
    return content;
  }

  /** Returns null if the entry is damaged. */
  @Nullable Decoder findEntry(long index) {
    Bytes entry = findBufferedEntry(index);
    if (entry == null) {
      entry = file.read(index * entryBytes, entryBytes);
    }
    return Checksums.verifyChecksum(index, entry, contentBytes);
  }

  /** Overwrites an entry in the file. The caller is the thread that appends and writes. */
  void replaceEntry(long index, Encodable content) {
    writeBuffer(0);
    file.write(index * entryBytes, List.of(encodeEntry(index, content)));
  }

  private Bytes encodeEntry(long index, Encodable content) {
    return Checksums.appendChecksum(index, new Encoder(entryBytes).write(content));
  }

  /** Returns a check of the entries that have been written so far. */
  Scrub.Part createScrubPart() {
    long endOffset = getWrittenBytes();
    return new Scrub.Part(
        endOffset,
        offset -> {
          if (offset < file.getFirstOffset()) {
            return file.getFirstOffset();
          }
          int length = (int) Math.min((long) SCRUB_READ_ENTRIES * entryBytes, endOffset - offset);
          Bytes entries = file.read(offset, length);
          for (int start = 0; start < length; start += entryBytes) {
            if (start + entryBytes > entries.getLength()
                || Checksums.verifyChecksum(
                        (offset + start) / entryBytes,
                        entries.slice(start, entryBytes),
                        contentBytes)
                    == null) {
              throw file.reportDamage(offset + start, entryBytes);
            }
          }
          return offset + length;
        });
  }

  String getName() {
    return file.getName();
  }

  PartitionedFile getStorage() {
    return file;
  }

  long getFirstIndex() {
    return file.getFirstOffset() / entryBytes;
  }

  /** Returns whether an entry is so old that its part may be archived. */
  boolean mayBeArchived(long index) {
    return (getEntryCount() - index) * entryBytes > file.getPartBytes();
  }

  /**
   * Gives up the entries below {@code index}. A shorter array continues there. No write may be in
   * progress.
   */
  synchronized void pruneBelow(long index) {
    file.pruneBelow(index * entryBytes);
    if (index >= getEntryCount()) {
      buffer.clear();
      writtenCount = index;
      syncedCount = index;
    }
  }

  /** Returns whether the written entries from {@code firstIndex} on pass the scrub. */
  boolean isIntactFrom(long firstIndex) {
    Scrub.Part part = createScrubPart();
    try {
      for (long offset = firstIndex * entryBytes; offset < part.endPosition(); ) {
        offset = part.checker().checkItem(offset);
      }
      return true;
    } catch (DamagedStoreException _) {
      return false;
    }
  }

  /** Returns whether the file is long enough for the entries that should be in it. */
  boolean isComplete() {
    return file.isComplete(getWrittenBytes());
  }

  void checkSize() {
    file.checkSize(getWrittenBytes());
  }

  /** Removes what a crash left after the last written entry. */
  void truncateFile() {
    file.truncate(getWrittenBytes());
  }

  /** Writes the buffer if it holds more than {@code thresholdBytes}. */
  void writeBuffer(int thresholdBytes) {
    List<Bytes> entries;
    synchronized (this) {
      if ((long) buffer.size() * entryBytes <= thresholdBytes) {
        return;
      }
      entries = List.copyOf(buffer);
    }
    checkSize();
    file.write(getWrittenBytes(), entries);
    synchronized (this) {
      buffer.subList(0, entries.size()).clear();
      writtenCount += entries.size();
    }
  }

  void sync() {
    writeBuffer(0);
    file.sync();
    synchronized (this) {
      syncedCount = writtenCount;
    }
  }

  synchronized boolean hasUnsyncedEntries() {
    return syncedCount < getEntryCount();
  }

  private synchronized long getWrittenBytes() {
    return writtenCount * entryBytes;
  }

  private synchronized @Nullable Bytes findBufferedEntry(long index) {
    Objects.checkIndex(index, getEntryCount());
    return index < writtenCount ? null : buffer.get((int) (index - writtenCount));
  }
}
