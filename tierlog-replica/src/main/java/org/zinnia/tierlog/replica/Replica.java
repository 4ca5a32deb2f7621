package org.zinnia.tierlog.replica;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Engine;
import org.zinnia.tierlog.consensus.ProposalTracer;
import org.zinnia.tierlog.consensus.RecoveryStage;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.budget.RunTime;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.MempoolMessage;
import org.zinnia.tierlog.core.message.MessageReader;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.ReplyMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.Keyring;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.core.port.RecoveredState;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.port.SafetySync;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.service.ClockMonitor;
import org.zinnia.tierlog.core.service.DiskMonitor;
import org.zinnia.tierlog.core.service.DiskTrust;
import org.zinnia.tierlog.core.service.Envelope;
import org.zinnia.tierlog.core.service.EpochStart;
import org.zinnia.tierlog.core.service.MisbehaviorRecord;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.core.service.StreamCounters;
import org.zinnia.tierlog.core.service.SyncQueue;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.execution.StateTransfer;
import org.zinnia.tierlog.mempool.entry.Admission;
import org.zinnia.tierlog.mempool.entry.EntryReplica;
import org.zinnia.tierlog.mempool.flow.ExecutionBacklog;
import org.zinnia.tierlog.ordering.TierServices;
import org.zinnia.tierlog.ordering.block.ExecutedStates;
import org.zinnia.tierlog.ordering.block.TopLayer;
import org.zinnia.tierlog.ordering.reply.ReplyCollector;
import org.zinnia.tierlog.ordering.reply.ReplySigner;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.MemberRecord;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.cluster.SiteSwitch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.governance.RecoveryCertificate;
import org.zinnia.tierlog.protocol.governance.RecoveryReport;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.replica.sync.NodeIdentity;
import org.zinnia.tierlog.replica.sync.PlanBaseDownload;
import org.zinnia.tierlog.replica.sync.SyncOptions;

/**
 * One member's replica, as a deterministic state machine. Its shell sets the time, delivers a group
 * of events, and then polls; effects leave through the store, the network and the listener.
 *
 * <p>One thread makes all calls. A peer's bad message is ignored and reported. An exception means a
 * broken invariant or a failed store, and the shell must stop the replica.
 */
public final class Replica {
  /**
   * A poll that is still making progress after this many passes returns, so that the shell can
   * flush.
   */
  private static final int MAX_PASSES_PER_POLL = 16;

  private static final int MAX_COMMITS_PER_PASS = 8;

  private final StepClock clock;
  private final Outbox outbox;
  private final RandomGenerator random;
  private final EpochChain epochs;
  private final ReplicaStore store;
  private final SyncQueue syncQueue;
  private final ReplicaListener listener;
  private final DiskTrust diskTrust;
  private final DiskMonitor diskMonitor;
  private final ClockMonitor clockMonitor;
  private final TierServices tierServices;

  private final ExecutedStates executedStates = new ExecutedStates();
  private final StateTransfer states;
  private final ExecutionBacklog executionBacklog;
  private final NodeIdentity identity;
  private final HostHealth health;
  private final HistorySync sync;
  private final ReplySigner replySigner;
  private final ReplyCollector replyCollector;
  private final NonceRequester nonceRequester;
  private final FreshnessResponder freshnessResponder;
  private final TermGuard terms;
  private final DeferredExit deferredExit;
  private final PlanBaseDownload planBase;
  private final StartRegistry startRegistry;
  private final EarlyMessages earlyMessages = new EarlyMessages();
  private final InboundFilter inboundFilter;
  private final GovernanceAdmission governance;
  private final PromotionRequester promotionRequester;
  private StreamCounters counters;
  private EpochRuntime runtime;
  private EntryReplica entry;
  private long caughtUpAtMs = Long.MIN_VALUE;
  private long installedSnapshotCount;

  /** Whether damage has cut blocks off the end of the log. Until they are back, only sync runs. */
  private boolean isRestoringTip;

