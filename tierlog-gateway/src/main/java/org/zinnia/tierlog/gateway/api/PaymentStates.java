package org.zinnia.tierlog.gateway.api;

import java.time.Instant;
import java.util.List;

/**
 * The states of many keys.
 *
 * @param unknownKeys those without a payment in any block before {@code asOf}
 */
public record PaymentStates(List<PaymentState> payments, List<String> unknownKeys, Instant asOf) {}
