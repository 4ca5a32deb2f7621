package org.zinnia.tierlog.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * A directory of the real file system, accessed through the page cache (see journal/storage.md).
 *
 * <p>Each read opens its own channel. The number of descriptors therefore does not grow with the
 * log, and interrupting a reader, which closes its channel, cannot affect another thread.
 */
public final class FileDisk implements Disk {
  private static final String LOCK_FILE = "lock";

  /** Bounds native memory: the JDK keeps a buffer per thread as large as its largest transfer. */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  /**
   * POSIX releases a process's lock when it closes any descriptor of the file: never open a second.
   */
  private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

  private final Path directory;

  /** Does not touch the file system. */
  public FileDisk(Path directory) {
    this.directory = directory.toAbsolutePath();
  }

  @Override
  public Lock acquireLock() {
    run("create", directory, () -> createDirectory(directory));
    Path realPath = call("resolve", directory, () -> directory.toRealPath());
    if (!LOCKED_DIRECTORIES.add(realPath)) {
      throw createFailure("lock", directory, new IOException("already locked by this process"));
    }
    try {
      FileChannel channel = call("lock", directory, this::openLockedChannel);
      return () -> {
        if (channel.isOpen()) {
          run("unlock", directory, channel::close);
          LOCKED_DIRECTORIES.remove(realPath);
        }
      };
    } catch (RuntimeException e) {
      LOCKED_DIRECTORIES.remove(realPath);
      throw e;
    }
  }

  @Override
  public List<String> listFiles() {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .map(path -> path.getFileName().toString())
          .filter(name -> !name.equals(LOCK_FILE))
          .sorted()
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (IOException e) {
      throw createFailure("list", directory, e);
    }
  }

  @Override
  public boolean hasFile(String name) {
    return findSize(name) >= 0;
  }

  @Override
  public long getSize(String name) {
    return Math.max(0, findSize(name));
  }

  @Override
  public Bytes read(String name, long offset, int length) {
    Path path = directory.resolve(name);
    try (FileChannel channel = FileChannel.open(path, READ)) {
      byte[] array = new byte[length];
      int readCount = 0;
      while (readCount < length) {
        ByteBuffer range =
            ByteBuffer.wrap(array, readCount, Math.min(length - readCount, MAX_TRANSFER_BYTES));
        if (channel.read(range, offset + readCount) < 0) {
          break;
        }
        readCount = range.position();
      }
      return Bytes.wrap(array, 0, readCount);
    } catch (NoSuchFileException _) {
      return Bytes.EMPTY;
    } catch (IOException e) {
      throw createFailure("read", path, e);
    }
  }

  @Override
  public DiskFile openFile(String name) {
    Path path = directory.resolve(name);
    return new ChannelFile(path, call("open", path, () -> FileChannel.open(path, CREATE, WRITE)));
  }

  @Override
  public void renameFile(String source, String target) {
    Path path = directory.resolve(source);
    run(
        "rename",
        path,
        () -> Files.move(path, directory.resolve(target), StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void deleteFile(String name) {
    Path path = directory.resolve(name);
    run("delete", path, () -> Files.deleteIfExists(path));
  }

  @Override
  public void syncDirectory() {
    run("sync", directory, () -> forceDirectory(directory));
  }

  @Override
  public long drawSecret() {
    return new SecureRandom().nextLong();
  }

  @Override
  public String toString() {
    return directory.toString();
  }

  /**
   * Returns -1 for a missing file. Unlike {@link Files#exists}, it does not hide other failures.
   */
  private long findSize(String name) {
    Path path = directory.resolve(name);
    try {
      return Files.size(path);
    } catch (NoSuchFileException _) {
      return -1;
    } catch (IOException e) {
      throw createFailure("read the size of", path, e);
    }
  }

  private FileChannel openLockedChannel() throws IOException {
    FileChannel channel = FileChannel.open(directory.resolve(LOCK_FILE), CREATE, WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new IOException("already locked by another process");
    }
    return channel;
  }

  private static void createDirectory(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      Path parent = Objects.requireNonNull(path.getParent());
      createDirectory(parent);
      Files.createDirectories(path);
      forceDirectory(parent);
    }
  }

  private static void forceDirectory(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }

  private static void run(String verb, Path path, IoAction action) {
    try {
      action.run();
    } catch (IOException e) {
      throw createFailure(verb, path, e);
    }
  }

  private static <T> T call(String verb, Path path, IoCall<T> call) {
    try {
      return call.call();
    } catch (IOException e) {
      throw createFailure(verb, path, e);
    }
  }

  private static UncheckedIOException createFailure(String verb, Path path, IOException cause) {
    return new UncheckedIOException("cannot " + verb + " " + path + ": " + cause, cause);
  }

  private interface IoAction {
    void run() throws IOException;
  }

  private interface IoCall<T> {
    T call() throws IOException;
  }

  /** Gathers the parts of a write in a native buffer, so that small records share a system call. */
  private static final class ChannelFile implements DiskFile {
    private static final ThreadLocal<ByteBuffer> BUFFER =
        ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(MAX_TRANSFER_BYTES));

    private final Path path;
    private final FileChannel channel;

    ChannelFile(Path path, FileChannel channel) {
      this.path = path;
      this.channel = channel;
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
      buffer.clear();
      return byteCount;
    }
  }
}
