package org.zinnia.tierlog.gateway.api;

import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.client.InstructionId;

/** A saved payment's position in the log, and its certified outcome. */
public record PaymentState(
    String idempotencyKey, InstructionId id, long index, OutcomeCode outcome) {}