  /**
   * Resumes from what {@code store} holds.
   *
   * @param epochs the replica extends it, and follows when its shell does
   * @param random unpredictable in production: recovery nonces are drawn from it
   */
  public Replica(
      EpochChain epochs,
      Keyring keys,
      ReplicaStore store,
      Network network,
      ReplicaListener listener,
      StateTransfer states,
      SyncOptions syncOptions,
      RandomGenerator random,
      long nowMs,
      long wallClockMs) {
    this.random = random;
    this.epochs = epochs;
    this.store = store;
    this.listener = listener;
    this.clock = new StepClock(nowMs, wallClockMs);
    this.executionBacklog = new ExecutionBacklog(clock);
    this.syncQueue = new SyncQueue(store, listener);
    this.inboundFilter = new InboundFilter(keys.member());
    this.identity = new NodeIdentity(keys, epochs);
    Network peerNetwork = identity.excludeSelf(network);
    Network observedNetwork =
        (peers, message) -> {
          if (!isWithheld(message)) {
            inboundFilter.onSending(peers, message);
            peerNetwork.multicast(peers, message);
          }
        };
    this.outbox = new Outbox(keys.member(), observedNetwork, clock);
    this.diskTrust =
        new DiskTrust(
            keys,
            epochs,
            store,
            syncQueue,
            listener,
            random,
            store.getRecoveredState().marker(),
            wallClockMs);

    this.diskMonitor = new DiskMonitor(clock, syncQueue);
    this.clockMonitor = new ClockMonitor(keys.member(), clock, outbox);
    MisbehaviorRecord misbehavior = new MisbehaviorRecord(clock, listener);
    this.replySigner = new ReplySigner(clock, outbox, keys, epochs, syncQueue);
    this.replyCollector = new ReplyCollector(clock, outbox, listener);
this.tierServices =
        new TierServices(
            clock,
            outbox,
            random,
            keys,
            store,
            syncQueue,
            diskTrust,
            diskMonitor,
            clockMonitor,
            misbehavior,
            replySigner,
replyCollector,
            listener);
    this.states = states;
    this.health = new HostHealth(epochs, diskMonitor, clockMonitor, executedStates);
    this.sync =
        new HistorySync(tierServices, epochs, store, peerNetwork, listener, states, syncOptions);
    
    this.freshnessResponder = new FreshnessResponder(outbox);
    this.nonceRequester = new NonceRequester(clock, outbox);

    epochs.addVerifiedBoundaries(store.getBoundaries());

    this.governance = new GovernanceAdmission(clock, outbox);
    this.promotionRequester = new PromotionRequester(clock, keys, outbox, diskTrust::drawNonce);
    this.deferredExit = new DeferredExit(clock, epochs, outbox);
    this.terms =
        new TermGuard(
            tierServices,
            epochs,
            store,
            listener,
            promotionRequester::isOwnPromotion,
            deferredExit::isPending);
    this.planBase =
        new PlanBaseDownload(clock, outbox, epochs, sync.getSnapshotFetcher()::replaceSource);
    this.startRegistry =
        new StartRegistry(keys, epochs, store, syncQueue, outbox, clock, diskTrust);

    resumeFromStore();
  }

  private boolean isWithheld(PeerMessage message) {
    return sync.isWithheld(message, runtime);
  }

  /** Starts a recovery at the store's committed height. */
  private void resumeFromStore() {

    isRestoringTip = getTipLag() > 0;
    sync.getFollower().cancelDownloads();

    // Engines that are created at an old block would store a safety state below the real one.
    RecoveredState recovered = isRestoringTip ? RecoveredState.EMPTY : store.getRecoveredState();
    terms.addStoredBoundaries(store.getBoundaries());
    Epoch epoch = epochs.getEpochAfter(isRestoringTip ? 0 : store.getCommittedHeight());
    EpochStart start = EpochStart.createAtTip(epoch, recovered.tip(), recovered.engineStates());
    diskTrust.inspectStoredBoundaries();
    if (start.lastBlock() == null && isNamedVoter(epoch)) {
      start =
          new EpochStart(
              epoch,
              null,
              start.logAccumulator(),
              start.engineStates(),
              inheritStage(RecoveryStage.NONCE_COMMITTED, epoch));
    }
    counters = new StreamCounters(recovered.tip().nextSequences());
    runtime = createRuntime(start);
    runtime.getLoadMeter().restoreLoad(store);
    runtime.restore(recovered);
    terms.onRestored(runtime.getTopLayer(), recovered.tip().lastBlock());
    if (runtime.isVoter()) {
      startRegistry.checkSkippedBlocks(random);
    }
    store.getBoundaries().forEach(boundary -> executedStates.onCommitted(boundary.checkpoint()));
    executedStates.onCommitted(runtime.getTopLayer().getCheckpoint());
    clockMonitor.setLogTimeMs(runtime.getTopLayer().getCheckpoint().timestampMs());
    entry =
        new EntryReplica(
            clock, outbox, random, epoch, runtime.getLanes(), runtime.getLoadMeter(), counters);
    applyRecoveryPlan();
  }

  private EpochRuntime createRuntime(EpochStart start) {
    outbox.setSelf(identity.keys().getNodeId(start.epoch().getConfiguration()));
    return new EpochRuntime(
        tierServices, store, listener, start, counters, executedStates, executionBacklog);
  }

  /** Sets the monotonic time and the Unix time for the events and the poll that follow. */
  public void setTime(long nowMs, long wallClockMs) {
    setTime(nowMs, wallClockMs, nowMs);
  }

