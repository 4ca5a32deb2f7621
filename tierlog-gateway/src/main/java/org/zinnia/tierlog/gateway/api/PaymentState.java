package org.zinnia.tierlog.gateway.api;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.client.InstructionId;

/**
 * A saved payment's position in the log, and its certified outcome.
 *
 * @param term that of the index, if the outcome is a reservation
 */
public record PaymentState(
    String idempotencyKey,
    InstructionId id,
    long index,
    OutcomeCode outcome,
    @Nullable Long term) {}
