package org.zinnia.tierlog.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.api.FollowRequest;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.api.RangeResponse;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.WireBytes;
import org.zinnia.tierlog.protocol.state.FeedCursor;

/**
 * Reads the log from an index on, without gap or repeat, whichever replicas fail. The caller pulls
 * pages, so a slow caller slows the replica's stream instead of filling a buffer. Thread-safe.
 */
public final class LogFollower implements AutoCloseable {
  private final ClusterAccess cluster;
  private final LogReader reader;
  private final ReplicaRoute route;
  private final PageTimer timer = new PageTimer();
  private final Consumer<LogFollower> onClose;
  private final AtomicBoolean isClosed = new AtomicBoolean();
  private long nextIndex;
  private volatile FeedCursor nextCursor;
  private Checkpoint lastCheckpoint = Checkpoint.GENESIS;

  /** The certificate of {@link #lastCheckpoint}. */
  private @Nullable OrderCertificate lastOrder;

  private @Nullable CompletableFuture<LogPage> nextPage;
  private @Nullable FollowCall call;

  LogFollower(
      ClusterAccess cluster, LogReader reader, FeedCursor start, Consumer<LogFollower> onClose) {
    this.reader = reader;
    this.cluster = cluster;
    this.route = reader.getRoute();
    this.nextIndex = start.getLogIndex();
    this.nextCursor = start;
    this.onClose = onClose;
  }

  /**
   * Returns the entries that follow the last page. A page without entries reports a newer
   * checkpoint of an idle log. The future has no timeout; only one may be incomplete at a time. It
   * fails if a recovery plan has discarded the checkpoint of the last page, or with a {@link
   * DiscardedCursorException} or {@link PrunedHistoryException}.
   */
  public CompletableFuture<LogPage> readNextPage() {
    CompletableFuture<LogPage> page = new CompletableFuture<>();
    if (isClosed.get()) {
      return CompletableFuture.failedFuture(createClosedException());
    }
    cluster
        .getExecutor()
        .execute(
            () -> {
              if (isClosed.get()) {
                page.completeExceptionally(createClosedException());
              } else if (nextPage != null && !nextPage.isDone()) {
                page.completeExceptionally(
                    new IllegalStateException("the previous page is not complete"));
              } else {
                nextPage = page;
                requestPage();
              }
            });
    return page;
  }

  /** Returns where another follower continues after the last page. Call it before the next read. */
  public FeedCursor getNextCursor() {
    return nextCursor;
  }

  @Override
  public void close() {
    if (isClosed.compareAndSet(false, true)) {
      onClose.accept(this);
      cluster
          .getExecutor()
          .execute(
              () -> {
                cancelCall();
                if (nextPage != null) {
                  nextPage.completeExceptionally(createClosedException());
                }
              });
    }
  }

  private static TierlogException createClosedException() {
    return new TierlogException("the follower is closed");
  }

  private boolean isPageRequested() {
    return nextPage != null && !nextPage.isDone() && !isClosed.get();
  }

  private void requestPage() {
    if (isPageRequested()) {
      cluster.handleResult(
          cluster.isFloorOfEarlierTerm()
              ? reader.checkFloorKept().thenCompose(_ -> route.selectReplica())
              : route.selectReplica(),
          this::requestPage,
          Objects.requireNonNull(nextPage)::completeExceptionally);
    }
  }

  private void requestPage(int replica) {
    if (!isPageRequested()) {
      return;
    }
    FollowCall current = call;
    if (current == null || current.replica != replica) {
      cancelCall();
      current = new FollowCall(replica);
      call = current;
    }
    current.awaitPage();
  }

  private void cancelCall() {
    if (call != null) {
      call.grpcCall.cancel("the follower has moved or closed", null);
      // On a closed connection, gRPC releases the buffers of unread pages only by delivering them.
      call.grpcCall.request(Integer.MAX_VALUE);
      call = null;
    }
  }

  /** One Follow call. It holds at most one response, which waits for the caller's next request. */
  private final class FollowCall extends ClientCall.Listener<RangeResponse> {
    private final int replica;
    private final ClientCall<FollowRequest, RangeResponse> grpcCall;
    private long minIndex = cluster.getFloor();
    private @Nullable RangeResponse heldResponse;
    private long deliveredPageCount;
    private boolean hasResponded;
    private long waitStartMs;

    /** What has arrived since the last delivered page. */
    private long receivedBytes;

    FollowCall(int replica) {
      this.replica = replica;
      timer.setTarget(minIndex);
      CallOptions options =
          CallOptions.DEFAULT.withStreamTracerFactory(
              new ClientStreamTracer.Factory() {
                @Override
                public ClientStreamTracer newClientStreamTracer(
                    ClientStreamTracer.StreamInfo info, Metadata headers) {
                  return new ClientStreamTracer() {
                    @Override
                    public void inboundWireSize(long byteCount) {
                      receivedBytes += byteCount;
                    }
                  };
                }
              });
      this.grpcCall =
          cluster.getConnections().startCall(replica, LogGrpc.getFollowMethod(), options, this);
      grpcCall.sendMessage(
          FollowRequest.newBuilder().setFirstIndex(nextIndex).setMinIndex(minIndex).build());
      grpcCall.halfClose();
    }

