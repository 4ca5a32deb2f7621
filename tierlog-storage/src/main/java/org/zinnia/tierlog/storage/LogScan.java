package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.FastReads;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.storage.LogRecord.SafetyEntry;
import org.zinnia.tierlog.storage.LogRecord.SegmentHeader;

/**
 * Finds the intact records of a log and their derived state, from the index checkpoint if that is
 * usable and otherwise from the first record. It does not change the disk.
 */
final class LogScan {
  /**
   * Releases 0.2.0 and 0.3.0 could continue another member's archive. The name of this empty file
   * ends with the number of the first segment after that.
   */
  static final String ADOPTION_FILE_PREFIX = "adopted-below-";

  private final Disk disk;
  private final SegmentReader reader;
  private final SegmentHeader owner;
  private final LogBounds bounds;
  private final DerivedState state;
  private final boolean isFromCheckpoint;
  private final TailSize tailSize = new TailSize();

  private long secret;
  private final long firstOwnPosition;

  private final List<Long> holeStarts = new ArrayList<>();
  private boolean isSafetyLost;
  private boolean isEndLost;
  private long position;

  LogScan(DamageReporter reporter, SegmentHeader owner) {
    this.disk = reporter.disk();
    this.reader = new SegmentReader(disk);
    this.owner = owner;
    firstOwnPosition = findFirstOwnPosition(disk);
    bounds = LogBounds.readBounds(disk);
    try {
      var _ =
          FastReads.callFastOnly(
              () -> Optional.ofNullable(readOwnRecord(bounds.getFirstPosition())));
    } catch (FastReads.SlowReadException _) {
      // The first segment is archived, and the last one names the owner too.
    }
    readOwnRecord(Positions.getSegmentStart(bounds.syncedPosition()));
    secret = Objects.requireNonNullElseGet(bounds.secret(), disk::drawSecret);
    IndexCheckpoint checkpoint = bounds.checkpoint();
    DerivedState restored = checkpoint == null ? null : restoreState(checkpoint, reporter);
    isFromCheckpoint = restored != null;
    state = restored == null ? DerivedState.createAt(reporter, bounds.horizon()) : restored;
    position =
        checkpoint == null || restored == null ? bounds.getFirstPosition() : checkpoint.position();
  }

  /** Applies all intact records up to the end of the log or its torn tail. */
  void replayRecords(Runnable afterEachRecord) {
    while (!isEndLost) {
      SegmentReader.Result next = readOwnRecord(position);
      if (next != null) {
        state.applyRecord(position, next.record());
        secret = next.stamp().secret();
        isSafetyLost &= !(next.record() instanceof SafetyEntry);
        tailSize.addRecord(position, next.nextPosition());
        position = next.nextPosition();
        afterEachRecord.run();
      } else if (bounds.isDamage(position)) {
        skipHole();
      } else {
        return;
      }
    }
  }

  /** Returns the position of the next record to be appended. */
  long getPosition() {
    return position;
  }

  /** Returns the stamp of the log once it is durable up to {@link #getPosition}. */
  RecordStamp getEndStamp() {
    // The watermark, or the last intact record, may be of an earlier segment.
    long endSecret =
        Positions.getOffset(position) == 0
            ? secret
            : bounds.findRecordedSecret(Positions.getSegmentStart(position)).orElse(secret);
    return new RecordStamp(endSecret, position, state.getSafetyState().version());
  }

  /** Returns where this scan found synced records damaged or missing. */
  List<Long> getHoleStarts() {
    return holeStarts;
  }

  /** Returns whether the latest safety state was in a hole. */
  boolean isSafetyLost() {
    return isSafetyLost;
  }

  /** Returns whether the log ends in a hole, so that it continues in a new segment. */
  boolean isEndLost() {
    return isEndLost;
  }

  LogBounds getBounds() {
    return bounds;
  }

  DerivedState getState() {
    return state;
  }

  TailSize getTailSize() {
    return tailSize;
  }

  boolean isFromCheckpoint() {
    return isFromCheckpoint;
  }

  private void skipHole() {
    long start = position;
    holeStarts.add(start);
    OptionalLong next = bounds.findIntactRecord(start);
    isEndLost = next.isEmpty();
    position = next.orElse(Positions.getNextSegmentStart(Math.max(start, bounds.syncedPosition())));
    long safetyVersion =
        isEndLost
            ? bounds.findLastSafetyVersion()
            : Objects.requireNonNull(reader.readStamp(position)).safetyVersion();
    isSafetyLost |= state.applyHole(start, position, safetyVersion);
  }

  private @Nullable DerivedState restoreState(IndexCheckpoint checkpoint, DamageReporter reporter) {
    long end = checkpoint.position();
    if (VerifyFlag.isSet(disk)
        || end < bounds.getFirstPosition()
        || disk.getSize(Positions.getFileName(end)) < Positions.getOffset(end)) {
      return null;
    }
    DerivedState restored = checkpoint.decodeState(reporter);
    return restored.tryApplyHorizon(bounds.horizon()) && restored.isIntact(reader)
        ? restored
        : null;
  }

  private static long findFirstOwnPosition(Disk disk) {
    return disk.listFiles().stream()
        .filter(name -> name.startsWith(ADOPTION_FILE_PREFIX))
        .mapToLong(
            name -> Positions.parseSegmentStart(name.substring(ADOPTION_FILE_PREFIX.length())))
        .findAny()
        .orElse(0);
  }

  /** Reads a record, and refuses the header of another replica's segment. */
  private SegmentReader.@Nullable Result readOwnRecord(long recordPosition) {
    SegmentReader.Result result = reader.readRecord(recordPosition);
    if (result != null
        && recordPosition >= firstOwnPosition
        && result.record() instanceof SegmentHeader header) {
      Checks.checkArgument(
          header.equals(owner), "the store in %s belongs to %s, expected %s", disk, header, owner);
    }
    return result;
  }
}
