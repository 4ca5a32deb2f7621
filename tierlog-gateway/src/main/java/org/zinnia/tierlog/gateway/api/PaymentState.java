package org.zinnia.tierlog.gateway.api;

import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.protocol.ledger.Outcome;

/** A saved payment's position in the log, and its certified outcome. */
public record PaymentState(String idempotencyKey, InstructionId id, long index, Outcome outcome) {}
