package org.zinnia.tierlog.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.BlockOutcomes;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.Leg;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.protocol.proof.BlockBounds;

/**
 * Finds one member's payments among log entries: incoming and outgoing, settled and rejected. Its
 * calls block, so it must not be used in a client's callback. Not thread-safe.
 */
public final class PaymentReader {
  private final TierlogClient client;
  private final int member;
  private final long startTerm;
  private final FeedLagMonitor lagMonitor;
  private @Nullable ExecutedBlock block;

  private record ExecutedBlock(BlockOutcomes outcomes, BlockBounds bounds) {}

  public PaymentReader(TierlogClient client, int member) {
    this.client = client;
    this.member = member;
    this.startTerm = client.getLatestTerm();
    this.lagMonitor = new FeedLagMonitor(client);
  }

  /**
   * Returns the member's payments, once their outcomes are certified. It omits a transfer that the
   * payer's member did not sign, which anyone could write. Of a {@link LedgerInstruction} it
   * returns only settled legs.
   *
   * @throws CompletionException if a read fails, or a recovery plan has resumed the log since this
   *     reader was created
   */
  public List<ExecutedPayment> selectPayments(List<LogEntry> entries) {
    List<ExecutedPayment> payments = new ArrayList<>();
    for (LogEntry entry : entries) {
      if (isPaymentOfMember(entry)) {
        payments.add(readPayment(entry, Transfer.parse(entry.instruction()), null));
      } else {
        addSettledLegs(entry, payments);
      }
    }
    if (client.getLatestTerm() != startTerm) {
      throw new CompletionException(
          new TierlogException(
              "a recovery plan has resumed the log, so the indexes may hold other instructions; read them again"));
    }
    return payments;
  }

  private boolean isPaymentOfMember(LogEntry entry) {
    Transfer header = Transfer.parseHeader(entry.instruction());
    return header != null
        && header.payer().member() == entry.id().member()
        && (header.payer().member() == member || header.payee().member() == member);
  }

  private void addSettledLegs(LogEntry entry, List<ExecutedPayment> payments) {
    LedgerInstruction instruction = LedgerInstruction.tryParse(entry.instruction());
    List<Leg> legs =
        instruction == null ? List.of() : instruction.listSettledLegs(entry.id().member());
    for (int index = 0; index < legs.size(); index++) {
      Leg leg = legs.get(index);
      if (leg.involvesMember(member)) {
        Transfer transfer = new Transfer(leg.payer(), leg.payee(), leg.amount(), Bytes.EMPTY);
        ExecutedPayment payment =
            readPayment(entry, transfer, new ExecutedPayment.LegInfo(index, leg.currency()));
        if (payment.outcome() == Outcome.SETTLED) {
          payments.add(payment);
        }
      }
    }
  }

  private ExecutedPayment readPayment(
      LogEntry entry, Transfer transfer, ExecutedPayment.@Nullable LegInfo leg) {
    long index = entry.index();
    if (block == null || !block.bounds().containsIndex(index)) {
      long startNs = System.nanoTime();
      block =
          client
              .getBlockOutcomes(index)
              .thenCombine(client.findBlock(index), ExecutedBlock::new)
              .join();
      lagMonitor.recordRead(block.bounds(), startNs);
    }
    return new ExecutedPayment(
        entry, transfer, block.outcomes().getOutcome(index), block.bounds().timestampMs(), leg);
  }
}
