package org.zinnia.tierlog.gateway.api;

import java.lang.System.Logger;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.zinnia.tierlog.client.DiscardedCursorException;
import org.zinnia.tierlog.client.PrunedHistoryException;
import org.zinnia.tierlog.gateway.access.AccessUnavailableException;
import org.zinnia.tierlog.gateway.access.ForbiddenException;
import org.zinnia.tierlog.gateway.writer.WriterOverloadedException;

/** A request has failed. The message is for the caller. */
public final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final Logger LOGGER = System.getLogger(ApiException.class.getName());

  /** Each kind has one HTTP status and one gRPC code. */
  public enum Kind {
    INVALID,
    FORBIDDEN,
    NOT_FOUND,
    OUTCOME_UNKNOWN,
    DISCARDED_CURSOR,
    OVERLOADED,
    UNAVAILABLE,
    TIMEOUT,
    INTERNAL
  }

  private final Kind kind;

  public ApiException(Kind kind, String message) {
    super(message, null, false, false);
    this.kind = kind;
  }

  /** {@code key} is dated before the cutoff, or may be in pruned records that the writer lacks. */
  public static ApiException createOutcomeUnknown(String key) {
    return createOutcomeUnknown(key, /* isBelowCutoff= */ false);
  }

  /**
   * Only a cutoff binds every gateway. One that has no lost keys may still accept any other key.
   */
  static ApiException createOutcomeUnknown(String key, boolean isBelowCutoff) {
    return new ApiException(
        Kind.OUTCOME_UNKNOWN,
        "outcome unknown: the key "
            + key
            + (isBelowCutoff
                ? " is below the cutoff, so it may have been paid, but no request can use it any more."
                : " is forgotten or may be lost, or is in a record that the gateway cannot decrypt, so it may have been paid. Unless a look-up of the key names the cutoff, a request on its way can still use it, so first wait until that request has expired.")
            + " Search /v1/members/{member}/statement-lines for it, or /v1/log for an instruction of a jar, from an index before its first request to the present. Pay under a new key only if that whole range is readable and lacks the key; if any of it is pruned, only your own records can decide. If /v1/payment-states returns a new_key_prefix, new keys need it");
  }

  /** Classifies what an operation has thrown, and logs it if it is a defect. */
  public static ApiException fromFailure(RuntimeException failure) {
    return switch (failure) {
      case ApiException known -> known;
      case PrunedHistoryException pruned ->
          new ApiException(
              Kind.OUTCOME_UNKNOWN,
              pruned.getMessage() + ". Pruning undoes no payment, and no key is paid again");
      case DiscardedCursorException discarded ->
          new ApiException(Kind.DISCARDED_CURSOR, String.valueOf(discarded.getMessage()));
      case ForbiddenException denial ->
          new ApiException(Kind.FORBIDDEN, String.valueOf(denial.getMessage()));
      case AccessUnavailableException unavailable ->
          new ApiException(Kind.UNAVAILABLE, String.valueOf(unavailable.getMessage()));
      case CompletionException wrapper -> fromAsyncFailure(wrapper);
      case IllegalArgumentException invalid ->
          new ApiException(Kind.INVALID, String.valueOf(invalid.getMessage()));
      default -> {
        LOGGER.log(Logger.Level.ERROR, "a request failed", failure);
        yield new ApiException(Kind.INTERNAL, "internal error; see the gateway's log");
      }
    };
  }

  /** Waits until {@code deadlineNs} on {@link System#nanoTime}, and translates any failure. */
  static <T> T awaitResult(CompletableFuture<T> future, long deadlineNs) {
    try {
      return future.get(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException _) {
      throw new ApiException(
          Kind.TIMEOUT, "the log has not answered in time; repeat the same request");
    } catch (ExecutionException e) {
      throw fromAsyncFailure(e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new ApiException(Kind.UNAVAILABLE, "the request was cancelled");
    }
  }

  /** Runs {@code step}, which submits or follows a submission, so its failure is no refusal. */
  static void runAfterSubmission(Runnable step) {
    try {
      step.run();
    } catch (ApiException | CompletionException | IllegalArgumentException e) {
      throw fromFailure(e).toIndeterminate();
    }
  }

  public Kind getKind() {
    return kind;
  }

  /** Replaces the kinds that tell the caller that nothing was submitted. */
  ApiException toIndeterminate() {
    return kind == Kind.INVALID || kind == Kind.OVERLOADED
        ? new ApiException(Kind.UNAVAILABLE, getMessage() + "; repeat the same request")
        : this;
  }

  private static ApiException fromAsyncFailure(Exception wrapper) {
    Throwable cause = Objects.requireNonNullElse(wrapper.getCause(), wrapper);
    return switch (cause) {
      case IllegalArgumentException invalid -> fromFailure(invalid);
      case PrunedHistoryException pruned -> fromFailure(pruned);
      case DiscardedCursorException discarded -> fromFailure(discarded);
      case WriterOverloadedException _ ->
          new ApiException(Kind.OVERLOADED, String.valueOf(cause.getMessage()));
      default ->
          new ApiException(Kind.UNAVAILABLE, cause.getMessage() + "; repeat the same request");
    };
  }
}
