package org.zinnia.tierlog.server.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.SmallFiles;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.storage.MarkStorage;

/**
 * A replica's high-water mark, as a file beside its key directory. Where that is read-only the file
 * is beside the data directory, or else inside it. It records its own inode and creation time, so a
 * copy of it is invalid. Each sync replaces it by a new file, so earlier content that is written
 * back over it is invalid too. See docs/recovery.md.
 */
public final class MarkFile implements MarkStorage, AutoCloseable {
  /** A vote does not wait for this file's sync, which may be on a slow disk. */
  private static final int SYNC_INTERVAL_MS = 1000;

  private final Path path;

  /** The latest mark in any of the possible locations, when this object was created. */
  private final @Nullable Content found;

  private final boolean isOverwritable;
  private final ScheduledExecutorService syncThread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("mark-sync").daemon().factory());

  /**
   * The current file, and during a sync its successor. It is the lock of {@link #latestMark} too.
   */
  private final List<OpenFile> openFiles = new ArrayList<>();

  private @Nullable Mark latestMark;
  private @Nullable Future<?> periodicSync;

  /**
   * What a copy of a file does not keep. An inode number alone is often reused.
   *
   * @param creationTimeNs 0 if the file system records none
   */
  private record Identity(long inode, long creationTimeNs) {
    static Identity read(Path file) throws IOException {
      return new Identity(
          (long) Files.getAttribute(file, "unix:ino"),
          ((FileTime) Files.getAttribute(file, "creationTime")).to(TimeUnit.NANOSECONDS));
    }

    boolean matches(Identity current) {
      return inode == current.inode
          && (creationTimeNs == 0 || creationTimeNs == current.creationTimeNs);
    }
  }

  /**
   * The file's bytes. They fit one sector, so a power cut does not tear them.
   *
   * @param generation grows with each start, and so outranks a mark in a read-only location
   */
  private record Content(long generation, Identity identity, Mark mark) {
    static final int BYTES = 5 * Long.BYTES;

    static Content read(Path file) throws IOException {
      Identity current = Identity.read(file);
      if (Files.size(file) != BYTES) {
        return new Content(0, current, Mark.INVALID);
      }
      ByteBuffer in = ByteBuffer.wrap(Files.readAllBytes(file));
      long generation = in.getLong();
      boolean isOriginal = new Identity(in.getLong(), in.getLong()).matches(current);
      return new Content(
          generation, current, isOriginal ? new Mark(in.getLong(), in.getLong()) : Mark.INVALID);
    }

    ByteBuffer encode() {
      return ByteBuffer.allocate(BYTES)
          .putLong(generation)
          .putLong(identity.inode())
          .putLong(identity.creationTimeNs())
          .putLong(mark.id())
          .putLong(mark.safetyVersion())
          .flip();
    }
  }

  private record OpenFile(FileChannel channel, Identity identity) {}

  /** Reads the mark of a replica that has locked its data directory. */
  public MarkFile(ReplicaConfig config, Hash clusterId) throws IOException {
    this(config, clusterId, Files::isWritable);
  }

  MarkFile(ReplicaConfig config, Hash clusterId, Predicate<Path> isWritable) throws IOException {
    String name = "mark-" + config.member() + "-" + clusterId.toHex();
    Path keys = config.keyDirectory().toAbsolutePath().normalize();
    Path data = config.dataDirectory().toAbsolutePath().normalize();
    if (canWriteBeside(keys, isWritable)) {
      path = keys.resolveSibling(name);
    } else {
      path = canWriteBeside(data, isWritable) ? data.resolveSibling(name) : data.resolve(name);
    }
    Content latest = null;
    Path latestPath = null;
    for (Path file :
        List.of(keys.resolveSibling(name), data.resolveSibling(name), data.resolve(name))) {
      // Files.exists would report a mark that cannot be read as missing.
      Content content = Files.notExists(file) ? null : Content.read(file);
      if (content != null && (latest == null || content.generation() > latest.generation())) {
        latest = content;
        latestPath = file;
      }
    }
    found = latest;
    isOverwritable = path.equals(latestPath);
  }

  public Path getPath() {
    return path;
  }

  @Override
  public @Nullable Mark readMark() {
    return found == null ? null : found.mark();
  }

  @Override
  public boolean isOverwritable() {
    return isOverwritable;
  }

  @Override
  public void writeMark(Mark mark) {
    try {
      synchronized (openFiles) {
        latestMark = mark;
        for (OpenFile file : openFiles) {
          writeContent(file, mark);
        }
      }
      if (periodicSync == null) {
        sync();
        periodicSync =
            syncThread.scheduleWithFixedDelay(
                this::sync, SYNC_INTERVAL_MS, SYNC_INTERVAL_MS, TimeUnit.MILLISECONDS);
      } else if (periodicSync.state() == Future.State.FAILED) {
        throw new IOException(periodicSync.exceptionNow());
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + path + ": " + e, e);
    }
  }

  @Override
  public synchronized void sync() {
    Path draft = path.resolveSibling(path.getFileName() + ".draft");
    try {
      OpenFile successor = createFile(draft);
      synchronized (openFiles) {
        openFiles.add(successor);
        writeContent(successor, Objects.requireNonNull(latestMark, "no mark has been written"));
      }
      successor.channel().force(true);
      Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
      SmallFiles.syncParentDirectory(path);
      discardPredecessor();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot sync " + path + ": " + e, e);
    }
  }

  @Override
  public long drawId() {
    return new SecureRandom().nextLong();
  }

  @Override
  public void close() throws IOException {
    syncThread.close();
    try {
      if (periodicSync != null) {
        sync();
      }
    } finally {
      periodicSync = null;
      for (OpenFile file : openFiles) {
        file.channel().close();
      }
    }
  }

  private void writeContent(OpenFile file, Mark mark) throws IOException {
    long generation = found == null ? 1 : found.generation() + 1;
    ByteBuffer bytes = new Content(generation, file.identity(), mark).encode();
    while (bytes.hasRemaining()) {
      file.channel().write(bytes, bytes.position());
    }
  }

  /** Empties the replaced file, which a backup made of hard links would otherwise keep valid. */
  private void discardPredecessor() throws IOException {
    OpenFile predecessor;
    synchronized (openFiles) {
      if (openFiles.size() == 1) {
        return;
      }
      predecessor = openFiles.removeFirst();
    }
    try (FileChannel channel = predecessor.channel()) {
      channel.truncate(0);
    }
  }

  private static OpenFile createFile(Path file) throws IOException {
    Files.deleteIfExists(file);
    Files.createFile(file);
    // Where no creation time is recorded, the JDK reports the modification time in its place.
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    Identity identity = Identity.read(file);
    return new OpenFile(FileChannel.open(file, StandardOpenOption.WRITE), identity);
  }

  /** The parent of a mount point may be a container's root, which does not outlive the process. */
  private static boolean canWriteBeside(Path directory, Predicate<Path> isWritable)
      throws IOException {
    Path parent = directory.getParent();
    return parent != null
        && isWritable.test(parent)
        && (Files.notExists(directory)
            || Files.getAttribute(directory, "unix:dev")
                .equals(Files.getAttribute(parent, "unix:dev")));
  }
}
