package org.zinnia.tierlog.core.port;

/**
 * The tiers for which this disk is known to be empty, damaged or old. In a marked tier the replica
 * signs nothing binding until a fresh nonce of its own has committed.
 *
 * @param isUnconfirmed whether the disk has been formatted and has yet to recover in tier 2. It may
 *     replace a lost one, so only a roll call of all validators of an empty log lets it resume
 */
public record RecoveryMarker(boolean topLayer, boolean lane, boolean isUnconfirmed) {
  public static final RecoveryMarker NONE = new RecoveryMarker(false, false);
  public static final RecoveryMarker BOTH = new RecoveryMarker(true, true);
  public static final RecoveryMarker UNCONFIRMED = new RecoveryMarker(false, false, true);

  public RecoveryMarker(boolean topLayer, boolean lane) {
    this(topLayer, lane, false);
  }
}
