package org.zinnia.tierlog.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.zinnia.tierlog.client.failover.SubmitFailover;
import org.zinnia.tierlog.client.failover.SubmitTransport;
import org.zinnia.tierlog.protocol.api.GetStatusRequest;
import org.zinnia.tierlog.protocol.api.GetStatusResponse;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/** Runs a {@link SubmitFailover} on a client's event loop and connections. */
final class Submitter implements SubmitTransport {
  private static final long IDLE_CHECK_INTERVAL_MS = 5000;

  private final ClusterAccess cluster;

  private final long timeoutMs;
  private final SubmitFailover<PendingBundle> failover;
  private final List<SubmitCall> calls = new ArrayList<>();
  private boolean hasRecentBundle;
  private boolean isIdleCheckScheduled;
  private boolean isClosed;

  Submitter(ClusterAccess cluster, int preferredReplica) {
    this.cluster = cluster;
    this.timeoutMs = cluster.getConfiguration().computeEffectiveParameters().resendTimeoutMs();
    this.failover = new SubmitFailover<>(this, cluster.getRanking(), preferredReplica, timeoutMs);
  }

  SubmitFailover<PendingBundle> getFailover() {
    return failover;
  }

  void submitBundle(PendingBundle bundle) {
    failover.submitBundle(bundle);
    hasRecentBundle = true;
    if (!isIdleCheckScheduled) {
      closeCallIfIdle();
    }
  }

  /** A replica allows a member only a few Submit calls, so an idle client must not keep one. */
  private void closeCallIfIdle() {
    isIdleCheckScheduled = hasRecentBundle || !failover.closeIfIdle();
    hasRecentBundle = false;
    if (isIdleCheckScheduled) {
      scheduleTask(IDLE_CHECK_INTERVAL_MS, this::closeCallIfIdle);
    }
  }

  /** Fails all bundles, and opens no further call. */
  void close() {
    isClosed = true;
    calls.forEach(SubmitCall::cancel);
    TierlogException error = TierlogException.createClosed();
    failover.listBundles().forEach(bundle -> bundle.fail(error));
  }

  @Override
  public long getNowMs() {
    return ClusterAccess.getNowMs();
  }

  @Override
  public void scheduleTask(long delayMs, Runnable task) {
    cluster.scheduleTask(delayMs, () -> runUnlessClosed(task));
  }

  @Override
  public Call openCall(int replica) {
    calls.removeIf(call -> !call.isSending());
    calls.add(new SubmitCall(cluster, failover, replica, this::failIfKeyRetired));
    return calls.getLast();
  }

  @Override
  public void reportFailover() {
    cluster.recordFailover();
  }

  @Override
  public void pingReplica(int replica, Consumer<SubmitTransport.Health> onActive) {
    cluster.handleResult(
        cluster
            .getConnections()
            .callUnary(
                replica,
                LogGrpc.getGetStatusMethod(),
                GetStatusRequest.getDefaultInstance(),
                timeoutMs),
        status -> {
          if (status.getActive()) {
            onActive.accept(getHealth(status));
          }
        },
        // The failover counts the ping as unanswered.
        _ -> {});
  }

  @Override
  public void probeReplica(int replica, Consumer<SubmitTransport.Health> onHealthy) {
    // A replica that refuses the key ends the call, and a probe then fetches its boundaries.
    if (cluster.isKeyRetired()) {
      // A boundary that the client lacks may list the key again.
      var _ =
          cluster
              .fetchBoundaries(replica)
              .whenComplete((_, _) -> scheduleTask(0, this::failIfKeyRetired));
    }
    cluster.probeReplica(
        replica, status -> runUnlessClosed(() -> onHealthy.accept(getHealth(status))));
  }

  @Override
  public void reportStall(int replica) {
    cluster.recordFailure(
        replica,
        new ReplicaFailure(ReplicaFailure.Kind.STALLED, "its Submit call is silent or late"));
  }

  private void failIfKeyRetired() {
    if (!cluster.isKeyRetired()) {
      return;
    }
    TierlogException error =
        new TierlogException(
            "the key is no longer a client key of member %d. The instruction may have been ordered before that, so repeat it with its retry token and a current key"
                .formatted(cluster.getCredentials().member()));
    for (long requestId : failover.listRequestIds()) {
      PendingBundle bundle = failover.findBundle(requestId);
      if (bundle != null) {
        bundle.failWithRetiredKey(error);
        failover.onResolved(requestId);
      }
    }
  }

  private void runUnlessClosed(Runnable task) {
    if (!isClosed) {
      task.run();
    }
  }

  private static SubmitTransport.Health getHealth(GetStatusResponse status) {
    return new SubmitTransport.Health(
        getLogState(status),
        WireBytes.decodeField(status.getCheckpoint(), Checkpoint::decode).timestampMs(),
        status.getRecentlyDeposed());
  }

  private static SubmitTransport.LogState getLogState(GetStatusResponse status) {
    if (status.getLogStalled()) {
      return SubmitTransport.LogState.STALLED;
    }
    return status.getLogOverloaded()
        ? SubmitTransport.LogState.OVERLOADED
        : SubmitTransport.LogState.NORMAL;
  }
}
