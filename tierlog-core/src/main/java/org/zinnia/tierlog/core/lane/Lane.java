package org.zinnia.tierlog.core.lane;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.context.EpochStart;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.context.StreamCounters;
import org.zinnia.tierlog.core.message.LaneStatus;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.PeerMessage.BatchDelivery;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.sync.Puller;
import org.zinnia.tierlog.protocol.agreement.Proposal;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.LaneEvidence;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * One lane as any replica follows it: it takes batches from the lane's leader, from a supplier or
 * by pulling, stores them, and passes them on.
 */
public final class Lane {
  /** A cluster of two-core machines that is saturated holds several times as much. */
  private static final long LARGE_BACKLOG_WEIGHT = 8 << 20;

  private final ReplicaContext context;
  private final Epoch epoch;
  private final ValidatorSet committee;
  private final List<Lane> allLanes;
  private final LaneChain chain;
  private final LaneCertificates certificates = new LaneCertificates();
  private final OrphanBuffer orphans;
  private final EvidenceFinder evidenceFinder;
  private final LaneWindow window;
  private final RosterHistory rosters;
  private final Relay relay;
  private final Subscriber subscriber;
  private final Puller puller;
  private final PullDelay pullDelay;

  /** Pending while the leader's last overload notice applies. */
  private final Deadline noticeExpiry;

  private boolean isNoticeLate;

  private final BooleanSupplier isCatchingUp;
  private final @Nullable LaneValidator validator;

  /** The highest held batch that some certificate, possibly unverified, commits. */
  private @Nullable QuorumCertificate committed;

  /** A certificate, possibly unverified, for a batch that is not held. */
  private @Nullable QuorumCertificate awaited;

  private boolean areCertificatesChanged;

  /** What tier 2 needs in this poll. */
  private @Nullable ProposalRef required;

  /** The height of the last batch that arrived without a pull. */
  private long pushedHeight;

  private long lastContentMs;
  private @Nullable ProposalRef lastPulled;

  /** Since the last request. */
  private boolean hasPulledNewBatch;

  private boolean isSuspended;
  private int lastSeenLeader;
  private long orderedByteCount;

  /**
   * Since when bundles have been held without the ordered tip moving; {@link Long#MAX_VALUE} if
   * none are.
   */
  private long waitingSinceMs = Long.MAX_VALUE;

  public Lane(
      ReplicaContext context,
      EpochStart start,
      int index,
      List<Lane> allLanes,
      LaneWindow window,
      StreamCounters counters,
      IntSupplier topLayerLeader,
      RelayExemption exemption,
      BooleanSupplier isCatchingUp) {
    this.context = context;
    this.epoch = start.epoch();
    this.committee = epoch.getCommittees().get(index);
    this.allLanes = allLanes;
    this.chain =
        new LaneChain(start.getOrderedTip(index).batch(), epoch.getParameters().laneWindowBytes());
    this.isSuspended = start.getOrderedTip(index).isSuspended();
    this.evidenceFinder = new EvidenceFinder(chain, certificates, this::verifyCertificate);
    this.window = window;
    this.orphans = new OrphanBuffer(epoch.getParameters().laneWindowBytes() / 2);
    this.rosters = new RosterHistory(context, epoch, committee);
    this.relay = new Relay(context, epoch, committee, rosters);
    this.subscriber =
        new Subscriber(context, epoch.getParameters(), committee.getEngine(), rosters);
    this.puller = new Puller(context, epoch, committee.getMembers(), 0);
    puller.setGroup(rosters.getLatest().plan().getRelays());
    this.isCatchingUp = isCatchingUp;
    this.noticeExpiry = context.createDeadline();
    this.pullDelay = new PullDelay(context, epoch.getParameters());
    this.lastSeenLeader = committee.getLeader(View.FIRST);
    this.validator =
        committee.contains(context.getSelf())
            ? new LaneValidator(
                context, start, committee, this, counters, topLayerLeader, exemption)
            : null;
  }

  public ValidatorSet getCommittee() {
    return committee;
  }

  public LaneChain getChain() {
    return chain;
  }

  public LaneCertificates getCertificates() {
    return certificates;
  }

