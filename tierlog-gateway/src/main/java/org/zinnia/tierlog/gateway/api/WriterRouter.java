package org.zinnia.tierlog.gateway.api;

import static org.zinnia.tierlog.gateway.api.ApiException.awaitResult;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.zinnia.tierlog.gateway.payment.Payment;
import org.zinnia.tierlog.gateway.payment.SavedPayment;
import org.zinnia.tierlog.gateway.payment.SubmitResult;
import org.zinnia.tierlog.gateway.writer.WriterElection;
import org.zinnia.tierlog.gateway.writer.WriterElection.Term;

/** Calls the member's writer, and repeats a call on its successor. It blocks. Thread-safe. */
final class WriterRouter {
  private static final long RETRY_DELAY_MS = 100;

  private final WriterElection election;

  WriterRouter(WriterElection election) {
    this.election = election;
  }

  List<SubmitResult> submitPayments(List<Payment> payments, long deadlineNs) {
    return callWriter(
        term -> awaitResult(term.store().submitPayments(payments), deadlineNs), deadlineNs);
  }

  /** Omits a key only if no gateway had saved it before this call. */
  Map<String, SavedPayment> findPayments(List<String> keys, long deadlineNs) {
    return callWriter(
        term -> {
          Map<String, SavedPayment> payments =
              awaitResult(term.store().findPayments(keys), deadlineNs);
          if (!payments.keySet().containsAll(keys)
              && !awaitResult(election.confirmTerm(term), deadlineNs)) {
            throw new ApiException(ApiException.Kind.UNAVAILABLE, "the writer has been replaced");
          }
          return payments;
        },
        deadlineNs);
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

  static void waitBeforeRetry(long deadlineNs) {
    awaitResult(
        new CompletableFuture<Boolean>()
            .completeOnTimeout(true, RETRY_DELAY_MS, TimeUnit.MILLISECONDS),
        deadlineNs);
  }
}
