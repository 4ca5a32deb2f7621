package org.zinnia.tierlog.client;

import io.grpc.Status;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.api.SubmitGovernanceRequest;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/**
 * Hands one governance record to one replica after another, until a verified boundary shows the
 * configuration that it was to create.
 */
final class GovernanceSubmitter {
  private final ClusterAccess cluster;
  private final GovernanceRecord record;
  private final CompletableFuture<Checkpoint> result = new CompletableFuture<>();
  private int attemptCount;
  private boolean wasRefused;
  private String lastFailure = "the replicas have accepted it";

  GovernanceSubmitter(ClusterAccess cluster, GovernanceRecord record) {
    this.cluster = cluster;
    this.record = record;
  }

  /** Starts on the event loop, and returns the boundary that holds the record. */
  CompletableFuture<Checkpoint> start(long timeoutMs) {
    cluster.scheduleTask(
        timeoutMs,
        () ->
            result.completeExceptionally(
                new TierlogException(
                    "the governance record is not in the log after "
                        + timeoutMs
                        + " ms, and may still be ordered: "
                        + lastFailure)));
    startAttempt();
    return result;
  }

  void close() {
    result.completeExceptionally(TierlogException.createClosed());
  }

  private void startAttempt() {
    completeIfDecided();
    if (result.isDone()) {
      return;
    }
    List<Integer> replicas = cluster.getRanking().rankReplicas(ClusterAccess.getNowMs());
    int replica = replicas.get(attemptCount++ % replicas.size());
    SubmitGovernanceRequest request =
        SubmitGovernanceRequest.newBuilder().setRecord(WireBytes.encodeField(record)).build();
    // A replica that has applied the record refuses it, so the boundaries are fetched in any case.
    Runnable followUp =
        () ->
            cluster.scheduleTask(
                cluster.getConfiguration().computeEffectiveParameters().blockTimeoutMs() / 2,
                () -> fetchBoundaries(replica));
    cluster.handleResult(
        cluster
            .getConnections()
            .callUnary(
                replica, LogGrpc.getSubmitGovernanceMethod(), request, cluster.getStallTimeoutMs()),
        _ -> followUp.run(),
        error -> {
          // A refusal explains more than the failure of a replica that is down.
          boolean isRefusal =
              Status.fromThrowable(error).getCode() == Status.Code.FAILED_PRECONDITION;
          if (isRefusal || !wasRefused) {
            lastFailure = "replica " + replica + ": " + ReplicaFailure.fromError(error).cause();
          }
          wasRefused |= isRefusal;
          followUp.run();
        });
  }

  private void fetchBoundaries(int replica) {
    cluster.handleResult(
        cluster.fetchBoundaries(replica),
        _ -> startAttempt(),
        error -> {
          cluster.recordFailure(replica, ReplicaFailure.fromError(error));
          startAttempt();
        });
  }

  private void completeIfDecided() {
    long number = record.proposal().configurationNumber();
    if (cluster.getConfiguration().number() < number) {
      return;
    }
    Checkpoint boundary = cluster.getEpochs().findGovernanceBoundary(record.proposal());
    if (boundary == null) {
      result.completeExceptionally(
          new TierlogException("another proposal has created configuration " + number));
    } else {
      result.complete(boundary);
    }
  }
}
