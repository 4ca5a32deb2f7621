package org.zinnia.tierlog.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.zinnia.tierlog.storage.FileOperations.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** A file whose appends bypass the page cache. It owns its disk's ring until it is closed. */
final class DirectFile implements DiskFile {
  private final Path path;
  private final AppendRing ring;
  private final FileChannel channel;
  private final GuardedFile.WriteListener listener;
  private long size;

  private DirectFile(
      Path path,
      AppendRing ring,
      FileChannel channel,
      long size,
      GuardedFile.WriteListener listener) {
    this.listener = listener;
    this.path = path;
    this.ring = ring;
    this.channel = channel;
    this.size = size;
  }

  /** Returns a buffered file if the file system refuses direct I/O. */
  static DiskFile open(Disk disk, Path path, AppendRing ring, GuardedFile.WriteListener listener) {
    String name = path.getFileName().toString();
    long size = disk.getSize(name);
    long blockOffset = AppendRing.alignDown(size);
    Bytes lastBlock = disk.read(name, blockOffset, (int) (size - blockOffset));
    FileChannel channel = openChannel(path);
    if (channel == null) {
      return new BufferedFile(path, listener);
    }
    ring.startFile(name, size, lastBlock);
    return new DirectFile(path, ring, channel, size, listener);
  }

  @Override
  public void write(long offset, List<Bytes> parts) {
    Checks.checkRange("offset of an append to " + path, offset, size, size);
    run("write", path, () -> ring.appendParts(parts, this::writeBlocks));
    size += Frame.countBytes(parts);
  }

  @Override
  public void truncate(long newSize) {
    throw new IllegalStateException("cannot truncate " + path + ", which is open for appending");
  }

  /** A direct write is not durable by itself: the disk's cache and the file's size need a sync. */
  @Override
  public void sync() {
    run("sync", path, () -> channel.force(false));
  }

  /** Removes the zeros that fill the last block. */
  @Override
  public void close() {
    run(
        "close",
        path,
        () -> {
          try (channel) {
            if (channel.isOpen()) {
              channel.truncate(size);
            }
          }
        });
  }

  private static @Nullable FileChannel openChannel(Path path) {
    try {
      return AppendRing.BLOCK_BYTES % Files.getFileStore(path.getParent()).getBlockSize() == 0
          ? FileChannel.open(path, CREATE, WRITE, findDirectOption())
          : null;
    } catch (IOException | ReflectiveOperationException | UnsupportedOperationException _) {
      // The buffered file reports any failure that is not about direct I/O.
      return null;
    }
  }

  /** The option is exported by jdk.unsupported, but javac warns of any reference to it. */
  private static OpenOption findDirectOption() throws ReflectiveOperationException {
    return (OpenOption)
        Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
  }

  private void writeBlocks(ByteBuffer blocks, long offset) throws IOException {
    while (blocks.hasRemaining()) {
      channel.write(blocks, offset + blocks.position());
    }
    listener.onWritten(blocks, offset);
  }
}
