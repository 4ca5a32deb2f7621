package org.zinnia.tierlog.storage;

/**
 * An empty file which tells the next opening that a read found damage: it checks the whole log, and
 * rebuilds everything that is derived from it.
 */
final class VerifyFlag {
  private static final String FILE_NAME = "must-verify";

  private VerifyFlag() {}

  static boolean isSet(Disk disk) {
    return disk.hasFile(FILE_NAME);
  }

  static void setDurably(Disk disk) {
    disk.createEmptyFile(FILE_NAME);
  }

  static void clearDurably(Disk disk) {
    disk.deleteFile(FILE_NAME);
    disk.syncDirectory();
  }
}