  /**
   * Does the same in a shell that may slow {@code nowMs} down.
   *
   * @param monotonicMs the host's monotonic time, against which steps of the Unix time are measured
   */
  public void setTime(long nowMs, long wallClockMs, long monotonicMs) {
    clock.setTime(nowMs, wallClockMs);
    clockMonitor.setMonotonicMs(monotonicMs);
  }

  /**
   * Delivers a message whose sender the transport has authenticated. A removed member's is ignored.
   */
  public void onMessage(int sender, InboundMessage message) {
    if (!epochs.getLatestEpoch().getConfiguration().hasNode(sender)
        || sender == identity.getLatestId()) {
      return;
    }
    followLatestEpoch();
    terms.getExchange().announceTerm(sender, message.getMessage());
    sync.onPeerAlive(sender);
    Proposal batch =
        message.getMessage() instanceof DisseminationMessage.BatchDelivery delivery
            ? delivery.proposal()
            : null;
    // A lane ignores the body of a duplicate, but its arrival shows that the sender is alive.
    if (message.isVerified() || (batch != null && hasBatch(batch))) {
      dispatch(new Envelope(sender, message.getMessage(), message.getBundles()));
    }
    updateInboundFilter(sender, message);
  }

  private void updateInboundFilter(int sender, InboundMessage message) {
    if (message.getMessage() instanceof DisseminationMessage.BatchDelivery delivery) {
      inboundFilter.setBatchHeld(delivery.proposal().getRef(), hasBatch(delivery.proposal()));
      boolean isExpected =
          isCurrentLane(delivery.engine())
              && runtime.getDissemination().isExpected(sender, delivery);
      inboundFilter.onDelivery(sender, delivery, message, isExpected, clock.getNowMs());
    } else if (message.getMessage() instanceof DisseminationMessage.InvalidBatchDelivery) {
      inboundFilter.onInvalidDelivery(sender, clock.getNowMs());
    }
  }

  /** Returns the filter for this replica's {@link MessageReader}. Any thread may call this. */
  public InboundFilter getInboundFilter() {
    return inboundFilter;
  }

  /** Returns whether the batch's lane holds it, or has been ordered up to its height. */
  private boolean hasBatch(Proposal batch) {
    EngineId engine = batch.getEngine();
    return isCurrentLane(engine)
        && runtime.getLanes().get(engine.lane()).getChain().hasReached(batch.getRef());
  }

  private boolean isCurrentLane(EngineId lane) {
    return lane.epoch() == getEpoch().getNumber() && lane.lane() < getEpoch().getLaneCount();
  }

  /**
   * Has tier 2 order a client's governance record, if enough replicas are ready for it.
   *
   * @param resultListener is called within a block timeout, with the cause of a refusal if there is
   *     one
   */
  public void submitGovernance(GovernanceRecord record, Consumer<Optional<String>> resultListener) {
    long logTimeMs = runtime.getTopLayer().getCheckpoint().timestampMs();
    if (logTimeMs > record.proposal().expiresAtMs()) {
      resultListener.accept(
          Optional.of(
              record.findFault(getEpoch(), logTimeMs)
                  + "; the log's time is "
                  + Instant.ofEpochMilli(logTimeMs)));
      return;
    }
    governance.startCheck(getEpoch(), record, resultListener);
  }

  /** Returns the switch that makes this standby its member's voter, or null until it could vote. */
  public @Nullable SiteSwitch prepareSiteSwitch() {
    return NodeIds.isStandby(outbox.getSelf()) && isReadyForPromotion()
        ? new SiteSwitch(promotionRequester.getNonce(getEpoch()))
        : null;
  }

  /**
   * Has tier 2 order a member's record, and returns the cause of a refusal if there is one. A
   * standby does not know the leader, so it sends the record to all voters.
   */
  public Optional<String> submitMemberRecord(MemberRecord record) {
    Optional<String> fault =
        Optional.ofNullable(record.findFault(getEpoch()))
            .or(
                () ->
                    Optional.ofNullable(
                        record.findTimeFault(
                            getEpoch(), runtime.getTopLayer().getCheckpoint().timestampMs())));
    if (fault.isEmpty()) {
      ValidatorSet voters = getEpoch().getValidators();
      outbox.multicast(
          runtime.isVoter() ? List.of(outbox.getSelf()) : voters.getMembers(),
          new OrderingMessage.MemberRecordReport(voters.getEngine(), record));
    }
    return fault;
  }

  /** Sets the highest protocol version that the shell has a build for, running or staged. */
  public void setMaxProtocolVersion(int version) {
    governance.setMaxProtocolVersion(version);
  }

  /**
   * Reports that the transport has lost {@code member}, which may have crashed. It is only a hint.
   */
  public void onConnectionLost(int member) {
    if (runtime.isVoter()) {
      runtime.onConnectionLost(member);
    } else {
      sync.getFollower().onConnectionLost(member, getEpoch());
    }
  }

