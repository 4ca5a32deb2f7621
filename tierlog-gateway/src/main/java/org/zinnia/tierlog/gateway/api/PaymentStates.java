package org.zinnia.tierlog.gateway.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The states of many keys.
 *
 * @param unknownKeys those without a payment in any block before {@code asOf}
 * @param outcomeUnknownKeys those that may have a payment which the gateway has forgotten, or whose
 *     outcome is pruned
 * @param newKeyPrefix null unless the writer lacks pruned keys. None of those starts with it
 */
public record PaymentStates(
    List<PaymentState> payments,
    List<String> unknownKeys,
    List<String> outcomeUnknownKeys,
    Instant asOf,
    @Nullable String newKeyPrefix) {}
