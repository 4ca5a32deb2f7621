package org.zinnia.tierlog.gateway.api;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.client.LogFollower;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.gateway.payment.MessageCipher;
import org.zinnia.tierlog.gateway.writer.MemberIdentity;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.BlockOutcomes;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/**
 * Follows the log for callers. A page is read only when the sink has taken the previous one, so a
 * slow caller fills no buffer. Thread-safe.
 */
public final class LogFeeds {
  /** The {@code endIndex} of a feed that does not end. */
  public static final long NO_END_INDEX = Limits.MAX_COUNTER;

  /** Half of the streaming calls that a replica grants a member, whose submissions need some. */
  private static final int MAX_FEEDS = 8;

  /** Entries that are consecutive in the log. A feed resumes at {@code nextIndex}. */
  public record EntryPage(List<LogEntry> entries, long nextIndex) {}

  /** The incoming payments among some consecutive entries. A feed resumes at {@code nextIndex}. */
  public record PaymentPage(List<IncomingPayment> payments, long nextIndex) {}

  private final MemberIdentity identity;
  private final MessageCipher cipher;
  private final TierlogClient client;
  private final Duration timeout;
  private final Quota feeds = new Quota(MAX_FEEDS, "followers");

  LogFeeds(MemberIdentity identity, MessageCipher cipher, TierlogClient client, Duration timeout) {
    this.identity = identity;
    this.cipher = cipher;
    this.client = client;
    this.timeout = timeout;
  }

  /** Blocks until {@code sink} has had every entry from {@code firstIndex} to {@code endIndex}. */
  public void followLog(long firstIndex, long endIndex, Consumer<EntryPage> sink) {
    Checks.checkRange("first_index", firstIndex, 0, NO_END_INDEX);
    Checks.checkRange("end_index", endIndex, firstIndex, NO_END_INDEX);
    try (Quota.Lease _ = feeds.acquireLease(1)) {
      readPages(firstIndex, endIndex, sink);
    }
  }

  /** Like {@link #followLog}, for the transfers that have moved money to {@code member}. */
  public void followIncomingPayments(
      int member, long firstIndex, long endIndex, Consumer<PaymentPage> sink) {
    checkMember(member);
    followLog(
        firstIndex,
        endIndex,
        page ->
            sink.accept(new PaymentPage(selectSettled(member, page.entries()), page.nextIndex())));
  }

  /** An unknown member may have joined since the last read. */
  private void checkMember(int member) {
    if (member >= identity.getConfiguration().memberships().size()) {
      awaitRead(client.refreshFloor());
    }
    Checks.checkRange("member", member, 0, identity.getConfiguration().memberships().size() - 1);
  }

  private void readPages(long firstIndex, long endIndex, Consumer<EntryPage> sink) {
    try (LogFollower follower = client.follow(firstIndex)) {
      long index = firstIndex;
      while (index < endIndex) {
        List<LogEntry> entries = awaitRead(follower.readNextPage()).entries();
        int count = (int) Math.min(entries.size(), endIndex - index);
        index += count;
        sink.accept(new EntryPage(entries.subList(0, count), index));
      }
    }
  }

  private List<IncomingPayment> selectSettled(int member, List<LogEntry> entries) {
    List<IncomingPayment> payments = new ArrayList<>();
    BlockOutcomes outcomes = null;
    for (LogEntry entry : entries) {
      if (namesPayee(entry.instruction(), member)) {
        if (outcomes == null || !outcomes.containsIndex(entry.index())) {
          outcomes = awaitRead(client.getBlockOutcomes(entry.index()));
        }
        if (outcomes.getOutcome(entry.index()) == Outcome.SETTLED) {
          payments.add(IncomingPayment.fromEntry(entry, cipher));
        }
      }
    }
    return payments;
  }

  private static boolean namesPayee(Bytes instruction, int member) {
    Transfer header = Transfer.parseHeader(instruction);
    return header != null && header.payee().member() == member;
  }

  private <T> T awaitRead(CompletableFuture<T> read) {
    return ApiException.awaitResult(read, System.nanoTime() + timeout.toNanos());
  }
}