  /**
   * Returns the lane's leader. Outside the committee that is an unverified guess from the latest
   * batch.
   */
  public int getLeader() {
    return validator == null ? lastSeenLeader : validator.getEngine().getLeader();
  }

  /** Returns whether this replica votes in the lane. */
  public boolean isValidatorActive() {
    return validator != null && validator.getEngine().isActive();
  }

  /**
   * Returns a certificate, possibly unverified, of the highest committed batch that is held and not
   * ordered.
   */
  public @Nullable QuorumCertificate getCommitted() {
    return committed;
  }

  /** Returns whether a committed block has suspended the lane, which then ignores everything. */
  public boolean isSuspended() {
    return isSuspended;
  }

  /**
   * Returns this replica's proof that the committee is corrupted, until a committed block has
   * recorded some.
   */
  public @Nullable LaneEvidence getUnrecordedEvidence() {
    return isSuspended ? null : evidenceFinder.getEvidence();
  }

  public LaneStatus getStatus() {
    return new LaneStatus(
        committed == null ? chain.getRoot() : committed.getCommitted(), chain.getNewest());
  }

  /** Returns the weight of the newest branch above the ordered tip. */
  public long getBacklogWeight() {
    return chain.getWeight(chain.getNewest());
  }

  /** Returns whether {@code lanes} together hold enough unordered bytes to slow every replica. */
  public static boolean hasLargeBacklog(List<Lane> lanes) {
    return lanes.stream().filter(lane -> !lane.isSuspended).mapToLong(Lane::getBacklogWeight).sum()
        >= LARGE_BACKLOG_WEIGHT;
  }

  /** Returns whether bundles may be waiting in a correct leader's queue. */
  public boolean isCongested() {
    return window.isCongested(context.getNowMs());
  }

  /**
   * Returns how long the lane's last ordered batch waited, or 0 if nothing has been ordered
   * recently.
   */
  public long getOrderingDelayMs() {
    return window.getDelayMs(context.getNowMs());
  }

  /** Returns whether the lane's leader has recently said that it is overloaded. */
  public boolean isOverloaded() {
    return !noticeExpiry.hasExpired();
  }

  /** Returns whether the leader has also said that its batches are late. */
  public boolean isLate() {
    return isNoticeLate && isOverloaded();
  }

  List<Lane> getAllLanes() {
    return allLanes;
  }

  RosterHistory getRosters() {
    return rosters;
  }

  Relay getRelay() {
    return relay;
  }

  LaneWindow getWindow() {
    return window;
  }

  public long getOrderedByteCount() {
    return orderedByteCount;
  }

  /** Returns for how long the lane has held bundles without its ordered tip moving. */
  public long getWaitingMs() {
    return Math.max(0, context.getNowMs() - waitingSinceMs);
  }

  /** Returns how long ago the last batch with bundles arrived. */
  public long getSilenceMs() {
    return context.getNowMs() - lastContentMs;
  }

  /** Puts back a batch that an earlier incarnation stored. */
  public void restoreBatch(StoredBatch stored) {
    BatchRecord batch = context.store().readBatch(stored.position());
    if (chain.holds(batch.proposal().getParent()) && !chain.holds(stored.ref())) {
      chain.add(
          -1,
          batch.proposal(),
          stored.position(),
          BatchBody.verify(batch.body(), epoch).getBundles());
      onHeld(context.getSelf(), batch.proposal());
    }
  }

