package org.zinnia.tierlog.client;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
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
  private static final int MAX_LOOK_UPS_IN_PROGRESS = 48;

  /** Keeps a replica that refuses with no delay from causing a busy loop. */
  private static final int MIN_RETRY_DELAY_MS = 5;

  private final ClusterAccess cluster;
  private final ReplicaQueries queries;
  private final SendQueue queue;
  private final SendCursor cursor;
  private final int replica;
  private final BiConsumer<SubmitCall, ReplicaFailure> onFailure;
  private final Consumer<SubmitCall> onProgress;
  private final ClientCall<SubmitRequest, SubmitResponse> grpcCall;

  /** For each bundle whose identifiers other bundles ordered: the next sequence to look up. */
  private final LinkedHashMap<Long, Long> lookUpCursors = new LinkedHashMap<>();

  private int lookUpCount;
  private boolean isSending = true;
  private boolean isPacingTimerSet;

  SubmitCall(
      ClusterAccess cluster,
      SendQueue queue,
      int replica,
      BiConsumer<SubmitCall, ReplicaFailure> onFailure,
      Consumer<SubmitCall> onProgress) {
    this.onProgress = onProgress;
    this.cluster = cluster;
    this.queries = new ReplicaQueries(cluster);
    this.queue = queue;
    this.cursor =
        new SendCursor(
            queue, ClusterAccess.getNowMs(), cluster.getGenesis().parameters().blockIntervalMs());
    this.replica = replica;
    this.onFailure = onFailure;
    this.grpcCall =
        cluster
            .getConnections()
            .startCall(replica, LogGrpc.getSubmitMethod(), CallOptions.DEFAULT, this);
  }

  int getReplica() {
    return replica;
  }

  /** Sends as much as flow control allows, so that unsent bundles are held only by the queue. */
  void sendBundles() {
    while (isSending && grpcCall.isReady()) {
      long nowMs = ClusterAccess.getNowMs();
      Long requestId = cursor.pollUnsent(nowMs);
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
    lookUpCursors.clear();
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
          response.getResultsList().forEach(result -> applyResult(result, verified));
          startLookUps();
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
        boolean isProgress =
            bundle.resolveRun(
                WireBytes.decodeField(result.getOrdered(), RunProof::decode),
                evidence.orElseThrow(
                    () -> new InvalidProofException("an ordered result has no saved checkpoint")));
        if (isProgress) {
          recordProgress(requestId, bundle);
        }
        if (!bundle.isResolved()) {
          lookUpCursors.putIfAbsent(requestId, 0L);
        }
      }
      case SUPERSEDED -> lookUpCursors.putIfAbsent(requestId, 0L);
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

  private void recordProgress(long requestId, PendingBundle bundle) {
    if (bundle.isResolved()) {
      queue.removeBundle(requestId, ClusterAccess.getNowMs());
    }
    onProgress.accept(this);
  }

  private void startLookUps() {
    while (lookUpCount < MAX_LOOK_UPS_IN_PROGRESS && !lookUpCursors.isEmpty()) {
      Map.Entry<Long, Long> lookUpCursor = lookUpCursors.firstEntry();
      long requestId = lookUpCursor.getKey();
      PendingBundle bundle = queue.findBundle(requestId);
      InstructionId id =
          bundle == null ? null : bundle.findUnresolved(lookUpCursor.getValue()).orElse(null);
      if (bundle == null || id == null) {
        lookUpCursors.remove(requestId);
      } else {
        lookUpCursors.put(requestId, id.sequence() + 1);
        startLookUp(requestId, bundle, id);
      }
    }
  }

  /** Asks the replica that said that the identifier is ordered, so it cannot answer "not found". */
  private void startLookUp(long requestId, PendingBundle bundle, InstructionId id) {
    lookUpCount++;
    cluster.handleResult(
        queries.lookUp(new ReplicaQueries.Attempt(replica, 0, cluster.getStallTimeoutMs()), id),
        receipt -> {
          bundle.resolveInstruction(
              receipt.orElseThrow(
                  () ->
                      new InvalidProofException(
                          "the replica reported " + id + " as ordered, but has no proof")));
          recordProgress(requestId, bundle);
          lookUpCount--;
          startLookUps();
        },
        this::fail);
  }

  private void fail(Throwable error) {
    onFailure.accept(this, ReplicaFailure.fromError(error));
  }
}
