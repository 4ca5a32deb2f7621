package org.zinnia.tierlog.server;

import io.netty.channel.EventLoop;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.mempool.entry.Admission;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.MemberRecord;
import org.zinnia.tierlog.protocol.cluster.SiteSwitch;
import org.zinnia.tierlog.protocol.governance.RecoveryCertificate;
import org.zinnia.tierlog.protocol.governance.RecoveryReport;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;
import org.zinnia.tierlog.replica.Replica;
import org.zinnia.tierlog.replica.ReplicaLifecycle;
import org.zinnia.tierlog.replica.ReplicaStatus;
import org.zinnia.tierlog.replica.sync.NodeIdentity;
import org.zinnia.tierlog.server.api.AllowanceQueries;
import org.zinnia.tierlog.server.api.ReplicaHandle;
import org.zinnia.tierlog.server.monitoring.HealthChecks;
import org.zinnia.tierlog.server.monitoring.Stage;
import org.zinnia.tierlog.server.monitoring.StageTracker;
import org.zinnia.tierlog.server.runtime.CoalescingTask;
import org.zinnia.tierlog.server.runtime.SharedQuota;
import org.zinnia.tierlog.server.transport.MessageReceiver;

/**
 * Makes every call of the {@link Replica}, on the control loop. Each event requests a poll, which
 * the loop runs after the events that it already has: so one turn of the loop is all that was read,
 * then one poll. A poll may validate a block for several milliseconds, so what the events have
 * sent, such as a vote or a hub's copy of that block, is flushed before it.
 */
final class ProtocolThread implements MessageReceiver, ReplicaHandle {
  private static final String ACTIVITY = "the protocol thread";
  private static final int MAX_QUEUED_BUNDLE_BYTES = 64 << 20;
  private static final int BUNDLE_OVERHEAD_BYTES = 1024;
  private static final int BUSY_RETRY_MS = 100;

  /** Building a status costs about as much as a poll, so most polls skip it. */
  private static final int MIN_STATUS_INTERVAL_MS = 50;

  /** The queue delay is a mean of about this many events, which is under a second with load. */
  private static final int QUEUE_DELAY_SAMPLE_COUNT = 64;

  /** Bounds the weight of one pause of the process. */
  private static final int MAX_QUEUE_DELAY_US = 32 * StepClock.BUSY_QUEUE_DELAY_US;

  /** Builds the replica, on the protocol thread. */
  interface ReplicaFactory {
    Replica createReplica(long nowMs, long wallClockMs);
  }

  private final EventLoop loop;
  private final Lifecycle lifecycle;
  private final ServerHooks hooks;
  private final ReplicaTimers timers;
  private final long startNs = System.nanoTime();
  private final SharedQuota bundleBytes = new SharedQuota(MAX_QUEUED_BUNDLE_BYTES);
  private final AllowanceQueries allowanceQueries = new AllowanceQueries();
  private final CoalescingTask pollTask;
  private final CoalescingTask replyRequestTask;
  private volatile @Nullable ReplicaStatus status;
  private volatile Runnable syncingStatusListener = () -> {};

  private volatile @Nullable Replica replica;
  private boolean isStatusLogStarted;
  private @Nullable ReplicaStatus loggedStatus;
  private @Nullable Future<?> timer;
  private long timerDeadlineMs;
  private long nextStatusMs;
  private double queueDelayUs;

  ProtocolThread(EventLoop loop, Lifecycle lifecycle, ServerHooks hooks, ReplicaTimers timers) {
    this.timers = timers;
    this.loop = loop;
    this.lifecycle = lifecycle;
    this.hooks = hooks;
    CoalescingTask poll =
        new CoalescingTask(loop, lifecycle.guardTask(ACTIVITY, this::pollReplica));
    // The second pass through the loop's queue puts the poll behind the flush that an event
    // requests.
    this.pollTask = new CoalescingTask(loop, poll::requestRun);
    this.replyRequestTask = new CoalescingTask(loop, () -> handleEvent(Replica::requestReplies));
  }

