package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.EngineState;
import org.zinnia.tierlog.core.message.Horizon;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.BlockRuns;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.ChunkSink;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.DamagedStoreException;
import org.zinnia.tierlog.core.port.EventStore;
import org.zinnia.tierlog.core.port.ExecutionStore;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.LogLeaves;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.LogTip;
import org.zinnia.tierlog.core.port.OutcomeTransfer;
import org.zinnia.tierlog.core.port.PrunedStart;
import org.zinnia.tierlog.core.port.RecoveredState;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.port.RetentionStore;
import org.zinnia.tierlog.core.port.SafetySync;
import org.zinnia.tierlog.core.port.Salvage;
import org.zinnia.tierlog.core.port.SnapshotDraft;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.core.port.SpanStart;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.StartProof;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;
import org.zinnia.tierlog.storage.LogRecord.BatchEntry;
import org.zinnia.tierlog.storage.LogRecord.BlockEntry;
import org.zinnia.tierlog.storage.LogRecord.CommitEntry;
import org.zinnia.tierlog.storage.LogRecord.LeavesEntry;
import org.zinnia.tierlog.storage.LogRecord.SafetyEntry;
import org.zinnia.tierlog.storage.LogRecord.SegmentHeader;
import org.zinnia.tierlog.storage.LogRecord.SnapshotEntry;
import org.zinnia.tierlog.storage.LogRecord.SpanStartEntry;

/**
 * A replica's store: one log in segment files, its indexes, and what execution produces. The files
 * and the rules of recovery are described in docs/internals/storage.md.
 *
 * <p>After a write or sync has failed, every append and sync throws. Reads throw {@link
 * DamagedStoreException} on damage, which the next {@link #open} repairs.
 */
public final class SegmentStore implements ReplicaStore, ExecutionStore, AutoCloseable {

  /**
   * For how many intervals of index checkpoints a segment waits for a snapshot. A longer wait means
   * that execution is stuck, which must not fill the disk.
   */
  private static final int MAX_RELEASE_DELAY_INTERVALS = 4;

  private static final long NOT_WAITING = -1;

  private final FailStopDisk disk;

  private final Disk.Lock directoryLock;
  private final StoreOptions options;
  private final List<String> findings;
  private final OutcomeStore outcomes;
  private final SnapshotStore snapshots;
  private final EventFiles events;
  private final LargeStates largeStates;
  private final CommittedLog log;
  private final DamageIsolator isolator;
  private final SegmentCheck segmentCheck;
  private final LogSalvage salvage;
  private final HorizonStore horizons;
  private final SpanMerger merger;
  private volatile RecoveredState recoveredState;

  /** Guards {@link #tailSize} and the order of appends. No I/O is done under it. */
  private final Object appendLock = new Object();

  private final DerivedState state;
  private final TailSize tailSize;
  private final UnsyncedTail unsyncedTail;
  private volatile long lastBatchPosition = -1;

  /** Guards the writes of the log, its indexes and its checkpoint. It is taken first. */
  private final Object writeLock = new Object();

  private final SegmentWriter writer;
  private final Checkpointer checkpointer;
  private final StartProofFile startProofs;
  private final TipCertificateFile tipCertificate;
  private final SafetyFiles safetyFiles;

  /** The end of the log that the opening found, without the records of the safety files. */
  private final long openedPosition;

  private @Nullable HighWaterMark mark;

  /**
   * With an index checkpoint from {@code checkpointPosition} on, a restart reads no record below
   * {@code firstPosition}.
   */
  private record RestartBounds(long firstPosition, long checkpointPosition) {}

  private volatile RestartBounds restartBounds = new RestartBounds(0, 0);
  private volatile boolean isSnapshotRequested;

  /** The {@link #getAppendedBytes} since which no segment has been free of a restart's records. */
  private volatile long releaseWaitStartBytes = NOT_WAITING;