  /** Returns the cost that {@code member} may submit now. If positive, any bundle fits. */
  public long getAllowance(int member) {
    return entry.getAllowance(member);
  }

  /** Makes this replica the entry replica of a client's bundle. */
  public Admission submit(VerifiedBundle bundle) {
    if (isHalted() || !runtime.isVoter() || !bundle.isAuthorized(getEpoch())) {
      return new Admission.Refused(
          "the bundle's client key or this replica is not valid in epoch " + getEpoch().getNumber(),
          getEpoch().getParameters().roundTripMs());
    }
    replyCollector.extendInterest();
    runtime.getRelayExemption().onSubmitted(bundle.getByteCount());
    return entry.submit(bundle);
  }

  /**
   * Has the latest checkpoint, and later ones for a few seconds, reported to {@link
   * ReplicaListener#onSaved}.
   */
  public void requestReplies() {
    replyCollector.extendInterest();
  }

  /** Has a block of tier 2 carry {@code nonce}. It replaces the nonce of any earlier call. */
  public void requestNonceCommit(Nonce nonce) {
    nonceRequester.requestCommit(nonce);
  }

  /** Returns the nonce by which a recovery plan names this process. */
  public Nonce getProcessNonce() {
    return diskTrust.getProcessNonce();
  }

  public RecoveryReport createRecoveryReport() {
    return new RecoveryReporter(epochs, store, diskTrust, sync.getServer())
        .createReport(runtime, isRestoringTip);
  }

  /** Delivers a plan that has passed {@link RecoveryCertificate#verify}. */
  public void onRecoveryPlan(RecoveryCertificate certificate) {
    if (terms.acceptPlan(certificate.statement())) {
      applyRecoveryPlan();
    }
  }

  /** Reacts to a site switch or a recovery plan as soon as its boundary is known. */
  private void followLatestEpoch() {
    if (NodeIds.isObserver(identity.getLatestId())) {
      runtime.demoteToFollower();
    } else if (runtime.isValidator()
        && !runtime.isVoter()
        && getEpoch().getNumber() == epochs.getLatestEpoch().getNumber()) {
      // A plan has given up the switch. The lanes lack the blocks that were copied meanwhile.
      resumeFromStore();
    }
    runLogCheck(
        () -> {
          if (terms.followLatestTerm(runtime.getTopLayer())) {
            sync.getSnapshotFetcher().cancelTransfer(getEpoch());
            sync.getFollower().cancelDownloads();
            planBase.cancelTransfer();
          }
        });
  }

  /** Runs a search for discarded blocks. Only a source of a voter's backfill delays its exit. */
  private void runLogCheck(Runnable check) {
    deferredExit.cancelIfTermGivenUp();
    if (deferredExit.isPending()) {
      return;
    }
    try {
      check.run();
    } catch (DiscardedLogException e) {
      if (!identity.isVoter() && !NodeIds.isStandby(identity.getLatestId())) {
        throw e;
      }
      deferredExit.deferFailure(e);
    }
  }

  private void applyRecoveryPlan() {
    if (!isRestoringTip) {
      terms.applyPlan(runtime);
    }
  }

  /**
   * Lets a simulated liar run this replica beside another with the same keys. It is then faulty.
   */
  public void ignoreRivalProcesses() {
    diskTrust.ignoreRivals();
  }

  /** Delivers the result of {@link ReplicaStore#sync}. */
  public void onSynced(long position) {
    syncQueue.onSynced(position);
  }

  /** Delivers the result of {@link ReplicaStore#syncSafetyState}. */
  public void onSafetySynced(SafetySync sync) {
    syncQueue.onSafetySynced(sync);
  }

  public void setTracer(ProposalTracer tracer) {
    clock.setTracer(tracer);
  }

  /** Sets {@link StepClock#getQueueDelayUs}, which paces proposals and backfill. */
  public void setQueueDelayUs(int delayUs) {
    clock.setQueueDelayUs(delayUs);
  }

  /** Delivers a state that execution has reached. */
  public void onExecuted(StateSummary summary) {
    executedStates.add(summary);
  }

  /** Reports the times of executed runs, at least once for each block. */
  public void onRunsExecuted(List<RunTime> times) {
    executionBacklog.onExecuted(times);
  }

