package org.zinnia.tierlog.lab.simulation.cluster;
import java.util.function.BooleanSupplier;

import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.zinnia.tierlog.client.BoundaryFetcher;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.port.BlockContents;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.DamagedStoreException;
import org.zinnia.tierlog.core.port.FencedProcessException;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.core.port.SafetySync;
import org.zinnia.tierlog.execution.CertifiedState;
import org.zinnia.tierlog.execution.LogExecutor;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.governance.RecoveryReport;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.replica.DiscardedEpochException;
import org.zinnia.tierlog.replica.Pruner;
import org.zinnia.tierlog.replica.Replica;
import org.zinnia.tierlog.replica.ReplicaStatus;
import org.zinnia.tierlog.server.DiscoveryTimer;
import org.zinnia.tierlog.server.api.AllowanceQueries;
import org.zinnia.tierlog.storage.SegmentStore;

/**
 * One incarnation of a replica: the server's threads, each as a chain of events in virtual time.
 */
final class ReplicaProcess implements ReplicaListener {
  private static final int MAX_SYNC_STEP_MS = 2;
  private static final int MAX_READ_MS = 3;
  private static final int PRUNE_INTERVAL_MS = 500;
  private static final long MAX_CLOCK_ORIGIN_MS = 1L << 40;

  /** With limited processors, events wait for a time slice, and one poll follows many of them. */
  private static final int SLICE_PERIOD_MS = 8;

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Machine machine;
  private final Observer observer;
  private final SimulatedEgress egress;
  private final SegmentStore store;
  private final LogExecutor executor;
  private final Replica replica;
  private final EpochChain epochs;

  /** A monotonic clock has an arbitrary origin, and may be negative. */
  private final long clockOriginMs;

  private final AllowanceQueries allowanceQueries = new AllowanceQueries();
  private final List<Runnable> pausedEvents = new ArrayList<>();
  private final List<Runnable> blockedDiskTasks = new ArrayList<>();
  private final Deque<Runnable> sliceEvents = new ArrayDeque<>();
  private final SyncThread logSyncThread = new SyncThread(this::syncLog);
  private final SyncThread safetySyncThread = new SyncThread(this::syncSafetyState);

  /** Until then the protocol thread computes the signatures of its last slice. */
  private long busyUntilMs;

  private boolean isStopped;
  private boolean isPaused;
  private boolean isDiskFailureExpected;

  private boolean isExecuting;
  private boolean isPollQueued;
  private boolean isConnectionRejected;

  /** The earliest time for which a timer is set. */
  private long timerMs = Long.MAX_VALUE;

  ReplicaProcess(Cluster cluster, Machine machine, SegmentStore store) {
    Epoch firstEpoch = cluster.getEpoch(0);
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.random = cluster.getRandom();
    this.machine = machine;
    this.observer = machine.getObserver();
    this.store = store;
    this.egress = new SimulatedEgress(cluster, machine);
    this.clockOriginMs = random.nextLong(-MAX_CLOCK_ORIGIN_MS, MAX_CLOCK_ORIGIN_MS);
    ObservedStore observedStore = new ObservedStore(store, machine, cluster.getBatchCache());
    this.executor =
        new LogExecutor(
            firstEpoch.getGenesis(), observedStore, store, cluster::createLedger, this::onExecuted);
    this.epochs = new EpochChain(firstEpoch);
    if (machine.getSiteId() >= cluster.getSpec().memberCount()) {
      epochs.addVerifiedBoundaries(cluster.getEpochs().getBoundaries(findStartEpoch()));
    }
    this.replica =
        new Replica(
            epochs,
            new SimulatedKeys.AllGenerations(machine.getSiteId(), cluster.getBls()),
            observedStore,
            machine
                .getHooks()
                .decorateNetwork(
                    (members, message) ->
                        egress.chargeBytes(
                            cluster.getNetwork().multicast(machine, members, message))),
            this,
            executor,
            cluster.getSpec().syncOptions(),
            random,
            clockOriginMs + scheduler.getNowMs(),
            machine.getWallClockMs());
  }

