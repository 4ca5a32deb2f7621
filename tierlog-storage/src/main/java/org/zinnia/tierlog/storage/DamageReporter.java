package org.zinnia.tierlog.storage;

import org.zinnia.tierlog.core.port.DamagedStoreException;

/**
 * Turns damage that a read found into an exception and, unless read-only, a repair at next open.
 */
record DamageReporter(Disk disk, boolean isReadOnly, PartLayout layout) {
  static DamageReporter createReadOnly(Disk disk) {
    return new DamageReporter(
        disk, /* isReadOnly= */ true, PartLayout.read(disk, StoreOptions.DEFAULT.segmentBytes()));
  }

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

  static String describeDamage(String fileName, long offset) {
    return "synced data is damaged or missing at offset " + offset + " of " + fileName;
  }
}