  /** Does all pending work, and returns the monotonic time by which it must be called again. */
  public long poll() {

    int passCount = 0;
    do {
      clock.beginPoll();
      followLatestEpoch();
      runLogCheck(terms.getOwnLogCheck()::poll);
      deferredExit.poll();
      if (deferredExit.isPending()) {
        // A later plan may have kept the blocks.
        terms.getExchange().poll();
      }
      if (isHalted()) {
        // Peers that have not reached the boundary may still need it from here.
        sync.pollServers();
        governance.poll();
        break;
      }
      if (isRestoringTip) {
        restoreTip();
        continue;
      }
      for (Envelope local = outbox.takeLoopback(); local != null; local = outbox.takeLoopback()) {
        dispatch(local);
      }
      pollPlanBase();
      followKnownBoundary();
      governance.poll();
      if (!runtime.isVoter() && !sync.getFollower().isNearTip()) {
        // Its sources may have pruned the next block, and a snapshot needs a lease.
        terms.getLease().onLaterEpoch();
      }
      terms.getLease().poll(runtime.getTopLayer());
      commitBlocks();
      if (isHalted()) {
        clock.requestPoll();
        continue;
      }
      executedStates.setFirstSkippedHeight(states.getFirstSkippedHeight());
      health.poll(getEpoch(), runtime.getTopLayer().getCheckpoint());
      if (runtime.isVoter()) {
        startRegistry.poll();
      }
      terms.getExchange().poll();
      if (runtime.isVoter()) {
        runtime.poll();
        entry.poll();
        if (entry.hasPendingBundles()) {
          replyCollector.extendInterest();
        }
      }
      replyCollector.poll();
      nonceRequester.poll(runtime.getEpoch(), runtime.getTopLayer());
      pollPromotion();
      sync.poll(runtime, terms.getLease().isValid());
    } while (clock.isPollDue() && ++passCount < MAX_PASSES_PER_POLL);
    syncQueue.flush();
    return clock.getNextPollMs();
  }

  /** Returns the monitor whose reference the shell keeps across automatic restarts. */
  public ClockMonitor getClockMonitor() {
    return clockMonitor;
  }

  /** Any thread may call this. */
  public NodeIdentity getIdentity() {
    return identity;
  }

  public EpochChain getEpochs() {
    return epochs;
  }

  public Epoch getEpoch() {
    return runtime.getEpoch();
  }

  public ReplicaStatus getStatus() {
    Epoch epoch = runtime.getEpoch();
    Engine engine = runtime.getTopLayer().getEngine();
    List<Lane> lanes = runtime.getLanes();
    int ownLane = epoch.getLane(outbox.getSelf());
    return new ReplicaStatus(
        epoch.getNumber(),
        epoch.getSeed(),
        runtime.getTopLayer().getNextSeed(),
        ownLane,
        getLifecycle(),
        runtime.isValidatorActive() || lanes.get(ownLane).isSuspended(),
        diskMonitor.findSyncFault(),
        diskMonitor.isDiskSlow(),
        diskMonitor.findExecutionFault(),
        clockMonitor.findFault(epochs.getLatestEpoch()),
        engine.getView(),
        engine.getLeader(),
        lanes.stream().map(Lane::getLeader).toList(),
        lanes.stream().map(Lane::getOrderedByteCount).toList(),
        IntStream.range(0, lanes.size())
            .filter(lane -> lanes.get(lane).isSuspended())
            .boxed()
            .toList(),
        entry.listStalledLanes(),
        entry.getLogCondition(),
        runtime.isRecentlyDeposed(),
        entry.getLoadState(),
        runtime.getTopLayer().getCheckpoint(),
        diskMonitor.hasTimedSync() ? caughtUpAtMs : Long.MIN_VALUE,
        executedStates.getExecutedHeight(),
        sync.getBackfill().countMissingBlocks(),
        installedSnapshotCount,
        sync.getBackfill().listPossibleSources(),
        runtime.isVoter()
            ? null
            : new ReplicaStatus.Feed(
                identity.getLatestId(),
                sync.getFollower().getSource(),
                runtime.getTopLayer().getCommitLag()));
  }

  private long getTipLag() {
    return store.getSalvage().getTipLag();
  }

  private void restoreTip() {
    terms.getExchange().poll();
    sync.pollServers();
    if (terms.hasUncheckedTerm() || !terms.getOwnLogCheck().isTipChecked()) {
      // The detached blocks and the stored state may be of a discarded log.
      return;
    }
    CertifiedSnapshot stored = sync.restoreTip(runtime.getEpoch(), getTipLag());
    if (stored != null) {
      installSnapshot(stored);
      clock.requestPoll();
    } else if (getTipLag() == 0) {
      resumeFromStore();
      clock.requestPoll();
    }
  }

  /**
   * A halted replica only serves history: it has been removed, its epoch needs a later build, or a
   * plan has discarded some of its blocks.
   */
  private boolean isHalted() {
    return identity.isRemoved() || !isEpochSupported() || deferredExit.isPending();
  }

  private boolean isEpochSupported() {
    return getEpoch().getConfiguration().version() <= ProtocolVersion.LATEST;
  }