  public void onMessage(int sender, PeerMessage.Scoped message, List<VerifiedBundle> bundles) {
    if (isSuspended) {
      return;
    }
    switch (message) {
      case BatchDelivery delivery -> onBatch(sender, delivery, bundles);
      case PeerMessage.InvalidBatchDelivery delivery -> {
        context.listener().onMisbehavior(sender, "unauthorised bundle in " + delivery.proposal());
        evidenceFinder.onInvalidBatch(delivery);
        offerCertificate(sender, true, delivery.proposal().getJustify());
        markCertificatesChanged();
      }
      case PeerMessage.BatchResponseEnd _ -> {
        puller.onAnswerEnd(sender);
        pullDelay.onAnswerEnd();
      }
      case PeerMessage.RelayRoster roster -> {
        rosters.addRoster(sender, roster);
        puller.setGroup(rosters.getLatest().plan().getRelays());
      }
      case PeerMessage.PauseRequest _ -> relay.onPauseRequest(sender);
      case PeerMessage.LoadReport report when validator != null ->
          validator.getProposalSender().onLoadReport(sender, report.cpuPercent());
      case PeerMessage.ExemptionRequest _ when validator != null ->
          validator.getProposalSender().onExemptionRequest(sender);
      case PeerMessage.Agreement(EngineMessage.Propose header) when validator != null ->
          validator.getEngine().acceptProposal(sender, header);
      case PeerMessage.Subscription subscription ->
          relay.onSubscription(sender, subscription.active());
      case PeerMessage.OverloadNotice notice -> {
        if (sender == getLeader()) {
          isNoticeLate = notice.isLate();
          noticeExpiry.restart(2L * epoch.getParameters().resendTimeoutMs());
        }
      }
      case PeerMessage.LaneCommit commit -> offerCertificate(sender, false, commit.certificate());
      case PeerMessage.Agreement agreement when validator != null -> {
        validator.getProposalSender().onEngineMessage(sender, agreement.message());
        validator.getEngine().onMessage(sender, agreement.message());
      }
      case PeerMessage.BundleForward forward when validator != null ->
          validator.onBundle(sender, forward.route(), bundles.getFirst());
      default ->
          context
              .listener()
              .onMisbehavior(sender, "unexpected message for " + committee.getEngine());
    }
  }

  public void onConnectionLost(int member) {
    if (validator != null) {
      validator.getEngine().onConnectionLost(member);
      validator.getProposalSender().onConnectionLost(member);
    }
  }

  /**
   * Asks for a batch that tier 2 needs. The first request in a poll takes precedence, and none
   * outlasts it.
   */
  public void require(ProposalRef batch) {
    if (required == null) {
      required = batch;
    }
  }

  /** Reports that the next committed block waits only for other lanes, if at all. */
  public void onNextTipHeld() {
    puller.onOrdered();
  }

  /** Verifies a certificate that this lane has offered, and remembers the result. */
  public boolean verifyCertificate(QuorumCertificate certificate) {
    if (certificates.isVerified(certificate)) {
      return true;
    }
    boolean isValid = committee.verifyCertificate(certificate);
    if (isValid) {
      certificates.addVerified(certificate);
    } else {
      certificates.reject(certificate);
      markCertificatesChanged();
    }
    return isValid;
  }

  /** Follows the lane's tip in a committed block. */
  public void onCommitted(LaneTip tip) {
    if (tip.certificate() != null) {
      advanceOrderedTip(tip.certificate());
    }
    window.onBlock(tip.batch().height(), context.getNowMs());
    if (tip.isSuspended()) {
      isSuspended = true;
      committed = null;
    }
  }

  private void advanceOrderedTip(QuorumCertificate certificate) {
    ProposalRef tip = certificate.getCommitted();
    // This is the last moment at which a branch that lost is still held.
    certificates.addVerified(certificate);
    evidenceFinder.search(findHighestHeldCommit());
    evidenceFinder.onOrdered(certificate);
    if (validator != null) {
      validator.onOrdered(certificate);
    }
    for (HeldBatch batch : chain.getPath(0, tip)) {
      orderedByteCount += batch.proposal().getBatch().byteCount();
    }
    puller.onOrdered();
    rosters.removeBelow(new Rank(certificate.getView(), tip.height()));
    chain.advanceRoot(tip);
    certificates.removeUpTo(tip.height());
    waitingSinceMs = chain.hasContentAbove(tip.height()) ? context.getNowMs() : Long.MAX_VALUE;
    committed = null;
    markCertificatesChanged();
    connectOrphans();
  }

  public void poll() {
    if (isSuspended) {
      return;
    }
    if (validator != null) {
      validator.poll();
    }
    relay.poll();
    subscriber.poll(isCatchingUp.getAsBoolean());
    if (areCertificatesChanged) {
      areCertificatesChanged = false;
      committed = findHighestHeldCommit();
      evidenceFinder.search(committed);
      if (awaited == null || chain.hasReached(awaited.getCommitted())) {
        awaited = certificates.findHighest(batch -> !chain.hasReached(batch));
      }
    }
    pullMissingBatch();
    required = null;
  }

