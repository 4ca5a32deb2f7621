package org.zinnia.tierlog.gateway.api;

import static org.zinnia.tierlog.gateway.api.ApiException.awaitResult;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.payment.DatedKeys;
import org.zinnia.tierlog.gateway.payment.FoundPayments;
import org.zinnia.tierlog.gateway.payment.KeyGap;
import org.zinnia.tierlog.gateway.payment.KeyedRecord;
import org.zinnia.tierlog.gateway.payment.RejectionRecord;
import org.zinnia.tierlog.gateway.payment.SavedPayment;
import org.zinnia.tierlog.gateway.payment.SubmitResult;
import org.zinnia.tierlog.gateway.writer.PaymentStore;
import org.zinnia.tierlog.gateway.writer.WriterSource;

/**
 * Calls the member's writer, and repeats a call on its successor. A writer may have lost its
 * streams unnoticed, so no answer comes from its key table alone. It blocks. Thread-safe.
 */
public final class WriterRouter {
  private final WriterSource writers;
  private final LongSupplier floor;

  private final GatewayMetrics metrics;
  private final Duration retryDelay;

  /** {@code floor} returns a size that the log has reached. */
  public WriterRouter(
      WriterSource writers, LongSupplier floor, GatewayMetrics metrics, Duration retryDelay) {

    this.writers = writers;
    this.floor = floor;

    this.metrics = metrics;
    this.retryDelay = retryDelay;
  }

  /** Fails as {@code INVALID} or {@code OVERLOADED} only if it has submitted nothing. */
  public List<SubmitResult> submitPayments(
      List<? extends KeyedRecord> payments, String caller, long deadlineNs) {

    Submission submission = new Submission(payments.size(), () -> payments, caller, deadlineNs);
    List<SubmitResult> results = submission.fetchResults();
    if (submission.hasAmbiguousReplay) {
      throw new ApiException(
          ApiException.Kind.UNAVAILABLE,
          "the writer failed, so a payment was saved by this request or by another; repeat the same request");
    }
    metrics.recordResults(results);
    return results;
  }

  /**
   * Like {@link #submitPayments}, but waits while the writer is overloaded, and may report a
   * payment that it has saved as replayed.
   *
   * @param payments returns the same {@code count} payments for each attempt, perhaps encrypted
   *     anew
   */
  List<SubmitResult> submitUntilAccepted(
      int count, Supplier<List<? extends KeyedRecord>> payments, String caller, long deadlineNs) {
    Submission submission = new Submission(count, payments, caller, deadlineNs);
    submission.isRefusable = false;
    List<SubmitResult> results = submission.fetchResults();
    metrics.recordResults(results);
    for (SubmitResult result : results) {
      if (result.status() == SubmitResult.Status.FUTURE_KEY) {
        throw new ApiException(
            ApiException.Kind.UNAVAILABLE,
            "the key %s is dated ahead of the writer's time; repeat the same request"
                .formatted(result.idempotencyKey()));
      }
    }
    return results;
  }

  /** Returns once the log holds each of {@code rejections}, whichever request saved it. */
  List<SubmitResult> saveRejections(List<RejectionRecord> rejections, long deadlineNs) {
    Submission submission = new Submission(rejections.size(), () -> rejections, null, deadlineNs);
    submission.isRefusable = false;
    return submission.fetchResults();
  }

  /** Omits a key only if no gateway had saved it before this call, and fails if that is unknown. */
  public Map<String, SavedPayment> findPayments(List<String> keys, long deadlineNs) {
    FoundPayments found = lookUpKeys(keys, deadlineNs);
    for (String key : keys) {
      if (found.isOutcomeUnknown(key)) {
        throw ApiException.createOutcomeUnknown(
            key, DatedKeys.isDatedBefore(key, found.cutoffMs()));
      }
    }
    return found.payments();
  }