  private ReplicaLifecycle getLifecycle() {
    TopLayer topLayer = runtime.getTopLayer();
    if (isHalted()) {
      return ReplicaLifecycle.HALTED;
    }
    if (runtime.isVoter()) {
      return topLayer.getEngine().isActive() ? ReplicaLifecycle.VOTER : ReplicaLifecycle.SYNCING;
    }
    boolean isFollowing =
        (isNearTip() || sync.getFollower().wasRecentlyNearTip())
            && getEpoch().getNumber() == epochs.getLatestEpoch().getNumber()
            && getEpoch().getConfiguration().hasNode(outbox.getSelf());
    return isFollowing ? ReplicaLifecycle.LEARNER : ReplicaLifecycle.SYNCING;
  }

  private boolean isVotingIn(long epoch) {
    return epoch == getEpoch().getNumber()
        && getLifecycle() == ReplicaLifecycle.VOTER
        && !runtime.getTopLayer().isCatchingUp()
        && health.isHealthy();
  }

  private boolean isNearTip() {
    return sync.getFollower().isNearTip() && !runtime.getTopLayer().isCatchingUp();
  }

  private void pollPromotion() {
    boolean isLearner = getEpoch().getConfiguration().isLearner(outbox.getSelf());
    if ((isLearner || NodeIds.isStandby(outbox.getSelf())) && isReadyForPromotion()) {
      diskTrust.onReadyForPromotion();
      if (isLearner) {
        promotionRequester.poll(getEpoch(), runtime.getTopLayer().getCheckpoint());
      }
    }
  }

  private boolean isReadyForPromotion() {
    return isNearTip()
        && getLifecycle() == ReplicaLifecycle.LEARNER
        && health.isReadyToVote(runtime.getTopLayer().getCheckpoint());
  }

  /**
   * Catches up with epochs that the shell has learned of, as it does before a new member starts.
   */
  private void followKnownBoundary() {
    long number = getEpoch().getNumber();
    if (epochs.getLatestEpoch().getNumber() > number) {
      runtime.getTopLayer().onBoundary(epochs.getBoundaries(number + 1).getLast());
      sync.getSnapshotFetcher().onLaterEpoch();
      checkForPromotedDisk();
    }
  }

  /**
   * Examines the known boundary of the current epoch. A promoted disk is a witness from then on.
   */
  private void checkForPromotedDisk() {
    if (!getEpoch().getConfiguration().isVoter(outbox.getSelf())) {
      diskTrust.onBoundaryWithoutVote(
          epochs.getEpoch(getEpoch().getNumber() + 1).getStartCheckpoint());
    }
  }

  private void onSyncMessage(int sender, SyncMessage message) {
    boolean isIgnored =
        terms.getFilter().isDiscarded(message)
            || (deferredExit.isPending() && !(message instanceof SyncMessage.Request));
    CertifiedSnapshot snapshot =
        isIgnored || planBase.acceptMessage(sender, message)
            ? null
            : sync.onMessage(sender, message, runtime);
    if (snapshot == null) {
      return;
    }
    if (terms.isGivenUp(snapshot, runtime)) {
      sync.getSnapshotFetcher().replaceSource();
    } else if (needsPlanBase(snapshot)) {
      planBase.startTransfer(sender, snapshot, getEpoch());
    } else {
      installSnapshot(snapshot);
    }
  }

  /** The epoch after a boundary starts from its genesis certificate. */
  private boolean needsPlanBase(CertifiedSnapshot snapshot) {
    return !isRestoringTip
        && runtime.isVoter()
        && terms.getLease().needsPlanBase()
        && !snapshot.block().getBlock().checkpoint().isBoundary();
  }

  private void pollPlanBase() {
    planBase.poll(getEpoch().getNumber(), store.getCommittedHeight());
    PlanBaseDownload.Result result = planBase.takeResult();
    if (result == null || terms.isGivenUp(result.snapshot(), runtime)) {
      return;
    }
    installSnapshot(result.snapshot());
    if (runtime.isVoter()) {
      for (SyncMessage.OrderedBatch batch : result.batches()) {
        Proposal proposal = batch.proposal();
        runtime
            .getDissemination()
            .restoreBatch(
                new StoredBatch(
                    proposal.getEngine().lane(),
                    proposal.getRef(),
                    store.appendBatch(proposal, batch.body())));
      }
      runtime.getTopLayer().onMessage(result.source(), result.blocks());
    }
  }

