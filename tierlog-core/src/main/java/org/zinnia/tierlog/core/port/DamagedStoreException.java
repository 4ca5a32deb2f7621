package org.zinnia.tierlog.core.port;

/**
 * A read found stored bytes that are missing or fail their checksum. The replica must stop; opening
 * the store again repairs it.
 */
public final class DamagedStoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String fileName;
  private final long startOffset;
  private final int byteCount;

  public DamagedStoreException(String message) {
    this(message, "", 0, 0);
  }

  /** Reports {@code byteCount} bytes that fail their checksum, or 0 if their extent is unknown. */
  public DamagedStoreException(String message, String fileName, long startOffset, int byteCount) {
    super(message);
    this.fileName = fileName;
    this.startOffset = startOffset;
    this.byteCount = byteCount;
  }

  /** Returns whether the failed checksum is known to cover the byte at {@code offset} of a file. */
  public boolean coversByte(String name, long offset) {
    return fileName.equals(name) && startOffset <= offset && offset < startOffset + byteCount;
  }
}
