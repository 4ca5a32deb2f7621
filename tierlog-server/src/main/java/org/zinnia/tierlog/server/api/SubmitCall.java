package org.zinnia.tierlog.server.api;

import com.google.protobuf.ByteString;
import io.grpc.stub.ServerCallStreamObserver;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.api.SubmitRequest;
import org.zinnia.tierlog.protocol.api.SubmitResponse;
import org.zinnia.tierlog.protocol.api.SubmitResult;

/**
 * The response side of one Submit call, and its flow control. The submit thread owns it.
 *
 * <p>A request is taken from the transport only while the call has credit and responses drain, so a
 * client that ignores its credit or reads no results cannot make either pile up. The small window
 * also makes calls take turns on the submit thread.
 */
final class SubmitCall {
  /** How many requests may wait for the submit thread. */
  static final int REQUEST_WINDOW = 4;

  private final MemberQuota caller;
  private final ServerCallStreamObserver<SubmitResponse> responses;
  private final Set<Submission> unanswered = new HashSet<>();

  /** Kept here and not in the member's tasks, which outlast a cancelled call and its quota. */
  private final Queue<SubmitRequest> requests = new ConcurrentLinkedQueue<>();

  private final CreditWindow credit = new CreditWindow();
  private @Nullable Future<?> allowanceQuery;
  private boolean acceptsCreditUpdates;
  private int consumedRequestCount;
  private boolean isHalfClosed;
  private boolean isEnded;

  SubmitCall(MemberQuota caller, ServerCallStreamObserver<SubmitResponse> responses) {
    this.caller = caller;
    this.responses = responses;
  }

  MemberQuota getCaller() {
    return caller;
  }

  CreditWindow getCredit() {
    return credit;
  }

  boolean isEnded() {
    return isEnded;
  }

  void setAllowanceQuery(Future<?> query) {
    allowanceQuery = query;
  }

  void onAllowance(long allowance) {
    if (credit.onAllowance(allowance) && acceptsCreditUpdates && !isEnded) {
      sendResponse(SubmitResponse.newBuilder());
    }
    refillWindow();
  }

  /** The only method that the transport's thread may call. */
  void addRequest(SubmitRequest request) {
    requests.add(request);
  }

  /** Removes the oldest request, or returns null if the call has ended. */
  @Nullable SubmitRequest takeRequest() {
    SubmitRequest request = requests.poll();
    acceptsCreditUpdates |= request != null && request.getAcceptsCreditUpdates();
    return isEnded ? null : request;
  }

  /** Counts a submission against the member's quota, or returns false if that is exhausted. */
  boolean addSubmission(Submission submission) {
    return caller.bundles().tryAcquire() && unanswered.add(submission);
  }

  void onRequestConsumed() {
    consumedRequestCount++;
    refillWindow();
  }

  void refillWindow() {
    if (consumedRequestCount > 0 && !isEnded && credit.canReceive() && responses.isReady()) {
      responses.request(consumedRequestCount);
      consumedRequestCount = 0;
    }
  }

  /** Sends the result of a request that did not become a submission. */
  void sendRejection(SubmitResult result, long cost) {
    credit.onAnswered(cost);
    sendResponse(SubmitResponse.newBuilder().addResults(result));
  }

  /**
   * Sends, in one response, the results of the submissions that are still unanswered.
   *
   * @param savedCheckpoint the encoded checkpoint of the ordered results, or empty if there are
   *     none
   */
  void sendResults(ByteString savedCheckpoint, Map<Submission, SubmitResult> results) {
    SubmitResponse.Builder response =
        SubmitResponse.newBuilder().setSavedCheckpoint(savedCheckpoint);
    results.forEach(
        (submission, result) -> {
          if (unanswered.remove(submission)) {
            caller.bundles().release();
            credit.onAnswered(submission.getCost());
            response.addResults(result);
          }
        });
    if (response.getResultsCount() > 0) {
      sendResponse(response);
      refillWindow();
      completeIfDone();
    }
  }

  void sendResult(Submission submission, SubmitResult result) {
    sendResults(ByteString.EMPTY, Map.of(submission, result));
  }

  void onHalfClosed() {
    isHalfClosed = true;
    completeIfDone();
  }

  /**
   * Releases the quota of a call that has ended, and returns the submissions that get no result.
   */
  List<Submission> abandonSubmissions() {
    List<Submission> abandoned = List.copyOf(unanswered);
    isEnded = true;
    if (allowanceQuery != null) {
      allowanceQuery.cancel(false);
    }
    requests.clear();
    unanswered.clear();
    caller.bundles().release(abandoned.size());
    return abandoned;
  }

  private void completeIfDone() {
    if (isHalfClosed && !isEnded && unanswered.isEmpty()) {
      isEnded = true;
      writeToTransport(responses::onCompleted);
    }
  }

  private void sendResponse(SubmitResponse.Builder builder) {
    SubmitResponse response = builder.setCreditLimit(credit.announceLimit()).build();
    writeToTransport(() -> responses.onNext(response));
  }

  /**
   * gRPC closes a call by itself, on the transport's thread, when a request cannot be parsed. A
   * write that races with that fails, which must end this call and not the replica. The close
   * handler then releases its state.
   */
  private void writeToTransport(Runnable write) {
    try {
      write.run();
    } catch (IllegalStateException _) {
      isEnded = true;
    }
  }
}
