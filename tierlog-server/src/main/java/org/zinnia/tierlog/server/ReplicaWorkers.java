package org.zinnia.tierlog.server;
import java.util.function.Consumer;
import java.util.function.BooleanSupplier;

import java.lang.System.Logger.Level;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.core.port.SafetySync;
import org.zinnia.tierlog.execution.StateTransfer;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.server.api.LogService;
import org.zinnia.tierlog.server.egress.EgressScheduler;
import org.zinnia.tierlog.server.monitoring.Stage;
import org.zinnia.tierlog.server.runtime.CoalescingTask;
import org.zinnia.tierlog.server.runtime.RateLimitedLog;
import org.zinnia.tierlog.storage.SegmentStore;

/** Does what the replica asks of its shell, off the protocol thread: syncs, execution and reads. */
final class ReplicaWorkers implements ReplicaListener, AutoCloseable {

  private static final int MAX_QUEUED_PEER_READS = 256;

/** Each epoch has one outstanding, and a replica that catches up passes many. */
private static final int MAX_QUEUED_VERIFICATIONS = 1024;

  private final RateLimitedLog misbehaviorLog =
      new RateLimitedLog(System.getLogger(ReplicaServer.class.getName()), Level.WARNING);
  private final WorkerPool syncThread = new WorkerPool("sync", 1, 1);
  private final WorkerPool safetySyncThread = new WorkerPool("safety-sync", 1, 1);
  private final WorkerPool certificateThread = new WorkerPool("certificate", 1, MAX_QUEUED_VERIFICATIONS);
private final WorkerPool executionThread = new WorkerPool("execution", 1, 1);

  private final WorkerPool readPool;
  private final WorkerPool backgroundReadPool =
      new WorkerPool("background-read", 1, MAX_QUEUED_PEER_READS);
  private final EgressScheduler egress;
  private final Lifecycle lifecycle;
  private final ProtocolThread protocol;
private final LogService service;
  private final ServerHooks hooks;
  private final ReplicaTimers timers;
  private final IntConsumer misbehaviorPenalty;
  private final ExecutionSupervisor execution;
  private final CoalescingTask syncTask;
  private final CoalescingTask safetySyncTask;
  private final CoalescingTask executionTask;
  private final AtomicReference<CompletableFuture<Void>> nextSync =
      new AtomicReference<>(new CompletableFuture<>());

  ReplicaWorkers(
      ExecutionSupervisor execution,
      SegmentStore store,
      ProtocolThread protocol,
      LogService service,
      Lifecycle lifecycle,
      ServerHooks hooks,
      IntConsumer misbehaviorPenalty,
      EgressScheduler egress,
      int readThreadCount) {
    this.egress = egress;
    this.readPool = new WorkerPool("peer-read", readThreadCount, MAX_QUEUED_PEER_READS);
    this.lifecycle = lifecycle;
    this.protocol = protocol;
this.service = service;
    this.hooks = hooks;
    this.timers = protocol.getTimers();
    this.misbehaviorPenalty = misbehaviorPenalty;
    this.execution = execution;
    Runnable sync =
        () -> {
          long startNs = System.nanoTime();
          CompletableFuture<Void> probe = nextSync.getAndSet(new CompletableFuture<>());
          long position = store.sync();
          probe.complete(null);
          timers.recordSince(Stage.SYNC_LOG, startNs);
          protocol.queueEvent(replica -> replica.onSynced(position));
        };
    this.syncTask = new CoalescingTask(syncThread, lifecycle.guardTask("a sync", sync));
    Runnable safetySync =
        () -> {
          long startNs = System.nanoTime();
          SafetySync result = store.syncSafetyState();
          timers.recordSince(Stage.SYNC_SAFETY, startNs);
          protocol.queueEvent(replica -> replica.onSafetySynced(result));
        };
    this.safetySyncTask =
        new CoalescingTask(safetySyncThread, lifecycle.guardTask("a sync", safetySync));
    execution.getExecutor().setStateListener(service::onCertified);
    this.executionTask =
        new CoalescingTask(executionThread, lifecycle.guardTask("execution", this::executeBlocks));
  }