  /**
   * To the protocol this is a restart: the store keeps the marker and the safety state, new nonces
   * are drawn, and clients resend their bundles.
   */
  private void installSnapshot(CertifiedSnapshot snapshot) {
    terms.getFilter().checkBlock(CommittedBlock.createFromProposal(snapshot.block()));
    store.appendSnapshot(snapshot);
    installedSnapshotCount++;
    syncQueue.runAfterSync(() -> {});
    Configuration previous = getEpoch().getConfiguration();
    resumeFromStore();
    dispatchEarlyMessages(previous);
    sync.onSnapshotInstalled();
    listener.requestExecution();
  }

  private @Nullable CommittedBlock commitNextBlock() {
    return runtime.isVoter()
        ? runtime.commitNextBlock()
        : sync.getFollower().commitNextBlock(runtime.getTopLayer());
  }

  private void commitBlocks() {
    for (int count = 0; count < MAX_COMMITS_PER_PASS; count++) {
      runtime.getTopLayer().setPlanBaseRequired(terms.getLease().needsPlanBase());
      CommittedBlock block =
          !sync.isCommitPaused() && terms.getLease().mayCommitNextBlock(runtime.getTopLayer())
              ? commitNextBlock()
              : null;
      if (block == null) {
        return;
      }
      terms.onCommitted(block);
      boolean isCurrent = !runtime.getTopLayer().isCatchingUp();
      if (isCurrent) {
        caughtUpAtMs = clockMonitor.getMonotonicMs();
        clockMonitor.onCommitted(block.getCheckpoint().timestampMs());
      }
      sync.onCommitted(block, runtime.getTopLayer());
      executedStates.onCommitted(block.getCheckpoint());
      listener.onCommitted(block);
      entry.onCommitted(block, isCurrent);
      replyCollector.onCommitted(runtime.getEpoch(), block);
      replySigner.onCommitted(block, isCurrent);
      nonceRequester.onCommitted(block);
      freshnessResponder.onCommitted(block);
      if (block.getCheckpoint().isBoundary()) {
        startNextEpoch(Objects.requireNonNull(block.getOrderCertificate()));
      }
    }
    clock.requestPoll();
  }

  /**
   * The boundary has been appended, so it is durable before any signature of the new epoch is
   * released.
   */
  private void startNextEpoch(OrderCertificate boundary) {
    TopLayer previous = runtime.getTopLayer();
    Configuration ended = getEpoch().getConfiguration();
    terms.addStoredBoundaries(List.of(boundary));
    checkForPromotedDisk();
    Epoch epoch = epochs.getEpoch(getEpoch().getNumber() + 1);
    EpochStart start =
        new EpochStart(
            epoch, null, previous.getLogAccumulator(), List.of(), selectFirstStage(epoch));
    EpochRuntime nextRuntime = createRuntime(start);
    nextRuntime.inheritLoad(runtime);
    runtime = nextRuntime;
    entry.startEpoch(epoch, runtime.getLanes(), runtime.getLoadMeter());
    applyRecoveryPlan();
    dispatchEarlyMessages(ended);
  }

  /**
   * Drops those of replaced replicas, which have arrived under the certificates of {@code
   * previous}.
   */
  private void dispatchEarlyMessages(Configuration previous) {
    Configuration current = getEpoch().getConfiguration();
    earlyMessages.takeAll().stream()
        .filter(
            early ->
                !previous.hasNode(early.sender())
                    || previous.hasSameReplica(early.sender(), current))
        .forEach(this::dispatch);
  }

  /**
   * Returns the stage in which this process enters {@code next}, whose boundary it has just
   * committed.
   */
  private RecoveryStage selectFirstStage(Epoch next) {
    if (diskTrust.inspectBoundary(next.getStartCheckpoint())) {
      return RecoveryStage.WAITING;
    }
    if (promotionRequester.isOwnPromotion(next.getStartCheckpoint())) {
      return RecoveryStage.NONCE_COMMITTED;
    }
    if (isNamedVoter(next)) {
      return inheritStage(RecoveryStage.NONCE_COMMITTED, next);
    }
    return runtime.isVoter()
        ? inheritStage(runtime.getTopLayer().getEngine().getRecoveryStage(), next)
        : RecoveryStage.WAITING;
  }

  /**
   * No other process of the site signs in an epoch whose boundary names this one, until a later
   * nonce commits.
   */
  private boolean isNamedVoter(Epoch epoch) {
    Configuration configuration = epoch.getConfiguration();
    return diskTrust.isNamedBy(epoch.getStartCheckpoint())
        && configuration.isVoter(identity.keys().getNodeId(configuration));
  }

  /** Without its keys of {@code next}, a replica would store and send invalid signatures. */
  private RecoveryStage inheritStage(RecoveryStage stage, Epoch next) {
    Member own = next.getConfiguration().findSite(tierServices.keys().getSiteId());
    return stage.isRecovered() && own != null && !tierServices.keys().hasKeys(own)
        ? RecoveryStage.WAITING
        : stage;
  }

