package org.zinnia.tierlog.server.api;

import io.grpc.Attributes;
import io.grpc.BindableService;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.ExecutionStore;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.execution.CertifiedState;
import org.zinnia.tierlog.execution.query.BlockCache;
import org.zinnia.tierlog.execution.query.FeedProver;
import org.zinnia.tierlog.execution.query.ProofBuilder;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.replica.ReplicaStatus;
import org.zinnia.tierlog.server.egress.EgressScheduler;
import org.zinnia.tierlog.server.runtime.CpuBudget;
import org.zinnia.tierlog.server.runtime.FairScheduler;

/**
 * The service of log.proto, with its authentication. No method blocks, so the gRPC server may use a
 * direct executor.
 *
 * <p>One <em>submit thread</em> verifies bundles and sends receipts. Reads run elsewhere, so no
 * reader delays a receipt. The submit thread's queue is bounded by the members' {@link ApiLimits},
 * and by merging the replica's progress reports into one task.
 */
public final class LogService implements BindableService, AutoCloseable {
  /**
   * Leaves room above the largest bundle, so that an oversized instruction gets a precise error.
   */
  public static final int MAX_REQUEST_BYTES = 2 * Limits.MAX_BUNDLE_BYTES;

  /** An attribute of a connection, which is told the member of each call with a valid token. */
  public static final Attributes.Key<IntConsumer> CALLER_LISTENER =
      Attributes.Key.create("tierlog-caller-listener");

  /** A request for replies lasts about 3 s, and is renewed while anything waits for them. */
  private static final long REPLY_REQUEST_INTERVAL_MS = 1000;

  private static final long CALL_CHECK_INTERVAL_MS = 1000;

  private final ScheduledThreadPoolExecutor submitThread =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().name("api-submit").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  private final FairScheduler submitScheduler = new FairScheduler(submitThread);
  private final Map<Integer, Executor> memberQueues = new ConcurrentHashMap<>();
  private final ReplicaHandle replica;
  private final BlockCache blocks;
  private final ReceiptTracker tracker;
  private final ReadScheduler reads;
  private final FreshnessProver freshness;
  private final ServerServiceDefinition definition;

  private final AtomicBoolean isProgressQueued = new AtomicBoolean();
  private final AtomicReference<@Nullable OrderCertificate> newCertificate =
      new AtomicReference<>();
  private final AtomicReference<@Nullable SavedCheckpoint> newSaved = new AtomicReference<>();
  private volatile long committedHeight;

  /**
   * Creates the service of the replica of {@code member}, before that replica commits any further
   * block.
   *
   * @param readExecutor runs the reads of the stores; it may reject a task when it is full
   */
  public LogService(
      EpochChain epochs,
      Supplier<List<OrderCertificate>> retainedBoundaries,
      int member,
      ReplicaHandle replica,
      LogStore log,
      ExecutionStore executionStore,
      Executor readExecutor,
      EgressScheduler egress) {
    this(
        epochs,
        retainedBoundaries,
        member,
        replica,
        log,
        executionStore,
        readExecutor,
        egress,
        ApiLimits.DEFAULT);
  }

  LogService(
      EpochChain epochs,
      Supplier<List<OrderCertificate>> retainedBoundaries,
      int member,
      ReplicaHandle replica,
      LogStore log,
      ExecutionStore executionStore,
      Executor readExecutor,
      EgressScheduler egress,
      ApiLimits limits) {
    this.replica = replica;
    committedHeight = log.getCommittedHeight();
    blocks = new BlockCache(log);
    tracker = new ReceiptTracker(log, blocks, committedHeight);
    reads = new ReadScheduler(replica, readExecutor, egress, limits.maxWaitMs());
    ProofBuilder proofs = new ProofBuilder(log, executionStore, blocks);
    SubmitHandler submitHandler =
        new SubmitHandler(
            epochs, replica, this::runOnSubmitThread, this::getMemberQueue, tracker, reads, proofs);

    HorizonReads horizons = new HorizonReads(executionStore);
    freshness = new FreshnessProver(epochs, replica);
    ReadHandlers handlers =
        new ReadHandlers(
            epochs,
            proofs,
            new BlockPages(log),
            new FeedProver(executionStore.getEventStore(), log, blocks, System::nanoTime),
            freshness);
    AccessInterceptor access = new AccessInterceptor(epochs, member, this::isServing, limits);
    definition =
        ServerInterceptors.intercept(
            LogGrpc.bindService(
                new LogEndpoints(
                    epochs,
                    retainedBoundaries,
                    member,
                    replica,
                    submitHandler,
                    handlers,
                    horizons,
                    reads)),
            new EgressInterceptor(egress),
            access);
    epochs.addListener(_ -> runOnSubmitThread(access::endInvalidCalls));
    var _ =
        submitThread.scheduleWithFixedDelay(
            guardTask(access::endInvalidCalls),
            CALL_CHECK_INTERVAL_MS,
            CALL_CHECK_INTERVAL_MS,
            TimeUnit.MILLISECONDS);
    var _ =
        submitThread.scheduleWithFixedDelay(
            guardTask(this::renewReplyRequest),
            REPLY_REQUEST_INTERVAL_MS,
            REPLY_REQUEST_INTERVAL_MS,
            TimeUnit.MILLISECONDS);
  }

