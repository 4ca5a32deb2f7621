package org.zinnia.tierlog.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.zinnia.tierlog.storage.FileOperations.call;
import static org.zinnia.tierlog.storage.FileOperations.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.DamagedStoreException;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * An appended file that throws {@link DamagedStoreException} once another process has deleted,
 * replaced or truncated it. The kernel reports success for writes and syncs of such a file.
 */
final class GuardedFile implements DiskFile {
  /** Learns of bytes that have been written, from index 0 of their buffer to its limit. */
  interface WriteListener {
    void onWritten(ByteBuffer bytes, long offset) throws IOException;
  }

  private final Path path;
  private final DiskFile file;
  private final @Nullable Object fileKey;

  /** Reaches the content even after the file has lost its name. */
  private final FileChannel content;

  private long writtenBytes;

  /** {@code opener} returns a file that calls its argument after each write to the kernel. */
  GuardedFile(Path path, Function<WriteListener, DiskFile> opener) {
    this.path = path;
    this.content = call("open", path, () -> FileChannel.open(path, CREATE, READ, WRITE));
    this.fileKey = FileOperations.findFileKey(path);
    TruncationCheck check = call("read", path, () -> new TruncationCheck(path, content));
    this.file = opener.apply(check::checkWrite);
  }

  @Override
  public void write(long offset, List<Bytes> parts) {
    // The write would extend a truncated file with zeros.
    checkSize(offset);
    file.write(offset, parts);
    writtenBytes = offset + Frame.countBytes(parts);
  }

  @Override
  public void truncate(long size) {
    throw new IllegalStateException("cannot truncate " + path + ", which is open for appending");
  }

  @Override
  public void sync() {
    file.sync();
    checkSize(writtenBytes);
    if (!Objects.equals(fileKey, FileOperations.findFileKey(path))) {
      throw new DamagedStoreException(
          path + " was deleted or replaced while it was open; " + restoreContent());
    }
  }

  @Override
  public void close() {
    try (file) {
      run("close", path, content::close);
    }
  }

  private void checkSize(long expectedBytes) {
    long size = call("read the size of", path, content::size);
    if (size < expectedBytes) {
      throw new DamagedStoreException(
          "%s was truncated to %d bytes while it was open, expected at least %d"
              .formatted(path, size, expectedBytes));
    }
  }

  /** Gives the content its name back, since it may be the last copy, and describes the result. */
  private String restoreContent() {
    Path draft = Path.of(path + ".draft");
    try (FileChannel copy = FileChannel.open(draft, CREATE, TRUNCATE_EXISTING, WRITE)) {
      Channels.newInputStream(content).transferTo(Channels.newOutputStream(copy));
      copy.force(false);
      if (Files.exists(path)) {
        Files.move(path, Path.of(path + ".replaced"), StandardCopyOption.ATOMIC_MOVE);
      }
      // The next opening of the store syncs the directory.
      Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
      return "restored it from its file descriptor";
    } catch (IOException e) {
      return "cannot restore it: " + e;
    }
  }
}
