package org.zinnia.tierlog.client;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/**
 * A transfer in the log, with its certified outcome.
 *
 * @param timestampMs the certified Unix time of the block that ordered it
 * @param leg null for a plain transfer. Several legs may share one {@code entry}.
 */
public record ExecutedPayment(
    LogEntry entry, Transfer transfer, Outcome outcome, long timestampMs, @Nullable LegInfo leg) {
  /** {@code index} counts the legs of one {@link LedgerInstruction} from 0. */
  public record LegInfo(int index, CurrencyCode currency) {}
}