  /** Returns whether a block that is newer than this call has committed within {@code timeout}. */
  public boolean commitFreshNonce(Duration timeout) throws InterruptedException {
    return freshness.commitFreshNonce(System.nanoTime() + timeout.toNanos());
  }

  @Override
  public ServerServiceDefinition bindService() {
    return definition;
  }

  /** Reports each committed block, in order, from the protocol thread. It hashes nothing. */
  public void onCommitted(CommittedBlock block) {
    blocks.addBlock(block);
    committedHeight = block.getHeight();
    OrderCertificate certificate = block.getOrderCertificate();
    if (certificate != null) {
      newCertificate.set(certificate);
    }
    if (freshness.isAwaitingBlocks()) {
      Proposal proposal = block.proposal();
      runOnSubmitThread(() -> freshness.onCommitted(proposal, certificate));
    }
    queueProgress();
  }

  /** Reports a saved checkpoint from the protocol thread, after the commit of its block. */
  public void onSaved(SavedCheckpoint saved) {
    newSaved.set(saved);
    queueProgress();
  }

  /**
   * Reports the executor's latest certified state, from the execution thread.
   *
   * @param state null to release the previous one, since the executor is about to load another
   */
  public void onCertified(@Nullable CertifiedState state) {
    reads.publishState(state);
  }

  /** Ends the reads in progress. Submit calls end when the gRPC server shuts down. */
  @Override
  public void close() {
    reads.close();
    freshness.close();
    // Not interrupted: the thread may be reading a file channel, which an interrupt would close.
    submitThread.shutdown();
  }

  private boolean isServing() {
    ReplicaStatus status = replica.getStatus();
    return !submitThread.isShutdown() && status.isServing() && status.diskFault() == null;
  }

  private void queueProgress() {
    if (isProgressQueued.compareAndSet(false, true)) {
      runOnSubmitThread(this::applyProgress);
    }
  }

  private void applyProgress() {
    isProgressQueued.set(false);
    // Read before the height, so that the scan covers the saved checkpoint.
    SavedCheckpoint saved = newSaved.getAndSet(null);
    OrderCertificate certificate = newCertificate.getAndSet(null);
    tracker.scanBlocks(committedHeight);
    if (saved != null) {
      tracker.sendReceipts(saved);
      reads.publishSaved(saved);
    }
    if (certificate != null) {
      reads.publishCertificate(certificate);
    }
  }

  private void renewReplyRequest() {
    if (tracker.isAwaitingReplies() || reads.isAwaitingReplies()) {
      replica.requestReplies();
    }
  }

  /** Members share the submit thread by the CPU time that their requests take. */
  private Executor getMemberQueue(int member) {
    Executor queue =
        memberQueues.computeIfAbsent(
            member, _ -> submitScheduler.createQueue(new CpuBudget(1, () -> 1, System.nanoTime())));
    return task -> queue.execute(guardTask(task));
  }

  private void runOnSubmitThread(Runnable task) {
    submitThread.execute(guardTask(task));
  }

  /** Input is checked within the tasks, so an exception is a broken invariant or a failed store. */
  private Runnable guardTask(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        replica.reportFailure(e);
      }
    };
  }
}
