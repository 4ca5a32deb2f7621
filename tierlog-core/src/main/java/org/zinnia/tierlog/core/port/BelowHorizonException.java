package org.zinnia.tierlog.core.port;

/** A read needs history that the store has deleted, because it is below the {@link Horizon}. */
public final class BelowHorizonException extends HistoryUnavailableException {
  private static final long serialVersionUID = 1;

  /** Names the pruned data by {@code description}, such as "block 7". */
  public BelowHorizonException(String description) {
    super(description, " is below the retention horizon");
  }
}
