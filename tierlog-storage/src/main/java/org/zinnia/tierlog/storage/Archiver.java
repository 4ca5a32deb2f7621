package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.OrderCertificate;

/**
 * Copies sealed segments to the archive, oldest first, reads each copy back, and deletes the oldest
 * local segments whose copy was equal. It moves old parts of the indexes likewise, copies the
 * horizon, and then deletes what is below that. It keeps nothing that a restart needs. One thread
 * at a time calls {@link #runStep}; any thread reads the counts.
 */
public final class Archiver {

  private final TieredDisk disk;
  private final Disk local;
  private final int retainedSegmentCount;
  private final int stepBytes;
  private final LongPredicate segmentRelease;

  /** This process has verified the copies of the local segments below it. */
  private long verifiedPosition;

  /** The sizes of the intact copies of damaged local segments, by name. */
  private final Map<String, Long> keptCopySizes = new HashMap<>();

  private @Nullable Transfer transfer;
  private boolean hasSetForeignCopiesAside;

  /** Since the archiver was last idle. A backup from before then needs another marker. */
  private boolean hasCreatedBranchMarker;

  private final Set<String> verifiedBranchMarkers = new HashSet<>();

  /** The files of the current horizon whose copies this process has verified. */
  private final Set<String> verifiedHorizonFiles = new HashSet<>();

  private @Nullable OrderCertificate verifiedExpiry;

  /** How many segments, counted from the log's first, need no copy or have one. */
  private volatile int copiedSegmentCount;

  private final AtomicLong archivedBytes = new AtomicLong();

  /** The work on one file. */
  private static final class Transfer {
    final Archive archive;
    final String name;
    final Runnable onVerified;
    final long size;

    /** Whether this transfer makes the copy, and does not only compare an earlier one. */
    final boolean isNewCopy;

    /** Null while comparing. */
    Archive.@Nullable Upload draft;

    long offset;

    Transfer(Disk local, Archive archive, String name, Runnable onVerified) {
      this.archive = archive;
      this.name = name;
      this.onVerified = onVerified;
      this.size = local.getSize(name);
      this.isNewCopy = !archive.hasFile(name);
      if (isNewCopy) {
        draft = archive.startUpload(name);
      }
    }
  }

  /**
   * Creates an archiver that has read nothing yet.
   *
   * @param retainedSegmentCount how many of the newest segments stay local, including the open one
   * @param stepBytes how much one step copies or compares
   */
  public Archiver(TieredDisk disk, int retainedSegmentCount, int stepBytes) {
    this(disk, retainedSegmentCount, stepBytes, _ -> true);
  }

  /**
   * Creates an archiver that keeps a local segment until {@code segmentRelease} accepts its start.
   */
  public Archiver(
      TieredDisk disk, int retainedSegmentCount, int stepBytes, LongPredicate segmentRelease) {
    this.segmentRelease = segmentRelease;
    Checks.checkRange("retainedSegmentCount", retainedSegmentCount, 2, Integer.MAX_VALUE);
    this.disk = disk;
    this.local = disk.getLocal();
    this.retainedSegmentCount = retainedSegmentCount;
    this.stepBytes = stepBytes;
    this.copiedSegmentCount = Positions.getSegmentNumber(disk.getLastLocalPosition());
  }

  /**
   * Returns how many sealed segments have no copy. Copies that a restart compares again do not
   * count.
   */
  public int getPendingSegmentCount() {
    return Math.max(
        0, Positions.getSegmentNumber(disk.getLastLocalPosition()) - copiedSegmentCount);
  }

  /** Returns the size of the copies that this process has verified. */
  public long getArchivedBytes() {
    return archivedBytes.get();
  }

  /**
   * Copies or compares {@code stepBytes}, or checks one file that differs from its copy. Returns
   * false if there is no work. After an exception nothing is lost, and the next call starts the
   * segment again.
   */
  public boolean runStep() {
    try {
      Transfer current = transfer;
      if (current == null) {
        return startTransfer();
      }
      if (!local.hasFile(current.name)) {
        // It has been pruned.
        abandonTransfer();
      } else if (current.draft != null) {
        copyNextBytes(current, current.draft);
      } else {
        compareNextBytes(current);
      }
      return true;
    } catch (RuntimeException e) {
      abandonTransfer();
      throw e;
    }
  }

  /** Releases the open file, if any. */
  public void abandonTransfer() {
    Transfer current = transfer;
    transfer = null;
    if (current != null && current.draft != null) {
      current.draft.abort();
    }
  }

