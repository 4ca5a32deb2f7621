package org.zinnia.tierlog.storage;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.EventStore;
import org.zinnia.tierlog.core.port.FastReads;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.state.FeedLeaf;

/**
 * The events of all spans, as {@link EventFile}s. Each run of execution starts a new file, so none
 * is repaired or truncated: whatever follows the stored snapshot in an earlier one is written
 * again. Holes below it are filled by {@link EventCopies}.
 */
final class EventFiles implements EventStore {
  /** Bounds how long a due scan delays the opening. The rest runs in the background. */
  private static final long OPENING_SCAN_BYTES = 64 << 20;

  private static final int LOCAL_FILES_PER_CHECK = 256;

  private final Disk disk;
  private final EventCatalog catalog;
  private final Set<EventFile> unsyncedFiles = new LinkedHashSet<>();

  private final EventCopies copies;
  private final ChunkFile coverageFile;
  private final EventCoverage coverage;

  /**
   * Guards {@link #scan}. It is taken before this object's lock, which no read of the archive
   * holds.
   */
  private final Object scanLock = new Object();

  private @Nullable EventScan scan;

  /** Whether {@link #scan} may have read a file before its truncation. This object guards it. */
  private boolean isScanObsolete;

  /** The files in a catalog that the last scan has not found. */
  private volatile Set<FilePart> absentParts = Set.of();

  private final Deque<FilePart> uncheckedParts = new ArrayDeque<>();

  EventFiles(Disk disk) {
    this(disk, Long.MAX_VALUE, /* isVerificationDue= */ false);
  }

  /** Opens the events of a log that ends at {@code logHeight}. */
  EventFiles(Disk disk, long logHeight, boolean isVerificationDue) {
    this.disk = disk;
    this.catalog = new EventCatalog(disk);
    this.copies = new EventCopies(disk);
    this.coverageFile = new ChunkFile(disk, "event-coverage");
    // A backup may have copied it later than the log, and a plan may order other blocks there.
    Optional<EventCoverage> stored =
        coverageFile.readChunks().stream()
            .map(chunk -> Decoder.decodeAll(chunk, EventCoverage::decode))
            .filter(decoded -> decoded.getGaps().height() <= logHeight)
            .findFirst();
    this.coverage = stored.orElseGet(EventCoverage::new);
    if (isVerificationDue || (stored.isEmpty() && !listParts().isEmpty())) {
      coverage.requestScan();
    }
    try {
      for (long byteCount = 0; byteCount < OPENING_SCAN_BYTES && getGaps().isScanDue(); ) {
        byteCount += FastReads.callFastOnly(this::runScanStep);
      }
    } catch (FastReads.SlowReadException _) {
      // The next file is archived.
    }
  }

  @Override
  public EventStore.Writer openWriter(long height) {
    return new Appender(height);
  }

  @Override
  public EventStore.Reader openReader(int member, MerkleAccumulator feed) {
    return new FeedReader(disk, catalog.getHeights(), copies, coverage, member, feed);
  }

  @Override
  public void expectBatches(long height, List<Long> feedSizes) {
    coverage.expectBatches(height, feedSizes);
  }

  @Override
  public Gaps getGaps() {
    return coverage.getGaps();
  }

  @Override
  public long findNextBatch(int member, long number) {
    return coverage.findNextBatch(member, number);
  }

  @Override
  public synchronized void restoreBatches(List<FeedLeaf> leaves) {
    List<FeedLeaf> missing =
        leaves.stream()
            .filter(leaf -> coverage.isMissing(leaf.batch().member(), leaf.previous().leafCount()))
            .sorted(Comparator.comparingInt(leaf -> leaf.batch().member()))
            .toList();
    if (!missing.isEmpty()) {
      if (copies.isOpenFileTruncated()) {
        reportTruncation();
      }
      copies.writeLeaves(missing);
      disk.syncDirectory();
      coverage.addLeaves(0, missing);
      sync();
    }
  }

  /** A truncated file is still present, so {@link #checkFiles} would not notice its loss. */
  private synchronized void reportTruncation() {
    isScanObsolete = true;
    coverage.requestScan();
  }

  @Override
  public void scanNextFile() {
    if (getGaps().isScanDue()) {
      runScanStep();
    }
  }

  /** Returns a part that completes a scan, so that damage is found without a read. */
  Scrub.Part createScrubPart() {
    long endPosition = 1L << 62;
    return new Scrub.Part(
        endPosition,
        position -> {
          synchronized (scanLock) {
            long byteCount = runScanStep();
            return scan == null ? endPosition : position + byteCount;
          }
        });
  }

  /** Starts, continues or ends a scan, and returns about how many bytes it has read. */
  private long runScanStep() {
    synchronized (scanLock) {
      if (scan == null) {
        synchronized (this) {
          isScanObsolete = false;
          coverage.startScan();
          scan = new EventScan(disk, catalog.getHeights(), copies);
        }
      }
      long byteCount = scan.isComplete() ? 0 : scan.runStep();
      if (scan.isComplete()) {
        synchronized (this) {
          absentParts = scan.getAbsentParts();
          coverage.finishScan(scan.getFoundBatches());
          if (isScanObsolete) {
            coverage.requestScan();
          }
        }
        scan = null;
      }
      return byteCount;
    }
  }

