package org.zinnia.tierlog.storage;

import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.BasePage;
import org.zinnia.tierlog.core.message.Horizon;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.ChunkSink;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.RetentionStore;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.OrderCertificate;

/**
 * The base snapshots and the horizon of a {@link SegmentStore}. See docs/reference/retention.md.
 */
final class HorizonStore implements RetentionStore {
  private static final System.Logger LOGGER = System.getLogger(HorizonStore.class.getName());

  private final Disk disk;
  private final SegmentStore store;
  private final DerivedState state;
  private final LogIndex index;
  private final OutcomeStore outcomes;
  private final EventFiles events;
  private final SpanMerger merger;
  private final ChunkFile runTimeFile;
  private final ChunkFile downloadFile;

  /** The base snapshots above the horizon, by height. */
  private final NavigableMap<Long, Base> bases = new TreeMap<>();

  private volatile long damagedBaseHeight = -1;

  HorizonStore(
      Disk disk,
      SegmentStore store,
      DerivedState state,
      OutcomeStore outcomes,
      EventFiles events,
      SpanMerger merger) {
    this.merger = merger;
    this.events = events;
    this.disk = disk;
    this.store = store;
    this.state = state;
    this.index = state.getIndex();
    this.outcomes = outcomes;
    this.runTimeFile = new ChunkFile(disk, "run-time");
    this.downloadFile = new ChunkFile(disk, "base-download");
    for (String name : disk.listFiles()) {
      long height = BaseFile.parseHeight(name).orElse(0);
      BaseHeader header =
          height > index.getHorizonHeight() ? new BaseFile(disk, height).readHeader() : null;
      if (header != null && height <= index.getHeight()) {
        bases.put(height, new Base(header.manifest(), header.runTimeMs()));
      } else if (height > index.getHorizonHeight()) {
        // One above the log is left from before a restore, and its positions are another log's.
        disk.deleteFile(name);
      }
    }
    events.applyHorizon(index.getHorizonHeight());
  }

  @Override
  public @Nullable Horizon findHorizon() {
    StoredHorizon horizon = index.getHorizon();
    return horizon == null ? null : horizon.toHorizon();
  }

  @Override
  public boolean isBaseDamaged() {
    return damagedBaseHeight == index.getHorizonHeight();
  }

  @Override
  public synchronized List<Base> listBases() {
    return List.copyOf(bases.values());
  }

  @Override
  public synchronized boolean tryAddBase(Base base, CertifiedSnapshot snapshot) {
    long height = base.manifest().getHeight();

    if (height <= index.getSpans().getLast().getBase().height()
        || state.getTipLag() > 0
        || lacksBlockAbove(height)) {
      return false;
    }
    long position = store.findFirstPositionAbove(height);
    long outcomeOffset =
        outcomes
            .getOutcomesAt(height)
            .findFirstOffset(snapshot.outcomeAccumulator().leafCount(), Long.MAX_VALUE);
    writeBase(base, snapshot, Positions.getSegmentStart(Math.max(0, position)), outcomeOffset);
    bases.put(height, base);
    // The opening after a crash then finds a checkpoint above any horizon.
    store.requestCheckpoint();
    return true;
  }

  private boolean lacksBlockAbove(long height) {
    long endHeight = index.getHeight();
    return store.getExecutableHeight(height) < endHeight;
  }

  private BaseHeader writeBase(
      Base base, CertifiedSnapshot snapshot, long firstPosition, long outcomeOffset) {
    BaseHeader header =
        new BaseHeader(
            base.manifest(),
            snapshot.outcomeAccumulator(),
            snapshot.nextSequences(),
            base.runTimeMs(),
            firstPosition,
            outcomeOffset);
    // After a crash, the later blocks and their outcomes must not be written again below these
    // bounds.
    store.syncOutcomes();
    new BaseFile(disk, base.manifest().getHeight()).writeDurably(header, snapshot.chunks());
    return header;
  }

  @Override
  public synchronized void deleteBases() {
    List.copyOf(bases.keySet()).forEach(this::deleteBase);
  }

