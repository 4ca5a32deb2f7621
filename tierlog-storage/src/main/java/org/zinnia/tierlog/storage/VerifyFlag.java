package org.zinnia.tierlog.storage;

/**
 * An empty file which tells the next opening that a read found damage: it checks the whole log, and
 * rebuilds everything that is derived from it. For damage outside the log, another file lets it try
 * an {@link IndexRepair} first.
 */
final class VerifyFlag {
  private static final String FILE_NAME = "must-verify";
  private static final String DERIVED_FILE_NAME = "must-verify-indexes";

  private VerifyFlag() {}

  static boolean isSet(Disk disk) {
    return isSetForLog(disk) || disk.hasFile(DERIVED_FILE_NAME);
  }

  static boolean isSetForLog(Disk disk) {
    return disk.hasFile(FILE_NAME);
  }

  static void setForFile(Disk disk, String damagedFileName) {
    disk.createEmptyFile(Positions.isSegmentName(damagedFileName) ? FILE_NAME : DERIVED_FILE_NAME);
  }

  static void setDurably(Disk disk) {
    disk.createEmptyFile(FILE_NAME);
  }

  static void clearDurably(Disk disk) {
    disk.deleteFile(DERIVED_FILE_NAME);
    disk.deleteFile(FILE_NAME);
    disk.syncDirectory();
  }
}
