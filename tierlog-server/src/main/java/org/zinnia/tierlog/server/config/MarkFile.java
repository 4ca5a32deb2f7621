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
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.SmallFiles;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.storage.MarkStorage;
import org.zinnia.tierlog.storage.MarkStorage.Mark;

/**
 * A replica's high-water mark, as a file in one of the {@link MarkDirectories}. It records its own
 * inode and creation time, so a copy of it is invalid. Each write replaces it by a new file, so
 * earlier content that is written back over it is invalid too. See docs/reference/recovery.md.
 */
public final class MarkFile implements MarkStorage {
  private final Path path;
  private final Path dataDirectoryPath;

  /** Earlier marks that would vouch for an old backup if this one were lost. */
  private final List<Path> supersededPaths;

  /** The latest mark in any of the possible locations, when this object was created. */
  private final @Nullable Content found;

  private final boolean isOverwritable;
  private final boolean usesCreationTimes;
  private long lastGeneration;
  private boolean hasWritten;

  /**
   * What a copy of a file does not keep. An inode number alone is often reused. Where no creation
   * time is recorded, the change time of an empty anchor file stands in for it: no program can set
   * that back. The mark's own change time cannot, because writing it down would change it.
   *
   * @param creationTimeNs or the negated change time of the anchor, or 0 in a mark of release 0.2.0
   */
  private record Identity(long inode, long creationTimeNs) {
    static Identity read(Path file) throws IOException {
      return new Identity(
          (long) Files.getAttribute(file, "unix:ino"), readTimeNs(file, "creationTime"));
    }

    boolean matches(Identity current, Path anchor) throws IOException {
      // A power cut can undo the anchor's last change, so only a later one counts.
      return inode == current.inode
          && (creationTimeNs < 0
              ? !Files.notExists(anchor) && readTimeNs(anchor, "unix:ctime") <= -creationTimeNs
              : creationTimeNs == 0 || creationTimeNs == current.creationTimeNs);
    }
  }

  /**
   * The file's bytes. They fit one sector, so a power cut does not tear them.
   *
   * @param generation grows with each write, and so outranks a mark in a read-only location
   */
  private record Content(long generation, Identity identity, Mark mark) {
    static final int BYTES = 6 * Long.BYTES;

    /** Earlier releases wrote no log position. Release 0.3.0 added a byte that means nothing. */
    static final int OLD_BYTES = 5 * Long.BYTES;

    /** Reads {@code file}, which is the mark at {@code markPath} or its draft. */
    static Content read(Path file, Path markPath) throws IOException {
      Identity current = Identity.read(file);
      long size = Files.size(file);
      if (size != BYTES && size != OLD_BYTES && size != OLD_BYTES + 1) {
        return new Content(0, current, Mark.INVALID);
      }
      ByteBuffer in = ByteBuffer.wrap(Files.readAllBytes(file));
      long generation = in.getLong();
      boolean isOriginal =
          new Identity(in.getLong(), in.getLong())
              .matches(current, resolveAnchor(markPath, generation));
      Mark mark = new Mark(in.getLong(), in.getLong(), size == BYTES ? in.getLong() : 0);
      return new Content(generation, current, isOriginal ? mark : Mark.INVALID);
    }

    byte[] encode() {
      return ByteBuffer.allocate(BYTES)
          .putLong(generation)
          .putLong(identity.inode())
          .putLong(identity.creationTimeNs())
          .putLong(mark.id())
          .putLong(mark.safetyVersion())
          .putLong(mark.logPosition())
          .array();
    }
  }

  /** Reads the mark of a replica that has locked its data directory. */
  public MarkFile(ReplicaConfig config, Hash clusterId) throws IOException {
    this(config, clusterId, Files::isWritable, true);
  }

  MarkFile(
      ReplicaConfig config, Hash clusterId, Predicate<Path> isWritable, boolean usesCreationTimes)
      throws IOException {
    this.usesCreationTimes = usesCreationTimes;
    String name = "mark-" + config.member() + "-" + clusterId.toHex();
    Path keys = config.keyDirectory().toAbsolutePath().normalize();
    Path data = config.dataDirectory().toAbsolutePath().normalize();
    path = MarkDirectories.selectDirectory(config, isWritable).resolve(name);
    dataDirectoryPath = data.resolve(name);
    supersededPaths =
        config.markDirectory() == null
            ? List.of(dataDirectoryPath)
            : MarkDirectories.listLocations(config, name).stream()
                .filter(file -> Files.isWritable(Objects.requireNonNull(file.getParent())))
                .toList();
    Content latest = null;
    Path latestPath = null;
    for (Path file : MarkDirectories.listLocations(config, name)) {
      Content content = readLatestContent(file);
      if (content != null && (latest == null || content.generation() > latest.generation())) {
        latest = content;
        latestPath = file;
      }
    }
    if (latest != null && dataDirectoryPath.equals(latestPath) && isBoundToOtherKeys(keys)) {
      latest = new Content(latest.generation(), latest.identity(), Mark.INVALID);
    }
    found = latest;
    lastGeneration = latest == null ? 0 : latest.generation();
    isOverwritable = path.equals(latestPath);
  }

  /**
   * Returns the mark for {@code format}, which cannot tell where the replica will be able to write.
   * It is in the data directory, unless the config names another.
   */
  static MarkFile createFirstMark(ReplicaConfig config, Hash clusterId) throws IOException {
    return new MarkFile(config, clusterId, _ -> false, true);
  }

  /**
   * Makes the mark of {@code format} valid only with this very file of the vote key, since a
   * snapshot of the data volume keeps the mark's own identity. The next process that writes a mark
   * ends that.
   */
  void bindToKeys(Path keyDirectory) throws IOException {
    SmallFiles.replaceFile(
        resolveBinding(),
        VoteKeyIdentity.readIdentity(KeyFile.Kind.VOTE.resolveFile(keyDirectory)));
  }