  private void deleteBase(long height) {
    bases.remove(height);
    new BaseFile(disk, height).deleteDurably();
  }

  @Override
  public synchronized boolean tryAdvanceHorizon(
      Horizon horizon, List<OrderCertificate> boundaries) {
    if (!bases.containsKey(horizon.getHeight()) || state.getTipLag() > 0) {
      return false;
    }
    BaseFile file = new BaseFile(disk, horizon.getHeight());
    BaseHeader header =
        canStartAt(horizon.getHeight()) && file.isIntact() ? file.readHeader() : null;
    if (header == null) {
      deleteBase(horizon.getHeight());
      return false;
    }
    return tryMoveHorizon(header, horizon.expiry(), boundaries);
  }

  @Override
  public synchronized boolean tryInstallHorizon(
      Horizon horizon, List<OrderCertificate> boundaries, CertifiedSnapshot snapshot) {
    if (horizon.getHeight() < index.getHorizonHeight() || !canStartAt(horizon.getHeight())) {
      return false;
    }
    BaseHeader header = writeBase(new Base(horizon.base(), readRunTimeMs()), snapshot, 0, 0);
    if (horizon.getHeight() > index.getHorizonHeight()
        && !tryMoveHorizon(header, horizon.expiry(), boundaries)) {
      deleteBase(horizon.getHeight());
      return false;
    }
    events.applyHorizon(horizon.getHeight());
    damagedBaseHeight = -1;
    downloadFile.deleteDurably();
    return true;
  }

  @Override
  public synchronized void replaceExpiry(Horizon horizon, List<OrderCertificate> boundaries) {
    StoredHorizon current = index.getHorizon();
    if (current != null && current.getHeight() == horizon.getHeight()) {
      StoredHorizon next = current.withExpiry(horizon.expiry(), boundaries);
      next.writeDurably(disk);
      index.replaceHorizon(next);
    }
  }

  @Override
  public ChunkSink openBaseDownload() {
    return downloadFile.openDraft();
  }

  /** A span without a state, or one that is half merged, has no outcomes of its own to continue. */
  private boolean canStartAt(long height) {
    SpanIndex span = index.getSpanAt(height + 1);
    return height <= index.getHeight()
        && (height > span.getEndHeight()
            || outcomes.getOutcomesAt(height + 1).getBaseHeight() == span.getOrigin().height());
  }

  private boolean tryMoveHorizon(
      BaseHeader header, OrderCertificate expiry, List<OrderCertificate> boundaries) {
    // The next horizon no longer lists the spans that the current one has dropped.
    deletePrunedFiles();
    synchronized (merger) {
      // An index checkpoint from before a merge has other spans than the horizon.
      if (!index.getMergedHeights().isEmpty() || !canStartAt(header.manifest().getHeight())) {
        return false;
      }
      moveHorizon(createHorizon(header, expiry, boundaries));
    }
    return true;
  }

  private void moveHorizon(StoredHorizon next) {
    store.syncSafetyStateCopy();
    next.writeDurably(disk);
    events.applyHorizon(next.getHeight());
    // Execution must find the outcomes ready when it sees the new base, and reads may list a
    // dropped span until then.
    outcomes.applyHorizon(next);
    store.applyHorizon(next);
    outcomes.applyHorizon(next);
    bases.headMap(next.getHeight(), true).clear();
  }

