package org.zinnia.tierlog.core.service;

import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.RecoveryStage;
import org.zinnia.tierlog.core.port.FencedProcessException;
import org.zinnia.tierlog.core.port.Keyring;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.core.port.SafetyStore;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.ConfigurationChange;
import org.zinnia.tierlog.protocol.cluster.NamedProcess;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * What a process's engines share about its right to sign, across tiers and epochs: the {@link
 * RecoveryMarker}, and the evidence of the member's other processes. Each change is stored before
 * any later signature is released. See docs/reference/recovery.md.
 */
public final class DiskTrust {
  private final int self;
  private final int siteId;
  private final long startedAtMs;
  private final EpochChain epochs;
  private final StartNonces nonces;
  private final SafetyStore store;
  private final SyncQueue syncQueue;
  private final ReplicaListener listener;
  private final RandomGenerator random;
  private RecoveryMarker marker;
  private RecoveryStage topLayerStage = RecoveryStage.WAITING;
  private Nonce processNonce;

  /** Whether tier 2 has committed the last nonce that this process has sent to it. */
  private boolean hasCommittedNonce;

  /**
   * The highest base height of a nonce of another process of this member in {@link #rivalEpoch}.
   */
  private long rivalBaseHeight = -1;

  private long rivalEpoch = -1;

  /** The term of the first recovery plan that names {@link #processNonce}. */
  private long planTerm = Long.MAX_VALUE;

  private boolean hasUncheckedBlocks;
  private boolean isFenced;
  private boolean ignoresRivals;
  private boolean hasClaimedMark;
  private StartNonces.@Nullable Rival reportedRival;

  /** {@code startedAtMs} is the Unix time at which this process has started. */
  public DiskTrust(
      Keyring keys,
      EpochChain epochs,
      SafetyStore store,
      SyncQueue syncQueue,
      ReplicaListener listener,
      RandomGenerator random,
      RecoveryMarker marker,
      long startedAtMs) {
    this.self = keys.member();
    this.siteId = keys.getSiteId();
    this.startedAtMs = startedAtMs;
    this.epochs = epochs;
    this.nonces = new StartNonces(keys, epochs, store.getDirectoryId(), store.getStartIds());
    this.store = store;
    this.syncQueue = syncQueue;
    this.listener = listener;
    this.random = random;
    this.marker = marker;
    this.processNonce = nonces.drawProcessNonce(random);
  }

  public boolean isTrusted(EngineId engine) {
    return !(engine.isTopLayer() ? marker.topLayer() : marker.lane());
  }

  public boolean isTopLayerTrusted() {
    return !marker.topLayer();
  }

  /** Returns {@link RecoveryMarker#isUnconfirmed}. */
  public boolean isUnconfirmed() {
    return marker.isUnconfirmed();
  }

  /** Returns whether the disk is taken to have all that its member has signed in tier 2. */
  public boolean isIntact() {
    return isTopLayerTrusted() && !isUnconfirmed();
  }

  /** Reports a verified plan. One that lists an unconfirmed disk as lost decides that it is. */
  public void onRecoveryPlan(RecoveryPlan plan) {
    if (plan.containsNonce(processNonce)) {
      planTerm = Math.min(planTerm, plan.term());
      if (isUnconfirmed()) {
        setMarker(RecoveryMarker.BOTH);
      }
    }
  }

  /**
   * Returns the stage in which {@code engine} starts, if tier 2 has reached {@code inherited}. A
   * plan replaces lost safety state only in its own term, and a lane never changes its term.
   */
  public RecoveryStage selectFirstStage(EngineId engine, RecoveryStage inherited) {
    return inherited == RecoveryStage.CERTIFICATE_ASSUMED
            && !engine.isTopLayer()
            && getTerm(engine.epoch()) < planTerm
        ? RecoveryStage.STALE
        : inherited;
  }

  /** Returns whether {@code boundary} starts the term of a plan that names this very process. */
  public boolean isNamedBy(Checkpoint boundary) {
    return boundary.listNamedProcesses().contains(new NamedProcess(siteId, processNonce));
  }

  /** Returns whether {@code boundary} names another process of this site. */
  public boolean isOtherProcessNamedBy(Checkpoint boundary) {
    return namesSite(boundary) && !isNamedBy(boundary);
  }

  private boolean namesSite(Checkpoint boundary) {
    return boundary.listNamedProcesses().stream().anyMatch(named -> named.siteId() == siteId);
  }

  /** Returns whether one of {@code processes} is of this site, and has another data directory. */
  public boolean isSupersededBy(List<NamedProcess> processes) {
    return !ignoresRivals
        && processes.stream()
            .anyMatch(named -> named.siteId() == siteId && !nonces.isOfOwnDirectory(named.nonce()));
  }

