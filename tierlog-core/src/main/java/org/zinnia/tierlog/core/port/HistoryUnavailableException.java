package org.zinnia.tierlog.core.port;

/**
 * A read needs history that lies in a gap between two {@link Span}s, or is damaged, or is in an
 * archive that cannot be read. Another replica may serve the data.
 */
public sealed class HistoryUnavailableException extends RuntimeException
    permits ArchiveUnavailableException, BelowHorizonException {
  private static final long serialVersionUID = 1;

  /** Names the missing data by {@code description}, such as "block 7". */
  public HistoryUnavailableException(String description) {
    this("this replica has not backfilled ", description + " yet");
  }

  HistoryUnavailableException(String subject, String detail) {
    super(subject + detail);
  }

  public static HistoryUnavailableException createForEvents(
      int member, long batch, long oldestBatch) {
    return new HistoryUnavailableException(
        "this replica lacks ",
        "event batch %d of member %d; its batches start at %d"
            .formatted(batch, member, oldestBatch));
  }

  /** For a caller that takes the data for lost: throws this if the archive has only failed. */
  public void rethrowIfOutage() {
    if (this instanceof ArchiveUnavailableException) {
      throw this;
    }
  }

  public static HistoryUnavailableException createForArchive(String cause) {
    return new ArchiveUnavailableException(cause);
  }
}
