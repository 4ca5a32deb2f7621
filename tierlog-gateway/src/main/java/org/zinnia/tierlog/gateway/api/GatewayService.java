package org.zinnia.tierlog.gateway.api;

import static org.zinnia.tierlog.gateway.api.ApiException.awaitResult;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.zinnia.tierlog.client.Balance;
import org.zinnia.tierlog.client.ReceiptFile;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.gateway.api.ApiException.Kind;
import org.zinnia.tierlog.gateway.payment.Payment;
import org.zinnia.tierlog.gateway.payment.PaymentWriter;
import org.zinnia.tierlog.gateway.payment.SavedPayment;
import org.zinnia.tierlog.gateway.payment.SubmitResult;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.ledger.AccountId;

/** The operations of a gateway that has recovered its keys. Thread-safe. */
public final class GatewayService {
  public static final int MAX_PAYMENTS_PER_REQUEST = 1000;

  private final int member;
  private final TierlogClient client;
  private final PaymentWriter writer;
  private final Executor writerThread;
  private final Duration timeout;
  private final LogFeeds feeds;

  /** {@code timeout} limits each request, and the wait for each page of a feed. */
  public GatewayService(
      int member,
      TierlogClient client,
      PaymentWriter writer,
      Executor writerThread,
      Duration timeout) {
    this.member = member;
    this.client = client;
    this.writer = writer;
    this.writerThread = writerThread;
    this.timeout = timeout;
    this.feeds = new LogFeeds(client, timeout);
  }

  public int getMember() {
    return member;
  }

  public LogFeeds getFeeds() {
    return feeds;
  }

  /** Returns one result for each payment. If any is invalid, or on overload, none is submitted. */
  public List<SubmitResult> submitPayments(List<Payment> payments) {
    Checks.checkRange("number of payments", payments.size(), 1, MAX_PAYMENTS_PER_REQUEST);
    for (Payment payment : payments) {
      Checks.checkArgument(
          payment.transfer().payer().member() == member,
          "from is %s in payment %s, expected an account of member %d",
          payment.transfer().payer(),
          payment.idempotencyKey(),
          member);
    }
    long deadlineNs = createDeadlineNs();
    PaymentWriter.PreparedPayments prepared = writer.preparePayments(payments);
    List<CompletableFuture<SubmitResult>> results =
        askWriter(() -> writer.trySubmit(prepared), deadlineNs)
            .orElseThrow(() -> new ApiException(Kind.OVERLOADED, "too many payments are pending"));
    // The last payment usually completes last, so waiting backwards wakes this thread only once.
    return results.reversed().stream()
        .map(result -> awaitResult(result, deadlineNs))
        .toList()
        .reversed();
  }

  public PaymentState getPayment(String key) {
    long deadlineNs = createDeadlineNs();
    SavedPayment saved = findPayment(key, deadlineNs);
    return new PaymentState(
        key, saved.id(), saved.index(), awaitResult(client.getOutcome(saved.index()), deadlineNs));
  }

  public ReceiptFile getReceipt(String key) {
    long deadlineNs = createDeadlineNs();
    SavedPayment saved = findPayment(key, deadlineNs);
    return awaitResult(client.lookUp(saved.id()), deadlineNs)
        .orElseThrow(
            () -> new ApiException(Kind.UNAVAILABLE, "no replica has returned " + saved.id()))
        .toFile();
  }

  public Balance getBalance(AccountId account) {
    return awaitResult(client.getBalance(account), createDeadlineNs());
  }

  private SavedPayment findPayment(String key, long deadlineNs) {
    Payment.checkKey(key);
    return awaitResult(
        askWriter(() -> writer.findPayment(key), deadlineNs)
            .orElseThrow(() -> new ApiException(Kind.NOT_FOUND, "no payment has the key " + key)),
        deadlineNs);
  }

  private <T> T askWriter(Supplier<T> operation, long deadlineNs) {
    return awaitResult(CompletableFuture.supplyAsync(operation, writerThread), deadlineNs);
  }

  private long createDeadlineNs() {
    return System.nanoTime() + timeout.toNanos();
  }
}
