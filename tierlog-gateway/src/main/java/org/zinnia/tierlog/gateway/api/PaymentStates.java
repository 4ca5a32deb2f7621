package org.zinnia.tierlog.gateway.api;

import java.time.Instant;
import java.util.List;

/**
 * The states of many keys.
 *
 * @param unknownKeys those without a payment in any block before {@code asOf}
 * @param outcomeUnknownKeys those that are dated before the cutoff, and so may have a payment
 */
public record PaymentStates(
    List<PaymentState> payments,
    List<String> unknownKeys,
    List<String> outcomeUnknownKeys,
    Instant asOf) {}
