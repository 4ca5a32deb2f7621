package org.zinnia.tierlog.client;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.zinnia.tierlog.client.failover.ReplicaRanking;
import org.zinnia.tierlog.protocol.api.GetStatusRequest;
import org.zinnia.tierlog.protocol.api.GetStatusResponse;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/** One client's access to the cluster: its event loop, its connections, and what it has learned. */
final class ClusterAccess {
  /** A probe may need a TCP and a TLS handshake, and no other work waits for it. */
  private static final int PROBE_TIMEOUT_FACTOR = 2;

  private final ClientContext context;
  private final EventLoop loop;

  private final Credentials credentials;
  private final SigningMonitor signingMonitor;
  private final ReceiptVerifier verifier;
  private final ReplicaConnections connections;
  private final ReplicaRanking ranking;
  private final FreshnessLease lease;
  private final PrefixCheck prefixCheck = new PrefixCheck(this);

  /**
   * The highest certified log size that the client has seen. Written on the loop, read anywhere.
   */
  private volatile long floor;

  /** The latest term with a certificate that has reached {@link #floor}. */
  private long floorSizeTerm;

  /**
   * The latest block that an answer has shown, with the term of its certificate. An empty block can
   * change the state too, as by an expiry, so {@link #floor} does not order states.
   */
  private long floorHeight;

  private long floorHeightTerm;

  private String lastFailure = "no replica has answered";
  private long logTimeOffsetMs = -getNowMs();
  private boolean isClosed;

  ClusterAccess(
      ClientContext context, Credentials credentials, ConnectionHook hook, LongSupplier wallClock) {
    this.context = context;
    this.loop = context.selectEventLoop();
    this.signingMonitor = context.getSigningMonitor(loop);
    this.credentials =
        new Credentials(
            credentials.clusterId(),
            credentials.member(),
            credentials.keyIndex(),
            signingMonitor.wrapSigner(credentials.key()));
    this.verifier = context.getVerifier();
    this.connections = new ReplicaConnections(context, this.credentials, hook, loop);
    this.ranking = new ReplicaRanking(credentials.member(), verifier.getEpochs());
    this.lease = new FreshnessLease(new ReplicaQueries(this), wallClock);
  }

  static long getNowMs() {
    return Math.floorDiv(System.nanoTime(), 1_000_000);
  }

  void recordFailover() {
    context.recordFailover();
  }

  SigningMonitor getSigningMonitor() {
    return signingMonitor;
  }

  Executor getExecutor() {
    return loop;
  }

  /**
   * Runs {@code task} on the loop after a delay, unless the client has closed by then. Thread-safe.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // A task checks for itself whether it is still due.
  void scheduleTask(long delayMs, Runnable task) {
    loop.schedule(
        () -> {
          if (!isClosed) {
            task.run();
          }
        },
        delayMs,
        TimeUnit.MILLISECONDS);
  }

  /**
   * Passes the result of {@code future} to one of two handlers, unless the client has closed by
   * then.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // onError receives the exceptions of both stages.
  <T> void handleResult(
      CompletableFuture<T> future, Consumer<T> onValue, Consumer<Throwable> onError) {
    future
        .thenAccept(
            value -> {
              if (!isClosed) {
                onValue.accept(value);
              }
            })
        .whenComplete(
            (_, error) -> {
              if (error != null && !isClosed) {
                onError.accept(error);
              }
            });
  }

  EpochChain getEpochs() {
    return verifier.getEpochs();
  }

  long getLatestTerm() {
    return verifier.getLatestTerm();
  }

  Configuration getConfiguration() {
    return getEpochs().getLatestEpoch().getConfiguration();
  }

  Credentials getCredentials() {
    return credentials.applyConfiguration(getConfiguration());
  }

  ReplicaConnections getConnections() {
    return connections;
  }

  FreshnessLease getLease() {
    return lease;
  }

  /** Calls {@link FreshnessLease#acquireLease} with the timeout of a first proof of freshness. */
  CompletableFuture<Void> acquireLease(int replica) {
    return lease.acquireLease(
        replica,
        getStallTimeoutMs() + getEpochs().getLatestEpoch().getParameters().blockTimeoutMs());
  }

  ReplicaRanking getRanking() {
    return ranking;
  }

  /** Leaves the entry replica the time to notice a stalled lane and to resend on another one. */
  long getStallTimeoutMs() {
    return getConfiguration().computeEffectiveParameters().resendTimeoutMs() * 3L / 2;
  }

  /** Returns a time that the log has reached, or would have if it had kept committing. */
  long estimateLogTimeMs() {
    return getNowMs() + logTimeOffsetMs;
  }

  long getFloor() {
    return floor;
  }

  /** Returns whether a recovery plan may have left the log shorter than the floor. */
  boolean isFloorOfEarlierTerm() {
    return floorSizeTerm < getLatestTerm();
  }