  /**
   * Reports a committed boundary, and returns whether it supersedes this process, whose stage must
   * then not carry over.
   */
  public boolean inspectBoundary(Checkpoint boundary) {
    if (!isSupersededBy(boundary.listNamedProcesses())
        || (isTopLayerTrusted() && boundary.height() <= store.getNonceHeight())) {
      return false;
    }
    onSuperseded(Objects.requireNonNull(boundary.nextEpoch()).getTerm().number());
    return true;
  }

  /**
   * Does the same after a start or a snapshot, for the last boundary that has chosen its process.
   */
  public void inspectStoredBoundaries() {
    store.getBoundaries().reversed().stream()
        .map(OrderCertificate::checkpoint)
        .filter(boundary -> namesSite(boundary) || boundary.promotesMember(self))
        .findFirst()
        .ifPresent(this::inspectBoundary);
  }

  /**
   * Reports that the process which a plan has named in place of this one may sign in {@code term}.
   * A term's number is the time of its plan's draft, which decides only which of the two goes on.
   */
  public void onSuperseded(long term) {
    String evidence = "the recovery plan of term " + term + " names another process";
    if (hasCommittedNonce && startedAtMs / 1000 < term) {
      fenceProcess(evidence);
    } else if (isTopLayerTrusted()) {
      hasCommittedNonce = false;
      markStale(evidence);
    }
  }

  /** Makes this process faulty: it keeps signing beside other processes of its member. */
  public void ignoreRivals() {
    ignoresRivals = true;
  }

  /**
   * Looks for the nonce of a later process, before {@code block} is held or appended. One whose
   * base is below this directory's last nonce does not count: its process must draw another.
   */
  public void inspectBlock(Proposal block) {
    block
        .listNoncesWithPromotion()
        .forEach(nonce -> onRival(block, nonces.findRival(block, nonce)));
  }

  /**
   * Returns whether {@link #inspectBlock} would stop this process. Until a quorum has certified
   * such a block, the process need only treat it as not received: the later one cannot sign before
   * the block commits, and may have ended.
   */
  public boolean hasLaterStart(Proposal block) {
    for (Nonce nonce : block.listNoncesWithPromotion()) {
      StartNonces.Rival rival = nonces.findRival(block, nonce);
      if (rival != null
          && isLater(rival)
          && (isFencedBy(block) || (!rival.isPredecessor() && isTopLayerTrusted()))) {
        if (!rival.equals(reportedRival)) {
          reportedRival = rival;
          listener.onRivalProposed(describeEvidence(block));
        }
        return true;
      }
    }
    return false;
  }

  /** Does what {@link #inspectBlock} does before {@code batch} is appended. */
  public void inspectBatch(Proposal batch) {
    for (Nonce nonce : batch.getNonces()) {
      onRival(batch, nonces.findRivalInLane(batch, store.getCommittedHeight(), nonce));
    }
  }

  /**
   * Sets whether peers have yet to confirm that the skipped blocks have no start of this member.
   */
  public void setSkippedBlocksUnchecked(boolean isUnchecked) {
    hasUncheckedBlocks = isUnchecked;
    if (!isUnchecked && topLayerStage != RecoveryStage.NONCE_COMMITTED) {
      // It now sends a nonce that fences any other process, so evidence of one must not fence both.
      hasCommittedNonce = false;
    }
  }

  /** Reports that this process has no vote, and may now be promoted. */
  public void onReadyForPromotion() {
    if (!hasClaimedMark && !isTopLayerTrusted()) {
      hasClaimedMark = true;
      store.claimMark();
      syncQueue.runAfterSync(() -> {});
    }
  }

  /**
   * Reports the boundary that ends the current epoch, in which this process has no vote. If that
   * promotes an earlier process of this directory, the directory has all that its site has signed
   * since, and earlier epochs no longer matter.
   */
  public void onBoundaryWithoutVote(Checkpoint boundary) {
    ConfigurationChange change = boundary.getConfigurationChange();
    Nonce nonce = change == null ? null : change.getNoncesByPromotedMember().get(self);
    if (nonce != null && !isIntact() && !isFenced) {
      StartNonces.Rival rival = nonces.findRival(boundary, nonce);
      if (rival != null && rival.isPredecessor()) {
        setMarker(RecoveryMarker.NONE);
      }
    }
  }

  /** Reports proof that a nonce of this member has committed at {@code height}. */
  public void onStartProof(long height) {
    if (height > store.getNonceHeight()) {
      onLaterStart("this member started again at height " + height, /* isDiskOld= */ true);
    }
  }

  public boolean hasUncheckedBlocks() {
    return hasUncheckedBlocks;
  }

  public boolean isFenced() {
    return isFenced;
  }

  public boolean isTopLayerRecovered() {
    return topLayerStage.isRecovered() && isTopLayerTrusted();
  }

  public Nonce getProcessNonce() {
    return processNonce;
  }

