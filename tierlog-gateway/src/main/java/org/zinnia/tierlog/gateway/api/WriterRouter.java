package org.zinnia.tierlog.gateway.api;

import static org.zinnia.tierlog.gateway.api.ApiException.awaitResult;

import com.google.common.collect.Lists;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.zinnia.tierlog.gateway.payment.Payment;
import org.zinnia.tierlog.gateway.payment.SavedPayment;
import org.zinnia.tierlog.gateway.payment.SubmitResult;
import org.zinnia.tierlog.gateway.writer.MemberIdentity;
import org.zinnia.tierlog.gateway.writer.PaymentStore;
import org.zinnia.tierlog.gateway.writer.WriterElection;
import org.zinnia.tierlog.gateway.writer.WriterElection.Term;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/** Calls the member's writer, and repeats a call on its successor. It blocks. Thread-safe. */
final class WriterRouter {
  private static final long RETRY_DELAY_MS = 100;

  private final WriterElection election;
  private final MemberIdentity identity;
  private final GatewayMetrics metrics;

  WriterRouter(WriterElection election, MemberIdentity identity, GatewayMetrics metrics) {
    this.identity = identity;
    this.election = election;
    this.metrics = metrics;
  }

  List<SubmitResult> submitPayments(List<Payment> payments, long deadlineNs) {
    checkExpiries(payments);
    List<SubmitResult> results =
        callWriter(
            term -> awaitResult(term.store().submitPayments(payments), deadlineNs), deadlineNs);
    metrics.recordResults(results);
    return results;
  }

  /** Like {@link #submitPayments}, but waits while the writer is overloaded. */
  List<SubmitResult> submitUntilAccepted(List<Payment> payments, long deadlineNs) {
    while (true) {
      try {
        return submitPayments(payments, deadlineNs);
      } catch (ApiException e) {
        if (e.getKind() != ApiException.Kind.OVERLOADED) {
          throw e;
        }
        waitBeforeRetry(deadlineNs);
      }
    }
  }

  /** Omits a key only if no gateway had saved it before this call. */
  Map<String, SavedPayment> findPayments(List<String> keys, long deadlineNs) {
    return callWriter(
        term -> {
          Map<String, SavedPayment> payments = new HashMap<>();
          for (List<String> part : Lists.partition(keys, PaymentStore.MAX_PAYMENTS_PER_CALL)) {
            payments.putAll(awaitResult(term.store().findPayments(part), deadlineNs));
          }
          if (!payments.keySet().containsAll(keys)
              && !awaitResult(election.confirmTerm(term), deadlineNs)) {
            throw new ApiException(ApiException.Kind.UNAVAILABLE, "the writer has been replaced");
          }
          return payments;
        },
        deadlineNs);
  }

  /** An older ledger would take an expiring transfer for malformed, and its key would be spent. */
  void checkExpiries(List<Payment> payments) {
    int version = identity.getConfiguration().version();
    Checks.checkArgument(
        version >= ProtocolVersion.TRANSFER_EXPIRY
            || payments.stream()
                .allMatch(payment -> payment.transfer().expiresAtMs() == Transfer.NO_EXPIRY),
        "an expiry needs protocol version %d, but the cluster has version %d",
        ProtocolVersion.TRANSFER_EXPIRY,
        version);
  }

  private <T> T callWriter(Function<Term, T> call, long deadlineNs) {
    for (boolean isRetry = false; ; isRetry = true) {
      try {
        return call.apply(awaitResult(election.getTerm(), deadlineNs));
      } catch (ApiException e) {
        // A refusal promises that nothing was submitted, which only the first attempt can know.
        boolean isTransient =
            e.getKind() == ApiException.Kind.UNAVAILABLE
                || (isRetry && e.getKind() == ApiException.Kind.OVERLOADED);
        if (!isTransient || election.getTermination().isDone()) {
          throw e;
        }
        waitBeforeRetry(deadlineNs);
      }
    }
  }

  private static void waitBeforeRetry(long deadlineNs) {
    awaitResult(
        new CompletableFuture<Boolean>()
            .completeOnTimeout(true, RETRY_DELAY_MS, TimeUnit.MILLISECONDS),
        deadlineNs);
  }
}
