package org.zinnia.tierlog.storage;

import java.io.UncheckedIOException;
import java.util.AbstractList;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.ArchiveUnavailableException;
import org.zinnia.tierlog.core.port.DamagedStoreException;
import org.zinnia.tierlog.core.port.FastReads;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * A data directory whose oldest segments may have moved to an archive. To the store they are still
 * there. The archive has the segments below the first local one. Its copy of a later, sealed one is
 * read only if the directory lacks that, as when an operator has put an old segment back.
 *
 * <p>Positions mean nothing outside one log, so each log has an archive of its own, named by a
 * random id. An empty file in the data directory, the <em>link</em>, has that id in its name. If
 * the archive starts above the first segment, as after the loss of an earlier archive, the name
 * ends with the number of its own first segment.
 *
 * <p>Old parts of the indexes move too; see {@link ArchivedParts}.
 *
 * <p>A sealed segment that is {@link OwnSegments foreign} reads as an empty file, in either tier.
 */
public final class TieredDisk extends ForwardingDisk {
  /** Runs a read of the archive. It reports a failure as an {@link UncheckedIOException}. */
  public interface ReadRunner {
    <T> T runRead(Supplier<T> read);
  }

  static final String LINK_PREFIX = "archive-";
  private static final int COPY_BYTES = 1 << 20;
  private static final int MAX_QUEUED_RELEASES = 16;

  private static final Pattern LINK_NAME =
      Pattern.compile(LINK_PREFIX + "([0-9a-f]{16})(?:-([0-7][0-9a-f]{7}))?");

  private final Disk local;
  private final FailedReads failedReads;
  private final @Nullable Function<String, Archive> archiveOpener;
  private volatile @Nullable Archive archive;
  private volatile @Nullable String link;
  private final FileSource tiers = new BothTiers();
  private final OwnSegments ownSegments;
  private final ArchivedParts parts;
  private volatile @Nullable StoredHorizon horizon;
  private final Deque<Predicate<String>> releasedFiles = new ConcurrentLinkedDeque<>();
  private volatile ReadRunner archiveReads = Supplier::get;
  private boolean hasCheckedBranchMarkers;

  /** The start of the newest segment. Those below it are sealed. */
  private volatile long lastLocalPosition;

  /** Only grows. The value of a process that does not archive may be stale. */
  private volatile long firstLocalPosition;

  /** The segments below it were lost before the archive was created. */
  private volatile long firstArchivedPosition;

  /**
   * Reads which segments are where.
   *
   * @param archiveOpener returns the archive of the log with an id; null if none is configured
   * @throws IllegalArgumentException if segments have been archived, and no archive is configured.
   *     Treating them as lost would download them all again.
   */
  public TieredDisk(Disk local, @Nullable Function<String, Archive> archiveOpener) {
    super(local);
    this.local = local;
    this.archiveOpener = archiveOpener;
    this.ownSegments = new OwnSegments(local, tiers, this::hasOtherVersion);
    this.parts = new ArchivedParts(local);
    this.failedReads = new FailedReads(local);
    this.horizon = StoredHorizon.read(local);
    refreshTiers();
    if (archive == null) {
      checkSegmentsPresent();
    }
  }

  /**
   * For a command that needs the whole log, and so should fail early.
   *
   * @throws IllegalStateException if segments have been archived, and the archive has none
   */
  public void checkSegmentsPresent() {
    if (link != null && !isArchivePresent()) {
      String message =
          "the log in %s has archived segments, but %s"
              .formatted(
                  local,
                  describeLoss(
                      archive == null
                          ? "no archive directory is configured"
                          : archive + " has none"));
      // A configured archive may be mounted later.
      throw archive == null
          ? new IllegalArgumentException(message)
          : new IllegalStateException(message);
    }
  }

  private String describeLoss(String cause) {
    return "%s; if the archive is lost, stop the replica and delete the file %s, and it fetches that history from its peers"
        .formatted(cause, link);
  }

  /** Returns the disk of a data directory and of its archive in {@code location}, if any. */
  public static TieredDisk open(Disk local, @Nullable ArchiveLocation location) {
    return new TieredDisk(local, location == null ? null : location::openArchive);
  }

