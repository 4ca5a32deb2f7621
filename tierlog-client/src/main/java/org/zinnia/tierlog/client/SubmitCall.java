package org.zinnia.tierlog.client;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.api.SubmitRequest;
import org.zinnia.tierlog.protocol.api.SubmitResponse;
import org.zinnia.tierlog.protocol.api.SubmitResult;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.proof.RunProof;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/**
 * One Submit call to one replica: it sends from a queue, and verifies the results into that queue.
 */
final class SubmitCall extends ClientCall.Listener<SubmitResponse> {
  /** Keeps a replica that refuses with no delay from causing a busy loop. */
  private static final int MIN_RETRY_DELAY_MS = 5;

  private final ClusterAccess cluster;
  private final LookUpResolver resolver;
  private final SendQueue queue;
  private final SendCursor cursor;
  private final int replica;
  private final Predicate<SubmitCall> isHedge;
  private final BiConsumer<SubmitCall, ReplicaFailure> onFailure;
  private final Consumer<SubmitCall> onProgress;
  private final ClientCall<SubmitRequest, SubmitResponse> grpcCall;

  private long lastResultMs = Long.MIN_VALUE;
  private boolean isSending = true;
  private boolean isPacingTimerSet;

  SubmitCall(
      ClusterAccess cluster,
      SendQueue queue,
      int replica,
      Predicate<SubmitCall> isHedge,
      BiConsumer<SubmitCall, ReplicaFailure> onFailure,
      Consumer<SubmitCall> onProgress) {
    this.onProgress = onProgress;
    this.cluster = cluster;
    this.resolver = new LookUpResolver(cluster, queue, replica, this::removeBundle, this::fail);
    this.queue = queue;
    this.cursor =
        new SendCursor(
            queue,
            ClusterAccess.getNowMs(),
            cluster.getConfiguration().parameters().blockIntervalMs());
    this.replica = replica;
    this.isHedge = isHedge;
    this.onFailure = onFailure;
    this.grpcCall =
        cluster
            .getConnections()
            .startCall(replica, LogGrpc.getSubmitMethod(), CallOptions.DEFAULT, this);
  }

  int getReplica() {
    return replica;
  }

  /** Returns whether the replica has sent a verified checkpoint within the stall timeout. */
  boolean hasRecentResult(long nowMs) {
    return lastResultMs > nowMs - cluster.getStallTimeoutMs();
  }

  /** Sends as much as flow control allows, so that unsent bundles are held only by the queue. */
  void sendBundles() {
    long lastRequestId = isHedge.test(this) ? queue.findLastHedgedRequestId() : Long.MAX_VALUE;
    while (isSending && grpcCall.isReady()) {
      long nowMs = ClusterAccess.getNowMs();
      Long requestId = cursor.pollUnsent(lastRequestId, nowMs);
      if (requestId == null) {
        setPacingTimer(nowMs);
        return;
      }
      ByteString bundle =
          WireBytes.encodeField(Objects.requireNonNull(queue.findBundle(requestId)).getBundle());
      grpcCall.sendMessage(
          SubmitRequest.newBuilder().setRequestId(requestId).setBundle(bundle).build());
    }
  }

  private void setPacingTimer(long nowMs) {
    if (!isPacingTimerSet && cursor.isPaced(nowMs)) {
      isPacingTimerSet = true;
      cluster.scheduleTask(
          cursor.getNextDoublingDelayMs(nowMs),
          () -> {
            isPacingTimerSet = false;
            sendBundles();
          });
    }
  }

  /** Sends nothing more, but accepts results for one more stall timeout. */
  void stopSending() {
    isSending = false;
    grpcCall.halfClose();
    cluster.scheduleTask(cluster.getStallTimeoutMs(), this::cancel);
  }

  void cancel() {
    isSending = false;
    resolver.cancel();
    grpcCall.cancel("the client has moved or closed", null);
  }

  @Override
  public void onReady() {
    sendBundles();
  }

  @Override
  public void onMessage(SubmitResponse response) {
    CompletableFuture<Optional<Receipt.Evidence>> evidence =
        response.getSavedCheckpoint().isEmpty()
            ? CompletableFuture.completedFuture(Optional.empty())
            : cluster
                .verifySaved(replica, response.getSavedCheckpoint(), 0)
                .thenApply(Optional::of);
    cluster.handleResult(
        evidence,
        verified -> {
          if (verified.isPresent()) {
            lastResultMs = ClusterAccess.getNowMs();
          }
          response.getResultsList().forEach(result -> applyResult(result, verified));
          grpcCall.request(1);
        },
        this::fail);
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    if (isSending) {
      onFailure.accept(this, ReplicaFailure.fromStatus(status));
    }
  }

  private void applyResult(SubmitResult result, Optional<Receipt.Evidence> evidence) {
    long requestId = result.getRequestId();
    PendingBundle bundle = queue.findBundle(requestId);
    if (bundle == null) {
      // Another replica has answered first.
      return;
    }
    switch (result.getResultCase()) {
      case ORDERED -> {
        bundle.resolveOwnRun(
            WireBytes.decodeField(result.getOrdered(), RunProof::decode),
            evidence.orElseThrow(
                () -> new InvalidProofException("an ordered result has no saved checkpoint")));
        if (bundle.isResolved()) {
          removeBundle(requestId);
        } else {
          resolver.addBundle(requestId);
        }
      }
      case SUPERSEDED -> resolver.addBundle(requestId);
      case REFUSED -> {
        if (isSending) {
          long delayMs =
              Math.clamp(
                  result.getRefused().getRetryAfterMs(),
                  MIN_RETRY_DELAY_MS,
                  Math.max(MIN_RETRY_DELAY_MS, cluster.getStallTimeoutMs()));
          cursor.recordRefusal(requestId, ClusterAccess.getNowMs() + delayMs);
          cluster.scheduleTask(delayMs, this::sendBundles);
        }
      }
      // The client has checked its key against the genesis and has encoded the bundle itself.
      case INVALID, RESULT_NOT_SET ->
          throw new InvalidProofException(
              "the replica rejected a valid bundle: " + result.getInvalid());
    }
  }

  private void removeBundle(long requestId) {
    queue.removeBundle(requestId, ClusterAccess.getNowMs());
    onProgress.accept(this);
  }

  private void fail(Throwable error) {
    onFailure.accept(this, ReplicaFailure.fromError(error));
  }
}
