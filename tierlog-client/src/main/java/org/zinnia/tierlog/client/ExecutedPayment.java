package org.zinnia.tierlog.client;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.Leg;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.SingleTransfer;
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

  /**
   * Returns the payments of {@code entry} that {@code member} sends or receives. Of rejected
   * instructions, that leaves the plain and linked transfers that their payer has signed, since
   * anyone can write the others.
   */
  static List<ExecutedPayment> listPayments(
      int member, LogEntry entry, Outcome outcome, long timestampMs) {
    int signer = entry.id().member();
    Transfer header = Transfer.parseHeader(entry.instruction());
    if (header != null) {
      return header.payer().member() == signer
              && (signer == member || header.payee().member() == member)
          ? List.of(
              new ExecutedPayment(
                  entry, Transfer.parse(entry.instruction()), outcome, timestampMs, null))
          : List.of();
    }
    LedgerInstruction instruction = LedgerInstruction.tryParse(entry.instruction());
    boolean isListed =
        (instruction instanceof LedgerInstruction.LinkedTransfers
                || instruction instanceof LedgerInstruction.AgentPayment)
            ? outcome != Outcome.MALFORMED && outcome != Outcome.NOT_PAYER_MEMBER
            : outcome == Outcome.SETTLED;
    List<Leg> legs =
        instruction != null && isListed ? instruction.listSettledLegs(signer) : List.of();
    SingleTransfer single = SingleTransfer.tryConvert(instruction, entry.instruction());
    long expiresAtMs =
        instruction instanceof LedgerInstruction.LinkedTransfers linked
            ? linked.expiresAtMs()
            : Transfer.NO_EXPIRY;
    List<ExecutedPayment> payments = new ArrayList<>();
    for (int index = 0; index < legs.size(); index++) {
      Leg leg = legs.get(index);
      if (leg.involvesMember(member)) {
        Transfer transfer =
            single != null
                ? single.transfer()
                : new Transfer(leg.payer(), leg.payee(), leg.amount(), Bytes.EMPTY, expiresAtMs);
        payments.add(
            new ExecutedPayment(
                entry, transfer, outcome, timestampMs, new LegInfo(index, leg.currency())));
      }
    }
    return payments;
  }
}
