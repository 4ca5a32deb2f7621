package org.zinnia.tierlog.lab.cluster;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * Records, outside the process, how long each data file was at its last sync. The store only
 * appends, so cutting the files back to those sizes after SIGKILL discards exactly the unsynced
 * writes.
 *
 * <p>A file without a record is kept whole. Each step is ordered so that a kill at any point leaves
 * no record below a size for which a sync has returned.
 */
public record SyncedSizes(Path recordDirectory, Path dataDirectory) {
  /** The record of one open data file. Both descriptors follow the file through a rename. */
  public static final class Tracker implements Closeable {
    private final RandomAccessFile dataFile;
    private final RandomAccessFile recordFile;

    /** The end of this descriptor's appends. A direct write pads the file beyond it. */
    private long appendedSize;

    private boolean hasAppended;

    private Tracker(Path dataPath, Path recordPath) throws IOException {
      dataFile = new RandomAccessFile(dataPath.toFile(), "r");
      recordFile = new RandomAccessFile(recordPath.toFile(), "rw");
      appendedSize = dataFile.length();
      if (recordFile.length() == 0) {
        writeRecord(dataFile.length());
      }
    }

    public void recordWrite(long offset, long byteCount) {
      if (offset + byteCount > appendedSize) {
        appendedSize = offset + byteCount;
        hasAppended = true;
      }
    }

    /** Runs {@code sync}, and then records the size that the file had before it. */
    public void recordSync(Runnable sync) throws IOException {
      long size = hasAppended ? appendedSize : dataFile.length();
      sync.run();
      writeRecord(size);
    }

    /** Call it after a truncation, so that what is then appended counts as unsynced. */
    public void recordTruncation(long size) throws IOException {
      appendedSize = Math.min(appendedSize, size);
      recordFile.seek(0);
      writeRecord(Math.min(size, recordFile.readLong()));
    }

    @Override
    public void close() throws IOException {
      try (recordFile) {
        dataFile.close();
      }
    }

    private void writeRecord(long size) throws IOException {
      recordFile.seek(0);
      recordFile.write(ByteBuffer.allocate(Long.BYTES).putLong(size).array());
    }
  }

  /** Tracks an existing file. Content that has no record yet counts as synced. */
  public Tracker trackFile(String name) throws IOException {
    return new Tracker(dataDirectory.resolve(name), recordDirectory.resolve(name));
  }

  /** Call it before the data file is deleted. */
  public void forgetFile(String name) throws IOException {
    Files.deleteIfExists(recordDirectory.resolve(name));
  }

  /** Runs {@code rename}, and moves the record with the file. */
  public void recordRename(String source, String target, Runnable rename) throws IOException {
    forgetFile(target);
    rename.run();
    Path sourceRecord = recordDirectory.resolve(source);
    if (Files.exists(sourceRecord)) {
      Files.move(sourceRecord, recordDirectory.resolve(target), StandardCopyOption.ATOMIC_MOVE);
    }
  }

  /** Cuts the files of a replica that has exited, and returns how many bytes were discarded. */
  public long discardUnsyncedWrites() throws IOException {
    long discardedBytes = 0;
    for (Path recordPath : FileTrees.listEntries(recordDirectory)) {
      byte[] content = Files.readAllBytes(recordPath);
      Path dataPath = dataDirectory.resolve(recordPath.getFileName());
      if (content.length == Long.BYTES && Files.exists(dataPath)) {
        discardedBytes += FileTrees.truncateFile(dataPath, ByteBuffer.wrap(content).getLong());
      }
    }
    return discardedBytes;
  }
}
