package org.zinnia.tierlog.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.zinnia.tierlog.client.failover.SubmitFailover;
import org.zinnia.tierlog.client.failover.SubmitTransport;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.api.SubmitRequest;
import org.zinnia.tierlog.protocol.api.SubmitResponse;
import org.zinnia.tierlog.protocol.api.SubmitResult;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.proof.RunProof;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/** One Submit call to one replica. It verifies the results, and reports them to the failover. */
final class SubmitCall extends ClientCall.Listener<SubmitResponse> implements SubmitTransport.Call {
  private final ClusterAccess cluster;
  private final SubmitFailover<PendingBundle> failover;
  private final LookUpResolver resolver;
  private final int replica;
  private final Runnable failIfKeyRetired;
  private final ClientCall<SubmitRequest, SubmitResponse> grpcCall;
  private boolean isSending = true;

  SubmitCall(
      ClusterAccess cluster,
      SubmitFailover<PendingBundle> failover,
      int replica,
      Runnable failIfKeyRetired) {
    this.failIfKeyRetired = failIfKeyRetired;
    this.cluster = cluster;
    this.failover = failover;
    this.resolver =
        new LookUpResolver(cluster, failover, replica, failover::onResolved, this::fail);
    this.replica = replica;
    this.grpcCall =
        cluster
            .getConnections()
            .startCall(replica, LogGrpc.getSubmitMethod(), CallOptions.DEFAULT, this);
  }

  @Override
  public int getReplica() {
    return replica;
  }

  boolean isSending() {
    return isSending;
  }

  @Override
  public boolean isReady() {
    return isSending && grpcCall.isReady();
  }

  @Override
  public void sendBundle(long requestId) {
    PendingBundle bundle = Objects.requireNonNull(failover.findBundle(requestId));
    grpcCall.sendMessage(
        SubmitRequest.newBuilder()
            .setRequestId(requestId)
            .setBundle(WireBytes.encodeField(bundle.getBundle()))
            .setAcceptsCreditUpdates(true)
            .build());
    bundle.markDequeued();
  }

  @Override
  public void stopSending() {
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
    failover.sendBundles();
  }

  @Override
  public void onMessage(SubmitResponse response) {
    failover.onResponse(this, response.getCreditLimit());
    CompletableFuture<Optional<Receipt.Evidence>> evidence =
        response.getSavedCheckpoint().isEmpty()
            ? CompletableFuture.completedFuture(Optional.empty())
            : cluster
                .verifySaved(replica, response.getSavedCheckpoint(), 0)
                .thenApply(Optional::of);
    if (response.getResultsList().stream().anyMatch(this::needsBoundaries)) {
      evidence = evidence.thenCombine(cluster.fetchBoundaries(replica), (verified, _) -> verified);
    }
    cluster.handleResult(
        evidence.thenCompose(verified -> acquireLeases(response).thenApply(_ -> verified)),
        verified -> {
          response.getResultsList().forEach(result -> applyResult(result, verified));
          grpcCall.request(1);
        },
        this::fail);
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    if (isSending) {
      reportFailure(ReplicaFailure.fromStatus(status));
    }
  }

  private CompletableFuture<Void> acquireLeases(SubmitResponse response) {
    FreshnessLease.Reading now = cluster.getLease().readClocks();
    return response.getResultsList().stream()
            .map(result -> failover.findBundle(result.getRequestId()))
            .anyMatch(bundle -> bundle != null && bundle.needsLease(now))
        ? cluster.acquireLease(replica)
        : CompletableFuture.allOf();
  }

  private void applyResult(SubmitResult result, Optional<Receipt.Evidence> evidence) {
    long requestId = result.getRequestId();
    PendingBundle bundle = failover.findBundle(requestId);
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
          failover.onResolved(requestId);
        } else {
          resolver.addBundle(requestId);
        }
      }
      case SUPERSEDED -> resolver.addBundle(requestId);
      case REFUSED -> failover.onRefused(this, requestId, result.getRefused().getRetryAfterMs());
      case INVALID, RESULT_NOT_SET -> {
        failIfKeyRetired.run();
        if (failover.findBundle(requestId) == null) {
          return;
        }
        // The client's key is current, and it has encoded the bundle itself.
        InvalidProofException.checkProof(
            bundle.isRevoked() || bundle.isSignedAgain(),
            "the replica rejected a valid bundle: %s",
            result.getInvalid());
        if (bundle.isRevoked() && !bundle.isResolved()) {
          bundle.signAgainOrFail();
        }
        if (bundle.isResolved()) {
          failover.onResolved(requestId);
        } else {
          failover.onRefused(this, requestId, 0);
        }
      }
    }
  }

  /** Returns whether only an epoch that the client has not seen can justify the result. */
  private boolean needsBoundaries(SubmitResult result) {
    PendingBundle bundle = result.hasInvalid() ? failover.findBundle(result.getRequestId()) : null;
    return bundle != null && !bundle.isRevoked();
  }

  private void fail(Throwable error) {
    reportFailure(ReplicaFailure.fromError(error));
  }

  private void reportFailure(ReplicaFailure failure) {
    if (isSending || failure.kind() == ReplicaFailure.Kind.INVALID) {
      cluster.recordFailure(replica, failure);
    }
    cancel();
    failover.onCallFailed(this);
  }
}
