package org.zinnia.tierlog.storage;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.storage.MarkStorage.Mark;

/**
 * Tells the latest data directory from an older copy, which looks just as healthy. The mark follows
 * the synced safety state before any signature that it covers is released. See docs/recovery.md.
 *
 * <p>One thread at a time calls it.
 */
final class HighWaterMark {
  /** The directory has the id in the name of an empty file, where no damaged byte can lose it. */
  private static final String ID_FILE_PREFIX = "mark-id-";

  private final MarkStorage storage;
  private final Disk disk;
  private final Optional<String> mismatch;
  private final long id;

  /** The mark that names this directory, or null while none does. */
  private @Nullable Mark ownMark;

  /**
   * Compares the mark with a directory whose log ends with {@code safety}.
   *
   * @param isMigration whether an operator vouches for a log that names no mark
   */
  HighWaterMark(MarkStorage storage, Disk disk, SafetyState safety, boolean isMigration) {
    this.storage = storage;
    this.disk = disk;
    Mark mark = storage.readMark();
    this.mismatch = findMismatch(mark, safety, isMigration);
    // A mark that cannot be advanced would keep matching today's backups, so it loses its id.
    this.ownMark = mismatch.isEmpty() && storage.isOverwritable() ? mark : null;
    this.id = ownMark == null ? storage.drawId() : ownMark.id();
  }

  /** Returns the id that the log must store before its replica starts. */
  long getId() {
    return id;
  }

  /** Returns why the directory may lack something that the replica has signed. */
  Optional<String> getMismatch() {
    return mismatch;
  }

  /**
   * Follows a sync. A directory takes over the mark only once its replica may sign, so a start on
   * the wrong directory leaves the right one valid.
   */
  void onSynced(long safetyVersion, SafetyState latest) {
    Mark next = new Mark(id, safetyVersion);
    if (ownMark == null && !latest.marker().equals(RecoveryMarker.BOTH)) {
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
      @Nullable Mark mark, SafetyState safety, boolean isMigration) {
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
