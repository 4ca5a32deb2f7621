package org.zinnia.tierlog.client;

import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/**
 * A transfer in the log, with its certified outcome.
 *
 * @param timestampMs the certified Unix time of the block that ordered it
 */
public record ExecutedPayment(
    LogEntry entry, Transfer transfer, Outcome outcome, long timestampMs) {}
