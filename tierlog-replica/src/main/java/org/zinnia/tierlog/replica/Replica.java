package org.zinnia.tierlog.replica;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.Engine;
import org.zinnia.tierlog.consensus.EngineState;
import org.zinnia.tierlog.consensus.RecoveryStage;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.MessageReader;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.Keyring;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.core.port.RecoveredState;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.core.port.ReplicaStore;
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
import org.zinnia.tierlog.ordering.TierServices;
import org.zinnia.tierlog.ordering.block.ExecutedStates;
import org.zinnia.tierlog.ordering.block.TopLayer;
import org.zinnia.tierlog.ordering.reply.ReplyCollector;
import org.zinnia.tierlog.ordering.reply.ReplySigner;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.governance.RecoveryCertificate;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.governance.RecoveryReport;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.replica.sync.Backfill;
import org.zinnia.tierlog.replica.sync.HistoryServer;
import org.zinnia.tierlog.replica.sync.SnapshotFetcher;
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
  private final HistoryServer history;
  private final SnapshotFetcher snapshotFetcher;
  private final Backfill backfill;
  private final ReplySigner replySigner;
  private final ReplyCollector replyCollector;
  private final NonceRequester nonceRequester;
  private final DiscardedLogFilter discardedLogFilter;
  private final OwnLogCheck ownLogCheck;
  private final TermExchange termExchange;
  private final TermLease termLease;
  private final StartRegistry startRegistry;
  private final EarlyMessages earlyMessages = new EarlyMessages();
  private final InboundFilter inboundFilter;
  private final GovernanceAdmission governance;
  private final PromotionRequester promotionRequester;
  private final Deadline nextEpochProbe;
  private StreamCounters counters;
  private EpochRuntime runtime;
  private EntryReplica entry;
  private long caughtUpAtMs = Long.MIN_VALUE;
  private long installedSnapshotCount;
  private @Nullable RecoveryPlan recoveryPlan;

  /** The latest term that the log has been compared with. */
  private long checkedTerm;

  /** The block that {@link #runtime} extends, unless that is the genesis. */
  private @Nullable CommittedBlock lastBlock;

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
    this.syncQueue = new SyncQueue(store, listener);
    this.inboundFilter = new InboundFilter(keys.member());
    Network observedNetwork =
        (peers, message) -> {
          if (!isWithheld(message)) {
            inboundFilter.onSending(peers, message);
            network.multicast(peers, message);
          }
        };
    this.outbox = new Outbox(keys.member(), observedNetwork, clock);
    this.diskTrust =
        new DiskTrust(
            keys, epochs, store, syncQueue, listener, random, store.getRecoveredState().marker());

    this.diskMonitor = new DiskMonitor(clock, syncQueue);
    this.clockMonitor = new ClockMonitor(keys.member(), clock, outbox);
    MisbehaviorRecord misbehavior = new MisbehaviorRecord(clock, listener);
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
            misbehavior);
    this.states = states;
    this.history =
        new HistoryServer(
            outbox.getSelf(),
            clock,
            epochs,
            store,
            listener,
            network,
            epochs.getLatestEpoch().getParameters(),
            states,
            syncOptions);
    this.snapshotFetcher =
        new SnapshotFetcher(clock, outbox, random, epochs, store, misbehavior, states, syncOptions);
    this.backfill =
        new Backfill(clock, outbox, random, epochs, store, listener, misbehavior, syncOptions);
    this.replySigner = new ReplySigner(clock, outbox, keys, epochs, syncQueue);
    this.replyCollector = new ReplyCollector(clock, outbox, listener);
    this.nonceRequester = new NonceRequester(clock, outbox);

    epochs.addVerifiedBoundaries(store.getBoundaries());
    this.discardedLogFilter = new DiscardedLogFilter(epochs, store);
    this.ownLogCheck = new OwnLogCheck(clock, epochs, store, listener, discardedLogFilter);
    this.termExchange = new TermExchange(clock, outbox, epochs, misbehavior, discardedLogFilter);
    this.termLease = new TermLease(keys.member(), epochs, clock, outbox);
    this.governance = new GovernanceAdmission(clock, outbox);
    this.promotionRequester = new PromotionRequester(clock, keys, outbox, diskTrust::drawNonce);
    this.startRegistry =
        new StartRegistry(keys, epochs, store, syncQueue, outbox, clock, diskTrust);
    this.nextEpochProbe = new Deadline(clock);

    resumeFromStore();
  }

  /** To its lane, a withheld request is a lost one. */
  private boolean isWithheld(PeerMessage message) {
    return message instanceof PeerMessage.BatchRequest
        && snapshotFetcher.needsWholeLink()
        && runtime.getTopLayer().isCatchingUp();
  }

  /** Starts a recovery at the store's committed height. */
  private void resumeFromStore() {

    isRestoringTip = getTipLag() > 0;

    // Engines that are created at an old block would store a safety state below the real one.
    RecoveredState recovered = isRestoringTip ? RecoveredState.EMPTY : store.getRecoveredState();
    addStoredBoundaries(store.getBoundaries());
    Epoch epoch = epochs.getEpochAfter(isRestoringTip ? 0 : store.getCommittedHeight());
    EpochStart start = EpochStart.createAtTip(epoch, recovered.tip(), recovered.engineStates());
    lastBlock = recovered.tip().lastBlock();
    counters = new StreamCounters(recovered.tip().nextSequences());
    runtime = new EpochRuntime(tierServices, store, listener, start, counters, executedStates);
    runtime.restore(recovered);
    termLease.onRestored(runtime.getTopLayer());
    startRegistry.checkSkippedBlocks(random);
    executedStates.onCommitted(runtime.getTopLayer().getCheckpoint());
    entry =
        new EntryReplica(
            clock, outbox, random, epoch, runtime.getLanes(), runtime.getFlowControl(), counters);
    applyRecoveryPlan();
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
    if (!epochs.getLatestEpoch().getConfiguration().isActive(sender)) {
      return;
    }
    followLatestTerm();
    termExchange.announceTerm(sender, message.getMessage());
    Proposal batch =
        message.getMessage() instanceof PeerMessage.BatchDelivery delivery
            ? delivery.proposal()
            : null;
    // A lane ignores the body of a duplicate, but its arrival shows that the sender is alive.
    if (message.isVerified() || (batch != null && hasBatch(batch))) {
      dispatch(new Envelope(sender, message.getMessage(), message.getBundles()));
    }
    updateInboundFilter(sender, message);
  }

  private void updateInboundFilter(int sender, InboundMessage message) {
    if (message.getMessage() instanceof PeerMessage.BatchDelivery delivery) {
      inboundFilter.setBatchHeld(delivery.proposal().getRef(), hasBatch(delivery.proposal()));
      boolean isExpected =
          isCurrentLane(delivery.engine())
              && runtime.getDissemination().isExpected(sender, delivery);
      inboundFilter.onDelivery(sender, delivery, message, isExpected, clock.getNowMs());
    } else if (message.getMessage() instanceof PeerMessage.InvalidBatchDelivery) {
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

  /** Sets the highest protocol version that the shell has a build for, running or staged. */
  public void setMaxProtocolVersion(int version) {
    governance.setMaxProtocolVersion(version);
  }

  /**
   * Reports that the transport has lost {@code member}, which may have crashed. It is only a hint.
   */
  public void onConnectionLost(int member) {
    runtime.onConnectionLost(member);
  }

  /** Returns the cost that {@code member} may submit now. If positive, any bundle fits. */
  public long getAllowance(int member) {
    return entry.getAllowance(member);
  }

  /** Makes this replica the entry replica of a client's bundle. */
  public Admission submit(VerifiedBundle bundle) {
    if (isHalted() || !bundle.isAuthorized(getEpoch())) {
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

  public RecoveryReport createRecoveryReport() {
    RecoveryReport report = runtime.getTopLayer().createRecoveryReport();
    if (!isRestoringTip) {
      return report;
    }
    // The engine is that of the genesis. Without its stored lock, the disk vouches for nothing.
    // Above a detached boundary, either tier's lock shows that the disk has a later epoch.
    long epoch = store.getBoundaries().size();
    Optional<EngineState> stored =
        store.getSalvage().listEngineStates().stream()
            .filter(state -> state.getEngine().isTopLayer() || state.getEngine().epoch() > epoch)
            .max(Comparator.comparing(state -> state.getEngine().isTopLayer()));
    return new RecoveryReport(
        report.nonce(),
        report.isDiskTrusted()
            && stored.filter(state -> state.getEngine().epoch() == epoch).isPresent(),
        stored.map(EngineState::lock).orElse(report.highest()),
        null,
        store.getCommittedHeight() + getTipLag());
  }

  /** Delivers a plan that has passed {@link RecoveryCertificate#verify}. */
  public void onRecoveryPlan(RecoveryCertificate certificate) {
    if (recoveryPlan == null || recoveryPlan.term() <= certificate.statement().term()) {
      recoveryPlan = certificate.statement();
      applyRecoveryPlan();
    }
  }

  /** Drops what was received of a discarded log before its plan was known. */
  private void followLatestTerm() {
    long term = epochs.getLatestTerm();
    if (term != checkedTerm) {
      ownLogCheck.startCheck();
      // Votes depend on this block, so its check must not wait for an archive.
      discardedLogFilter.checkBlock(lastBlock);
      checkedTerm = term;
      runtime.getTopLayer().removeCommits(epochs::isDiscarded);
      snapshotFetcher.cancelTransfer(getEpoch());
    }
  }

  /**
   * Gives the last plan to the engine, which a snapshot, a restored tip or a boundary of the
   * previous term may have replaced.
   */
  private void applyRecoveryPlan() {
    RecoveryPlan plan = recoveryPlan;
    if (plan == null
        || isRestoringTip
        || plan.engine().epoch() > getEpoch().getNumber()
        || plan.term() <= getEpoch().getTerm().number()) {
      return;
    }
    runtime.getTopLayer().onRecoveryPlan(plan);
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

  /** Delivers a state that execution has reached. */
  public void onExecuted(StateSummary summary) {
    executedStates.add(summary);
  }

  /** Does all pending work, and returns the monotonic time by which it must be called again. */
  public long poll() {

    int passCount = 0;
    do {
      clock.beginPoll();
      followLatestTerm();
      ownLogCheck.poll();
      if (isHalted()) {
        // Peers that have not reached the boundary may still need it from here.
        history.poll();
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
      followKnownBoundary();
      governance.poll();
      termLease.poll(runtime.getTopLayer());
      commitBlocks();
      if (isHalted()) {
        clock.requestPoll();
        continue;
      }
      pollMonitors();
      startRegistry.poll();
      termExchange.poll();
      runtime.poll();
      entry.poll();
      if (entry.hasPendingBundles()) {
        replyCollector.extendInterest();
      }
      replyCollector.poll();
      nonceRequester.poll(runtime.getEpoch(), runtime.getTopLayer());
      if (isReadyForPromotion()) {
        promotionRequester.poll(getEpoch(), runtime.getTopLayer().getCheckpoint());
      }
      pollSync();
    } while (clock.isPollDue() && ++passCount < MAX_PASSES_PER_POLL);
    syncQueue.flush();
    return clock.getNextPollMs();
  }

  private void pollMonitors() {
    executedStates.setFirstSkippedHeight(states.getFirstSkippedHeight());
    Checkpoint checkpoint = runtime.getTopLayer().getCheckpoint();
    // The genesis has no timestamp to compare the clock with.
    if (checkpoint.height() > 0) {
      clockMonitor.poll(epochs.getLatestEpoch(), checkpoint.timestampMs());
    }
    diskMonitor.poll(
        getEpoch().getTiming().blockTimeoutMs(),
        executedStates.getExecutedHeight(),
        checkpoint.executedHeight());
  }

  /** Returns the monitor whose reference the shell keeps across automatic restarts. */
  public ClockMonitor getClockMonitor() {
    return clockMonitor;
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
        runtime.getFlowControl().getLoadState(),
        runtime.getTopLayer().getCheckpoint(),
        diskMonitor.hasTimedSync() ? caughtUpAtMs : Long.MIN_VALUE,
        executedStates.getExecutedHeight(),
        backfill.countMissingBlocks(),
        installedSnapshotCount,
        backfill.listPossibleSources());
  }

  private long getTipLag() {
    return store.getSalvage().getTipLag();
  }

  private void restoreTip() {
    termExchange.poll();
    history.poll();
    if (!ownLogCheck.isTipChecked()) {
      // The detached blocks and the stored state may be of a discarded log.
      return;
    }
    snapshotFetcher.poll(runtime.getEpoch(), getTipLag());
    backfill.poll();

    CertifiedSnapshot stored = snapshotFetcher.findStoredSnapshot();
    if (stored != null) {
      installSnapshot(stored);
      clock.requestPoll();
    } else if (getTipLag() == 0) {
      resumeFromStore();
      clock.requestPoll();
    }
  }

  /**
   * A halted replica only serves history: it has been removed, or its epoch needs a later build.
   */
  private boolean isHalted() {
    return epochs.getLatestEpoch().getConfiguration().isRemoved(outbox.getSelf())
        || !isEpochSupported();
  }

  private boolean isEpochSupported() {
    return getEpoch().getConfiguration().version() <= ProtocolVersion.LATEST;
  }

  private ReplicaLifecycle getLifecycle() {
    TopLayer topLayer = runtime.getTopLayer();
    if (isHalted()) {
      return ReplicaLifecycle.HALTED;
    }
    if (topLayer.isVoter()) {
      return topLayer.getEngine().isActive() ? ReplicaLifecycle.VOTER : ReplicaLifecycle.SYNCING;
    }
    boolean isFollowing =
        topLayer.isNearTip()
            && getEpoch().getNumber() == epochs.getLatestEpoch().getNumber()
            && getEpoch().getConfiguration().isLearner(outbox.getSelf());
    return isFollowing ? ReplicaLifecycle.LEARNER : ReplicaLifecycle.SYNCING;
  }

  /**
   * Returns whether a quorum that needed this replica would not wait for its disk, execution or
   * clock.
   */
  private boolean isHostHealthy() {
    return !diskMonitor.isDiskHung()
        && !diskMonitor.isDiskSlow()
        && diskMonitor.findExecutionFault() == null
        && clockMonitor.findFault(epochs.getLatestEpoch()) == null;
  }

  private boolean isVotingIn(long epoch) {
    return epoch == getEpoch().getNumber()
        && getLifecycle() == ReplicaLifecycle.VOTER
        && !runtime.getTopLayer().isCatchingUp()
        && isHostHealthy();
  }

  private boolean isReadyForPromotion() {
    return getLifecycle() == ReplicaLifecycle.LEARNER
        && executedStates.getExecutedHeight()
            >= runtime.getTopLayer().getCheckpoint().executedHeight()
        && diskMonitor.hasTimedSync()
        && isHostHealthy();
  }

  /**
   * Catches up with epochs that the shell has learned of, as it does before a new member starts.
   */
  private void followKnownBoundary() {
    long number = getEpoch().getNumber();
    if (epochs.getLatestEpoch().getNumber() > number) {
      runtime.getTopLayer().onBoundary(epochs.getBoundaries(number + 1).getLast());
      snapshotFetcher.onLaterEpoch();
    }
  }

  private void pollSync() {
    TopLayer topLayer = runtime.getTopLayer();
    history.setBusy(runtime.isLeading() || runtime.getFlowControl().isOverloaded());
    history.poll();
    if (!topLayer.isVoter() && topLayer.isCatchingUp()) {
      // No leader tells a learner how far the log is ahead.
      snapshotFetcher.onLaterEpoch();
    }
    if (termLease.isValid()) {
      snapshotFetcher.poll(runtime.getEpoch(), topLayer.getCommitLag());
    }
    if (topLayer.isCatchingUp() || runtime.getFlowControl().isClusterOverloaded()) {
      backfill.onCongestion(history.getLogBytesPerSecond());
    }
    if (!topLayer.isCatchingUp()) {
      backfill.poll();
    }
  }

  private void onSyncMessage(int sender, SyncMessage message) {
    if (discardedLogFilter.isDiscarded(message)) {
      return;
    }
    switch (message) {
      case SyncMessage.Request request -> history.serveRequest(sender, request);
      case SyncMessage.SnapshotOffer offer -> snapshotFetcher.onOffer(sender, offer);
      case SyncMessage.StateRange range -> {
        CertifiedSnapshot snapshot = snapshotFetcher.onRange(sender, range);
        if (snapshot != null && !isGivenUp(snapshot)) {
          installSnapshot(snapshot);
        }
      }
      case SyncMessage.Blocks _,
          SyncMessage.HashedBatch _,
          SyncMessage.BatchesEnd _,
          SyncMessage.Runs _,
          SyncMessage.Orphans _,
          SyncMessage.Codes _,
          SyncMessage.Leaves _ ->
          backfill.onAnswer(sender, message);
      case SyncMessage.OrderedBatch _ ->
          throw new IllegalArgumentException("the message reader has not hashed a batch");
    }
  }

  /** Returns whether the recovery plan that tier 2 follows gives up the snapshot's block. */
  private boolean isGivenUp(CertifiedSnapshot snapshot) {
    return recoveryPlan != null
        && snapshot.block().getHeight() <= recoveryPlan.consent().maxDiscardedHeight()
        && Stream.concat(
                snapshot.boundaries().stream().map(OrderCertificate::certificate),
                Stream.of(snapshot.block().getJustify()))
            .anyMatch(runtime.getTopLayer().getEngine()::isGivenUp);
  }

  /**
   * To the protocol this is a restart: the store keeps the marker and the safety state, new nonces
   * are drawn, and clients resend their bundles.
   */
  private void installSnapshot(CertifiedSnapshot snapshot) {
    discardedLogFilter.checkBlock(CommittedBlock.createFromProposal(snapshot.block()));
    store.appendSnapshot(snapshot);
    installedSnapshotCount++;
    syncQueue.runAfterSync(() -> {});
    resumeFromStore();
    earlyMessages.takeAll().forEach(this::dispatch);
    backfill.onSnapshotInstalled();
    listener.requestExecution();
  }

  private void commitBlocks() {
    for (int count = 0; count < MAX_COMMITS_PER_PASS; count++) {
      CommittedBlock block =
          termLease.mayCommitNextBlock(runtime.getTopLayer()) ? runtime.commitNextBlock() : null;
      if (block == null) {
        return;
      }
      lastBlock = block;
      termLease.onCommitted();
      boolean isCurrent = !runtime.getTopLayer().isCatchingUp();
      if (isCurrent) {
        caughtUpAtMs = clockMonitor.getMonotonicMs();
        clockMonitor.onCommitted(block.getCheckpoint().timestampMs());
      }
      history.onCommitted(block);
      executedStates.onCommitted(block.getCheckpoint());
      listener.onCommitted(block);
      entry.onCommitted(block, isCurrent);
      replyCollector.onCommitted(runtime.getEpoch(), block);
      replySigner.onCommitted(block, isCurrent);
      nonceRequester.onCommitted(block);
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
    addStoredBoundaries(List.of(boundary));
    Epoch epoch = epochs.getEpoch(getEpoch().getNumber() + 1);
    EpochStart start =
        new EpochStart(
            epoch,
            null,
            previous.getLogAccumulator(),
            List.of(),
            promotionRequester.isOwnPromotion(boundary.checkpoint())
                ? RecoveryStage.NONCE_COMMITTED
                : previous.getEngine().getRecoveryStage());
    EpochRuntime nextRuntime =
        new EpochRuntime(tierServices, store, listener, start, counters, executedStates);
    nextRuntime.inheritLoad(runtime);
    runtime = nextRuntime;
    entry.startEpoch(epoch, runtime.getLanes(), runtime.getFlowControl());
    applyRecoveryPlan();
    earlyMessages.takeAll().forEach(this::dispatch);
  }

  /** Throws {@link DiscardedEpochException} if the shell has fetched another log's boundary. */
  private void addStoredBoundaries(List<OrderCertificate> stored) {
    epochs.addVerifiedBoundaries(stored);
    for (OrderCertificate boundary : stored) {
      Checkpoint checkpoint = boundary.checkpoint();
      if (!epochs.getBoundaries(checkpoint.epoch() + 1).getLast().checkpoint().equals(checkpoint)) {
        throw new DiscardedEpochException(checkpoint.epoch());
      }
    }
  }

  private void dispatch(Envelope envelope) {
    Epoch latest = epochs.getLatestEpoch();
    if (latest.getConfiguration().isLearner(envelope.sender())
        && !InboundFilter.isAllowedFromLearner(envelope.message(), latest.getNumber())) {
      return;
    }
    if (isRestoringTip
        && !(envelope.message() instanceof PeerMessage.Sync
            || envelope.message() instanceof PeerMessage.DiskCheck)) {
      if (envelope.message() instanceof PeerMessage.Scoped message) {
        history.serveIntactPrefix(envelope.sender(), message);
      }
      return;
    }
    int sender = envelope.sender();
    switch (envelope.message()) {
      case PeerMessage.ReplyRequest request -> replySigner.onRequest(sender, request);
      case PeerMessage.DiskCheck check -> onDiskCheck(sender, check);
      case PeerMessage.Sync(SyncMessage message) -> onSyncMessage(sender, message);
      case PeerMessage.ReplyDelivery reply -> replyCollector.onReply(sender, reply);
      case PeerMessage.ClockQuery query -> clockMonitor.onQuery(sender, query);
      case PeerMessage.ClockReply reply -> clockMonitor.onReply(sender, reply);
      case PeerMessage.ReadinessReply reply -> governance.onReply(sender, reply);
      case PeerMessage.ReadinessQuery query -> {
        if (isVotingIn(query.epoch())) {
          governance.answerQuery(sender, query);
        }
      }
      case PeerMessage.Scoped message -> {
        long epochsAhead = message.engine().epoch() - runtime.getEpoch().getNumber();
        if (epochsAhead > 0) {
          onFutureMessage(envelope, epochsAhead);
        } else if (epochsAhead < 0) {
          onPastMessage(sender, message);
        } else if (isEpochSupported()
            && !discardedLogFilter.isDiscarded(message)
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
        termExchange.onNotice(sender, notice);
        termLease.onNotice(sender, notice);
      }
      case PeerMessage.TermQuery query -> termExchange.sendBoundaries(sender, query.epoch());
    }
  }

  private void onCurrentMessage(
      int sender, PeerMessage.Scoped message, List<VerifiedBundle> bundles) {
    switch (message) {
      case PeerMessage.BundleRefusal refusal -> entry.onRefusal(sender, refusal);
      case PeerMessage.BatchRequest request when runtime.getDissemination().isRefused(request) ->
          outbox.send(sender, new PeerMessage.BatchResponseEnd(request.engine()));
      case PeerMessage.BatchRequest request ->
          history.serveBatches(sender, request, runtime.getDissemination().selectAnswer(request));
      case PeerMessage.BlockRequest request
          when request.blockHeight() < store.getCommittedHeight() ->
          history.serveCommittedBlocks(sender, request);
      case PeerMessage.BlockRequest request ->
          history.serveHeldBlocks(
              sender,
              request.engine(),
              runtime.getTopLayer().getUncommittedBlocks(request.blockHeight(), request.target()));
      default -> runtime.onMessage(sender, message, bundles);
    }
  }

  /** Serves history, and shows the boundary to a peer that is evidently stuck before it. */
  private void onPastMessage(int sender, PeerMessage.Scoped message) {
    switch (message) {
      case PeerMessage.BatchRequest request
          when MessageReader.isValidIn(
              epochs.getEpoch(request.engine().epoch()), request, List.of()) ->
          history.serveBatches(sender, request, List.of());
      case PeerMessage.BlockRequest request -> history.serveCommittedBlocks(sender, request);
      case PeerMessage.Agreement(EngineMessage.TimeoutVote _),
          PeerMessage.Agreement(EngineMessage.RoundStart _),
          PeerMessage.Agreement(EngineMessage.NewView _),
          PeerMessage.Agreement(EngineMessage.RollCall _),
          PeerMessage.Agreement(EngineMessage.RecoveryQuery _)
          when sender != outbox.getSelf() ->
          history.serveBoundary(sender, message.engine().epoch());
      default -> {}
    }
  }

  /**
   * The message proves nothing, but its sender can be asked for the certified blocks that lead to
   * its epoch.
   */
  private void onFutureMessage(Envelope envelope, long epochsAhead) {
    snapshotFetcher.onLaterEpoch();
    termLease.onLaterEpoch();
    if (epochsAhead == 1) {
      earlyMessages.add(envelope);
    }
    TopLayer topLayer = runtime.getTopLayer();
    if (!topLayer.isCatchingUp()
        && nextEpochProbe.restartIfExpired(runtime.getEpoch().getParameters().roundTripMs())) {
      outbox.send(envelope.sender(), topLayer.createBlockRequest());
    }
  }
}