  /** Computes the segments that the archive should have, since listing years of them is slow. */
  @Override
  public List<Long> listSegmentStarts() {
    List<Long> localStarts = local.listSegmentStarts();
    refreshTiers();
    long start = getFirstArchivedPosition();
    long end = Math.max(start, archive == null ? firstLocalPosition : lastLocalPosition);
    List<Long> earlier = localStarts.stream().filter(other -> other < start).toList();
    List<Long> later = localStarts.stream().filter(other -> other >= end).toList();
    int laterIndex = earlier.size() + Positions.getSegmentNumber(end - start);
    return new AbstractList<>() {
      @Override
      public Long get(int index) {
        if (index < earlier.size()) {
          return earlier.get(index);
        }
        return index < laterIndex
            ? start + (index - earlier.size()) * Positions.getNextSegmentStart(0)
            : later.get(index - laterIndex);
      }

      @Override
      public int size() {
        return laterIndex + later.size();
      }
    };
  }

  @Override
  public void releaseArchivedFiles(Predicate<String> isPruned) {
    if (archiveOpener != null) {
      releasedFiles.add(isPruned);
    }
    // A later horizon also releases the files of an earlier one.
    if (releasedFiles.size() > MAX_QUEUED_RELEASES) {
      releasedFiles.poll();
    }
  }

  @Override
  public boolean hasFile(String name) {
    return tiers.hasFile(name);
  }

  @Override
  public Lock acquireLock() {
    Lock lock = super.acquireLock();
    ownSegments.startRecording();
    return lock;
  }

  /** Also checks anew whether a sealed segment is foreign. */
  @Override
  public long getSize(String name) {
    return isSealed(name) && ownSegments.checkIfForeign(Positions.parseSegmentStart(name))
        ? 0
        : tiers.getSize(name);
  }

  @Override
  public Bytes read(String name, long offset, int length, IntFunction<byte[]> allocator) {
    return isSealed(name) && ownSegments.isForeign(Positions.parseSegmentStart(name))
        ? Bytes.EMPTY
        : tiers.read(name, offset, length, allocator);
  }

  @Override
  public DiskFile openFile(String name, Access access) {
    if (access == Access.APPEND) {
      long start = Positions.parseSegmentStart(name);
      ownSegments.removeFrom(start);
      if (start > firstLocalPosition) {
        ownSegments.checkIfForeign(Positions.getSegmentStart(start - 1));
      }
      synchronized (this) {
        lastLocalPosition = start;
      }
    }
    FilePart part = archiveOpener == null ? null : FilePart.parseName(name);
    return part == null
        ? local.openFile(name, access)
        : parts.openPart(
            part,
            () -> {
              restorePart(part);
              return local.openFile(name, access);
            });
  }

  /** Copies an archived part back, so that a repair can change it. */
  private void restorePart(FilePart part) {
    String name = part.getName();
    if (!parts.hasArchivedCopy(part) || local.hasFile(name)) {
      return;
    }
    long size = tiers.getSize(name);
    String draftName = name + ".draft";
    try (DiskFile draft = local.openFile(draftName)) {
      draft.truncate(0);
      for (long offset = 0; offset < size; offset += COPY_BYTES) {
        draft.write(offset, List.of(tiers.read(name, offset, COPY_BYTES)));
      }
      draft.sync();
    }
    local.renameFile(draftName, name);
    local.syncDirectory();
  }

  @Override
  public void renameFile(String source, String target) {
    local.renameFile(source, target);
    if (StoredHorizon.parseHeight(target).isPresent()) {
      horizon = StoredHorizon.read(local);
    }
  }

  @Override
  public void deleteFile(String name) {
    local.deleteFile(name);
  }

  @Override
  public void syncDirectory() {
    local.syncDirectory();
  }

  @Override
  public String toString() {
    return local.toString();
  }

  /** Returns whether the data directory archives to the log with the id {@code logId}. */
  public boolean isLinkedTo(String logId) {
    String name = link;
    return name != null && name.startsWith(LINK_PREFIX + logId);
  }

  /** Returns the position below which segments are not in the data directory. */
  public long getFirstLocalPosition() {
    return firstLocalPosition;
  }

  public void setArchiveReadRunner(ReadRunner runner) {
    archiveReads = runner;
  }

  long getLastLocalPosition() {
    return lastLocalPosition;
  }

  public boolean hasLink() {
    return link != null;
  }

  /** Returns whether the file that reads of a sealed segment reach is foreign. */
  boolean isForeign(long start) {
    return ownSegments.checkIfForeign(start);
  }

