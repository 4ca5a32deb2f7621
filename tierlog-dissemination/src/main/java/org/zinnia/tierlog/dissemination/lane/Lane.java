package org.zinnia.tierlog.dissemination.lane;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.LaneStatus;
import org.zinnia.tierlog.core.service.EpochStart;
import org.zinnia.tierlog.dissemination.chunk.TransferProgress;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.LaneEvidence;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * What a replica holds of one lane: its unordered batches, and the certificates that commit them.
 * Tier 2 and the entry replica read it. {@link LaneRuntime} fills it, and does all of the sending.
 */
public final class Lane {
  private final StepClock clock;
  private final ValidatorSet committee;
  private final LaneChain chain;
  private final LaneCertificates certificates = new LaneCertificates();
  private final CutLimit cutLimit;
  private final CommitDeadline commitDeadline;
  private final EvidenceFinder evidenceFinder;
  private final TransferProgress transferProgress;
  private final List<Consumer<LaneTip>> orderListeners = new ArrayList<>();
  private IntConsumer forgerListener = _ -> {};
  private IntConsumer leaderListener = _ -> {};
  private LongSupplier relayQueueMs = () -> 0;
  private LaneEvidence.@Nullable LostQuorum lostQuorum;

  /** The highest held batch that some certificate, possibly unverified, commits. */
  private @Nullable QuorumCertificate committed;

  /** A certificate, possibly unverified, for a batch that is not held. */
  private @Nullable QuorumCertificate awaited;

  private @Nullable QuorumCertificate ordered;
  private boolean areCertificatesChanged;
  private @Nullable ProposalRef required;
  private boolean isSuspended;
  private View view;
  private int leader;
  private boolean hasBatchOfView;
  private boolean hasNewViewSinceOrdered;
  private long orderedByteCount;
  private long lastContentMs = Long.MIN_VALUE / 2;

  /** Since when bundles have been held without the ordered tip moving, if any are held. */
  private long waitingSinceMs = Long.MAX_VALUE;

  public Lane(StepClock clock, EpochStart start, int index) {
    LaneTip tip = start.getOrderedTip(index);
    this.clock = clock;
    this.committee = start.epoch().getCommittees().get(index);
    this.chain =
        new LaneChain(
            tip.batch(), new SourceQuotas(clock, start.epoch().getParameters().laneWindowBytes()));
    this.cutLimit = new CutLimit(chain, start.epoch().getParameters().laneWindowBytes());
    this.commitDeadline =
        new CommitDeadline(clock, chain, start.epoch().getParameters().laneTimeoutMs());
    this.isSuspended = tip.isSuspended();
    this.evidenceFinder = new EvidenceFinder(chain, certificates, this::verifyCertificate);
    this.transferProgress =
        new TransferProgress(clock, start.epoch().getParameters().laneTimeoutMs());
    this.view = committee.getFirstView();
    this.leader = committee.getLeader(view);
  }

  public int getIndex() {
    return committee.getEngine().lane();
  }

  public ValidatorSet getCommittee() {
    return committee;
  }

  public LaneChain getChain() {
    return chain;
  }

  public CutLimit getCutLimit() {
    return cutLimit;
  }

  public LaneCertificates getCertificates() {
    return certificates;
  }

  /** Returns the highest view that this replica has seen proof of. */
  public View getView() {
    return view;
  }

  /** Returns the leader of that view. */
  public int getLeader() {
    return leader;
  }

  /**
   * Returns a certificate, possibly unverified, of the highest committed batch that is held and not
   * ordered.
   */
  public @Nullable QuorumCertificate getCommitted() {
    return committed;
  }

  /**
   * Like {@link #getCommitted}, but of a batch that one block may order. A corrupted committee can
   * commit more, and anybody can forge such a certificate.
   */
  public @Nullable QuorumCertificate findOrderableCommit() {
    return committed == null || isOrderable(committed.getCommitted())
        ? committed
        : certificates.findHighest(this::isOrderable);
  }

  /**
   * Like {@link #findOrderableCommit}, but verified. Each forgery that it meets costs its source
   * the lane.
   */
  public @Nullable QuorumCertificate findValidCommit() {
    QuorumCertificate commit = certificates.findHighest(this::isOrderable);
    while (commit != null && !verifyCertificate(commit)) {
      commit = certificates.findHighest(this::isOrderable);
    }
    return commit;
  }

  /** Returns the batch of {@link #findValidCommit}, or else the ordered tip. */
  public ProposalRef findCommittedTip() {
    QuorumCertificate commit = findValidCommit();
    return commit == null ? chain.getRoot() : commit.getCommitted();
  }

  /**
   * Returns the end of the branch that is ordered if the lane's view lasts. An uncommitted batch of
   * an earlier view is on it only once the current view has extended it. While {@link
   * #isCommitOverdue}, none is.
   */
  public ProposalRef findLiveTip() {
    Proposal newest = chain.getProposal(chain.getNewest());
    return newest == null || !(view.isAbove(newest.getView()) || isCommitOverdue())
        ? chain.getNewest()
        : findCommittedTip();
  }