  private void pullMissingBatch() {
    ProposalRef missing = findMissingBatch();
    if (missing == null) {
      lastPulled = null;
      puller.reset();
      pullDelay.reset();
    } else if (isCatchingUp.getAsBoolean()
        ? isCatchUpPullDue()
        : isPullDue(missing) || pullDelay.isRelayConflicting(missing)) {
      if (awaited != null
          && missing.equals(awaited.getCommitted())
          && !verifyCertificate(awaited)) {
        awaited = null;
      } else {
        if (validator != null && missing.equals(validator.getEngine().getMissingProposal())) {
          puller.preferPeer(getLeader());
        }
        puller.pull(getLeader(), () -> createRequest(orphans.findGap(missing)));
      }
    }
  }

  /** Under overload, a pull wins the race against queued bytes only by slowing everything else. */
  private boolean isPullDue(ProposalRef missing) {
    return pullDelay.hasExpired(missing, chain)
        && !((isOverloaded() || isMachineSaturated()) && pullDelay.isRelayArriving())
        && !((isLate() || isMachineSaturated()) && pullDelay.isAnswerPending());
  }

  /**
   * In a busy log, the answers of all lanes queue at this replica for longer than a round trip.
   * Asking further peers meanwhile would multiply that queue. See journal/overload.md.
   */
  private boolean isCatchUpPullDue() {
    return !pullDelay.isRelayDraining()
        && !(pullDelay.isAnswerPending() && hasLargeBacklog(allLanes));
  }

  private boolean isMachineSaturated() {
    return allLanes.stream()
        .anyMatch(
            lane -> lane.validator != null && lane.validator.getProposalSender().isSaturated());
  }

  private @Nullable QuorumCertificate findHighestHeldCommit() {
    return certificates.findHighest(batch -> chain.getProposal(batch) != null);
  }

  /**
   * Returns the most urgent batch to pull. What tier 2 needs goes first, since a hint may be
   * unobtainable.
   */
  private @Nullable ProposalRef findMissingBatch() {
    if (required != null || isCatchingUp.getAsBoolean()) {
      return required;
    }
    ProposalRef missing = validator == null ? null : validator.getEngine().getMissingProposal();
    if (missing == null && awaited != null) {
      missing = awaited.getCommitted();
    }
    return missing == null ? orphans.getNewest() : missing;
  }

  private PeerMessage createRequest(ProposalRef target) {
    pullDelay.onRequest();
    hasPulledNewBatch = false;
    ProposalRef held =
        lastPulled != null && chain.holds(lastPulled) ? lastPulled : chain.getNewest();
    return new PeerMessage.BatchRequest(
        committee.getEngine(), context.store().getCommittedHeight(), held, target);
  }

  private void onBatch(int sender, BatchDelivery delivery, List<VerifiedBundle> bundles) {
    Proposal proposal = delivery.proposal();
    boolean isExpected;
    if (delivery.pulled()) {
      isExpected = puller.wasAsked(sender);
      if (isExpected) {
        puller.onAnswerPart(delivery.body().getLength());
        pullDelay.onPulled(
            proposal.getHeight() <= pushedHeight && chain.hasReached(proposal.getRef()));
      }
    } else if (validator != null && sender == committee.getLeader(proposal.getView())) {
      isExpected =
          validator
              .getEngine()
              .acceptProposal(
                  sender, new EngineMessage.Propose(proposal, delivery.viewCertificate()));
    } else {
      isExpected = subscriber.isExpected(sender);
    }
    if (isExpected && !delivery.pulled()) {
      pullDelay.onOffered(proposal.getRef());
      subscriber.onPushed(sender, proposal, chain.getNewest(), isMachineSaturated());
      if (validator == null && isCatchingUp.getAsBoolean()) {
        subscriber.pauseSupplier(sender);
      }
    }
    if (isExpected) {
      addBatch(new Arrival(sender, proposal, delivery.body(), bundles, delivery.pulled()));
    }
  }