  /** Returns whether a segment in {@code copies} is of another log, or of another branch. */
  boolean isForeignCopy(Archive copies, long start) {
    if (start >= lastLocalPosition) {
      return true;
    }
    if (start < firstLocalPosition) {
      return isForeign(start);
    }
    SegmentIdentity expected = ownSegments.findIdentity(start);
    SegmentIdentity actual = SegmentIdentity.readIdentity(copies, start);
    return expected != null && actual != null && !actual.equals(expected);
  }

  /** Returns whether a segment in {@code copies} has the identity with which this log sealed it. */
  boolean isOwnCopy(Archive copies, long start) {
    SegmentIdentity expected = ownSegments.findIdentity(start);
    return expected != null && expected.equals(SegmentIdentity.readIdentity(copies, start));
  }

  /** Writes the link if the log has an archive and the file is missing. */
  void writeLink() {
    String name = link;
    if (name != null && !local.hasFile(name)) {
      local.createEmptyFile(name);
    }
  }

  ArchivedParts getParts() {
    return parts;
  }

  @Nullable StoredHorizon getHorizon() {
    return horizon;
  }

  /**
   * Holds the arguments of {@link #releaseArchivedFiles} until the archiver has deleted those
   * files.
   */
  Deque<Predicate<String>> getReleasedFiles() {
    return releasedFiles;
  }

  private long getFirstArchivedPosition() {
    return Math.max(firstArchivedPosition, StoredHorizon.getFirstPosition(horizon));
  }

  Disk getLocal() {
    return local;
  }

  /** Returns the archive, which the first call creates. */
  Archive prepareArchive() {
    Archive current = archive;
    if (current == null) {
      String id = HexFormat.of().toHexDigits(local.drawSecret());
      current = Objects.requireNonNull(archiveOpener).apply(id);
      current.create();
      // They describe an archive that is lost.
      deletePartMarkers();
      long start = Positions.listSegmentStarts(local).getFirst();
      firstArchivedPosition = start;
      link = LINK_PREFIX + id + (start == 0 ? "" : "-" + Positions.formatSegmentNumber(start));
      archive = current;
    }
    writeLink();
    local.syncDirectory();
    // Any upload would make a wrong S3 prefix look present, and the archived files lost.
    Checks.checkState(
        !needsArchive() || current.isPresent(),
        "%s has lost its segments, or is not mounted",
        current);

    return current;
  }

  /** Excludes {@link #refreshTiers}, which would read them again. */
  private synchronized void deletePartMarkers() {
    parts.deleteMarkers(_ -> true);
  }

  /** Deletes the first local segment, of which the archive has a verified copy. */
  void deleteLocalSegment(long start) {
    synchronized (this) {
      firstLocalPosition = Positions.getNextSegmentStart(start);
    }
    local.deleteFile(Positions.getFileName(start));
    local.syncDirectory();
  }

  /** Returns whether the archive has the only copy of a file. */
  public boolean needsArchive() {
    return archive != null
        && (firstLocalPosition > getFirstArchivedPosition() || parts.hasArchivedParts());
  }

  /**
   * Checks that the archive is in place, and repeats the reads of it that have failed, also before
   * a restart, until each has succeeded once. Only the process that has locked the directory calls
   * it.
   *
   * @throws HistoryUnavailableException at the first failure
   * @throws DamagedStoreException if another copy of the directory has replaced archived parts
   */
  public void retryFailedReads() {
    failedReads.retryReads((name, offset, length) -> tiers.read(name, offset, length));
    // The check of the segments covers an archive that has any.
    if (needsArchive() && firstLocalPosition <= getFirstArchivedPosition()) {
      checkArchivePresent(Long.MAX_VALUE);
    }
    if (!hasCheckedBranchMarkers) {
      checkBranchMarkers();
      hasCheckedBranchMarkers = true;
    }
  }

  private void checkBranchMarkers() {
    Archive current = archive;
    if (current == null || !parts.hasArchivedParts()) {
      return;
    }
    // An unmounted volume has no markers either.
    checkArchivePresent(Long.MAX_VALUE);
    if (new BranchMarkers(local)
        .requestRebuildIfUnknown(
            readArchive("its listing", () -> BranchMarkers.listNames(current)))) {
      throw new DamagedStoreException(
          "another copy of " + local + " has replaced parts of the indexes in " + current);
    }
  }

  private void checkArchivePresent(long endPosition) {
    if (!readArchive("its listing", () -> isArchivePresent(endPosition))) {
      throw HistoryUnavailableException.createForArchive(
          describeLoss(archive + " has no segments"));
    }
  }