  /** Returns the height that a state must have to reflect everything that the client has seen. */
  long getFloorHeight() {
    // A recovery plan reuses heights. The boundary of its term follows every block that it keeps.
    return Math.max(getBoundaryHeight(), floorHeightTerm >= getLatestTerm() ? floorHeight : 0);
  }

  /** Returns the height from which states have the latest known configuration. */
  long getBoundaryHeight() {
    return getEpochs().getLatestEpoch().getStartCheckpoint().height();
  }

  /** Returns whether the latest known configuration lacks the client's key. */
  boolean isKeyRetired() {
    return getConfiguration()
            .findClientKeyIndex(credentials.member(), credentials.key().getPublicKey())
        < 0;
  }

  void recordFailure(int replica, ReplicaFailure failure) {
    lastFailure = "replica " + replica + ": " + failure.cause();
    switch (failure.kind()) {
      case UNAVAILABLE -> ranking.avoidUnavailable(replica, getNowMs());
      case STALLED -> ranking.avoidStalled(replica, getNowMs());
      case INVALID -> ranking.avoidInvalid(replica, getNowMs());
    }
    connections.onFailure(replica, failure);
    if (failure.kind() == ReplicaFailure.Kind.INVALID
        && getEpochs().getLatestEpoch().mayFollowDiscardedRecord()) {
      // No certificate of version 5 is valid after a discarded record, however long that chain is.
      var _ = fetchBoundaries(replica);
    }
  }

  String getLastFailure() {
    return lastFailure;
  }

  /** Asks once for a replica's unproven status, and records a failure of the call. */
  CompletableFuture<GetStatusResponse> fetchStatus(int replica, long timeoutMs) {
    return connections
        .callUnary(
            replica, LogGrpc.getGetStatusMethod(), GetStatusRequest.getDefaultInstance(), timeoutMs)
        .whenComplete(
            (_, error) -> {
              if (error != null) {
                recordFailure(replica, ReplicaFailure.fromError(error));
                if (Status.fromThrowable(error).getCode() == Status.Code.UNAUTHENTICATED) {
                  // A later configuration may give the key another index.
                  var _ = fetchBoundaries(replica);
                }
              }
            });
  }

  /**
   * Runs {@code onHealthy} if the replica says that it is active and has reached the client's
   * floor.
   */
  void probeReplica(int replica, Consumer<GetStatusResponse> onHealthy) {
    long minLogSize = isFloorOfEarlierTerm() ? 0 : floor;
    long minHeight = getFloorHeight();
    long timeoutMs = PROBE_TIMEOUT_FACTOR * getStallTimeoutMs();
    handleResult(
        fetchStatus(replica, timeoutMs),
        status -> {
          boolean isServing =
              status.getActive()
                  || (NodeIds.isObserver(replica) && status.getLifecycle().equals("learner"));
          if (!isServing) {
            recordFailure(
                replica, new ReplicaFailure(ReplicaFailure.Kind.UNAVAILABLE, "not active"));
            return;
          }
          Checkpoint checkpoint = WireBytes.decodeField(status.getCheckpoint(), Checkpoint::decode);
          if (checkpoint.logSize() >= minLogSize && checkpoint.height() >= minHeight) {
            onHealthy.accept(status);
            return;
          }
          String cause = "behind log size %d or height %d".formatted(minLogSize, minHeight);
          recordFailure(replica, new ReplicaFailure(ReplicaFailure.Kind.UNAVAILABLE, cause));
          // A recovery plan may have discarded the floor's block.
          var _ = fetchBoundaries(replica);
        },
        // The search, or the next use of the route, probes again.
        _ -> {});
  }

  /** Verifies an encoded order certificate, and that it is no older than {@code minIndex}. */
  CompletableFuture<Checkpoint> verifyOrder(int replica, ByteString field, long minIndex) {
    return verifySignatures(replica, field)
        .thenCompose(order -> acceptIfOfLog(replica, order, minIndex, order.checkpoint().height()));
  }

  /**
   * Like {@link #verifyOrder}, for an answer that shows only the checkpoint's state. That trails
   * the checkpoint, whose own height would make each read wait for a later state than the last one.
   */
  CompletableFuture<Checkpoint> verifyStateOrder(int replica, ByteString field, long minIndex) {
    return verifySignatures(replica, field)
        .thenCompose(
            order -> {
              prefixCheck.checkSigners(order);
              return acceptIfOfLog(replica, order, minIndex, order.checkpoint().executedHeight());
            });
  }

  /**
   * Verifies a certificate that commits a nonce, which was drawn when {@code knownEpoch} was known.
   */
  CompletableFuture<Checkpoint> verifyFreshOrder(int replica, ByteString field, Epoch knownEpoch) {
    return verifySignatures(replica, field)
        .thenApply(
            order -> {
              Checkpoint checkpoint = order.checkpoint();
              prefixCheck.checkSigners(order);
              acceptOrder(order, 0, checkpoint.height());
              prefixCheck.onFreshCommit(checkpoint);
              getEpochs().onFreshCommit(checkpoint, knownEpoch);
              return checkpoint;
            });
  }

