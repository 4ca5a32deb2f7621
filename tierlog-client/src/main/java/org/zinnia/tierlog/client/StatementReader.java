package org.zinnia.tierlog.client;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.BalancePage;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/**
 * Derives a member's past balances from certified data alone. Replicas keep only the latest state,
 * so it reads that, and takes back every settled transfer since. It therefore reads the whole log
 * from the start of the statement to the present.
 */
public final class StatementReader {
  private final TierlogClient client;
  private final int member;
  private final long firstIndex;
  private final long endIndex;
  private final long[] openingBalances;
  private final long[] closingBalances;

  /** Each page of balances is of the state that was certified when it was read. */
  private final long[] pageLogSizes;

  private StatementReader(
      TierlogClient client, int member, long firstIndex, long endIndex, int accountCount) {
    this.client = client;
    this.member = member;
    this.firstIndex = firstIndex;
    this.endIndex = endIndex;
    this.openingBalances = new long[accountCount];
    this.closingBalances = new long[accountCount];
    this.pageLogSizes = new long[Math.ceilDiv(accountCount, BalancePage.MAX_ACCOUNTS)];
  }

  /**
   * Passes the member's payments from {@code firstIndex} to {@code endIndex}, exclusive, to {@code
   * paymentSink}, and returns all of its accounts. Before it joined, their balances are 0. It
   * blocks, so it must not run in a client's callback.
   *
   * @throws IllegalArgumentException if the log has not reached {@code endIndex}
   */
  public static List<AccountStatement> readStatement(
      TierlogClient client,
      int member,
      long firstIndex,
      long endIndex,
      Consumer<ExecutedPayment> paymentSink) {
    return readStatement(client, member, firstIndex, endIndex, paymentSink, () -> {});
  }

  /**
   * Also runs {@code onPage} before it reads each page of the log, which may throw to end the call.
   */
  public static List<AccountStatement> readStatement(
      TierlogClient client,
      int member,
      long firstIndex,
      long endIndex,
      Consumer<ExecutedPayment> paymentSink,
      Runnable onPage) {
    if (client.getFloor() < endIndex) {
      client.refreshFloor().join();
    }
    Checks.checkRange("end index", endIndex, 0, client.getFloor());
    Checks.checkRange("first index", firstIndex, 0, endIndex);
    int accountCount = client.getAccountCount(member).join();
    StatementReader reader =
        new StatementReader(client, member, firstIndex, endIndex, accountCount);
    reader.readBalances();
    reader.readPayments(paymentSink, onPage);
    long joinIndex = client.findJoiningBoundary(member).logSize();
    return IntStream.range(0, accountCount)
        .mapToObj(
            index ->
                new AccountStatement(
                    new AccountId(member, index),
                    firstIndex < joinIndex ? 0 : reader.openingBalances[index],
                    endIndex < joinIndex ? 0 : reader.closingBalances[index]))
        .toList();
  }

  /**
   * Returns the index that {@code value} is, or the size of the log as of the time that it is. It
   * blocks.
   *
   * @throws IllegalArgumentException naming {@code name}, also if the log has not passed the time,
   *     or if {@code member} joined later but before the next instruction, which no index can
   *     express
   */
  public static long resolveIndex(TierlogClient client, int member, String name, String value) {
    if (value.matches("[0-9]{1,18}")) {
      return Long.parseLong(value);
    }
    long timeMs = Times.parseTimeMs(name, value);
    long logTimeMs = client.refreshFloor().join().timestampMs();
    Checks.checkArgument(
        timeMs < logTimeMs,
        "%s is %s, but the log has only reached %s",
        name,
        value,
        Instant.ofEpochMilli(logTimeMs));
    long index = client.findBlockAfter(timeMs).join().firstIndex();
    Checkpoint joining = client.findJoiningBoundary(member);
    Checks.checkArgument(
        timeMs >= joining.timestampMs() || index < joining.logSize(),
        "%s is %s, but member %d joined at %s",
        name,
        value,
        member,
        Instant.ofEpochMilli(joining.timestampMs()));
    return index;
  }

  /**
   * Like {@link #resolveIndex(TierlogClient, int, String, String)}, for a member of the genesis.
   */
  public static long resolveIndex(TierlogClient client, String name, String value) {
    return resolveIndex(client, 0, name, value);
  }

  private void readBalances() {
    for (int page = 0; page < pageLogSizes.length; page++) {
      int index = page * BalancePage.MAX_ACCOUNTS;
      ReplicaQueries.ProvenPage proven =
          client.getBalancePage(new AccountId(member, index), endIndex).join();
      pageLogSizes[page] = proven.logSize();
      for (long balance : proven.page().balances()) {
        openingBalances[index] = balance;
        closingBalances[index++] = balance;
      }
    }
  }

  private void readPayments(Consumer<ExecutedPayment> paymentSink, Runnable onPage) {
    PaymentReader payments = new PaymentReader(client, member);
    long limitIndex = Arrays.stream(pageLogSizes).max().orElse(endIndex);
    for (long index = firstIndex; index < limitIndex; ) {
      onPage.run();
      List<LogEntry> entries =
          client
              .readRange(index, Math.clamp(limitIndex - index, 1, Integer.MAX_VALUE))
              .join()
              .entries();
      for (ExecutedPayment payment : payments.selectPayments(entries)) {
        long paymentIndex = payment.entry().index();
        if (paymentIndex < endIndex) {
          paymentSink.accept(payment);
        }
        if (payment.outcome() == Outcome.SETTLED) {
          Transfer transfer = payment.transfer();
          revertChange(transfer.payer(), -transfer.amount(), paymentIndex);
          revertChange(transfer.payee(), transfer.amount(), paymentIndex);
        }
      }
      index += entries.size();
    }
  }

  private void revertChange(AccountId account, long change, long index) {
    if (account.member() == member
        && index < pageLogSizes[account.index() / BalancePage.MAX_ACCOUNTS]) {
      openingBalances[account.index()] -= change;
      if (index >= endIndex) {
        closingBalances[account.index()] -= change;
      }
    }
  }
}