  private SegmentStore(
      FailStopDisk disk, Disk.Lock directoryLock, SegmentHeader owner, StoreOptions options) {
    this.disk = disk;
    this.directoryLock = directoryLock;
    this.options = options;
    DamageReporter reporter =
        new DamageReporter(
            disk, /* isReadOnly= */ false, PartLayout.read(disk, options.segmentBytes()));
    LogScan scan = new LogScan(reporter, owner);
    findings = new ArrayList<>();
    boolean isVerificationDue = !scan.isFromCheckpoint();
    IndexRepair indexRepair = new IndexRepair(reporter, scan.getBounds().horizon());
    if (isVerificationDue && indexRepair.tryRepair()) {
      findings.add(indexRepair.describeRepair());
      scan = new LogScan(reporter, owner);
    }
    findings.addAll(new LogRepair(disk, scan).repairLog(options.indexBufferBytes()));
    state = scan.getState();
    startProofs = new StartProofFile(disk);
    tipCertificate = new TipCertificateFile(disk);
    events = new EventFiles(disk, state.getIndex().getHeight(), isVerificationDue);
    tailSize = scan.getTailSize();
    checkpointer = new Checkpointer(disk, state.getIndex(), scan.getPosition());
    writer = new SegmentWriter(disk, owner, options, scan.getEndStamp());
    unsyncedTail = new UnsyncedTail(scan.getPosition(), state.getSafetyState());
    safetyFiles = new SafetyFiles(disk);
    openedPosition = writer.getAppendedPosition();
    log = new CommittedLog(reporter, state.getIndex(), writer, options.cachedBlockCount());
    try {
      outcomes =
          new OutcomeStore(
              reporter,
              state.getIndex(),
              options.indexBufferBytes(),
              isVerificationDue,
              state.getLoggedTipLag() == 0);
      snapshots = new SnapshotStore(owner.clusterId(), state.getIndex(), log, outcomes);
      largeStates = new LargeStates(disk, snapshots);
      state.setSnapshotHeight(snapshots.checkSnapshots(findings::add));
      isolator = new DamageIsolator(disk, state, log, outcomes, this::requestCheckpoint);
      segmentCheck = new SegmentCheck(disk, state, isolator);
      salvage = new LogSalvage(disk, state, log, snapshots);
      restoreSafetyCopy();
      merger = new SpanMerger(disk, this, state.getIndex(), outcomes);
      horizons = new HorizonStore(disk, this, state, outcomes, events, merger);
      if (tailSize.isCheckpointDue(options)) {
        writeCheckpoint();
      }
      recoveredState = state.readRecoveredState(log);
    } catch (RuntimeException e) {
      writer.close();
      throw e;
    }
  }

  private void restoreSafetyCopy() {
    List<LogRecord> missingRecords =
        safetyFiles.readMissingRecords(getAppendedPosition(), state.getSafetyState());
    missingRecords.forEach(this::appendRecord);
    writer.sync();
    safetyFiles.deleteFiles();
  }

  /**
   * Creates the store of a replica that has never signed anything. Only a store made here starts
   * without the recovery marker, so it must never replace a lost one.
   *
   * @throws IllegalArgumentException if the directory is not empty
   */
  public static void format(Disk disk, Hash clusterId, int member) {
    format(disk, clusterId, member, RecoveryMarker.NONE);
  }

  /** Does the same with {@code marker}. */
  public static void format(Disk disk, Hash clusterId, int member, RecoveryMarker marker) {
    try (Disk.Lock _ = disk.acquireLock()) {
      List<String> names = disk.listFiles();
      if (!names.isEmpty()) {
        throw new IllegalArgumentException(
            "cannot format " + disk + ": it contains " + names.getFirst());
      }
      try (SegmentWriter writer =
          new SegmentWriter(
              disk,
              new SegmentHeader(clusterId, member),
              StoreOptions.DEFAULT,
              new RecordStamp(disk.drawSecret(), 0, SafetyState.INITIAL.version()))) {
        writer.enqueueRecord(new SafetyEntry(SafetyState.INITIAL.withMarker(marker)));
        writer.sync();
      }
    }
  }