  /** Like {@link #findPayments}, but also succeeds for keys whose outcome is unknown. */
  public FoundPayments lookUpKeys(List<String> keys, long deadlineNs) {
    return callWriter(
        store -> {
          Map<String, SavedPayment> payments = new HashMap<>();
          long cutoffMs = 0;
          Optional<KeyGap> gap = Optional.empty();
          boolean isOwnershipProven = false;
          for (List<String> part : Lists.partition(keys, PaymentStore.MAX_PAYMENTS_PER_CALL)) {
            FoundPayments found = awaitCall(store.findPayments(part), deadlineNs);
            if (!isOwnershipProven && !found.payments().keySet().containsAll(part)) {
              awaitCall(store.proveOwnership(), deadlineNs);
              isOwnershipProven = true;
              found = awaitCall(store.findPayments(part), deadlineNs);
            }
            payments.putAll(found.payments());
            cutoffMs = Math.max(cutoffMs, found.cutoffMs());
            gap = found.gap();
          }
          if (!isOwnershipProven && !payments.isEmpty()) {
            awaitCall(store.checkOwnership(), deadlineNs);
          }
          return new FoundPayments(payments, cutoffMs, gap);
        },
        deadlineNs);
  }

  private <T> T callWriter(Function<PaymentStore, T> call, long deadlineNs) {
    while (true) {
      try {
        return call.apply(awaitResult(writers.getWriter(), deadlineNs).store());
      } catch (ApiException e) {
        if (e.getKind() != ApiException.Kind.UNAVAILABLE || writers.getTermination().isDone()) {
          throw e;
        }
        awaitResult(
            new CompletableFuture<Boolean>()
                .completeOnTimeout(true, retryDelay.toMillis(), TimeUnit.MILLISECONDS),
            deadlineNs);
      }
    }
  }

  /**
   * Cancels {@code call} after a timeout, so that it holds no memory that no request is charged
   * for.
   */
  private static <T> T awaitCall(CompletableFuture<T> call, long deadlineNs) {
    try {
      return awaitResult(call, deadlineNs);
    } finally {
      call.cancel(false);
    }
  }

  /** The attempts of one request. */
  private final class Submission {
    private final Supplier<List<? extends KeyedRecord>> payments;
    private final @Nullable String caller;
    private final long deadlineNs;

    /** No payment that this request saves has a lower index. */
    private final long minIndex = floor.getAsLong();

    /** The latest result, by position in {@link #payments}. */
    private final Map<Integer, SubmitResult> results = new TreeMap<>();

    private List<Integer> unsavedPositions;
    private boolean isRefusable = true;
    private boolean hasFailedAttempt;

    /** Whether a failed attempt may have saved a payment that a later one found as replayed. */
    private boolean hasAmbiguousReplay;

    Submission(
        int count,
        Supplier<List<? extends KeyedRecord>> payments,
        @Nullable String caller,
        long deadlineNs) {
      this.payments = payments;
      this.caller = caller;
      this.deadlineNs = deadlineNs;
      this.unsavedPositions = IntStream.range(0, count).boxed().toList();
    }

    /**
     * A receipt proves a saved payment. Any other result counts only after a proof of ownership.
     */
    List<SubmitResult> fetchResults() {
      return callWriter(
          store -> {
            submitUnsaved(store);
            if (!unsavedPositions.isEmpty()) {
              awaitUnlessRefused(store.proveOwnership());
              submitUnsaved(store);
            }
            return List.copyOf(results.values());
          },
          deadlineNs);
    }

    private void submitUnsaved(PaymentStore store) {
      List<? extends KeyedRecord> records = payments.get();
      List<SubmitResult> answers;
      try {
        answers =
            awaitUnlessRefused(
                store.submitPayments(unsavedPositions.stream().map(records::get).toList(), caller));
      } catch (ApiException e) {
        hasFailedAttempt = true;
        throw e;
      } finally {
        isRefusable = false;
      }
      List<Integer> positions = unsavedPositions;
      unsavedPositions = new ArrayList<>();
      for (int i = 0; i < positions.size(); i++) {
        SubmitResult answer = answers.get(i);
        SubmitResult previous = results.put(positions.get(i), answer);
        hasAmbiguousReplay |=
            hasFailedAttempt
                && answer.status() == SubmitResult.Status.REPLAYED
                && answer.index() >= minIndex
                && !answer.equals(previous);
        if (answer.status() != SubmitResult.Status.SAVED) {
          unsavedPositions.add(positions.get(i));
        }
      }
    }

    /** Only the writer's refusal of the first attempt shows that nothing was submitted. */
    private <T> T awaitUnlessRefused(CompletableFuture<T> call) {
      try {
        return awaitCall(call, deadlineNs);
      } catch (ApiException e) {
        throw isRefusable && e.getKind() == ApiException.Kind.OVERLOADED ? e : e.toIndeterminate();
      }
    }
  }
}
