package org.zinnia.tierlog.client;

import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.ledger.BlockOutcomes;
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
   * payer's member did not sign, which anyone could write.
   *
   * @throws CompletionException if a read fails, or a recovery plan has resumed the log since this
   *     reader was created
   */
  public List<ExecutedPayment> selectPayments(List<LogEntry> entries) {
    List<ExecutedPayment> payments =
        entries.stream().filter(this::isPaymentOfMember).map(this::readPayment).toList();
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

  private ExecutedPayment readPayment(LogEntry entry) {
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
        entry,
        Transfer.parse(entry.instruction()),
        block.outcomes().getOutcome(index),
        block.bounds().timestampMs());
  }
}