  public Nonce drawNonce(EngineId engine) {
    return nonces.drawNonce(engine.epoch(), store.getCommittedHeight(), random);
  }

  public boolean recordRivalNonce(Proposal proposal, Nonce nonce) {
    return proposal.getEngine().isTopLayer() && nonces.recordRivalNonce(proposal, nonce);
  }

  /**
   * In tier 2, no earlier process signs above a committed nonce, so the signer is a later one. In a
   * lane it may be an earlier one that has yet to see the nonce. A corrupted committee could also
   * show such a signature at a time of its choice, so it affects only the lane.
   */
  public void onUnknownSignature(EngineId engine) {
    if (ignoresRivals) {
      return;
    }
    String evidence =
        "a certificate of "
            + engine
            + " has a signature of this member that the data directory lacks";
    if (!engine.isTopLayer()) {
      setTrusted(engine, false);
    } else if (hasCommittedNonce) {
      fenceProcess(evidence);
    } else if (isTrusted(engine)) {
      markStale(evidence);
    }
  }

  public void onStageChange(EngineId engine, RecoveryStage stage) {
    if (stage == RecoveryStage.NONCE_COMMITTED) {
      if (engine.isTopLayer() && topLayerStage != stage) {
        onTopLayerNonceCommitted();
      }
      setTrusted(engine, !isFenced);
    }
    if (engine.isTopLayer()) {

      if (stage == RecoveryStage.RESUMED_FROM_DISK && isUnconfirmed()) {
        setTrusted(engine, true);
      }
      topLayerStage = stage;
    }
  }

  /** Sets or clears the marker of the tier that {@code engine} is in. */
  public void setTrusted(EngineId engine, boolean isTrusted) {
    setMarker(
        engine.isTopLayer()
            ? new RecoveryMarker(!isTrusted, marker.lane())
            : new RecoveryMarker(marker.topLayer(), !isTrusted, marker.isUnconfirmed()));
  }

  private void onRival(Proposal proposal, StartNonces.@Nullable Rival rival) {
    if (rival != null && isLater(rival)) {
      long epoch = proposal.getEngine().epoch();
      rivalBaseHeight = Math.max(epoch == rivalEpoch ? rivalBaseHeight : -1, rival.baseHeight());
      rivalEpoch = epoch;
      if (isFencedBy(proposal)) {
        fenceProcess(describeEvidence(proposal));
      } else {
        onLaterStart(describeEvidence(proposal), !rival.isPredecessor());
      }
    }
  }

  private boolean isLater(StartNonces.Rival rival) {
    return rival.baseHeight() >= store.getNonceHeight() && !ignoresRivals;
  }

  /** Returns whether the nonce of a later start in {@code proposal} ends this process. */
  private boolean isFencedBy(Proposal proposal) {
    // A nonce's tag covers its epoch, so one of the plan's term was drawn after the plan.
    return hasCommittedNonce
        || (topLayerStage == RecoveryStage.CERTIFICATE_ASSUMED
            && getTerm(proposal.getEngine().epoch()) >= planTerm);
  }

  private static String describeEvidence(Proposal proposal) {
    return "proposal %d of %s has the nonce of a later start"
        .formatted(proposal.getHeight(), proposal.getEngine());
  }

  private long getTerm(long epoch) {
    return epochs.getEpoch(epoch).getTerm().number();
  }

  private void onLaterStart(String evidence, boolean isDiskOld) {
    if (ignoresRivals) {
      return;
    }
    if (hasCommittedNonce) {
      fenceProcess(evidence);
    } else if (isDiskOld && isTopLayerTrusted()) {
      markStale(evidence);
    }
  }

  private void onTopLayerNonceCommitted() {
    hasCommittedNonce = true;
    // A base height beyond the end of its epoch is from a log that a recovery plan has discarded.
    if (rivalBaseHeight >= store.getCommittedHeight()
        && rivalEpoch == store.getBoundaries().size()) {
      fenceProcess("a block above " + rivalBaseHeight + " has the nonce of a later start");
    } else {
      store.appendNonceHeight(store.getCommittedHeight());
    }
  }

  private void markStale(String evidence) {
    setMarker(RecoveryMarker.BOTH);
    // A plan that named this process was for an earlier loss.
    processNonce = nonces.drawProcessNonce(random);
    planTerm = Long.MAX_VALUE;
    listener.onDiskStale(evidence);
  }

  private void fenceProcess(String evidence) {
    if (!isFenced) {
      isFenced = true;
      setMarker(RecoveryMarker.BOTH);
      syncQueue.runAfterSync(
          () -> {
            throw new FencedProcessException(self, evidence);
          });
    }
  }

  private void setMarker(RecoveryMarker next) {
    if (!next.equals(marker)) {
      marker = next;
      store.appendRecoveryMarker(next);
      syncQueue.runAfterSync(() -> {});
    }
  }
}