  /** Returns whether uncommitted batches may be made up. See {@link CommitDeadline}. */
  public boolean isCommitOverdue() {
    return commitDeadline.isMissed();
  }

  /** Returns whether a committed block has suspended the lane, which then ignores everything. */
  public boolean isSuspended() {
    return isSuspended;
  }

  /**
   * Returns this replica's proof that the committee is corrupted or lost, until a block has
   * recorded one.
   */
  public @Nullable LaneEvidence getUnrecordedEvidence() {
    LaneEvidence found = evidenceFinder.getEvidence();
    return isSuspended ? null : found != null ? found : lostQuorum;
  }

  /** Keeps verified evidence for tier 2. */
  public void onQuorumLost(LaneEvidence.LostQuorum evidence) {
    lostQuorum = evidence;
    clock.requestPoll();
  }

  public LaneStatus getStatus() {
    return new LaneStatus(
        committed == null ? chain.getRoot() : committed.getCommitted(), chain.getNewest());
  }

  /** Returns the cost from the ordered tip to {@link #findLiveTip}. */
  public long getBacklogCost() {
    return chain.getCost(findLiveTip());
  }

  /** Returns the cost that awaits only tier 2, which no leader of a sound committee can forge. */
  public long getCommittedCost() {
    return chain.getCost(findCommittedTip());
  }

  /** Returns the size of the newest branch above the ordered tip. */
  public long getBacklogSize() {
    return chain.getSize(chain.getNewest());
  }

  public long getOrderedByteCount() {
    return orderedByteCount;
  }

  /** Returns for how long the lane has held bundles without its ordered tip moving. */
  public long getWaitingMs() {
    return Math.max(0, clock.getNowMs() - waitingSinceMs);
  }

  /** Returns how long ago the last batch with bundles arrived. */
  public long getSilenceMs() {
    return clock.getNowMs() - lastContentMs;
  }

  /**
   * Returns whether a large bundle of the current leader is arriving at the minimum speed or
   * better, or has done so within the last timeout.
   */
  public boolean isBodyArriving() {
    return transferProgress.isArriving();
  }

  /** Returns the total size of the leaders' chunks that have arrived. */
  public long getChunkByteCount() {
    return transferProgress.getChunkByteCount();
  }

  /** Returns how long a leader may take for {@code byteCount} in chunks. */
  public long computeTransferMs(long byteCount) {
    return transferProgress.computeTransferMs(byteCount);
  }

  /** Returns 0 unless leaders have recently failed to send a large bundle at the minimum speed. */
  public long getTransferBackoffMs() {
    return transferProgress.getBackoffMs();
  }

  /**
   * Returns whether links have proved too slow for a large bundle, and no batch of the new leader
   * has arrived yet. A copy for each such leader would fill the links faster than they drain.
   */
  public boolean isDraining() {
    return !hasBatchOfView && getTransferBackoffMs() > 0;
  }

  /** Reports a verified chunk of the current view. */
  void onChunk(DisseminationMessage.PushedChunk chunk) {
    chain.getQuotas().onChunk(chunk);
    transferProgress.onChunk(chunk, chain.getRoot().height());
  }

  /** Asks for a batch that tier 2 needs. The first request in a poll takes precedence. */
  public void require(ProposalRef batch) {
    if (required == null) {
      required = batch;
    }
  }

  /** Verifies a certificate of this lane, and remembers the result. */
  public boolean verifyCertificate(QuorumCertificate certificate) {
    if (certificates.isVerified(certificate)) {
      return true;
    }

    boolean isValid = committee.verifyCertificate(certificate);
    if (isValid) {
      certificates.addVerified(certificate);
      followView(certificate.getView());
    } else {
      certificates.reject(certificate).stream()
          .filter(source -> !source.isFromHeader())
          .forEach(source -> forgerListener.accept(source.member()));
      awaited = null;
      markCertificatesChanged();
    }
    return isValid;
  }

  /** Has {@code listener} see each member that has itself sent an invalid certificate. */
  void setForgerListener(IntConsumer listener) {
    forgerListener = listener;
  }

  /** Returns by how much congested links delay this replica's batches: 0 to a lane timeout. */
  public long getRelayQueueMs() {
    return relayQueueMs.getAsLong();
  }

  void setRelayQueueSupplier(LongSupplier queueMs) {
    relayQueueMs = queueMs;
  }

  void setLeaderListener(IntConsumer listener) {
    leaderListener = listener;
  }

  /** Ignores the certificates of a forger, which would otherwise cost a pairing in each lane. */
  void rejectSender(int member) {
    if (certificates.rejectSource(new LaneCertificates.Source(member, false))) {
      awaited = null;
      markCertificatesChanged();
    }
  }

