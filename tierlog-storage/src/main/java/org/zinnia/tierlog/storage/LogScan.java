package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.storage.LogRecord.SafetyEntry;
import org.zinnia.tierlog.storage.LogRecord.SegmentHeader;

/**
 * Finds the intact records of a log and their derived state, from the index checkpoint if that is
 * usable and otherwise from the first record. It does not change the disk.
 */
final class LogScan {
  private final Disk disk;
  private final SegmentReader reader;
  private final SegmentHeader owner;
  private final List<Long> segmentStarts;
  private final DerivedState state;
  private final boolean isFromCheckpoint;
  private final TailSize tailSize = new TailSize();
  private final long syncedPosition;
  private final @Nullable RecordStamp watermark;
  private final long secret;
  private final boolean isSecretLost;
  private final List<Long> holeStarts = new ArrayList<>();
  private boolean isSafetyLost;
  private boolean isEndLost;
  private long position;

  /**
   * Collects the evidence of what was synced before it reads any record, as a writer may be live.
   */
  LogScan(DamageReporter reporter, SegmentHeader owner) {
    this.disk = reporter.disk();
    this.reader = new SegmentReader(disk);
    this.owner = owner;
    segmentStarts = Positions.listSegmentStarts(disk);
    long lastSegmentStart = segmentStarts.isEmpty() ? 0 : segmentStarts.getLast();
    readOwnRecord(0);
    readOwnRecord(lastSegmentStart);
    IndexCheckpoint checkpoint = IndexCheckpoint.read(disk);
    long checkpointPosition = checkpoint == null ? 0 : checkpoint.position();
    watermark = SyncWatermark.readStamp(disk);
    syncedPosition =
        Math.max(getWatermarkPosition(), Math.max(checkpointPosition, lastSegmentStart));
    RecordStamp anyStamp = watermark == null ? findAnyStamp() : watermark;
    secret = anyStamp == null ? disk.drawSecret() : anyStamp.secret();
    isSecretLost = anyStamp == null && disk.getSize(Positions.getFileName(0)) > 0;
    DerivedState restored = checkpoint == null ? null : restoreState(checkpoint, reporter);
    isFromCheckpoint = restored != null;
    state = restored == null ? new DerivedState(reporter) : restored;
    position = restored == null ? 0 : checkpointPosition;
  }

  /**
   * Applies all intact records up to the end of the log or its torn tail.
   *
   * @param isLocked false if a writer may be live, whose later records say nothing about one that
   *     it had not yet written when this scan read it
   */
  void replayRecords(boolean isLocked, Runnable afterEachRecord) {
    while (!isEndLost) {
      SegmentReader.Result next = readOwnRecord(position);
      if (next != null) {
        state.applyRecord(position, next.record());
        isSafetyLost &= !(next.record() instanceof SafetyEntry);
        tailSize.addRecord(position, next.nextPosition());
        position = next.nextPosition();
        afterEachRecord.run();
      } else if (position < syncedPosition || (isLocked && hasLaterProofOfSync())) {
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
    return new RecordStamp(secret, position, state.getSafetyState().version());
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

  long getWatermarkPosition() {
    return watermark == null ? 0 : watermark.syncedPosition();
  }

  /** Returns a position that the log is known to have been synced to. */
  long getSyncedPosition() {
    return syncedPosition;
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

  /** Without the secret nothing can be searched, so nothing may be cut. */
  private boolean hasLaterProofOfSync() {
    return isSecretLost
        || reader
            .findFrames(position, secret)
            .map(reader::readStamp)
            .anyMatch(stamp -> stamp != null && stamp.syncedPosition() > position);
  }

  private void skipHole() {
    long start = position;
    holeStarts.add(start);
    for (long segmentStart : segmentStarts) {
      if (segmentStart >= Positions.getSegmentStart(start)) {
        for (long frame :
            (Iterable<Long>) reader.findFrames(Math.max(start, segmentStart), secret)::iterator) {
          SegmentReader.Result next = reader.readRecord(frame);
          if (next != null) {
            position = frame;
            isSafetyLost |= state.applyHole(start, position, next.stamp().safetyVersion());
            return;
          }
        }
      }
    }
    isEndLost = true;
    position = Positions.getNextSegmentStart(Math.max(start, syncedPosition));
    isSafetyLost |= state.applyHole(start, position, findLastSafetyVersion());
  }

  /** The watermark has the last version only if nothing was written after it. */
  private long findLastSafetyVersion() {
    return watermark != null
            && watermark.syncedPosition() == syncedPosition
            && disk.getSize(Positions.getFileName(syncedPosition))
                == Positions.getOffset(syncedPosition)
        ? watermark.safetyVersion()
        : RecordStamp.UNKNOWN_VERSION;
  }

  /** The first two frames of a segment are at fixed offsets. */
  private @Nullable RecordStamp findAnyStamp() {
    long secondOffset =
        Frame.getHeaderBytes(RecordStamp.BYTES) + Frame.countBytes(RecordCodec.encodeRecord(owner));
    return segmentStarts.stream()
        .flatMap(start -> Stream.of(start, start + secondOffset))
        .map(reader::readStamp)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private @Nullable DerivedState restoreState(IndexCheckpoint checkpoint, DamageReporter reporter) {
    long end = checkpoint.position();
    if (VerifyFlag.isSet(disk)
        || disk.getSize(Positions.getFileName(end)) < Positions.getOffset(end)) {
      return null;
    }
    DerivedState restored =
        Decoder.decodeAll(checkpoint.encodedState(), in -> new DerivedState(reporter, in));
    return restored.isIntact(reader) ? restored : null;
  }

  /** Reads a record, and refuses the header of another replica's segment. */
  private SegmentReader.@Nullable Result readOwnRecord(long recordPosition) {
    SegmentReader.Result result = reader.readRecord(recordPosition);
    if (result != null && result.record() instanceof SegmentHeader header) {
      Checks.checkArgument(
          header.equals(owner), "the store in %s belongs to %s, expected %s", disk, header, owner);
    }
    return result;
  }
}