  void addBatch(Arrival arrival) {
    Proposal proposal = arrival.proposal();
    boolean wasHeld = chain.holds(proposal.getRef());
    if (chain.holds(proposal.getParent())) {
      storeBatch(arrival);
      connectOrphans();
    } else {
      // It may belong to another branch, or follow an invalid batch, which its certificate would
      // then prove.
      offerCertificate(arrival.sender(), true, proposal.getJustify());
      if (!chain.hasReached(proposal.getParent())) {
        orphans.add(arrival);
      }
    }
    if (arrival.isPulled() && chain.getProposal(proposal.getRef()) != null) {
      recordPullProgress(arrival.sender(), proposal.getRef(), wasHeld);
    }
  }

  /**
   * Even a known batch can be progress: the next request resumes after it, on the target's own
   * branch. It is not if it answers an earlier request, or if a faster source has overtaken it.
   */
  private void recordPullProgress(int sender, ProposalRef batch, boolean wasHeld) {
    hasPulledNewBatch |= !wasHeld;
    if (!wasHeld || (!hasPulledNewBatch && puller.isAwaited(sender) && !batch.equals(lastPulled))) {
      lastPulled = batch;
      puller.onProgress(sender);
    }
  }

  private void connectOrphans() {
    for (Arrival orphan = orphans.takeConnected(chain);
        orphan != null;
        orphan = orphans.takeConnected(chain)) {
      storeBatch(orphan);
    }
  }

  private void storeBatch(Arrival arrival) {
    Proposal proposal = arrival.proposal();
    int sender = arrival.sender();
    if (chain.holds(proposal.getRef())
        || (sender != context.getSelf() && !chain.hasRoom(sender, proposal))) {
      return;
    }
    chain.add(
        sender, proposal, context.store().appendBatch(proposal, arrival.body()), arrival.bundles());
    onHeld(sender, proposal);
    if (!arrival.isPulled()) {
      pullDelay.onPushStored(isCatchingUp.getAsBoolean());
    }
    if (!isCatchingUp.getAsBoolean()) {
      relay.pushBatch(new BatchDelivery(proposal, null, false, arrival.body()));
      reportSource(arrival);
    }
  }

  private void reportSource(Arrival arrival) {
    if (!arrival.isPulled()) {
      pushedHeight = arrival.proposal().getHeight();
      pullDelay.onPushed();
    } else if (subscriber.onPulled(arrival.sender(), arrival.proposal())) {
      puller.forgetPreferredPeer();
    }
  }

  private void onHeld(int sender, Proposal proposal) {
    int leader = committee.getLeader(proposal.getView());
    if (leader >= 0 && leader != lastSeenLeader) {
      window.onStallEnded(context.getNowMs());
    }
    lastSeenLeader = leader >= 0 ? leader : lastSeenLeader;
    if (proposal.getBatch().hasContent()) {
      window.onHeld(proposal.getHeight(), chain.getWeight(proposal.getRef()), context.getNowMs());
      lastContentMs = context.getNowMs();
      waitingSinceMs = Math.min(waitingSinceMs, lastContentMs);
    }
    offerCertificate(sender, true, proposal.getJustify());
    markCertificatesChanged();
  }

  /**
   * Takes a certificate that the engine has verified. No header will carry the last one before the
   * lane idles.
   */
  void onOwnLaneCommit(QuorumCertificate certificate) {
    certificates.addVerified(certificate);
    markCertificatesChanged();
    if (!isCatchingUp.getAsBoolean()
        && !chain.hasContentAbove(certificate.getCommitted().height())) {
      relay.pushCommit(new PeerMessage.LaneCommit(certificate));
    }
  }

  private void offerCertificate(int sender, boolean isFromHeader, QuorumCertificate certificate) {
    if (certificate.isCommit()
        && (certificate.getCommitted().height() > chain.getRoot().height()
            || evidenceFinder.contradictsOrder(certificate.getCommitted()))) {
      certificates.offer(new LaneCertificates.Source(sender, isFromHeader), certificate);
      markCertificatesChanged();
    }
  }

  private void markCertificatesChanged() {
    areCertificatesChanged = true;
    context.clock().requestPoll();
  }
}