  private CompletableFuture<Checkpoint> acceptIfOfLog(
      int replica, OrderCertificate verified, long minIndex, long shownHeight) {
    return prefixCheck
        .verifyLog(replica, verified)
        .thenApply(
            _ -> {
              acceptOrder(verified, minIndex, shownHeight);
              return verified.checkpoint();
            });
  }

  /** Verifies only the signatures and the term of an encoded certificate, and raises no floor. */
  CompletableFuture<OrderCertificate> verifySignatures(int replica, ByteString field) {
    return CompletableFuture.completedFuture(field)
        .thenApply(_ -> WireBytes.decodeField(field, OrderCertificate::decode))
        .thenCompose(
            order ->
                fetchEpochs(replica, order)
                    .thenApply(
                        _ -> {
                          verifier.verifyOrder(order);
                          return order;
                        }));
  }

  /** Verifies an encoded saved checkpoint, and that it is no older than {@code minIndex}. */
  CompletableFuture<Receipt.Evidence> verifySaved(int replica, ByteString field, long minIndex) {
    return CompletableFuture.completedFuture(field)
        .thenApply(_ -> WireBytes.decodeField(field, SavedCheckpoint::decode))
        .thenCompose(
            saved ->
                fetchEpochs(replica, saved.order())
                    .thenCompose(
                        _ -> {
                          Receipt.Evidence evidence = verifier.verifySaved(saved);
                          prefixCheck.checkSigners(saved.order());
                          return acceptIfOfLog(
                                  replica,
                                  saved.order(),
                                  minIndex,
                                  evidence.getCheckpoint().height())
                              .thenApply(_ -> evidence);
                        }));
  }

  static void checkFloor(long logSize, long minIndex) {
    InvalidProofException.checkProof(
        logSize >= minIndex,
        "the answer is stale: its log size is %d, expected at least %d",
        logSize,
        minIndex);
  }

  void close() {
    isClosed = true;
    connections.close();
  }

  private void acceptOrder(OrderCertificate verified, long minIndex, long shownHeight) {
    Checkpoint checkpoint = verified.checkpoint();
    long term = verifier.getLatestTerm();
    InvalidProofException.checkProof(
        getEpochs().getLatestTerm() >= term, "the replica has no boundary of term %d", term);
    checkFloor(checkpoint.logSize(), minIndex);
    floor = Math.max(getFloor(), checkpoint.logSize());
    logTimeOffsetMs = Math.max(logTimeOffsetMs, checkpoint.timestampMs() - getNowMs());
    long orderTerm = verified.certificate().getView().getTerm();
    if (checkpoint.logSize() == floor) {
      floorSizeTerm = Math.max(floorSizeTerm, orderTerm);
    }
    if (orderTerm > floorHeightTerm
        || (orderTerm == floorHeightTerm && shownHeight > floorHeight)) {
      floorHeightTerm = orderTerm;
      floorHeight = shownHeight;
    }
  }

  /** Gets the boundaries that a replica has and the client lacks. */
  CompletableFuture<Void> fetchBoundaries(int replica) {
    return fetchBoundaries(replica, new BoundaryDownload(getEpochs()), () -> false);
  }

  /** Does the same, but stops once a boundary has given the site another node id. */
  CompletableFuture<Void> fetchBoundariesFromSite(int siteId) {
    int replica = getConfiguration().getNodeId(siteId);
    return fetchBoundaries(
        replica,
        new BoundaryDownload(getEpochs()),
        () -> getConfiguration().getNodeId(siteId) != replica);
  }

  private CompletableFuture<Void> fetchBoundaries(
      int replica, BoundaryDownload download, BooleanSupplier isDone) {
    return connections
        .callUnary(
            replica,
            LogGrpc.getGetBoundariesMethod(),
            download.createRequest(),
            getStallTimeoutMs())
        .thenCompose(
            response ->
                download.addResponse(response) && !isDone.getAsBoolean()
                    ? fetchBoundaries(replica, download, isDone)
                    : CompletableFuture.allOf());
  }

  /**
   * Gets the boundaries that lead to the epoch and the term of {@code order} from the replica that
   * has sent it, which must have them.
   */
  private CompletableFuture<Void> fetchEpochs(int replica, OrderCertificate order) {
    BooleanSupplier isKnown =
        () -> {
          Epoch latest = getEpochs().getLatestEpoch();
          return latest.getNumber() >= order.checkpoint().epoch()
              && latest.getTerm().number() >= order.certificate().getView().getTerm();
        };
    if (isKnown.getAsBoolean()) {
      return CompletableFuture.allOf();
    }
    return fetchBoundaries(replica, new BoundaryDownload(getEpochs()), isKnown)
        .thenRun(
            () -> {
              if (order.checkpoint().isBoundary()) {
                getEpochs().addBoundary(order);
              }
            });
  }
}