  /** A segment is sealed and synced before the next one is created. */
  private boolean startTransfer() {
    if (!disk.hasLink()) {
      // The volume is known to be in place at the start, but not when the first segment is sealed.
      disk.prepareArchive();
    }
    disk.writeLink();
    // This is read first, so that it releases nothing above the horizon.
    Predicate<String> isPruned = disk.getReleasedFiles().peek();
    StoredHorizon horizon = disk.getHorizon();
    if (horizon != null && startHorizonTransfer(horizon)) {
      return true;
    }
    if (isPruned != null) {
      deletePrunedFiles(isPruned);
    }
    List<Long> localStarts = local.listSegmentStarts();
    List<Long> starts =
        localStarts.stream()
            .filter(
                start ->
                    start
                        >= Math.min(StoredHorizon.getFirstPosition(horizon), localStarts.getLast()))
            .toList();
    List<Long> pending =
        starts.stream()
            .filter(start -> start >= verifiedPosition && start < starts.getLast())
            .toList();
    disk.refreshTiers();
    int sealedCount = Positions.getSegmentNumber(starts.getLast());
    copiedSegmentCount = sealedCount - pending.size();
    // A restart takes the segments from the first local one on to be local.
    if (starts.equals(localStarts)
        && starts.size() > retainedSegmentCount
        && starts.getFirst() < verifiedPosition
        && segmentRelease.test(starts.getFirst())) {
      return deleteOldestSegment(starts.getFirst());
    }
    FilePart part = pending.isEmpty() ? disk.getParts().startMove() : null;
    if (part != null) {
      if (!disk.getParts().hasArchivedParts()) {
        // No other copy can have replaced a part of this one yet.
        new BranchMarkers(local).adoptMarkers(BranchMarkers.listNames(disk.prepareArchive()));
      }
      if (startBranchMarkerTransfer()) {
        return true;
      }
      transfer =
          new Transfer(
              local,
              disk.prepareArchive(),
              part.getName(),
              () -> disk.getParts().deleteLocalCopy(part));
      return true;
    }
    if (pending.isEmpty()) {
      hasCreatedBranchMarker = false;
      return false;
    }
    Archive archive = disk.prepareArchive();
    copiedSegmentCount =
        sealedCount
            - (int)
                pending.stream()
                    .map(Positions::getFileName)
                    .filter(name -> archive.getSize(name) != local.getSize(name))
                    .count();
    long start = pending.getFirst();
    String name = Positions.getFileName(start);
    if (disk.isForeign(start)) {
      local.renameFile(name, findReplacedName(local, name));
      return true;
    }
    if (!hasSetForeignCopiesAside && !archive.hasFile(name)) {
      setForeignCopiesAside(archive);
    }
    long size = local.getSize(name);
    transfer =
        new Transfer(
            local,
            archive,
            name,
            () -> {
              verifiedPosition = Positions.getNextSegmentStart(start);
              archivedBytes.addAndGet(size);
            });
    return true;
  }

  /**
   * With these files, an archive can be audited and imported without its data directory. Returns
   * false if it has them.
   */
  private boolean startHorizonTransfer(StoredHorizon horizon) {
    long height = horizon.getHeight();
    if (!horizon.expiry().equals(verifiedExpiry)) {
      verifiedExpiry = horizon.expiry();
      verifiedHorizonFiles.removeAll(StoredHorizon.listNames(height));
    }
    List<String> names = new ArrayList<>(StoredHorizon.listNames(height));
    names.addFirst(BaseFile.formatName(height));
    verifiedHorizonFiles.retainAll(names);
    for (String name : names) {
      if (!verifiedHorizonFiles.contains(name) && local.hasFile(name)) {
        transfer =
            new Transfer(local, disk.prepareArchive(), name, () -> verifiedHorizonFiles.add(name));
        return true;
      }
    }
    return false;
  }

  /** Returns false if the archive has all {@link BranchMarkers} of the data directory. */
  private boolean startBranchMarkerTransfer() {
    for (String name : BranchMarkers.listNames(local)) {
      if (!verifiedBranchMarkers.contains(name)) {
        transfer =
            new Transfer(local, disk.prepareArchive(), name, () -> verifiedBranchMarkers.add(name));
        return true;
      }
    }
    return false;
  }

  private void deletePrunedFiles(Predicate<String> isPruned) {
    Archive archive = disk.prepareArchive();
    archive.listFiles().stream().filter(isPruned).forEach(archive::deleteFile);
    archive.syncNames();
    disk.getParts().deleteMarkers(isPruned);
    disk.getReleasedFiles().remove(isPruned);
  }