  /**
   * Looks for the next local files and at most one archived one, oldest first, and makes a scan due
   * if one is gone. One thread at a time calls it.
   *
   * @throws HistoryUnavailableException if the archive cannot be read
   */
  void checkFiles() {
    forgetReplacedFiles();
    if (uncheckedParts.isEmpty()) {
      uncheckedParts.addAll(listParts());
    }
    boolean isLocal = true;
    for (int count = 0;
        count < LOCAL_FILES_PER_CHECK && isLocal && !uncheckedParts.isEmpty();
        count++) {
      FilePart part = uncheckedParts.getFirst();
      boolean isPresent;
      try {
        isPresent = FastReads.callFastOnly(() -> disk.hasFile(part.getName()));
      } catch (FastReads.SlowReadException _) {
        isLocal = false;
        isPresent = disk.hasFile(part.getName());
      }
      uncheckedParts.removeFirst();
      if (!isPresent && !absentParts.contains(part) && isListed(part)) {
        coverage.requestScan();
      }
    }
  }

  /** An absent file stays in its catalog, in case it returns, until its batches are restored. */
  private synchronized void forgetReplacedFiles() {
    Gaps gaps = getGaps();
    if (!absentParts.isEmpty() && !gaps.isScanDue() && gaps.ranges().isEmpty()) {
      // Execution may have written a file of the same name since.
      Set<FilePart> replaced = new HashSet<>(absentParts);
      FilePart.listParts(disk).forEach(replaced::remove);
      deleteFiles(
          Arrays.stream(catalog.getHeights())
              .filter(height -> replaced.contains(new FilePart(EventFile.FILE_NAME, height)))
              .toArray());
      copies.deleteFiles(
          group -> replaced.contains(new FilePart(EventCopies.FILE_NAME, group.fileNumber())));
      disk.syncDirectory();
      absentParts = Set.of();
    }
  }

  private synchronized boolean isListed(FilePart part) {
    return part.fileName().equals(EventFile.FILE_NAME)
        ? catalog.containsHeight(part.number())
        : copies.streamParts().anyMatch(part::equals);
  }

  private List<FilePart> listParts() {
    return Stream.concat(
            Arrays.stream(catalog.getHeights())
                .mapToObj(height -> new FilePart(EventFile.FILE_NAME, height)),
            copies.streamParts())
        .toList();
  }

  /** Stops expecting the batches up to the horizon at {@code height}, if its state is intact. */
  void applyHorizon(long height) {
    if (height != coverage.getHorizonHeight()) {
      new BaseFile(disk, height)
          .readFeedSizes()
          .ifPresent(sizes -> coverage.applyHorizon(height, sizes));
    }
  }

  /**
   * Deletes the copies that end at or below {@code logSize}, and returns the first that is kept.
   */
  synchronized FilePart pruneCopies(long logSize) {
    copies.deleteFiles(group -> group.endIndex() <= logSize);
    return copies.getFirstPart();
  }

  @Override
  public synchronized void pruneBelow(long height) {
    long[] lower = catalog.listHeights(0, height - 1);
    deleteFiles(Arrays.copyOf(lower, Math.max(0, lower.length - 1)));
  }

  /**
   * Returns the first file that {@link #pruneBelow} has kept for {@code height}. Backfill may add
   * files from that height on.
   */
  synchronized FilePart getFirstPart(long height) {
    return new FilePart(
        EventFile.FILE_NAME, Arrays.stream(catalog.getHeights()).reduce(height, Math::min));
  }

  synchronized void sync() {
    unsyncedFiles.forEach(EventFile::sync);
    catalog.sync();
    if (!unsyncedFiles.isEmpty()) {
      disk.syncDirectory();
    }
    unsyncedFiles.clear();
    if (catalog.getHeights().length > 0 || copies.streamParts().findAny().isPresent()) {
      coverageFile.writeDraft(List.of(coverage.toBytes()));
      coverageFile.publishDraft();
    }
  }

  private void deleteFiles(long[] heights) {
    catalog.removeHeights(heights);
    for (long height : heights) {
      EventFile file = new EventFile(disk, height);

      unsyncedFiles.remove(file);
      disk.deleteFile(file.getName());
    }
  }

  private final class Appender implements EventStore.Writer {
    private long lastHeight;
    private @Nullable EventFile file;
    private int groupCount;
    private long byteCount;

    Appender(long height) {
      lastHeight = height;
    }

    @Override
    public void appendEvents(
        long height, List<FeedLeaf> leaves, int memberCount, IntToLongFunction feedSizes) {
      synchronized (EventFiles.this) {
        deleteFiles(catalog.listHeights(lastHeight, height));
        lastHeight = height;
        if (leaves.isEmpty()) {
          coverage.addLeaves(height, leaves);
          return;
        }
        if (file != null && !catalog.containsHeight(file.part().number())) {
          file = null;
        } else if (file != null && file.isShorterThan(byteCount)) {
          reportTruncation();
          file = null;
        }
        if (file == null
            || groupCount == EventFile.MAX_GROUPS
            || byteCount >= EventFile.TARGET_BYTES) {
          file = new EventFile(disk, height);
          groupCount = 0;
          byteCount = EventFile.FIRST_GROUP_OFFSET;
        }
        byteCount = file.writeGroup(groupCount++, byteCount, leaves, memberCount, feedSizes);
        catalog.addHeight(file.part().number());
        coverage.addLeaves(height, leaves);
        unsyncedFiles.add(file);
      }
    }
  }
}