  private boolean isBoundToOtherKeys(Path keyDirectory) throws IOException {
    Path voteKey = KeyFile.Kind.VOTE.resolveFile(keyDirectory);
    return !Files.notExists(resolveBinding())
        && (Files.notExists(voteKey)
            || !Arrays.equals(
                Files.readAllBytes(resolveBinding()), VoteKeyIdentity.readIdentity(voteKey)));
  }

  static byte[] encodeIdentity(Path file) throws IOException {
    Identity identity = Identity.read(file);
    return ByteBuffer.allocate(2 * Long.BYTES)
        .putLong(identity.inode())
        .putLong(identity.creationTimeNs())
        .array();
  }

  private Path resolveBinding() {
    return dataDirectoryPath.resolveSibling(dataDirectoryPath.getFileName() + ".keys");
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

  /** It takes one sync: if a power cut undoes the rename, the next start reads the draft. */
  @Override
  public void writeMark(Mark mark) {
    Path draft = resolveDraft(path);
    try {
      long generation = readPredecessorGeneration(mark) + 1;
      checkNoOtherWriter(generation);
      Identity identity = createDraft(generation);
      // A process that takes over after this check removes the draft, which fails the next steps.
      checkNoOtherWriter(generation);
      lastGeneration = generation;
      Files.write(
          draft,
          new Content(generation, identity, mark).encode(),
          StandardOpenOption.WRITE,
          StandardOpenOption.SYNC);
      publishDraft();
      if (!hasWritten) {
        SmallFiles.syncParentDirectory(path);
        hasWritten = true;
        deleteSupersededMark();
      }
      if (identity.creationTimeNs() < 0) {
        touchFile(resolveAnchor(path, generation - 1));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + path + ": " + e, e);
    }
  }

  @Override
  public long drawId() {
    return new SecureRandom().nextLong();
  }

  /**
   * Returns the generation that {@code mark} replaces. A process that has started on an untrusted
   * directory first writes when it has recovered, and the earlier process writes until then.
   */
  private long readPredecessorGeneration(Mark mark) throws IOException {
    if (hasWritten || found == null || found.mark().id() == mark.id()) {
      return lastGeneration;
    }
    Content current = readLatestContent(path);
    return current != null && current.mark().hasSameWriter(found.mark())
        ? Math.max(lastGeneration, current.generation())
        : lastGeneration;
  }

  /**
   * Throws if another process has written {@code generation} or a later one. The lock of the data
   * directory does not exclude a process that runs on a copy of it while this one is frozen.
   */
  private void checkNoOtherWriter(long generation) throws IOException {
    Content current = readLatestContent(path);
    if (current != null
        && current.generation() >= generation
        && !current.mark().equals(Mark.INVALID)) {
      throw new IOException("another process of this member has taken over the high-water mark");
    }
  }

  private void deleteSupersededMark() throws IOException {
    for (Path file : supersededPaths) {
      if (Files.exists(file) && !Files.isSameFile(path, file)) {
        Files.delete(file);
        Files.deleteIfExists(resolveAnchor(file, 0));
        Files.deleteIfExists(resolveAnchor(file, 1));
      }
    }
    Files.deleteIfExists(resolveBinding());
  }

  private Identity createDraft(long generation) throws IOException {
    Path draft = resolveDraft(path);
    Files.deleteIfExists(draft);
    // Where no creation time is recorded, the JDK reports the modification time in its place.
    touchFile(draft);
    Identity identity = Identity.read(draft);
    if (usesCreationTimes && identity.creationTimeNs() > 0) {
      return identity;
    }
    Path anchor = resolveAnchor(path, generation);
    touchFile(anchor);
    return new Identity(identity.inode(), -readTimeNs(anchor, "unix:ctime"));
  }

  /**
   * Also empties the replaced file, which a backup made of hard links would otherwise keep valid.
   */
  private void publishDraft() throws IOException {
    try (FileChannel predecessor =
        Files.isWritable(path) ? FileChannel.open(path, StandardOpenOption.WRITE) : null) {
      Files.move(resolveDraft(path), path, StandardCopyOption.ATOMIC_MOVE);
      if (predecessor != null) {
        predecessor.truncate(0);
      }
    }
  }

  /** Returns the mark at {@code markPath}, or its draft if that is complete and is no copy. */
  private static @Nullable Content readLatestContent(Path markPath) throws IOException {
    // Files.exists would report a mark that cannot be read as missing.
    if (Files.notExists(markPath)) {
      return null;
    }
    Path draft = resolveDraft(markPath);
    Content drafted = Files.notExists(draft) ? null : Content.read(draft, markPath);
    return drafted == null || drafted.mark().equals(Mark.INVALID)
        ? Content.read(markPath, markPath)
        : drafted;
  }

  /**
   * Creates {@code file} if it is missing, clears its modification time and renews its change time.
   */
  private static void touchFile(Path file) throws IOException {
    Files.write(file, new byte[0], StandardOpenOption.CREATE);
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
  }

  private static long readTimeNs(Path file, String attribute) throws IOException {
    return ((FileTime) Files.getAttribute(file, attribute)).to(TimeUnit.NANOSECONDS);
  }

  private static Path resolveDraft(Path markPath) {
    return markPath.resolveSibling(markPath.getFileName() + ".draft");
  }

  /** Two anchors alternate, so that a mark stays valid until its successor is durable. */
  private static Path resolveAnchor(Path markPath, long generation) {
    return markPath.resolveSibling(
        markPath.getFileName() + ".anchor-" + Math.floorMod(generation, 2));
  }
}
