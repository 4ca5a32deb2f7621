package org.zinnia.tierlog.storage;

import org.zinnia.tierlog.core.port.DamagedStoreException;

/**
 * Turns damage that a read found into an exception and, unless read-only, a repair at next open.
 */
record DamageReporter(Disk disk, boolean isReadOnly) {
  DamagedStoreException reportDamage(String fileName, long offset) {
    return reportDamage(fileName, offset, 0);
  }

  DamagedStoreException reportDamage(String fileName, long offset, int byteCount) {
    DamagedStoreException exception =
        new DamagedStoreException(
            describeDamage(fileName, offset)
                + " in "
                + disk
                + "; the replica repairs it at its next start",
            fileName,
            offset,
            byteCount);
    if (!isReadOnly) {
      try {
        VerifyFlag.setForFile(disk, fileName);
      } catch (RuntimeException e) {
        exception.addSuppressed(e);
      }
    }
    return exception;
  }

  /** Reports a file that was deleted or truncated, which a write at its expected end would hide. */
  void checkSize(String fileName, long expectedBytes) {
    long size = disk.getSize(fileName);
    if (size < expectedBytes) {
      throw reportDamage(fileName, size);
    }
  }

  static String describeDamage(String fileName, long offset) {
    return "synced data is damaged or missing at offset " + offset + " of " + fileName;
  }
}
