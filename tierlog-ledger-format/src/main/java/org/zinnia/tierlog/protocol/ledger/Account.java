package org.zinnia.tierlog.protocol.ledger;

import org.jspecify.annotations.Nullable;

/**
 * An account in a certified state. Amounts are in minor units.
 *
 * @param currency null for the default currency while governance has not named it
 * @param balance includes {@code reserved}
 * @param reserved the part of the balance that reservations hold
 */
public record Account(
    AccountId id, @Nullable CurrencyCode currency, long balance, long reserved, boolean isClosed) {}
