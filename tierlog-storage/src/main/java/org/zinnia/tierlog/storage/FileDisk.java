package org.zinnia.tierlog.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.zinnia.tierlog.storage.FileOperations.call;
import static org.zinnia.tierlog.storage.FileOperations.createFailure;
import static org.zinnia.tierlog.storage.FileOperations.run;

import java.io.IOException;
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
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * A directory of the real file system. Appends to segments bypass the page cache, and everything
 * else uses it.
 *
 * <p>Each read opens its own channel. The number of descriptors therefore does not grow with the
 * log, and interrupting a reader, which closes its channel, cannot affect another thread.
 */
public final class FileDisk implements Disk {
  static final String LOCK_FILE = "lock";
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** Bounds native memory: the JDK keeps a buffer per thread as large as its largest transfer. */
  static final int MAX_TRANSFER_BYTES = 256 << 10;

  /**
   * Sends appends through the page cache too. Off, because that costs more CPU time and sync
   * latency (journal/direct-writes.md). Turn it on where the disk reads slowly and memory is
   * plentiful: peers and clients that are seconds to minutes behind are then served from the page
   * cache.
   */
  private static final boolean IS_BUFFERED = Boolean.getBoolean("tierlog.storage.bufferedWrites");

  /**
   * Execution reads a batch seconds after its arrival if there is a backlog. With a heap of 4 GiB
   * the ring holds three seconds at 400,000 instructions a second. A small heap means that memory
   * is scarce.
   */
  private static final long RING_BYTES =
      Math.min(512 << 20, HEAP_BYTES / (HEAP_BYTES < 2L << 30 ? 16 : 8));

  /**
   * POSIX releases a process's lock when it closes any descriptor of the file: never open a second.
   */
  private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

  private final Path directory;
  private final AppendRing ring;

  /** Does not touch the file system. */
  public FileDisk(Path directory) {
    this(directory, RING_BYTES);
  }

  FileDisk(Path directory, long ringBytes) {
    this.directory = directory.toAbsolutePath();
    this.ring = new AppendRing(ringBytes);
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
      Path lockFile = directory.resolve(LOCK_FILE);
      Object fileKey = FileOperations.findFileKey(lockFile);
      return new Lock() {
        @Override
        public boolean isHeld() {
          return Objects.equals(fileKey, FileOperations.findFileKey(lockFile));
        }

        @Override
        public void close() {
          if (channel.isOpen()) {
            ring.clear();
            run("unlock", directory, channel::close);
            LOCKED_DIRECTORIES.remove(realPath);
          }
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
    long size = Math.max(0, findSize(name));
    // Otherwise reads would hide that another process has changed the file.
    ring.forgetIfTruncated(name, size);
    return size;
  }

  @Override
  public Bytes read(String name, long offset, int length) {
    return read(name, offset, length, byte[]::new);
  }

  @Override
  public Bytes read(String name, long offset, int length, IntFunction<byte[]> allocator) {
    Bytes recent = ring.findRange(name, offset, length, allocator);
    return recent == null ? readFile(name, offset, length) : recent;
  }

  private Bytes readFile(String name, long offset, int length) {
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
  public DiskFile openFile(String name, Access access) {
    Path path = directory.resolve(name);
    if (access == Access.RANDOM) {
      return new BufferedFile(path, (_, _) -> {});
    }
    return new GuardedFile(
        path,
        listener ->
            IS_BUFFERED
                ? new BufferedFile(path, listener)
                : DirectFile.open(this, path, ring, listener));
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
}
