package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.List;

/**
 * Makes the intact records of the log durable, and cuts its torn tail. It removes no synced byte. A
 * crash at any step leaves a directory from which the next opening reaches the same result.
 */
final class LogRepair {
  private static final int REWRITE_BYTES = 1 << 20;

  private final Disk disk;
  private final LogScan scan;
  private final List<String> findings = new ArrayList<>();

  LogRepair(Disk disk, LogScan scan) {
    this.disk = disk;
    this.scan = scan;
  }

  /**
   * Replays and repairs the log.
   *
   * @return a description of each fault found
   */
  List<String> repairLog(int indexBufferBytes) {
    // After SIGKILL the names just read may be in the page cache only.
    disk.syncDirectory();
    if (!scan.isFromCheckpoint()) {
      discardCheckpoint();
    }
    LogIndex index = scan.getState().getIndex();
    // Entries are overwritten and no file is truncated, which keeps what LeafSalvage needs.

    IndexHistory history = new IndexHistory(disk, scan.getPosition());
    scan.replayRecords(
        () -> {
          index.writeBuffers(indexBufferBytes);
          if (history.isCheckpointDue(scan.getPosition())) {
            history.writeCheckpoint(
                new IndexCheckpoint(scan.getPosition(), scan.getState().toBytes()));
          }
        });
    describeDamage();
    rewriteUnsyncedRecords();

    if (!scan.isEndLost()) {
      // The torn tail may hold the only evidence that a hole was synced.
      SyncWatermark.writeStampDurably(disk, scan.getEndStamp());
      cutTornTail();
    }
    return findings;
  }

  private void discardCheckpoint() {
    ChunkFile checkpoint = IndexCheckpoint.getFile(disk);
    if (disk.hasFile(checkpoint.name())) {
      findings.add("rebuilt the indexes from the whole log");
      // The checkpoint may be the only evidence of the synced position.
      RecordStamp watermark = scan.getBounds().watermark();
      long syncedPosition = scan.getBounds().syncedPosition();
      if (watermark == null || watermark.syncedPosition() < syncedPosition) {
        SyncWatermark.writeStampDurably(
            disk,
            new RecordStamp(
                scan.getEndStamp().secret(), syncedPosition, RecordStamp.UNKNOWN_VERSION));
      }
      checkpoint.deleteDurably();
    }
    if (VerifyFlag.isSet(disk)) {
      findings.add("verified the whole log and the outcomes, because a read found damage");
      VerifyFlag.clearDurably(disk);
    }
  }

  private void describeDamage() {
    List<Long> holeStarts = scan.getHoleStarts();
    if (!holeStarts.isEmpty()) {
      long start = holeStarts.getFirst();
      findings.add(
          DamageReporter.describeDamage(Positions.getFileName(start), Positions.getOffset(start))
              + ": skipped "
              + holeStarts.size()
              + " damaged ranges and kept every intact record");
    }
    if (scan.getState().getTipLag() > 0) {
      findings.add(
          "the replica restores the blocks above height "
              + scan.getState().getIndex().getHeight()
              + " before it votes");
    }
    if (scan.getPosition() == 0) {
      findings.add("the directory holds no log");
    }
    if (scan.getPosition() == 0 || scan.isSafetyLost()) {
      findings.add(
          "set the recovery marker: the replica catches up from its peers before it votes");
    }
  }

  /**
   * Writes the records above the synced position again. If the last process stopped on a failed
   * sync, the page cache holds them as clean pages, which a sync alone would skip.
   */
  private void rewriteUnsyncedRecords() {
    long start = scan.getBounds().syncedPosition();
    if (start >= scan.getPosition()) {
      return;
    }
    String fileName = Positions.getFileName(start);
    long endOffset =
        Math.min(disk.getSize(fileName), scan.getPosition() - Positions.getSegmentStart(start));
    try (DiskFile file = disk.openFile(fileName)) {
      for (long offset = Positions.getOffset(start); offset < endOffset; offset += REWRITE_BYTES) {
        int length = (int) Math.min(REWRITE_BYTES, endOffset - offset);
        file.write(offset, List.of(disk.read(fileName, offset, length)));
      }
      file.sync();
    }
  }

  /**
   * Durably removes all bytes after the last record, so that no later append can make them valid.
   */
  private void cutTornTail() {
    long end = scan.getPosition();
    String fileName = Positions.getFileName(end);
    long tornBytes = disk.getSize(fileName) - Positions.getOffset(end);
    if (tornBytes > 0) {
      findings.add("cut a torn tail of " + tornBytes + " bytes from " + fileName);
    }
    try (DiskFile file = disk.openFile(fileName)) {
      file.truncate(Positions.getOffset(end));
      file.sync();
    }
    disk.syncDirectory();
  }
}