  private StoredHorizon createHorizon(
      BaseHeader header, OrderCertificate expiry, List<OrderCertificate> boundaries) {
    long height = header.manifest().getHeight();
    SpanIndex span = index.getSpanAt(height + 1);
    long position = Math.max(index.getFirstPosition(), header.firstPosition());
    StoredHorizon next;
    if (height > span.getEndHeight()) {
      BaseHeader bounded = header.withBounds(position, 0);
      next = new StoredHorizon(bounded, expiry, boundaries, bounded.createSpanBase(), 0, List.of());
    } else {
      // A repair may have written the outcomes again, at lower offsets.
      SpanOutcomes current = outcomes.getOutcomesAt(height + 1);
      long offset =
          Math.min(
              header.firstOutcomeOffset(),
              current.findFirstOffset(header.outcomeAccumulator().leafCount(), 1));
      next =
          new StoredHorizon(
              header.withBounds(position, Math.max(offset, current.getFirstOffset())),
              expiry,
              boundaries,
              span.getOrigin(),
              span.findFirstStreamEntryAbove(height),
              List.of());
    }
    Set<Long> dropped = new TreeSet<>();
    index.getSpans().forEach(other -> dropped.add(other.getOrigin().height()));
    for (SpanOutcomes other : outcomes.listOutcomes()) {
      if (other.outlives(next)) {
        dropped.remove(other.getBaseHeight());
      } else {
        dropped.add(other.getBaseHeight());
      }
    }
    dropped.removeIf(other -> other > height || other == next.origin().height());
    return next.withDroppedHeights(List.copyOf(dropped));
  }

  @Override
  public synchronized void deletePrunedFiles() {
    StoredHorizon horizon = index.getHorizon();
    if (horizon == null) {
      return;
    }
    events.pruneBelow(horizon.getHeight());
    long position = horizon.base().firstPosition();
    Stream<PartitionedFile> files =
        Stream.concat(
            index.getFiles().stream().map(EntryFile::getStorage),
            outcomes.listOutcomes().stream().flatMap(span -> span.getFiles().stream()));
    PrunedFiles pruned =
        new PrunedFiles(
            horizon,
            Stream.concat(
                    files.map(PartitionedFile::getFirstPart),
                    Stream.of(
                        events.getFirstPart(horizon.getHeight()),
                        events.pruneCopies(horizon.base().manifest().summary().logSize()),
                        IndexHistory.getFirstPart(position),
                        SegmentTable.ENDS.getPart(position),
                        SegmentTable.SECRETS.getPart(position)))
                .collect(Collectors.toMap(FilePart::fileName, FilePart::number)));
    disk.listFiles().stream().filter(pruned::containsLocalFile).forEach(disk::deleteFile);

    disk.syncDirectory();
    disk.releaseArchivedFiles(pruned::containsArchivedFile);
  }

  @Override
  public @Nullable BasePage readBasePage(long height, long cursor) {
    return new BaseFile(disk, height).readPage(cursor);
  }

  /** Reads the state at the horizon, which was at {@code height}. */
  List<Bytes> readBaseState(long height) {
    List<Bytes> chunks = isBaseDamaged() ? List.of() : new BaseFile(disk, height).readState();
    if (chunks.isEmpty()) {
      reportDamage(height);
      throw new HistoryUnavailableException("the state at height " + height);
    }
    return chunks;
  }

  /** Returns a check that rewrites a damaged file of the horizon, and reports a damaged state. */
  Scrub.Part createScrubPart() {
    return new Scrub.Part(
        1,
        _ -> {
          checkHorizon();
          return 1;
        });
  }

  private synchronized void checkHorizon() {
    StoredHorizon horizon = index.getHorizon();
    if (horizon != null && !horizon.isIntact(disk)) {
      horizon.writeDurably(disk);
    }
    if (horizon != null && !new BaseFile(disk, horizon.getHeight()).isIntact()) {
      reportDamage(horizon.getHeight());
    }
  }

  private void reportDamage(long height) {
    if (height == index.getHorizonHeight() && !isBaseDamaged()) {
      damagedBaseHeight = height;
      LOGGER.log(
          System.Logger.Level.WARNING,
          BaseFile.formatName(height)
              + " is damaged or missing: the replica fetches a peer's base snapshot");
    }
  }

  @Override
  public synchronized long readRunTimeMs() {
    return LongStream.concat(
            runTimeFile.readChunks().stream().mapToLong(chunk -> new Decoder(chunk).readLong()),
            bases.values().stream().mapToLong(Base::runTimeMs))
        .reduce(0, Math::max);
  }

  @Override
  public synchronized void writeRunTimeMs(long runTimeMs) {
    runTimeFile.writeDraft(List.of(new Encoder().writeLong(runTimeMs).toBytes()));
    runTimeFile.publishDraft();
  }
}