  /** An archive that fails is not damage: the replica keeps voting, and readers ask elsewhere. */
  private <T> T readArchive(String subject, Supplier<T> read) {
    try {
      return archiveReads.runRead(read);
    } catch (UncheckedIOException e) {
      throw HistoryUnavailableException.createForArchive(subject + ": " + e.getMessage());
    }
  }

  private <T> T readTier(String name, Function<FileSource, T> read, Predicate<T> isFound) {
    boolean isSegment = Positions.isSegmentName(name);
    if (!isArchived(name)) {
      T result = read.apply(local);
      if (isFound.test(result) || archiveOpener == null) {
        return result;
      }
      FilePart part = FilePart.parseName(name);
      if (part == null && !isSegment) {
        return result;
      }
      if (part == null || archive == null || !parts.hasArchivedCopy(part)) {
        refreshTiers();
      }
      boolean hasCopy =
          archive != null && (part == null ? isSealed(name) : parts.hasArchivedCopy(part));
      if (!isArchived(name) && (!hasCopy || local.hasFile(name))) {
        // A writer may have restored the part since the first read.
        return part == null ? result : read.apply(local);
      }
    }
    FastReads.checkSlowReadAllowed();
    Supplier<T> archived = () -> read.apply(Objects.requireNonNull(archive));
    T result = readArchive(name, archived);
    if (isFound.test(result)) {
      return result;
    }
    checkArchivePresent(isSegment ? Positions.parseSegmentStart(name) + 1 : Long.MAX_VALUE);
    // The volume may have been mounted between the read and that check.
    return readArchive(name, archived);
  }

  private boolean hasOtherVersion(long start) {
    String name = Positions.getFileName(start);
    return readTier(name, tier -> tier.hasFile(Archiver.formatReplacedName(name, 1)), _ -> true);
  }

  private boolean isSealed(String name) {
    return Positions.isSegmentName(name) && Positions.parseSegmentStart(name) < lastLocalPosition;
  }

  private boolean isArchived(String name) {
    return firstLocalPosition > 0
        && Positions.isSegmentName(name)
        && Positions.parseSegmentStart(name) < firstLocalPosition;
  }

  private boolean isArchivePresent() {
    return isArchivePresent(firstLocalPosition);
  }

  /**
   * Returns true also if the archive can have no segment below {@code endPosition} or the first
   * local one.
   */
  private boolean isArchivePresent(long endPosition) {
    Archive current = archive;
    return Math.max(endPosition, firstLocalPosition) <= getFirstArchivedPosition()
        || (current != null && current.isPresent());
  }

  /** Catches up with another process that archives. */
  synchronized void refreshTiers() {
    List<String> names = local.listFiles();
    parts.readMarkers(names);
    lastLocalPosition =
        Positions.listSegmentStarts(local, names).stream().reduce(lastLocalPosition, Math::max);
    Matcher match =
        names.stream().map(LINK_NAME::matcher).filter(Matcher::matches).findFirst().orElse(null);
    if (match != null) {
      link = match.group();
      firstArchivedPosition =
          match.group(2) == null ? 0 : Positions.parseSegmentStart(match.group(2));
      if (archive == null && archiveOpener != null) {
        archive = archiveOpener.apply(match.group(1));
      }
      long first = Positions.listSegmentStarts(local, names).stream().findFirst().orElse(0L);
      firstLocalPosition = Math.max(firstLocalPosition, first);
    }
  }

  /** The files of both tiers, foreign ones included. */
  private final class BothTiers implements FileSource {
    @Override
    public List<String> listFiles() {
      return TieredDisk.this.listFiles();
    }

    @Override
    public boolean hasFile(String name) {
      return readTier(name, disk -> disk.hasFile(name), isFound -> isFound);
    }

    @Override
    public long getSize(String name) {
      return recordFailure(
          name, 0, 1, () -> readTier(name, disk -> disk.getSize(name), size -> size > 0));
    }

    @Override
    public Bytes read(String name, long offset, int length) {
      return read(name, offset, length, byte[]::new);
    }

    @Override
    public Bytes read(String name, long offset, int length, IntFunction<byte[]> allocator) {
      return recordFailure(
          name,
          offset,
          length,
          () ->
              readTier(
                  name,
                  disk -> disk.read(name, offset, length, allocator),
                  bytes -> !bytes.isEmpty()));
    }

    private <T> T recordFailure(String name, long offset, int length, Supplier<T> read) {
      try {
        return read.get();
      } catch (ArchiveUnavailableException e) {
        failedReads.addRead(name, offset, length);
        throw e;
      }
    }
  }
}