  /** Returns once the replica exists. No event may be passed before. */
  void startReplica(OptionalLong clockOffsetMs, ReplicaFactory factory) {
    Runnable creation =
        () -> {
          replica = factory.createReplica(getReplicaTimeMs(), hooks.getWallClockMs());
          clockOffsetMs.ifPresent(advanceClock().getClockMonitor()::restoreReference);
          status = replica.getStatus();
          loggedStatus = status;
          pollTask.requestRun();
        };
    loop.submit(creation).syncUninterruptibly();
  }

  ReplicaTimers getTimers() {
    return timers;
  }

  /** Sets what runs after a status of a syncing replica has been replaced. It must not block. */
  void setSyncingStatusListener(Runnable listener) {
    syncingStatusListener = listener;
  }

  /** Logs how the status has changed since the replica's start, and every later change. */
  void startStatusLog() {
    queueEvent(
        _ -> {
          isStatusLogStarted = true;
          logStatusChanges();
        });
  }

  /** Passes an event from another thread. The caller bounds how many it has outstanding. */
  void queueEvent(Consumer<Replica> event) {
    long queuedNs = System.nanoTime();
    try {
      loop.execute(
          () -> {
            recordQueueDelay(System.nanoTime() - queuedNs);
            timers.recordSince(Stage.PROTOCOL_QUEUE, queuedNs);
            handleEvent(event);
          });
    } catch (RejectedExecutionException _) {
      // The replica is shutting down.
    }
  }

  @Override
  public void onMessage(int sender, InboundMessage message) {
    handleEvent(
        target -> {
          timers.onMessage(sender, message.getMessage());
          if (hooks.acceptMessage(sender, message)) {
            target.onMessage(sender, message);
          }
        });
  }

  @Override
  public boolean needsBundles(int sender, PeerMessage.Scoped message, Epoch epoch) {
    return Objects.requireNonNull(replica).getInboundFilter().needsBundles(sender, message, epoch);
  }

  /** Queued, because a send from inside the replica can be what fails. */
  @Override
  public void onConnectionLost(int peer) {
    queueEvent(target -> target.onConnectionLost(peer));
  }

  @Override
  public void onTransportFailure(Throwable cause) {
    lifecycle.reportFailure("the transport", cause);
  }

  @Override
  public CompletableFuture<Admission> submit(VerifiedBundle bundle) {
    int member = bundle.getHeader().stream().member();
    int costBytes = bundle.getByteCount() + BUNDLE_OVERHEAD_BYTES;
    if (!lifecycle.isRunning() || !bundleBytes.tryAcquire(member, costBytes)) {
      String cause =
          lifecycle.isRunning()
              ? "the member's share of the protocol thread's queue is full"
              : "the replica has stopped";
      return CompletableFuture.completedFuture(new Admission.Refused(cause, BUSY_RETRY_MS));
    }
    CompletableFuture<Admission> admission = new CompletableFuture<>();
    queueEvent(
        target -> {
          bundleBytes.releaseBytes(member, costBytes);
          timers.updateTracker(tracker -> tracker.onSubmitted(bundle.getHeader()));
          admission.complete(hooks.submitBundle(target, bundle));
        });
    return admission;
  }

  @Override
  public CompletableFuture<Long> queryAllowance(int member) {
    CompletableFuture<Long> allowance = new CompletableFuture<>();
    queueEvent(_ -> allowanceQueries.addQuery(member, allowance));
    return allowance;
  }

  @Override
  public CompletableFuture<Optional<String>> submitGovernance(GovernanceRecord record) {
    CompletableFuture<Optional<String>> refusal = new CompletableFuture<>();
    queueEvent(target -> target.submitGovernance(record, refusal::complete));
    return refusal;
  }

  @Override
  public CompletableFuture<RecoveryReport> createRecoveryReport() {
    CompletableFuture<RecoveryReport> report = new CompletableFuture<>();
    queueEvent(target -> report.complete(target.createRecoveryReport()));
    return report;
  }

  @Override
  public CompletableFuture<Optional<SiteSwitch>> prepareSiteSwitch() {
    CompletableFuture<Optional<SiteSwitch>> prepared = new CompletableFuture<>();
    queueEvent(target -> prepared.complete(Optional.ofNullable(target.prepareSiteSwitch())));
    return prepared;
  }