  /** Follows the lane's tip in a committed block. */
  public void onCommitted(LaneTip tip) {
    orderListeners.forEach(listener -> listener.accept(tip));
    if (tip.certificate() != null) {
      advanceOrderedTip(tip.certificate());
    }
    if (tip.isSuspended()) {
      isSuspended = true;
      committed = null;
    }
  }

  /** Has {@code listener} see each committed tip, before its batches leave the chain. */
  public void addOrderListener(Consumer<LaneTip> listener) {
    orderListeners.add(listener);
  }

  boolean hasRequired() {
    return required != null;
  }

  /** Returns what tier 2 has required since the last call. */
  @Nullable ProposalRef takeRequired() {
    ProposalRef batch = required;
    required = null;
    return batch;
  }

  @Nullable QuorumCertificate getAwaitedCommit() {
    return awaited;
  }

  /** Returns whether the view has changed since the ordered tip last moved. */
  boolean hasNewViewSinceOrdered() {
    return hasNewViewSinceOrdered;
  }

  /** Follows a view that a verified certificate, or this replica's own engine, has shown. */
  public void followView(View proven) {
    if (proven.isAbove(view) && committee.getLeader(proven) >= 0) {
      view = proven;
      hasNewViewSinceOrdered = true;
      leader = committee.getLeader(proven);
      hasBatchOfView = false;
      transferProgress.onNewView();
      commitDeadline.onNewView(proven);
      leaderListener.accept(leader);
    }
  }

  /** Adds a batch that is stored at {@code position}, and whose parent is held. */
  public void addBatch(int source, Proposal proposal, long position, List<VerifiedBundle> bundles) {
    hasBatchOfView |= proposal.getView().equals(view);
    chain.add(source, proposal, position, bundles);
    commitDeadline.onBatch(proposal, view);
    if (!bundles.isEmpty()) {
      lastContentMs = clock.getNowMs();
      waitingSinceMs = Math.min(waitingSinceMs, lastContentMs);
    }
    offerCertificate(source, true, proposal.getJustify());
    markCertificatesChanged();
  }

  void onInvalidBatch(int sender, DisseminationMessage.InvalidBatchDelivery delivery) {
    evidenceFinder.onInvalidBatch(delivery);
    offerCertificate(sender, true, delivery.proposal().getJustify());
    markCertificatesChanged();
  }

  public void addVerifiedCertificate(QuorumCertificate certificate) {
    certificates.addVerified(certificate);
    markCertificatesChanged();
  }

  /** Keeps an unverified certificate if it may commit something new or prove a fork. */
  void offerCertificate(int sender, boolean isFromHeader, QuorumCertificate certificate) {
    if (certificate.isCommit()
        && !committee.isDiscarded(certificate.getView())
        && (certificate.getCommitted().height() > chain.getRoot().height()
            || evidenceFinder.contradictsOrder(certificate.getCommitted()))
        && certificates.offer(
            new LaneCertificates.Source(sender, isFromHeader),
            isFromHeader || committee.contains(sender),
            certificate)) {
      markCertificatesChanged();
    }
  }

  /** Matches the certificates with the batches, if either has changed. */
  void poll() {
    if (areCertificatesChanged) {
      areCertificatesChanged = false;
      committed = findHighestHeldCommit();
      evidenceFinder.search(committed);
      if (awaited == null || chain.hasReached(awaited.getCommitted())) {
        awaited = certificates.findHighest(batch -> !chain.hasReached(batch));
      }
    }
    commitDeadline.poll(this::findCommittedTip);
  }

  private void advanceOrderedTip(QuorumCertificate certificate) {
    ProposalRef tip = certificate.getCommitted();

    // This is the last moment at which a branch that lost is still held.
    certificates.addVerified(certificate);
    evidenceFinder.search(findHighestHeldCommit());
    evidenceFinder.onOrdered(certificate);

    List<HeldBatch> orderedBatches = chain.getPath(0, tip);
    for (HeldBatch batch : orderedBatches) {
      orderedByteCount += batch.proposal().getBatch().byteCount();
    }
    chain.advanceRoot(tip);
    if (ordered == null || certificate.getView().isAbove(ordered.getView())) {
      chain.getQuotas().clearWaste();
    }
    certificates.removeUpTo(tip.height());
    followView(certificate.getView());
    commitDeadline.onOrdered(orderedBatches);
    // The view's batches may all have arrived before the view was known.
    hasBatchOfView |= certificate.getView().equals(view);
    waitingSinceMs = chain.hasContentAbove(tip.height()) ? clock.getNowMs() : Long.MAX_VALUE;
    ordered = certificate;
    hasNewViewSinceOrdered = false;
    committed = null;
    markCertificatesChanged();
  }

  private boolean isOrderable(ProposalRef batch) {
    return chain.getProposal(batch) != null && cutLimit.fitsCut(chain.getRoot(), batch);
  }

  private @Nullable QuorumCertificate findHighestHeldCommit() {
    return certificates.findHighest(batch -> chain.getProposal(batch) != null);
  }

  private void markCertificatesChanged() {
    areCertificatesChanged = true;
    clock.requestPoll();
  }
}