  /**
   * Renames what another copy of the data directory has archived since the two diverged. The newest
   * goes first, so the archive holds one log at every step.
   */
  private void setForeignCopiesAside(Archive archive) {
    for (long start : Positions.listSegmentStarts(archive).reversed()) {
      if (disk.isForeignCopy(archive, start)) {
        setCopyAside(archive, Positions.getFileName(start));
      } else if (start < disk.getFirstLocalPosition()) {
        break;
      }
    }
    StoredHorizon own = disk.getHorizon();
    // Readers of the archive take its highest horizon, whose positions would be the other log's.
    archive.listFiles().stream()
        .filter(
            name -> StoredHorizon.parseHeight(name).orElse(0) > (own == null ? 0 : own.getHeight()))
        .forEach(name -> setCopyAside(archive, name));
    hasSetForeignCopiesAside = true;
  }

  /** The copy may have been verified long ago, so it is looked for again. */
  private boolean deleteOldestSegment(long start) {
    String name = Positions.getFileName(start);
    Long keptCopySize = keptCopySizes.remove(name);
    long expectedSize = keptCopySize == null ? local.getSize(name) : keptCopySize;
    if (disk.prepareArchive().getSize(name) == expectedSize) {
      disk.deleteLocalSegment(start);
    } else {
      verifiedPosition = start;
    }
    return true;
  }

  private void copyNextBytes(Transfer current, Archive.Upload draft) {
    draft.appendBytes(readNextBytes(local, current));
    current.offset += stepBytes;
    if (current.offset >= current.size) {
      draft.complete();
      current.draft = null;
      current.offset = 0;
    }
  }

  private void compareNextBytes(Transfer current) {
    if ((current.offset == 0 && current.archive.getSize(current.name) != current.size)
        || !readNextBytes(local, current).equals(readNextBytes(current.archive, current))) {
      transfer = null;
      if (!current.isNewCopy && isIntactCopyOfDamagedFile(current.archive, current.name)) {
        if (Positions.isSegmentName(current.name)) {
          keptCopySizes.put(current.name, current.archive.getSize(current.name));
        }
        acceptCopy(current);
      } else {
        discardCopy(current);
      }
      return;
    }
    current.offset += stepBytes;
    if (current.offset >= current.size) {
      acceptCopy(current);
    }
  }

  private void acceptCopy(Transfer current) {
    current.archive.syncNames();
    current.onVerified.run();
    transfer = null;
  }

  /** Reads up to all of both versions of a segment or a base snapshot. */
  private boolean isIntactCopyOfDamagedFile(Archive archive, String name) {
    Disk copies = new ReadOnlyDisk(archive);
    if (Positions.isSegmentName(name)) {
      long start = Positions.parseSegmentStart(name);
      return disk.isOwnCopy(archive, start)
          && !new SegmentReader(local).isSegmentIntact(start)
          && new SegmentReader(copies).isSegmentIntact(start);
    }
    return BaseFile.parseHeight(name).stream()
        .anyMatch(
            height ->
                !new BaseFile(local, height).isIntact() && new BaseFile(copies, height).isIntact());
  }

  /**
   * An earlier copy may be the better one, or that of a log that has been rolled back: it is kept.
   */
  private void discardCopy(Transfer current) {
    if (current.isNewCopy) {
      current.archive.deleteFile(current.name);
      throw new IllegalStateException(
          "the copy of "
              + current.name
              + " in "
              + current.archive
              + " differs from the "
              + (Positions.isSegmentName(current.name) ? "segment" : "local file"));
    }
    FilePart part = FilePart.parseName(current.name);
    if (part != null) {
      if (hasCreatedBranchMarker) {
        // Reads use the local one, which a repair may have changed.
        current.archive.deleteFile(current.name);
      } else {
        // Another copy of the data directory, such as a backup, may depend on the archived one.
        new BranchMarkers(local).createMarker();
        hasCreatedBranchMarker = true;
      }
      return;
    }
    if (Positions.isSegmentName(current.name)) {
      setForeignCopiesAside(current.archive);
    }
    if (current.archive.hasFile(current.name)) {
      setCopyAside(current.archive, current.name);
    }
  }

  private static void setCopyAside(Archive archive, String name) {
    archive.renameFile(name, findReplacedName(archive, name));
    archive.syncNames();
  }

  private static String findReplacedName(FileSource files, String name) {
    int number = 1;
    while (files.hasFile(formatReplacedName(name, number))) {
      number++;
    }
    return formatReplacedName(name, number);
  }

  static String formatReplacedName(String name, int number) {
    return name + ".replaced-" + number;
  }

  private Bytes readNextBytes(FileSource source, Transfer current) {
    return source.read(
        current.name, current.offset, (int) Math.min(stepBytes, current.size - current.offset));
  }
}