  @Override
  public CompletableFuture<Optional<String>> submitMemberRecord(MemberRecord record) {
    CompletableFuture<Optional<String>> refusal = new CompletableFuture<>();
    queueEvent(target -> refusal.complete(target.submitMemberRecord(record)));
    return refusal;
  }

  @Override
  public NodeIdentity getIdentity() {
    return Objects.requireNonNull(replica).getIdentity();
  }

  @Override
  public void submitRecoveryPlan(RecoveryCertificate certificate) {
    queueEvent(target -> target.onRecoveryPlan(certificate));
  }

  @Override
  public void requestReplies() {
    replyRequestTask.requestRun();
  }

  @Override
  public void requestNonceCommit(Nonce nonce) {
    queueEvent(target -> target.requestNonceCommit(nonce));
  }

  @Override
  public ReplicaStatus getStatus() {
    return Objects.requireNonNull(status);
  }

  @Override
  public void reportFailure(Throwable cause) {
    lifecycle.reportFailure("the client API", cause);
  }

  private void recordQueueDelay(long delayNs) {
    long delayUs = Math.min(TimeUnit.NANOSECONDS.toMicros(delayNs), MAX_QUEUE_DELAY_US);
    queueDelayUs += (delayUs - queueDelayUs) / QUEUE_DELAY_SAMPLE_COUNT;
  }

  private void handleEvent(Consumer<Replica> event) {
    pollTask.requestRun();
    lifecycle.guardTask(ACTIVITY, () -> event.accept(advanceClock())).run();
  }

  private Replica advanceClock() {
    timers.updateTracker(StageTracker::onEventStarted);
    Replica target = Objects.requireNonNull(replica);
    target.setTime(getReplicaTimeMs(), hooks.getWallClockMs(), HealthChecks.getMonotonicMs());
    return target;
  }

  private void pollReplica() {
    long pollStartNs = System.nanoTime();
    Replica target = advanceClock();
    target.setQueueDelayUs((int) queueDelayUs);
    long deadlineMs =
        hooks.convertDeadlineMs(
            hooks.pollReplica(target, getReplicaTimeMs(), hooks.getWallClockMs()));
    allowanceQueries.answerQueries(target::getAllowance);
    if (getNowMs() >= nextStatusMs) {
      nextStatusMs =
          getNowMs()
              + Math.max(
                  MIN_STATUS_INTERVAL_MS, target.getEpoch().getParameters().laneIntervalMs() / 3);

      ReplicaLifecycle previousLifecycle = getStatus().lifecycle();
      status = target.getStatus();
      if (previousLifecycle == ReplicaLifecycle.SYNCING) {
        syncingStatusListener.run();
      }
      logStatusChanges();
    } else {
      // A halted replica requests no further poll, and its status must still be published.
      deadlineMs = Math.min(deadlineMs, nextStatusMs);
    }
    setTimer(deadlineMs);
    timers.recordSince(Stage.PROTOCOL_POLL, pollStartNs);
  }

  private void logStatusChanges() {
    if (isStatusLogStarted) {
      StatusLog.logChanges(Objects.requireNonNull(loggedStatus), getStatus());
      loggedStatus = status;
    }
  }

  private void setTimer(long deadlineMs) {
    if (timer != null && !timer.isDone()) {
      if (deadlineMs == timerDeadlineMs) {
        return;
      }
      timer.cancel(false);
    }
    timerDeadlineMs = deadlineMs;
    long delayNs = TimeUnit.MILLISECONDS.toNanos(Math.max(0, deadlineMs)) - getElapsedNs();
    timer = loop.schedule(pollTask::requestRun, delayNs, TimeUnit.NANOSECONDS);
  }

  private long getReplicaTimeMs() {
    return hooks.readReplicaTimeMs(getNowMs());
  }

  private long getElapsedNs() {
    return System.nanoTime() - startNs;
  }

  private long getNowMs() {
    return TimeUnit.NANOSECONDS.toMillis(getElapsedNs());
  }
}
