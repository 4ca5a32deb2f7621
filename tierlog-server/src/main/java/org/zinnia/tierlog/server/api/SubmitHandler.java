package org.zinnia.tierlog.server.api;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.execution.query.LocatedRun;
import org.zinnia.tierlog.execution.query.ProofBuilder;
import org.zinnia.tierlog.mempool.entry.Admission;
import org.zinnia.tierlog.protocol.SubmitCredit;
import org.zinnia.tierlog.protocol.api.SubmitRequest;
import org.zinnia.tierlog.protocol.api.SubmitResponse;
import org.zinnia.tierlog.protocol.api.SubmitResult;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.InvalidBundleException;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.RunProof;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/**
 * Verifies submitted bundles and hands them to the replica, on the submit thread and so in the
 * order of their call. A new bundle's receipt comes from the {@link ReceiptTracker}. That of a
 * bundle which was ordered earlier is a read of the store, and stays off the submit thread.
 */
final class SubmitHandler {
  private final EpochChain epochs;
  private final ReplicaHandle replica;
  private final Executor submitThread;
  private final IntFunction<Executor> memberQueues;
  private final ReceiptTracker tracker;
  private final ReadScheduler reads;
  private final ProofBuilder proofs;

  SubmitHandler(
      EpochChain epochs,
      ReplicaHandle replica,
      Executor submitThread,
      IntFunction<Executor> memberQueues,
      ReceiptTracker tracker,
      ReadScheduler reads,
      ProofBuilder proofs) {
    this.epochs = epochs;
    this.replica = replica;
    this.submitThread = submitThread;
    this.memberQueues = memberQueues;
    this.tracker = tracker;
    this.reads = reads;
    this.proofs = proofs;
  }

  /** Starts a call, on the transport's thread. */
  StreamObserver<SubmitRequest> openCall(
      MemberQuota caller, ServerCallStreamObserver<SubmitResponse> responses) {
    SubmitCall call = new SubmitCall(caller, responses);

    Executor memberQueue = memberQueues.apply(caller.member());
    responses.disableAutoRequest();
    responses.setOnReadyHandler(() -> submitThread.execute(call::refillWindow));
    responses.setOnCancelHandler(() -> submitThread.execute(() -> abandonCall(call)));
    responses.setOnCloseHandler(() -> submitThread.execute(() -> abandonCall(call)));
    responses.request(SubmitCall.REQUEST_WINDOW);
    return new StreamObserver<>() {
      @Override
      public void onNext(SubmitRequest request) {
        call.addRequest(request);
        memberQueue.execute(() -> handleNextRequest(call));
      }

      @Override
      public void onError(Throwable cause) {
        // The cancel handler has run.
      }

      @Override
      public void onCompleted() {
        memberQueue.execute(call::onHalfClosed);
      }
    };
  }

  private void handleNextRequest(SubmitCall call) {
    SubmitRequest request = call.takeRequest();
    if (request == null) {
      return;
    }
    long cost = SubmitCredit.computeCost(request.getBundle().size());
    call.getCredit().onReceived(cost);
    try {
      submitBundle(call, request.getRequestId(), cost, verifyBundle(call, request.getBundle()));
    } catch (StatusException e) {
      call.sendRejection(createRejection(request.getRequestId(), e.getStatus()), cost);
    }
    call.onRequestConsumed();
    queryAllowanceIfDue(call);
  }

  private void queryAllowanceIfDue(SubmitCall call) {
    if (!call.isEnded() && call.getCredit().tryStartQuery()) {
      CompletableFuture<Long> query = replica.queryAllowance(call.getCaller().member());
      call.setAllowanceQuery(query);
      var _ =
          query.thenAcceptAsync(
              allowance -> {
                call.onAllowance(allowance);
                queryAllowanceIfDue(call);
              },
              submitThread);
    }
  }

  private SubmitResult createRejection(long requestId, Status status) {
    SubmitResult.Builder result = SubmitResult.newBuilder().setRequestId(requestId);
    if (status.getCode() == Status.Code.UNAVAILABLE) {
      result
          .getRefusedBuilder()
          .setCause(status.getDescription())
          .setRetryAfterMs(getRetryAfterMs());
    } else {
      result.setInvalid(status.getDescription());
    }
    return result.build();
  }