  /**
   * Locks, repairs and opens a store. All that it then holds is durable. If the directory is empty,
   * or the latest safety state is lost, it has {@link RecoveryMarker#BOTH}.
   *
   * @throws IllegalArgumentException if the store belongs to another cluster or member
   */
  public static SegmentStore open(Disk disk, Hash clusterId, int member, StoreOptions options) {
    Disk.Lock lock = disk.acquireLock();
    try {
      return new SegmentStore(
          new FailStopDisk(disk), lock, new SegmentHeader(clusterId, member), options);
    } catch (RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /**
   * Returns the committed log as it is now, whether or not a replica is using it. The view changes
   * nothing on the disk and holds nothing that needs closing.
   *
   * @throws IllegalArgumentException if the directory has no log, or that of another replica
   * @throws DamagedStoreException if the end of the log is damaged, or has yet to be restored
   */
  public static LogStore openReadOnly(Disk disk, Hash clusterId, int member) {
    DamageReporter reporter = DamageReporter.createReadOnly(disk);
    LogScan scan = new LogScan(reporter, new SegmentHeader(clusterId, member));
    scan.replayRecords(() -> {});
    if (scan.isEndLost() || scan.getState().getTipLag() > 0) {
      long start = scan.getState().queryDamage(DamageMap::getFirstHoleStart);
      throw reporter.reportDamage(Positions.getFileName(start), Positions.getOffset(start));
    }
    Checks.checkArgument(scan.getPosition() > 0, "%s holds no log", disk);
    return new CommittedLog(reporter, scan.getState().getIndex(), null, 1);
  }

  /** Returns the horizon of a running or stopped replica, or null if it has pruned nothing. */
  public static @Nullable Horizon findHorizon(Disk disk) {
    StoredHorizon horizon = StoredHorizon.read(disk);
    return horizon == null ? null : horizon.toHorizon();
  }

  /** Like {@link #findHorizon}, with what verifies it. */
  public static @Nullable PrunedStart findPrunedStart(Disk disk) {
    StoredHorizon horizon = StoredHorizon.read(disk);
    return horizon == null ? null : horizon.toPrunedStart(disk);
  }

  /**
   * Sets the recovery marker unless the store matches the mark in {@code storage}, which then
   * follows each sync. A replica calls it once, before it uses the store.
   */
  public void attachMark(MarkStorage storage) {
    followMark(
        new HighWaterMark(
            storage, disk, state.getSafetyState(), openedPosition, /* isMigration= */ false),
        storage.drawId());
  }

  /**
   * Like {@link #attachMark} for a command that opens the store of a stopped replica, and leaves
   * the mark alone. Opening may lengthen the log, after which the mark would no longer expose it.
   */
  public void compareMark(MarkStorage storage) {
    if (!needsMigration()) {
      applyMismatch(
          new HighWaterMark(
              storage, disk, state.getSafetyState(), openedPosition, /* isMigration= */ false));
    }
  }

  /** Returns the number of changes of the safety state, which the high-water mark follows. */
  public long getSafetyVersion() {
    return state.getSafetyState().version();
  }

  /** Returns whether the log names no mark, as before release 0.3.0, and is not known to be old. */
  public boolean needsMigration() {
    SafetyState safety = state.getSafetyState();
    return safety.markId() == 0 && !safety.marker().equals(RecoveryMarker.BOTH);
  }

  /**
   * Like {@link #attachMark} for a store that {@link #needsMigration}, on the caller's word that it
   * is its member's latest. If a mark shows otherwise, it changes nothing and returns the cause.
   */
  public Optional<String> migrateMark(MarkStorage storage) {
    Checks.checkState(needsMigration(), "%s needs no migration", disk);
    HighWaterMark migrated =
        new HighWaterMark(
            storage, disk, state.getSafetyState(), openedPosition, /* isMigration= */ true);
    if (migrated.getMismatch().isEmpty()) {
      followMark(migrated, storage.drawId());
    }
    return migrated.getMismatch();
  }

  /**
   * Sets the recovery marker and detaches the log from its mark, on the caller's word that it may
   * be an old copy. Returns whether that changed anything.
   */
  public boolean markRestored() {
    SafetyState safety = state.getSafetyState();
    if (safety.markId() == 0 && safety.marker().equals(RecoveryMarker.BOTH)) {
      return false;
    }
    appendRecoveryMarker(RecoveryMarker.BOTH);
    appendRecord(new SafetyEntry(state.getSafetyState().withMarkId(0)));
    recoveredState = state.readRecoveredState(log);
    sync();
    return true;
  }

  private void applyMismatch(HighWaterMark compared) {
    Optional<String> mismatch = compared.getMismatch();
    if (mismatch.isPresent() && !recoveredState.marker().equals(RecoveryMarker.BOTH)) {
      findings.add(mismatch.get() + "; the replica catches up from its peers before it votes");
      appendRecoveryMarker(RecoveryMarker.BOTH);
      recoveredState = state.readRecoveredState(log);
    }
    sync();
  }

  private void followMark(HighWaterMark attached, long startId) {
    mark = attached;
    applyMismatch(mark);

    appendRecord(new SafetyEntry(state.getSafetyState().withStart(mark, startId)));
    sync();
  }

  /** Syncs the log, and returns a pass over everything that has been written. */
  public Scrub startScrub() {
    List<Scrub.Part> parts = new ArrayList<>();
    parts.add(new Scrub.Part(sync(), isolator::checkRecord));
    state.getIndex().getFiles().forEach(file -> parts.add(file.createScrubPart()));
    parts.addAll(outcomes.createScrubParts());
    parts.add(horizons.createScrubPart());
    parts.add(events.createScrubPart());
    return new Scrub(disk, parts);
  }

  /**
   * Checks that the files are present and have their sizes, reading a bounded number of segments'
   * ends. One thread at a time calls it.
   *
   * @param firstLocalPosition the position below which segments are archived
   * @throws HistoryUnavailableException if the archive cannot be read
   */
  public void checkFiles(long firstLocalPosition) {
    long syncedPosition = sync();
    if (!directoryLock.isHeld()) {
      disk.stopChanges(
          new DamagedStoreException("the lock file in " + disk + " was deleted or replaced"));
    }
    disk.checkNotStopped();
    synchronized (writeLock) {
      writer.reopenWatermark();
    }
    state.getIndex().getFiles().forEach(EntryFile::checkSize);
    outcomes.checkFileSizes();
    segmentCheck.checkNextSegments(firstLocalPosition, syncedPosition);
    events.checkFiles();
  }

  /** Returns how much the log has grown since the store was opened, including the replayed tail. */
  public long getAppendedBytes() {
    synchronized (appendLock) {
      return tailSize.getTotalBytes();
    }
  }

  /** Returns whether every appended record is durable in the log. */
  public boolean isSynced() {
    synchronized (appendLock) {
      return unsyncedTail.getSyncedPosition() == getAppendedPosition();
    }
  }

  /** Describes what {@link #open} had to repair, for the operator. */
  public Optional<String> getRepairReport() {
    return findings.isEmpty() ? Optional.empty() : Optional.of(String.join("; ", findings));
  }

  @Override
  public RecoveredState getRecoveredState() {
    return recoveredState;
  }

  @Override
  public Salvage getSalvage() {
    return salvage;
  }

  @Override
  public long appendBatch(Proposal proposal, Bytes body) {
    Checks.checkRange("batch size in bytes", body.getLength(), 0, Limits.MAX_BATCH_BYTES);
    long position = appendRecord(new BatchEntry(new BatchRecord(proposal, body)));
    lastBatchPosition = position;
    return position;
  }

  @Override
  public long getLastBatchPosition() {
    return lastBatchPosition;
  }

  @Override
  public void appendBlock(Proposal proposal) {
    appendRecord(new BlockEntry(proposal));
  }

  @Override
  public void appendCommit(CommittedBlock block) {
    long nextHeight = state.getIndex().getSpanAt(block.getHeight()).getEndHeight() + 1;
    Checks.checkArgument(
        block.getHeight() == nextHeight
            || block.getHeight() <= getHorizonHeight()
            || listGaps().stream().anyMatch(gap -> gap.containsHeight(block.getHeight()))
            || state.queryDamage(
                damage -> damage.getLostBlocks().containsHeight(block.getHeight())),
        "committed height is %d, expected %d",
        block.getHeight(),
        nextHeight);
    log.cacheBlock(block);
    boolean hadTipLag = state.getTipLag() > 0;
    appendRecord(new CommitEntry(block));
    if (hadTipLag && state.getTipLag() == 0) {
      recoveredState = state.readRecoveredState(log);
    }
  }

  @Override
  public void appendCertifiedCommit(CommittedBlock block) {
    long endHeight = state.getIndex().getSpanAt(block.getHeight()).getEndHeight();
    Checks.checkRange("height of a certified block", block.getHeight(), 1, endHeight);
    log.cacheBlock(block);
    appendRecord(new CommitEntry(block));
  }

  @Override
  public void appendSnapshot(CertifiedSnapshot snapshot) {
    Checks.checkRange(
        "snapshot height",
        snapshot.block().getHeight(),
        getCommittedHeight() + 1,
        Limits.MAX_COUNTER);
    appendRecord(new SnapshotEntry(largeStates.prepareRecord(snapshot)));
    recoveredState = state.readRecoveredState(log);
  }

  @Override
  public LogTip readTip(long height) {
    SpanIndex span = state.getIndex().getSpanAt(height + 1);
    CommittedBlock block =
        height == span.getBase().height() ? log.readBaseBlock(span) : readBlock(height);
    return log.readTipAfter(block);
  }

  @Override
  public void appendSpanStart(SpanStart start) {
    appendRecord(new SpanStartEntry(start));
  }

  @Override
  public void appendRuns(BlockRuns runs) {
    appendRecord(new LogRecord.RunsEntry(runs));
  }

  @Override
  public void appendOrphan(Proposal proposal, Bytes body) {
    appendRecord(
        new LogRecord.OrphanEntry(
            new UncommittedState.StoredProposal(
                proposal.getEngine(), proposal.getRef(), appendBatch(proposal, body))));
  }

  @Override
  public void appendLeaves(LogLeaves leaves) {
    appendRecord(new LeavesEntry(leaves));
  }

  @Override
  public RetentionStore getRetention() {
    return horizons;
  }

  @Override
  public OutcomeTransfer getOutcomeTransfer() {
    return outcomes;
  }

  @Override
  public ChunkSink openStateDownload(long height, long byteCount) {
    return largeStates.openDownload(height, byteCount);
  }

  @Override
  public EventStore getEventStore() {
    return events;
  }

  @Override
  public void appendEngineState(EngineState engineState) {
    appendRecord(new SafetyEntry(state.getSafetyState().withEngineState(engineState)));
  }

  @Override
  public void appendRecoveryMarker(RecoveryMarker marker) {
    appendRecord(new SafetyEntry(state.getSafetyState().withMarker(marker)));
  }

  @Override
  public Map<Integer, StartProof> readStartProofs() {
    return startProofs.readProofs();
  }

  @Override
  public void replaceStartProofs(Map<Integer, StartProof> proofsByMember) {
    startProofs.replaceProofs(proofsByMember);
  }

  @Override
  public @Nullable QuorumCertificate readTipCertificate() {
    return tipCertificate.readCertificate();
  }

  @Override
  public void replaceTipCertificate(QuorumCertificate certificate) {
    tipCertificate.replaceCertificate(certificate);
  }

  @Override
  public long getDirectoryId() {
    return state.getSafetyState().markId();
  }

  @Override
  public List<Long> getStartIds() {
    return state.getSafetyState().startIds();
  }

  @Override
  public void claimMark() {
    if (mark != null) {
      mark.claimMark();
      appendRecoveryMarker(state.getSafetyState().marker());
    }
  }

  @Override
  public long getNonceHeight() {
    return state.getSafetyState().nonceHeight();
  }

  @Override
  public void appendNonceHeight(long height) {
    appendRecord(new SafetyEntry(state.getSafetyState().withNonceHeight(height)));
  }

  @Override
  public long getAppendedPosition() {
    return writer.getAppendedPosition();
  }

  @Override
  public long sync() {
    synchronized (writeLock) {
      disk.checkNotStopped();
      synchronized (appendLock) {
        if (checkpointer.isIdle() && tailSize.isCheckpointDue(options)) {
          startCheckpoint();
        }
      }
      long syncedPosition = writer.sync();
      startProofs.syncFile();
      tipCertificate.writeFile();
      if (mark != null) {
        mark.onLogSynced(writer.getWrittenVersion(), syncedPosition, state.getSafetyState());
      }
      synchronized (appendLock) {
        unsyncedTail.onSynced(syncedPosition);
      }
      state.getIndex().writeBuffers(options.indexBufferBytes());
      checkpointer.runNextStep();
      return syncedPosition;
    }
  }

  @Override
  public SafetySync syncSafetyState() {
    long position;
    SafetyFiles.Content copy;
    synchronized (appendLock) {
      position = getAppendedPosition();
      copy = unsyncedTail.createCopy();
    }
    if (copy == null) {
      return ReplicaStore.super.syncSafetyState();
    }
    safetyFiles.writeContent(copy);
    if (mark != null) {
      mark.advanceMark(copy.safety().version(), copy.logPosition(), copy.safety());
    }
    return new SafetySync(position, copy.logPosition());
  }

  @Override
  public long getCommittedHeight() {
    return log.getCommittedHeight();
  }

  @Override
  public CommittedBlock readBlock(long height) {
    if (BlockRuns.isAliasHeight(height)) {
      return salvage.readAliasBlock(height);
    }
    CommittedBlock gapEnd = salvage.findGapEnd(height);
    return gapEnd == null ? isolator.readBlock(height) : gapEnd;
  }

  @Override
  public CommittedBlock readNextBlock(long height) {
    try {
      return readBlock(height);
    } catch (HistoryUnavailableException e) {
      return Optional.ofNullable(salvage.findNextCommit(height)).orElseThrow(() -> e);
    }
  }

  @Override
  public BatchRecord readBatch(long position) {
    return readBatch(position, byte[]::new);
  }

  @Override
  public BatchRecord readBatch(long position, IntFunction<byte[]> allocator) {
    return isolator.readBatch(position, allocator);
  }

  @Override
  public List<Span> getSpans() {
    return log.getSpans();
  }

  @Override
  public long getMissingBlockCount() {
    return log.getMissingBlockCount() + Span.countBlocks(salvage.listLostRanges());
  }

  @Override
  public List<OrderCertificate> getBoundaries() {
    return log.getBoundaries();
  }

  @Override
  public MerkleAccumulator readAccumulator(long height) {
    return log.readAccumulator(height);
  }

  @Override
  public OptionalLong findHeightByIndex(long index) {
    return salvage.findHeight(
        () -> log.findHeightByIndex(index),
        run -> run.firstIndex() <= index && index < run.getEndIndex());
  }

  @Override
  public OptionalLong findHeightBySequence(StreamId stream, long sequence) {
    return salvage.findHeight(
        () -> log.findHeightBySequence(stream, sequence),
        run ->
            run.bundle().stream().equals(stream)
                && run.getFirstSequence() <= sequence
                && sequence < run.bundle().getEndSequence());
  }

  @Override
  public long getNextSequence(StreamId stream) {
    return log.getNextSequence(stream);
  }

  @Override
  public MerkleProof proveBlock(long height, long checkpointHeight) {
    return log.proveBlock(height, checkpointHeight);
  }

  @Override
  public void writeOutcomes(long height, Bytes blockOutcomes, Hash leaf) {
    outcomes.writeOutcomes(height, blockOutcomes, leaf);
  }

  @Override
  public void recordExecutedHeight(long height) {
    outcomes.recordExecutedHeight(height);
  }

  @Override
  public Bytes readOutcomes(long height) {
    if (BlockRuns.isAliasHeight(height)) {
      return outcomes.readOutcomes(height, BlockRuns.toLeafIndex(height));
    }
    Checks.checkRange("height", height, 0, getCommittedHeight());
    state.getIndex().checkRetained(height);
    CommittedBlock gapEnd = salvage.findGapEnd(height);
    boolean isEmpty =
        gapEnd == null
            ? state.getIndex().getSpanAt(height).findLeafIndex(height).isEmpty()
            : gapEnd.runs().isEmpty();
    return isEmpty
        ? Bytes.EMPTY
        : outcomes.readOutcomes(height, state.getIndex().getLeafIndex(height));
  }

  @Override
  public long getExecutableHeight(long height) {
    return salvage.listLostRanges().stream()
        .filter(lost -> lost.endHeight() > height)
        .mapToLong(lost -> Math.max(height, lost.baseHeight()))
        .reduce(getContiguousHeight(height), Math::min);
  }

  @Override
  public boolean lacksOutcomes(long firstIndex, long endIndex) {
    return outcomes.listMissingOutcomes().stream()
        .anyMatch(
            range ->
                Math.max(firstIndex, range.firstIndex()) < Math.min(endIndex, range.endIndex()));
  }

  @Override
  public void syncOutcomes() {
    sync();
    outcomes.sync();
  }

  @Override
  public MerkleProof proveOutcomes(long height, long executedHeight) {
    return outcomes.proveOutcomes(height, executedHeight);
  }

  /** Syncs the log first, so that a crash never leaves the snapshot above the committed height. */
  @Override
  public SnapshotDraft prepareSnapshot(long height, Supplier<List<Bytes>> serializer) {
    sync();
    events.sync();
    return snapshots.prepareSnapshot(height, serializer, () -> onSnapshotPublished(height));
  }

  private void onSnapshotPublished(long height) {
    largeStates.deleteUnusedFiles(height);
    if (isSnapshotRequested && height > getSpans().getLast().baseHeight()) {
      try {
        restartBounds =
            new RestartBounds(findFirstPositionAbove(height - 1), getAppendedPosition());
      } catch (HistoryUnavailableException _) {
        // The archiver requests another snapshot.
      }
      isSnapshotRequested = false;
    }
    // Opening must not replay the blocks below: damage there would detach all later ones.
    requestCheckpoint();
  }

  @Override
  public boolean isSnapshotRequested() {
    return isSnapshotRequested;
  }

  /**
   * Returns whether a restart works without the segment at {@code start}, and thus while its
   * archive is down. If not, it has execution store a snapshot.
   */
  public boolean tryReleaseSegment(long start) {
    if (!isNeededByRestart(start)) {
      releaseWaitStartBytes = NOT_WAITING;
      return true;
    }
    if (releaseWaitStartBytes == NOT_WAITING) {
      releaseWaitStartBytes = getAppendedBytes();
    }
    return (getAppendedBytes() - releaseWaitStartBytes) / MAX_RELEASE_DELAY_INTERVALS
        >= options.checkpointIntervalBytes();
  }

  private boolean isNeededByRestart(long start) {
    RestartBounds bounds = restartBounds;
    if (bounds.firstPosition() < Positions.getNextSegmentStart(start)) {
      isSnapshotRequested = true;
      return true;
    }
    IndexCheckpoint checkpoint = IndexCheckpoint.read(disk);
    return checkpoint == null || checkpoint.position() < bounds.checkpointPosition();
  }

  /** Returns a lower bound of the positions of the records of all blocks above {@code height}. */
  long findFirstPositionAbove(long height) {
    // A record of a later block is not appended yet, or is an uncommitted proposal, or is
    // committed.
    long position = state.findFirstProposalPosition(getAppendedPosition());
    long endHeight = getCommittedHeight();
    for (long next = height + 1; next <= endHeight; next++) {
      position =
          readBlock(next).batches().stream()
              .mapToLong(StoredBatch::position)
              .reduce(Math.min(position, state.getIndex().readPosition(next)), Math::min);
    }
    return position;
  }

  @Override
  public List<Bytes> readSnapshot(long baseHeight) {
    return snapshots.readSnapshot(baseHeight);
  }

  @Override
  public long getSnapshotHeight(long baseHeight) {
    return snapshots.getSnapshotHeight(baseHeight);
  }

  @Override
  public boolean hasBaseState(long baseHeight) {
    return state.getIndex().getSpanFrom(baseHeight).getBase().hasState();
  }

  @Override
  public List<Bytes> readBaseState(long baseHeight) {
    SpanIndex span = state.getIndex().getSpanFrom(baseHeight);
    return baseHeight <= getHorizonHeight()
        ? horizons.readBaseState(baseHeight)
        : largeStates.readState(baseHeight, log.readBaseSnapshot(span).chunks());
  }

  /** Syncs and writes an index checkpoint, unless the store has failed, and releases the lock. */
  @Override
  public void close() {
    synchronized (writeLock) {
      try (directoryLock;
          writer) {
        // The watermark may be gone too, and a truncated log would then look intact.
        disk.runIfDamaged(
            unguarded -> SyncWatermark.writeStampDurably(unguarded, writer.getSyncedStamp()));
        if (!disk.isStopped()) {
          // With a second copy, no single damaged record sets the marker of a stopped replica.
          appendRecord(new SafetyEntry(state.getSafetyState()));
          writeCheckpoint();
        }
      } finally {
        disk.stopChanges(new IllegalStateException("it is closed"));
      }
    }
  }

  /** Makes the safety state independent of all earlier segments. Any thread may call it. */
  void syncSafetyStateCopy() {
    disk.checkNotStopped();
    synchronized (appendLock) {
      enqueueRecord(new SafetyEntry(state.getSafetyState()));
    }
    sync();
  }

  @Override
  public boolean tryMergeSpans() {
    return merger.runStep();
  }

  void appendMerge(LogRecord.MergeEntry merge) {
    appendRecord(merge);
  }

  void applyHorizon(StoredHorizon horizon) {
    synchronized (writeLock) {
      state.tryApplyHorizon(horizon);
    }
    requestCheckpoint();
  }

  private long enqueueRecord(LogRecord record) {
    long position = writer.enqueueRecord(record);
    state.applyRecord(position, record);
    unsyncedTail.onAppended(position, record);
    tailSize.addRecord(position, writer.getAppendedPosition());
    return position;
  }

  private long appendRecord(LogRecord record) {
    disk.checkNotStopped();
    long position;
    synchronized (appendLock) {
      position = enqueueRecord(record);
    }
    if (writer.isQueueFull()) {
      synchronized (writeLock) {
        // The next sync writes the index, which may first copy a part back from the archive.
        writer.writeQueue();
      }
    }
    return position;
  }

  void requestCheckpoint() {
    synchronized (appendLock) {
      tailSize.requestCheckpoint();
    }
  }

  private void writeCheckpoint() {
    synchronized (appendLock) {
      startCheckpoint();
    }
    writer.sync();
    checkpointer.runRemainingSteps();
  }

  private void startCheckpoint() {
    checkpointer.startCheckpoint(
        new IndexCheckpoint(writer.getAppendedPosition(), state.toBytes()));
    tailSize.resetCounts();
  }
}