  /** Executes every committed block that has not been executed, as after a restart. */
  @Override
  public void requestExecution() {
    executionTask.requestRun();
  }

  /** See {@link ReplicaServer#probeDisk}. */
  CompletableFuture<Void> probeDisk() {
    CompletableFuture<Void> probe = Objects.requireNonNull(nextSync.get()).copy();
    requestSync();
    return probe;
  }

  StateTransfer getStateTransfer() {
    return execution.getExecutor();
  }

  Optional<String> findApplicationFault() {
    return execution.findFault();
  }

  @Override
  public boolean hasApplicationJar(Hash jarSha256) {
    return execution.hasJar(jarSha256);
  }

  long getMisbehaviorCount() {
    return misbehaviorLog.getEventCount();
  }

  @Override
  public void onRivalProposed(String evidence) {
    System.getLogger(ReplicaServer.class.getName())
        .log(
            Level.WARNING,
            "another process has started with this member's keys: "
                + evidence
                + "; this one does not vote for that block, and gives way if the others certify it");
  }

  @Override
  public void onDiskStale(String evidence) {
    System.getLogger(ReplicaServer.class.getName())
        .log(
            Level.WARNING,
            "the data directory is old: "
                + evidence
                + "; the replica catches up from its peers before it votes");
  }

  @Override
  public void requestSync() {
    syncTask.requestRun();
  }

  @Override
  public void requestSafetySync() {
    safetySyncTask.requestRun();
  }

  @Override
public void submitVerification(BooleanSupplier check, Consumer<Boolean> resultListener) {
  Runnable verification = () -> {
    long startNs = System.nanoTime();
    boolean isValid = check.getAsBoolean();
    timers.recordSince(Stage.CUT_VERIFICATION, startNs);
    protocol.queueEvent(_ -> resultListener.accept(isValid));
  };
  certificateThread.execute(lifecycle.guardTask("a check of certificates", verification));
}

@Override public boolean submitRead(Runnable task) {
    try {
      readPool.execute(lifecycle.guardTask("a read for a peer", task));
      return true;
    } catch (RejectedExecutionException _) {
      return false;
    }
  }

  @Override
  public boolean submitBackgroundRead(int peer, LongSupplier task) {
    var _ =
        egress
            .requestTurn(peer)
            .thenAcceptAsync(
                turn ->
                    lifecycle
                        .guardTask("a read for a peer", () -> turn.finishTransfer(task.getAsLong()))
                        .run(),
                backgroundReadPool);
    return true;
  }

  @Override
  public void onCommitted(CommittedBlock block) {
    hooks.onCommitted(block);
    timers.updateTracker(tracker -> tracker.onCommitted(block));
    service.onCommitted(block);
    requestExecution();
  }

  @Override
  public void onSaved(SavedCheckpoint checkpoint) {
    hooks.onSaved(checkpoint);
    service.onSaved(checkpoint);
    timers.updateTracker(tracker -> tracker.onSaved(checkpoint.order().checkpoint().height()));
  }

  @Override
  public void onTimeoutVote(EngineId engine, long round, String cause) {
    StatusLog.logTimeoutVote(engine, round, cause);
  }

  @Override
  public void onMisbehavior(int member, String cause) {
    misbehaviorLog.logEvent("member " + member + " misbehaved: " + cause);
    misbehaviorPenalty.accept(member);
  }

  @Override
  public void close() {
    readPool.close();
    backgroundReadPool.close();
    executionThread.close();
certificateThread.close();
    syncThread.close();
    safetySyncThread.close();
    execution.close();
  }

  private void executeBlocks() {
    boolean hasExecuted;
    do {
      hasExecuted = execution.executeNextBlock();
    } while (hasExecuted && lifecycle.isRunning());
  }
}
