package org.zinnia.tierlog.storage;

import java.util.List;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.storage.LogRecord.SafetyEntry;
import org.zinnia.tierlog.storage.LogRecord.SegmentHeader;

/** Continues an archived log, of any member, in an empty data directory. */
public final class ArchiveAdoption {
  /** The name of this empty file ends with the number of the first segment after the archive. */
  private static final String FILE_PREFIX = "adopted-below-";

  private ArchiveAdoption() {}

  /**
   * Links {@code local} to an archive. The archived safety state is old or another member's, so the
   * log continues with the recovery marker set.
   *
   * @throws IllegalArgumentException if {@code local} is not empty, or the archive holds no log of
   *     this cluster
   */
  public static void adoptArchive(
      Disk local, Archive archive, String logId, Hash clusterId, int member) {
    List<Long> starts = Positions.listSegmentStarts(archive);
    SegmentReader.Result first =
        starts.isEmpty()
            ? null
            : new SegmentReader(new ReadOnlyDisk(archive)).readRecord(starts.getLast());
    Checks.checkArgument(
        first != null
            && first.record() instanceof SegmentHeader header
            && header.clusterId().equals(clusterId),
        "%s holds no log of cluster %s",
        archive,
        clusterId);
    long position = Positions.getNextSegmentStart(starts.getLast());
    try (Disk.Lock _ = local.acquireLock()) {
      Checks.checkArgument(
          local.listFiles().isEmpty(), "cannot adopt an archive into %s: it is not empty", local);
      local.createEmptyFile(FILE_PREFIX + Positions.formatSegmentNumber(position));
      try (SegmentWriter writer =
          new SegmentWriter(
              local,
              new SegmentHeader(clusterId, member),
              StoreOptions.DEFAULT,
              new RecordStamp(local.drawSecret(), position, SafetyState.INITIAL.version()))) {
        writer.enqueueRecord(new SafetyEntry(SafetyState.INITIAL));
        writer.sync();
      }
      // Last, so that no crash leaves the archived safety state as the latest one.
      local.createEmptyFile(TieredDisk.LINK_PREFIX + logId);
    }
  }

  /** Returns the position below which another member may have written the log. */
  static long findFirstOwnPosition(Disk disk) {
    return disk.listFiles().stream()
        .filter(name -> name.startsWith(FILE_PREFIX))
        .mapToLong(name -> Positions.parseSegmentStart(name.substring(FILE_PREFIX.length())))
        .findAny()
        .orElse(0);
  }
}