    void awaitPage() {
      long pageCount = deliveredPageCount;
      // The first page also waits for the connection, and for the replica to reach the floor.
      long baseMs = cluster.getStallTimeoutMs();
      long timeoutMs = timer.computeTimeoutMs(baseMs) + (pageCount == 0 ? baseMs : 0);
      waitStartMs = ClusterAccess.getNowMs();
      // Otherwise only this replica would tell a client without other traffic where the log ends.
      reader.refreshFloorIfDue();
      cluster.scheduleTask(
          timeoutMs,
          () -> {
            if (deliveredPageCount == pageCount && isPageRequested() && isCurrent()) {
              timer.onTimeout(receivedBytes);
              fail(ReplicaFailure.createStall(timeoutMs));
            }
          });
      verifyHeldResponse();
    }

    @Override
    public void onMessage(RangeResponse response) {
      hasResponded = true;
      heldResponse = response;
      verifyHeldResponse();
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      // After a response, a claim of pruning may be about a later index. The next call repeats it.
      if (status.getCode() != Status.Code.OUT_OF_RANGE || hasResponded) {
        fail(ReplicaFailure.fromStatus(status));
      } else if (isCurrent()) {
        cluster.handleResult(
            new HorizonCheck(cluster, replica, cluster.getStallTimeoutMs())
                .explainFailure(
                    FollowRequest.newBuilder().setFirstIndex(nextIndex).build(),
                    status.asRuntimeException()),
            _ -> {},
            error ->
                PrunedHistoryException.findIn(error)
                    .ifPresentOrElse(
                        this::failPruned, () -> fail(ReplicaFailure.fromError(error))));
      }
    }

    private void failPruned(PrunedHistoryException pruned) {
      try {
        CursorCheck.checkPrunedCursor(cluster.getEpochs(), nextCursor, pruned);
        failPage(pruned);
      } catch (DiscardedCursorException e) {
        failPage(e);
      }
    }

    private void failPage(TierlogException error) {
      if (isCurrent()) {
        cancelCall();
        Objects.requireNonNull(nextPage).completeExceptionally(error);
      }
    }

    private boolean isCurrent() {
      return equals(call);
    }

    private void verifyHeldResponse() {
      RangeResponse response = heldResponse;
      if (response != null && isCurrent() && isPageRequested()) {
        heldResponse = null;
        cluster.handleResult(
            cluster
                .acquireLease(replica)
                .thenCompose(
                    _ -> cluster.verifyOrder(replica, response.getOrderCertificate(), minIndex)),
            checkpoint -> deliverPage(response, checkpoint),
            error -> fail(ReplicaFailure.fromError(error)));
      }
    }

    private void deliverPage(RangeResponse response, Checkpoint checkpoint) {
      if (!isCurrent()) {
        return;
      }
      if (lastOrder != null && !cluster.getEpochs().copy().isOfSameLog(lastOrder)) {
        cancelCall();
        Objects.requireNonNull(nextPage)
            .completeExceptionally(
                new TierlogException(
                    "a recovery plan has discarded the followed log, so entries below index %d may have changed"
                        .formatted(nextIndex)));
        return;
      }
      FeedCursor cursor = nextCursor;
      try {
        CursorCheck.checkKept(cluster.getEpochs(), cursor, nextIndex);
      } catch (DiscardedCursorException e) {
        failPage(e);
        return;
      }
      LogPage page =
          LogPage.verifySlices(
              replica, checkpoint, response.getSlicesList(), nextIndex, Integer.MAX_VALUE);
      if (checkpoint.height() < lastCheckpoint.height()) {
        // Both have the floor's log size, so the later one covers the same entries.
        page = new LogPage(replica, lastCheckpoint, page.entries());
      }
      // A repeated checkpoint is no sign of life: a replica that is cut off can repeat it for ever.
      if (!page.entries().isEmpty() || checkpoint.height() > lastCheckpoint.height()) {
        OrderCertificate order =
            WireBytes.decodeField(response.getOrderCertificate(), OrderCertificate::decode);
        // A certificate of an earlier term is of a block that the later one has kept.
        nextCursor =
            cursor
                .moveToIndex(nextIndex + page.entries().size())
                .withTerm(Math.max(cursor.term(), order.certificate().getView().getTerm()));
        if (!Objects.requireNonNull(nextPage).complete(page)) {
          nextCursor = cursor;
          // The caller has abandoned the future, so these entries belong to its next request.
          heldResponse = response;
          return;
        }
        nextIndex += page.entries().size();
        if (checkpoint.height() > lastCheckpoint.height()) {
          lastCheckpoint = checkpoint;
          lastOrder = order;
        }
        minIndex = checkpoint.logSize();
        receivedBytes = 0;
        long waitMs = ClusterAccess.getNowMs() - waitStartMs;
        long baseMs = cluster.getStallTimeoutMs();
        if (deliveredPageCount++ == 0) {
          waitMs = Math.max(0, waitMs - baseMs);
        }
        if (timer.recordPage(page, response.getSlicesCount(), nextIndex, waitMs, baseMs)) {
          timer.setTarget(cluster.getFloor());
        }
      }
      grpcCall.request(1);
    }

    private void fail(ReplicaFailure failure) {
      if (isCurrent()) {
        cancelCall();
        route.reportFailure(replica, failure);
        requestPage();
      }
    }
  }
}
