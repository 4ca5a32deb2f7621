package org.zinnia.tierlog.storage;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.zinnia.tierlog.storage.FileOperations.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * A segment whose appends bypass the page cache. While it is open, and after a crash, the file ends
 * with the zeros that fill its last block. Any other change goes through the page cache.
 */
final class DirectFile implements DiskFile {
  private final Disk disk;
  private final Path path;
  private final AppendRing ring;
  private final BufferedFile buffered;

  /** Null until the first append, and if the file system refuses direct I/O. */
  private @Nullable FileChannel channel;

  private boolean hasAppended;
  private long size;

  DirectFile(Disk disk, Path path, AppendRing ring) {
    this.disk = disk;
    this.path = path;
    this.ring = ring;
    this.buffered = new BufferedFile(path);
    this.size = disk.getSize(getName());
  }

  @Override
  public void write(long offset, List<Bytes> parts) {
    if (offset == size && !hasAppended) {
      hasAppended = true;
      startAppending();
    }
    if (channel == null) {
      buffered.write(offset, parts);
      return;
    }
    Checks.checkRange("offset of an append to " + path, offset, size, size);
    run("write", path, () -> ring.appendParts(parts, this::writeBlocks));
    size += Frame.countBytes(parts);
  }

  @Override
  public void truncate(long newSize) {
    Checks.checkState(channel == null, "cannot truncate %s after an append", path);
    ring.clear();
    buffered.truncate(newSize);
    size = Math.min(size, newSize);
  }

  /** A direct write is not durable by itself: the disk's cache and the file's size need a sync. */
  @Override
  public void sync() {
    buffered.sync();
  }

  @Override
  public void close() {
    FileChannel direct = channel;
    channel = null;
    try (buffered) {
      if (direct != null) {
        run("close", path, direct::close);
        buffered.truncate(size);
      }
    }
  }

  private void startAppending() {
    try {
      if (AppendRing.BLOCK_BYTES % Files.getFileStore(path).getBlockSize() != 0) {
        return;
      }
      channel = FileChannel.open(path, WRITE, findDirectOption());
    } catch (IOException | ReflectiveOperationException | UnsupportedOperationException _) {
      // The buffered write that follows reports any failure that is not about direct I/O.
      return;
    }
    long blockOffset = AppendRing.alignDown(size);
    ring.startFile(getName(), size, disk.read(getName(), blockOffset, (int) (size - blockOffset)));
  }

  /** The option is exported by jdk.unsupported, but javac warns of any reference to it. */
  private static OpenOption findDirectOption() throws ReflectiveOperationException {
    return (OpenOption)
        Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
  }

  private void writeBlocks(ByteBuffer blocks, long offset) throws IOException {
    while (blocks.hasRemaining()) {
      Objects.requireNonNull(channel).write(blocks, offset + blocks.position());
    }
  }

  private String getName() {
    return path.getFileName().toString();
  }
}