  /**
   * Returns the epoch that a site outside the genesis learns of at its start: the latest that a
   * running replica has committed, or the first that lists it if a plan may discard that.
   */
  private long findStartEpoch() {
    long epoch =
        cluster.getMachines().stream()
            .filter(other -> other.getProcess() != null)
            .mapToLong(other -> other.getLog().getBoundaries().size())
            .max()
            .orElse(0);
    epoch = Math.min(epoch, cluster.getLatestEpoch().getNumber());
    while (cluster.getEpoch(epoch).getConfiguration().findSite(machine.getSiteId()) == null) {
      epoch++;
    }
    return epoch;
  }

  void startThreads() {
    queuePoll();
    requestExecution();
    if (cluster.getSpec().hasGovernance() || cluster.getSpec().hasObservers()) {
      scheduleDiscovery(new DiscoveryTimer(store.getCommittedHeight()));
    }
    if (cluster.getSpec().parameters().retentionS() != null) {
      schedulePruning(
          new Pruner(store, store.getRetention(), epochs, executor, scheduler.getNowMs()));
    }
  }

  private void schedulePruning(Pruner pruner) {
    scheduleDiskTask(
        PRUNE_INTERVAL_MS,
        () -> {
          pruner.runStep(scheduler.getNowMs());
          if (store.isSynced()) {
            observer.onSynced(machine);
          }
          schedulePruning(pruner);
        });
  }

  void stopThreads() {
    isStopped = true;
  }

  void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
    if (!isPaused) {
      List<Runnable> events = List.copyOf(pausedEvents);
      pausedEvents.clear();
      events.forEach(this::runEvent);
    }
  }

  void resumeDiskTasks() {
    blockedDiskTasks.forEach(task -> scheduleDiskTask(0, task));
    blockedDiskTasks.clear();
  }

  void expectDiskFailure() {
    isDiskFailureExpected = true;
  }

  ReplicaStatus getStatus() {
    return replica.getStatus();
  }

  CompletableFuture<Long> queryAllowance(int member) {
    CompletableFuture<Long> allowance = new CompletableFuture<>();
    allowanceQueries.addQuery(member, allowance);
    queuePoll();
    return allowance;
  }

  Nonce getProcessNonce() {
    return replica.getProcessNonce();
  }

  RecoveryReport createRecoveryReport() {
    return replica.createRecoveryReport();
  }

  EpochChain getEpochs() {
    return epochs;
  }

  void onConnectionRejected() {
    isConnectionRejected = true;
  }

  /** Asks random peers for boundaries when the server would, but only after a refusal. */
  private void scheduleDiscovery(DiscoveryTimer timer) {
    scheduleEvent(
        DiscoveryTimer.getCheckIntervalMs(epochs.getLatestEpoch().getParameters()),
        () -> {
          if (timer.pollFetch(store.getCommittedHeight()) && isConnectionRejected) {
            isConnectionRejected = false;
            fetchBoundaries();
          }
          scheduleDiscovery(timer);
        });
  }

  private void fetchBoundaries() {
    Configuration known = epochs.getLatestEpoch().getConfiguration();
    for (int peer : BoundaryFetcher.drawPeers(known, machine.getMember(), random)) {
      ReplicaProcess source = cluster.getSite(known.getNodeId(peer)).getProcess();
      if (source != null) {
        callReplica(_ -> copyBoundaries(source.epochs));
      }
    }
  }

  private void copyBoundaries(EpochChain source) {
    epochs.addVerifiedBoundaries(source.getBoundaries(source.getLatestEpoch().getNumber()));
  }

  long getServedHeight() {
    CertifiedState state = executor.getCertifiedState();
    return state == null ? 0 : state.summary().block().height();
  }

  LogStore getLog() {
    return store;
  }

  void deliverMessage(int sender, InboundMessage message) {
    callReplica(
        target -> {
          if (machine.getHooks().acceptMessage(sender, message)) {
            target.onMessage(sender, message);
          }
        });
  }

  /** Runs {@code call} on the protocol thread. One poll follows all calls that are already due. */
  void callReplica(Consumer<Replica> call) {
    runEvent(
        () -> {
          updateTime();
          call.accept(replica);
          queuePoll();
        });
  }

  @Override
  public void requestSync() {
    logSyncThread.requestRun();
  }

  @Override
  public void requestSafetySync() {
    safetySyncThread.requestRun();
  }

  /** The result may arrive before or after the sync that runs beside the check. */