  private void dispatch(Envelope envelope) {
    Epoch latest = epochs.getLatestEpoch();
    if (identity.isFollower(envelope.sender())
        && !terms.getPlanSources().acceptMessage(envelope)
        && !InboundFilter.isAllowedFromFollower(envelope, latest.getNumber())
        && !sync.isAnswerOfSource(envelope)) {
      return;
    }
    if ((isRestoringTip || deferredExit.isPending())
        && !(envelope.message() instanceof PeerMessage.Sync
            || envelope.message() instanceof PeerMessage.DiskCheck)) {
      // Voters pull from a standby only under a plan, which may resume from its last block.
      boolean isPlanPull =
          !identity.isVoter()
              && (envelope.message() instanceof OrderingMessage.BlockRequest
                  || envelope.message() instanceof DisseminationMessage.BatchRequest);
      if ((isRestoringTip || isPlanPull)
          && envelope.message() instanceof PeerMessage.Scoped message) {
        sync.getServer().serveIntactPrefix(envelope.sender(), message);
      }
      return;
    }
    int sender = envelope.sender();
    switch (envelope.message()) {
      case ReplyMessage.ReplyRequest request -> replySigner.onRequest(sender, request);
      case PeerMessage.DiskCheck check -> onDiskCheck(sender, check);
      case PeerMessage.Sync(SyncMessage message) -> onSyncMessage(sender, message);
      case ReplyMessage.ReplyDelivery reply -> replyCollector.onReply(sender, reply);
      case PeerMessage.ClockQuery query -> clockMonitor.onQuery(sender, query);
      case PeerMessage.ClockReply reply -> clockMonitor.onReply(sender, reply);
      case PeerMessage.ReadinessReply reply -> governance.onReply(sender, reply);
      case PeerMessage.ReadinessQuery query -> {
        if (isVotingIn(query.epoch())
            && (query.jarSha256() == null || listener.hasApplicationJar(query.jarSha256()))) {
          governance.answerQuery(sender, query, getEpoch(), tierServices);
        }
      }
      case PeerMessage.Scoped message -> {
        long epochsAhead = message.engine().epoch() - runtime.getEpoch().getNumber();
        if (epochsAhead > 0) {
          onFutureMessage(envelope, epochsAhead);
        } else if (epochsAhead < 0) {
          sync.onPastMessage(sender, message);
        } else if (isEpochSupported()
            && !terms.getFilter().isDiscarded(message)
            && MessageReader.isValidIn(getEpoch(), message, envelope.bundles())) {
          onCurrentMessage(sender, message, envelope.bundles());
        }
      }
    }
  }

  private void onDiskCheck(int sender, PeerMessage.DiskCheck check) {
    switch (check) {
      case PeerMessage.StartNotice notice -> startRegistry.onNotice(sender, notice);
      case PeerMessage.StartQuery query -> startRegistry.onQuery(sender, query);
      case PeerMessage.StartAnswer answer -> startRegistry.onAnswer(sender, answer);
      case PeerMessage.TermNotice notice -> {
        terms.getExchange().onNotice(sender, notice);
        terms.getLease().onNotice(sender, notice);
      }
      case PeerMessage.FreshnessQuery query -> freshnessResponder.onQuery(sender, query, runtime);
      case PeerMessage.FreshnessAnswer answer -> terms.getLease().onFreshnessAnswer(sender, answer);
      case PeerMessage.PlanNotice notice -> terms.getLease().onPlanNotice(sender, notice);
      case PeerMessage.ReleaseNotice notice -> deferredExit.onNotice(sender, notice);
      case PeerMessage.ReleaseQuery query -> {
        if (!isRestoringTip
            && !isHalted()
            && getEpoch().getTerm().number() >= query.term()
            // A later plan that has given up the term may have kept the sender's blocks.
            && epochs.hasTerm(query.term())
            && !sync.getBackfill().listPossibleSources().contains(sender)) {
          outbox.send(sender, new PeerMessage.ReleaseNotice(query.term()));
        }
      }
      case PeerMessage.TermQuery query -> terms.getExchange().sendBoundaries(sender, query.epoch());
    }
  }

  private void onCurrentMessage(
      int sender, PeerMessage.Scoped message, List<VerifiedBundle> bundles) {
    if (message instanceof MempoolMessage.CreditGrant grant) {
      entry.onGrant(sender, grant);
    } else if (!sync.serveRequest(sender, message, runtime) && runtime.isVoter()) {
      runtime.onMessage(sender, message, bundles);
    }
  }

  private void onFutureMessage(Envelope envelope, long epochsAhead) {
    terms.getLease().onLaterEpoch();
    if (epochsAhead == 1) {
      earlyMessages.add(envelope);
    }
    sync.onFutureMessage(envelope.sender(), runtime);
  }
}
