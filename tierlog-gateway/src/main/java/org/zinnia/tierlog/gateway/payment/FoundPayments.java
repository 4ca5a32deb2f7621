package org.zinnia.tierlog.gateway.payment;

import java.util.Map;
import java.util.Optional;

/**
 * The result of a look-up of several keys.
 *
 * @param cutoffMs that of the {@link DatedKeys} at the time of the look-up. If one of the keys is
 *     below it, the log has it
 */
public record FoundPayments(
    Map<String, SavedPayment> payments, long cutoffMs, Optional<KeyGap> gap) {
  /** Returns whether {@code key} may have a payment that the gateways have forgotten. */
  public boolean isOutcomeUnknown(String key) {
    return isOutcomeUnknown(key, /* isMessage= */ false);
  }

  /** {@code isMessage} is as in {@link KeyGap#mayHoldKey}. */
  public boolean isOutcomeUnknown(String key, boolean isMessage) {
    SavedPayment saved = payments.get(key);
    return saved != null
        ? !saved.hasIndex()
        : DatedKeys.isDatedBefore(key, cutoffMs)
            || gap.filter(skipped -> skipped.mayHoldKey(key, isMessage)).isPresent();
  }
}