@Override
public void submitVerification(BooleanSupplier check, Consumer<Boolean> resultListener) {
  scheduler.scheduleAfter(0, () -> {
    long startUs = cluster.getBls().getElapsedUs();
    boolean isValid = check.getAsBoolean();
    int checkUs = (int) (cluster.getBls().getElapsedUs() - startUs);
    if (cluster.getBatchCache() != null) {
      machine.getProcessor().chargeProtocolThread(checkUs);
    }
    scheduler.scheduleAfter(checkUs / 1000 + random.nextInt(MAX_SYNC_STEP_MS + 1), () -> callReplica(_ -> resultListener.accept(isValid)));
  });
}

@Override public boolean submitRead(Runnable task) {
    scheduleDiskTask(random.nextInt(MAX_READ_MS + 1), task);
    return true;
  }

  @Override
  public boolean submitBackgroundRead(int peer, LongSupplier task) {
    var _ =
        egress
            .requestTurn(peer)
            .thenAccept(turn -> submitRead(() -> turn.finishTransfer(task.getAsLong())));
    return true;
  }

  @Override
  public void onCommitted(CommittedBlock block) {
    cluster.onCommitted(block);
    observer.onCommitted(machine, new BlockContents(store, block));
    requestExecution();
  }

  @Override
  public void onSaved(SavedCheckpoint checkpoint) {
    cluster.onSaved(machine, store, checkpoint);
  }

  @Override
  public void onMisbehavior(int member, String cause) {
    if (cluster.getVotingSite(member).isHonest() && cluster.getSite(member).isHonest()) {
      observer.onHonestMemberReported(machine, member, cause);
    }
  }

  private Consumer<Replica> syncLog() {
    long position = store.sync();
    observer.onSynced(machine);
    return target -> target.onSynced(position);
  }

  private Consumer<Replica> syncSafetyState() {
    SafetySync result = store.syncSafetyState();
    if (result.logPosition() == result.safetyPosition()) {
      observer.onSynced(machine);
    } else {
      observer.onSafetySynced(machine);
    }
    return target -> target.onSafetySynced(result);
  }

  private int drawSyncStepMs() {
    return random.nextInt(MAX_SYNC_STEP_MS + machine.getExtraSyncMs() / 2 + 1);
  }

  @Override
  public void requestExecution() {
    if (!isExecuting) {
      isExecuting = true;
      scheduleDiskTask(random.nextInt(2) + machine.getExtraExecutionMs(), this::executeBlock);
    }
  }

  private void executeBlock() {
    isExecuting = false;
    if (executor.executeNextBlock()) {
      requestExecution();
    }
    // Execution syncs the log before it stores a snapshot.
    if (store.isSynced()) {
      observer.onSynced(machine);
    }
  }

  private void onExecuted(StateSummary summary) {
    observer.onExecuted(machine, summary);
    callReplica(target -> target.onExecuted(summary));
  }

  private void queuePoll() {
    if (!isPollQueued) {
      isPollQueued = true;
      scheduleEvent(0, this::pollReplica);
    }
  }

  private void pollReplica() {
    isPollQueued = false;
    updateTime();
    replica.setQueueDelayUs(machine.getQueueDelayUs());
    long deadlineMs =
        machine
            .getHooks()
            .pollReplica(replica, clockOriginMs + scheduler.getNowMs(), machine.getWallClockMs());
    allowanceQueries.answerQueries(replica::getAllowance);
    long dueMs = deadlineMs == Long.MAX_VALUE ? Long.MAX_VALUE : deadlineMs - clockOriginMs;
    observer.onPolled(machine, dueMs <= scheduler.getNowMs());
    if (dueMs <= scheduler.getNowMs()) {
      queuePoll();
    } else if (dueMs < timerMs) {
      timerMs = dueMs;
      scheduler.scheduleAt(dueMs, () -> onTimer(dueMs));
    }
  }

  private void onTimer(long dueMs) {
    if (timerMs == dueMs) {
      timerMs = Long.MAX_VALUE;
      queuePoll();
    }
  }

  private void updateTime() {
    replica.setTime(clockOriginMs + scheduler.getNowMs(), machine.getWallClockMs());
  }

  private void scheduleDiskTask(long delayMs, Runnable task) {
    scheduleEvent(
        delayMs,
        () -> {
          if (machine.isDiskHung()) {
            blockedDiskTasks.add(task);
          } else {
            task.run();
          }
        });
  }

  private void scheduleEvent(long delayMs, Runnable event) {
    if (delayMs == 0 && !sliceEvents.isEmpty()) {
      sliceEvents.add(event);
    } else {
      scheduler.scheduleAfter(delayMs, () -> runEvent(event));
    }
  }

  private void runEvent(Runnable event) {
    if (cluster.getBatchCache() == null) {
      executeEvent(event);
      return;
    }
    if (sliceEvents.isEmpty()) {
      long earliestMs = Math.max(scheduler.getNowMs(), busyUntilMs);
      scheduler.scheduleAt(
          earliestMs + Math.floorMod(machine.getIndex() - earliestMs, SLICE_PERIOD_MS),
          this::runSlice);
    }
    sliceEvents.add(event);
  }

  private void runSlice() {
    long startUs = cluster.getBls().getElapsedUs();
    for (; !sliceEvents.isEmpty(); sliceEvents.removeFirst()) {
      executeEvent(sliceEvents.getFirst());
    }
    int signatureUs = (int) (cluster.getBls().getElapsedUs() - startUs);
    busyUntilMs = scheduler.getNowMs() + signatureUs / 1000;
    if (signatureUs > 0) {
      machine.getProcessor().chargeProtocolThread(signatureUs);
    }
  }

  private void executeEvent(Runnable event) {
    if (isPaused && !isStopped) {
      pausedEvents.add(event);
    } else if (!isStopped) {
      try {
        event.run();
      } catch (DamagedStoreException | DiscardedEpochException _) {
        machine.killProcess();
        machine.startProcess();
      } catch (FencedProcessException e) {
        machine.onFenced(e);
      } catch (UncheckedIOException e) {
        if (!isDiskFailureExpected) {
          throw e;
        }
        machine.cutPower();
      }
    }
  }

  /** Runs one kind of sync. Requests made during one share the next. */
  private final class SyncThread {
    private final Supplier<Consumer<Replica>> sync;
    private boolean isRunning;
    private boolean isRequested;

    /** {@code sync} returns the call that delivers its result. */
    SyncThread(Supplier<Consumer<Replica>> sync) {
      this.sync = sync;
    }

    void requestRun() {
      isRequested = true;
      if (!isRunning) {
        isRunning = true;
        int queueMs = this == logSyncThread ? machine.getLogSyncDelayMs() : 0;
        scheduleDiskTask(queueMs + drawSyncStepMs(), this::runSync);
      }
    }

    /** The result arrives some time after the sync, so it does not cover the latest appends. */
    private void runSync() {
      isRequested = false;
      Consumer<Replica> delivery = sync.get();
      scheduleEvent(
          machine.getMinSyncMs() + drawSyncStepMs(),
          () -> {
            isRunning = false;
            callReplica(delivery);
            if (isRequested) {
              requestRun();
            }
          });
    }
  }
}
