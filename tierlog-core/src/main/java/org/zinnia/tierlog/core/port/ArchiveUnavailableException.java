package org.zinnia.tierlog.core.port;

/** A read needs an archive that fails, hangs or is not mounted. It says nothing about the data. */
public final class ArchiveUnavailableException extends HistoryUnavailableException {
  private static final long serialVersionUID = 1;

  ArchiveUnavailableException(String cause) {
    super("this replica cannot read its archive: ", cause);
  }
}
