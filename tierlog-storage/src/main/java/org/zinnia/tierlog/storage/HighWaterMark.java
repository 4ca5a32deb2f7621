package org.zinnia.tierlog.storage;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.storage.MarkStorage.Mark;

/**
 * Tells the latest data directory from an older copy, which looks just as healthy. The mark follows
 * the synced safety state before any signature that it covers is released. See
 * docs/reference/recovery.md.
 *
 * <p>Thread-safe.
 */
final class HighWaterMark {
  /** The directory has the id in the name of an empty file, where no damaged byte can lose it. */
  private static final String ID_FILE_PREFIX = "mark-id-";

  private final MarkStorage storage;
  private final Disk disk;
  private final Optional<String> mismatch;
  private final long id;
  private final long startVersion;

  /** The mark that names this directory, or null while none does. */
  private @Nullable Mark ownMark;

  /** The safety version of the log at its last sync that the mark has followed. */
  private long loggedVersion;

  private volatile boolean isClaimed;

  /**
   * Compares the mark with a directory whose log ends at {@code endPosition} with {@code safety}.
   *
   * @param isMigration whether an operator vouches for a log that names no mark
   */
  HighWaterMark(
      MarkStorage storage, Disk disk, SafetyState safety, long endPosition, boolean isMigration) {
    this.storage = storage;
    this.disk = disk;
    Mark mark = storage.readMark();
    this.mismatch = findMismatch(mark, safety, endPosition, isMigration);
    // A mark that cannot be advanced would keep matching today's backups, so it loses its id.
    this.ownMark = mismatch.isEmpty() && storage.isOverwritable() ? mark : null;
    this.id = ownMark == null ? storage.drawId() : ownMark.id();
    this.loggedVersion = ownMark == null ? -1 : ownMark.safetyVersion();
    this.startVersion =
        ownMark == null ? 0 : ownMark.safetyVersion() + Mark.START_VERSION_INCREMENT;
  }

  /** Returns the lowest safety version that the log must store before its replica starts. */
  long getStartVersion() {
    return startVersion;
  }

  /** Has the next change of the safety state take the mark over, although the disk is untrusted. */
  void claimMark() {
    isClaimed = true;
  }

  /** Returns the id that the log must store before its replica starts. */
  long getId() {
    return id;
  }

  /** Returns why the directory may lack something that the replica has signed. */
  Optional<String> getMismatch() {
    return mismatch;
  }

  /** Follows a sync of the log, unless that has no new safety state and so releases no vote. */
  void onLogSynced(long safetyVersion, long logPosition, SafetyState latest) {
    if (safetyVersion != loggedVersion) {
      advanceMark(safetyVersion, logPosition, latest);
      loggedVersion = safetyVersion;
    }
  }

  /**
   * A directory takes over the mark only once its replica may sign or be promoted, so a start on
   * the wrong directory leaves the right one valid.
   */
  synchronized void advanceMark(long safetyVersion, long logPosition, SafetyState latest) {
    Mark next =
        ownMark == null
            ? new Mark(id, safetyVersion, logPosition)
            : new Mark(
                id,
                Math.max(safetyVersion, ownMark.safetyVersion()),
                Math.max(logPosition, ownMark.logPosition()));
    if (ownMark == null && (isClaimed || !latest.marker().equals(RecoveryMarker.BOTH))) {
      storage.writeMark(next);
      ownMark = next;
      listIdFiles().forEach(disk::deleteFile);
      try (DiskFile file = disk.openFile(getIdFileName(ownMark))) {
        file.sync();
      }
      disk.syncDirectory();
    } else if (ownMark != null && !ownMark.equals(next)) {
      // If this fails, so must the next sync.
      storage.writeMark(next);
      ownMark = next;
    }
  }

  /** A migration overrides only the lack of evidence, never evidence against the directory. */
  private Optional<String> findMismatch(
      @Nullable Mark mark, SafetyState safety, long endPosition, boolean isMigration) {
    long safetyVersion = safety.version();
    if (mark == null) {
      return isMigration && listIdFiles().isEmpty()
          ? Optional.empty()
          : Optional.of("the high-water mark is missing");
    }
    if (mark.equals(Mark.INVALID)) {
      return Optional.of("the high-water mark is damaged or is a copy");
    }
    // Versions of different logs are unrelated, and a restore can leave the id file in place.
    if (!listIdFiles().equals(List.of(getIdFileName(mark)))
        || (!isMigration && mark.id() != safety.markId())) {
      return Optional.of("the high-water mark belongs to another data directory");
    }
    if (safetyVersion >= mark.safetyVersion() && endPosition < mark.logPosition()) {
      return Optional.of(
          "the data directory is an old copy: its log ends at position "
              + endPosition
              + ", expected at least "
              + mark.logPosition());
    }
    return safetyVersion >= mark.safetyVersion()
        ? Optional.empty()
        : Optional.of(
            "the data directory is an old copy: its safety state has version "
                + safetyVersion
                + ", expected at least "
                + mark.safetyVersion());
  }

  private List<String> listIdFiles() {
    return disk.listFiles().stream().filter(name -> name.startsWith(ID_FILE_PREFIX)).toList();
  }

  private static String getIdFileName(Mark mark) {
    return ID_FILE_PREFIX + Long.toHexString(mark.id());
  }
}
