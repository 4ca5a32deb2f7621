package org.zinnia.tierlog.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.zinnia.tierlog.storage.FileOperations.call;
import static org.zinnia.tierlog.storage.FileOperations.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * Writes through the page cache. It gathers the parts of a write in a native buffer, so that small
 * records share a system call.
 */
final class BufferedFile implements DiskFile {
  private static final ThreadLocal<ByteBuffer> BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(FileDisk.MAX_TRANSFER_BYTES));

  private final Path path;
  private final FileChannel channel;
  private final GuardedFile.WriteListener listener;

  BufferedFile(Path path, GuardedFile.WriteListener listener) {
    this.listener = listener;
    this.path = path;
    this.channel = call("open", path, () -> FileChannel.open(path, CREATE, WRITE));
  }

  @Override
  public void write(long offset, List<Bytes> parts) {
    run("write", path, () -> writeParts(offset, parts));
  }

  @Override
  public void truncate(long size) {
    run("truncate", path, () -> channel.truncate(size));
  }

  @Override
  public void sync() {
    run("sync", path, () -> channel.force(false));
  }

  @Override
  public void close() {
    run("close", path, channel::close);
  }

  private void writeParts(long offset, List<Bytes> parts) throws IOException {
    ByteBuffer buffer = BUFFER.get().clear();
    long nextOffset = offset;
    for (Bytes part : parts) {
      for (int start = 0; start < part.getLength(); ) {
        int length = Math.min(part.getLength() - start, buffer.remaining());
        buffer.put(part.slice(start, length).asByteBuffer());
        start += length;
        if (!buffer.hasRemaining()) {
          nextOffset += drainBuffer(buffer, nextOffset);
        }
      }
    }
    drainBuffer(buffer, nextOffset);
  }

  private int drainBuffer(ByteBuffer buffer, long offset) throws IOException {
    int byteCount = buffer.flip().limit();
    while (buffer.hasRemaining()) {
      channel.write(buffer, offset + buffer.position());
    }
    listener.onWritten(buffer, offset);
    buffer.clear();
    return byteCount;
  }
}