  private VerifiedBundle verifyBundle(SubmitCall call, ByteString encoding) throws StatusException {
    VerifiedBundle bundle;
    try {
      Bundle decoded = WireBytes.decodeField(encoding, Bundle::decode);
      Epoch epoch = epochs.getLatestEpoch();
      if (decoded.isAheadOf(epoch)) {
        throw Status.UNAVAILABLE
            .withDescription("the replica has not reached the bundle's term or protocol version")
            .asException();
      }
      bundle = VerifiedBundle.verify(decoded, epoch);
    } catch (DecodeException e) {
      throw createInvalid("malformed bundle: " + e.getMessage());
    } catch (InvalidBundleException e) {
      throw createInvalid(e.getMessage());
    }
    int member = bundle.getHeader().stream().member();
    if (member != call.getCaller().member()) {
      throw createInvalid(
          "the bundle is of member "
              + member
              + ", but the token is of member "
              + call.getCaller().member());
    }
    return bundle;
  }

  private static StatusException createInvalid(@Nullable String cause) {
    return Status.INVALID_ARGUMENT.withDescription(cause).asException();
  }

  private void submitBundle(SubmitCall call, long requestId, long cost, VerifiedBundle bundle) {
    Submission submission = new Submission(call, requestId, cost, bundle.getHeader());
    if (!call.addSubmission(submission)) {
      String cause =
          "member "
              + call.getCaller().member()
              + " has too many unanswered bundles on this replica";
      call.sendRejection(submission.createRefused(cause, getRetryAfterMs()), cost);
      return;
    }
    tracker.addSubmission(submission);
    var _ =
        replica
            .submit(bundle)
            .exceptionally(
                e -> new Admission.Refused("the replica has stopped: " + e, getRetryAfterMs()))
            .thenAccept(admission -> onAdmission(submission, admission));
  }

  /** May run on the protocol thread. The usual answer needs no action, and wakes no thread. */
  private void onAdmission(Submission submission, Admission admission) {
    if (admission instanceof Admission.Accepted) {
      return;
    }
    submitThread.execute(
        () -> {
          if (!tracker.removeUnordered(submission)) {
            // Its block was committed just before it arrived, so the replica collects no replies
            // for it.
            replica.requestReplies();
            return;
          }
          if (admission instanceof Admission.Refused(String cause, int retryAfterMs)) {
            submission
                .getCall()
                .sendResult(submission, submission.createRefused(cause, retryAfterMs));
          } else {
            startLookUp(submission);
          }
        });
  }

  private void startLookUp(Submission submission) {
    submission.setLookUp(
        reads.startTask(
            submission.getCall().getCaller(),
            scope -> lookUpOrderedBundle(submission, scope),
            status ->
                sendFromRead(
                    submission,
                    ByteString.EMPTY,
                    // The client's look-up then gets the proof that the bundle's sequences are
                    // pruned.
                    status.getCode() == Status.Code.OUT_OF_RANGE
                        ? submission.createSuperseded()
                        : submission.createRefused(
                            String.valueOf(status.getDescription()), getRetryAfterMs()))));
  }

  private void lookUpOrderedBundle(Submission submission, ReadScheduler.Scope scope)
      throws InterruptedException, StatusException {
    BundleHeader header = submission.getHeader();
    LocatedRun located =
        scope.readStore(
            () -> proofs.locateRun(header.stream(), header.getEndSequence() - 1).orElseThrow());
    if (!located.run().bundle().equals(header)) {
      sendFromRead(submission, ByteString.EMPTY, submission.createSuperseded());
      return;
    }
    SavedCheckpoint saved = scope.awaitSaved(0, located.run().getEndIndex());
    RunProof proof = scope.readStore(() -> proofs.proveRun(located, saved.order().checkpoint()));
    sendFromRead(submission, WireBytes.encodeField(saved), submission.createOrdered(proof));
  }

  private void sendFromRead(
      Submission submission, ByteString savedCheckpoint, SubmitResult result) {
    submitThread.execute(
        () -> submission.getCall().sendResults(savedCheckpoint, Map.of(submission, result)));
  }

  /**
   * The replica keeps the call's bundles: they may still be ordered, and a retry gets their
   * receipts.
   */
  private void abandonCall(SubmitCall call) {
    for (Submission submission : call.abandonSubmissions()) {
      tracker.removeSubmission(submission);
      submission.cancelLookUp();
    }
  }

  private int getRetryAfterMs() {
    return epochs.getLatestEpoch().getParameters().roundTripMs();
  }
}
