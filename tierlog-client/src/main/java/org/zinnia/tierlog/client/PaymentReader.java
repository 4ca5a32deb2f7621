package org.zinnia.tierlog.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.ledger.BlockOutcomes;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.proof.BlockBounds;

/**
 * Finds one member's payments among log entries: incoming and outgoing, settled and rejected. Its
 * calls block, so it must not be used in a client's callback. Not thread-safe.
 *
 * <p>It is for a caller that reads the whole log anyway. {@link PaymentFeed} downloads only the
 * member's own payments.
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
   * Returns the {@link ExecutedPayment#listPayments member's payments}, once their outcomes are
   * certified.
   *
   * @throws CompletionException if a read fails, or a recovery plan has resumed the log since this
   *     reader was created
   */
  public List<ExecutedPayment> selectPayments(List<LogEntry> entries) {
    List<ExecutedPayment> payments = new ArrayList<>();
    for (LogEntry entry : entries) {
      if (!ExecutedPayment.listPayments(member, entry, Outcome.SETTLED, 0).isEmpty()) {
        ExecutedBlock executed = readBlock(entry.index());
        payments.addAll(
            ExecutedPayment.listPayments(
                member,
                entry,
                executed.outcomes().getOutcome(entry.index()),
                executed.bounds().timestampMs()));
      }
    }
    client.checkTerm(startTerm);
    return payments;
  }

  private ExecutedBlock readBlock(long index) {
    if (block == null || !block.bounds().containsIndex(index)) {
      long startNs = System.nanoTime();
      block =
          client
              .getBlockOutcomes(index)
              .thenCombine(client.findBlock(index), ExecutedBlock::new)
              .join();
      lagMonitor.recordRead(block.bounds(), startNs);
    }
    return block;
  }
}
