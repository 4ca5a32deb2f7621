package org.zinnia.tierlog.core;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.RecoveryStage;
import org.zinnia.tierlog.core.context.DiskStatus;
import org.zinnia.tierlog.core.context.DiskTrust;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.ClaimStore;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.governance.DiskClaim;
import org.zinnia.tierlog.protocol.governance.DiskIdentity;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;

/**
 * Asks peers whether another disk of this member has superseded this one, has them store a
 * replacement's claim, and answers their queries. It advances the {@link DiskStatus};
 * docs/recovery.md has the argument. A start addresses only its witnesses unless it is in doubt.
 */
final class DiskVerifier {
  private static final EngineId TOP_LAYER = new EngineId(0, EngineId.TOP_LAYER);
  private static final EngineId LANE = new EngineId(0, 0);

  /** After this many queries of its witnesses, a start asks ever more members. */
  private static final int WITNESS_QUERIES = 4;

  private final ReplicaContext context;
  private final DiskTrust trust;
  private final ClaimStore store;
  private final PeerClaims peerClaims;
  private final Runnable restartRecovery;

  private final Deadline nextQuery;

  /** The peers that know of no later disk, or, for a replacement, that have stored its claim. */
  private final Map<Integer, Boolean> diskTrustByConfirmer = new HashMap<>();

  /** The peers that have been asked since the last query because they asked themselves. */
  private final Set<Integer> requeriedPeers = new HashSet<>();

  /** Null while a replacement has no durable identity of its own. */
  private @Nullable DiskClaim claim;

  private boolean isNonceCommitted;
  private boolean isClaiming;
  private boolean isClaimStored;
  private boolean isCoveredByPlan;
  private long planHeight;
  private long queryCount;
  private Nonce nonce;

  /** The {@link DiskTrust#getRecheckCount} when {@link #nonce} was drawn. */
  private long recheckCount;

  DiskVerifier(ReplicaContext context, Runnable restartRecovery) {
    this.context = context;
    this.trust = context.diskTrust();
    this.store = context.store().getClaimStore();
    this.peerClaims = new PeerClaims(context);
    this.restartRecovery = restartRecovery;
    this.nonce = Nonce.draw(context.random());
    this.nextQuery = context.createDeadline();
  }

  void onQuery(int sender, PeerMessage.DiskQuery query) {
    peerClaims.addClaim(sender, query.senderClaim(), () -> sendAnswer(sender, query.nonce()));
    // The sender has started later than this replica, and may have missed its query.
    if (claim != null && !diskTrustByConfirmer.containsKey(sender) && requeriedPeers.add(sender)) {
      context.outbox().send(sender, new PeerMessage.DiskQuery(nonce, claim));
    }
  }

  void onAnswer(int sender, PeerMessage.DiskAnswer answer) {
    if (!answer.nonce().equals(nonce) || claim == null) {
      return;
    }
    peerClaims.addClaim(sender, answer.senderClaim(), () -> {});
    DiskIdentity own = store.getIdentity();
    DiskClaim stored = answer.receiverClaim();
    if (stored != null && stored.identity().supersedes(own)) {
      long knownEpoch = Math.min(stored.keyEpoch(), context.getLatestEpoch().getNumber());
      if (stored.verify(context.epochs().getEpoch(knownEpoch), context.getSelf())) {
        onSupersedingClaim(stored);
      } else if (knownEpoch == stored.keyEpoch() || isNonceCommitted) {
        // No epoch that is still to be fetched has its key: it is forged, or of a discarded log.
        diskTrustByConfirmer.put(sender, answer.isDiskTrusted());
      }
    } else if (!isClaiming || (stored != null && stored.identity().equals(own))) {
      diskTrustByConfirmer.put(sender, answer.isDiskTrusted());
    }
  }

  /** A plan stands in for the trusted disks that are gone, so any quorum's answers then suffice. */
  void onRecoveryPlan(RecoveryPlan plan) {
    isCoveredByPlan = true;
    planHeight = plan.certificate().getProposal().height();
  }

  /** Returns whether the disk is in doubt, and fewer than a quorum have answered. */
  boolean isDoubtUnanswered() {
    return trust.getStatus() == DiskStatus.IN_DOUBT && !hasQuorumOfAnswers();
  }

  /** Advances the status. {@code stage} is that of tier 2. */
  void poll(RecoveryStage stage) {
    isNonceCommitted = stage == RecoveryStage.NONCE_COMMITTED;
    DiskStatus status = trust.getStatus();
    if (status != DiskStatus.REPLACEMENT && !trust.isTrusted(TOP_LAYER)) {
      // An engine has found a signature that the disk lacks. The disk that made it may still exist.
      startReplacement();
      return;
    }
    if (status == DiskStatus.CONFIRMED) {
      return;
    }
    if (recheckCount != trust.getRecheckCount()) {
      recheckCount = trust.getRecheckCount();
      nonce = Nonce.draw(context.random());
      diskTrustByConfirmer.clear();
      nextQuery.expire();
      // Above the plan's block, the log has had a quorum again, and may have replaced a survivor.
      isCoveredByPlan &=
          status == DiskStatus.REPLACEMENT || context.store().getCommittedHeight() <= planHeight;
    }
    if (status == DiskStatus.REPLACEMENT) {
      pollReplacement();
      return;
    }
    if (claim == null) {
      claim = signClaim(store.getIdentity());
    }
    if (isConfirmedByQuorum() || (status == DiskStatus.PROVISIONAL && isNonceCommitted)) {
      setStatus(DiskStatus.CONFIRMED);
    } else if (status == DiskStatus.IN_DOUBT) {
      pollQuery(Long.MAX_VALUE, member -> !diskTrustByConfirmer.getOrDefault(member, false));
    } else if (status == DiskStatus.UNCHECKED) {
      pollWitnesses();
    }
  }

  private void pollWitnesses() {
    Epoch epoch = context.getLatestEpoch();
    int quorum = epoch.getCommittees().get(epoch.getLane(context.getSelf())).getQuorum();
    if (countConfirmers(false) + 1 >= quorum) {
      setStatus(DiskStatus.PROVISIONAL);
    } else {
      long reach = quorum * (3 + Math.max(0, queryCount - WITNESS_QUERIES)) / 2;
      pollQuery(reach, member -> !diskTrustByConfirmer.containsKey(member));
    }
  }

  private void pollReplacement() {
    if (!isClaiming && isNonceCommitted) {
      startClaim(store.getIdentity());
    }
    if (claim == null) {
      return;
    }
    if (isCoveredByPlan ? !hasQuorumOfAnswers() : countConfirmers(false) < getThreshold()) {
      pollQuery(Long.MAX_VALUE, member -> !diskTrustByConfirmer.containsKey(member));
    } else if (isClaimStored ? isNonceCommitted : isCoveredByPlan) {
      isClaiming = false;
      setStatus(DiskStatus.CONFIRMED);
      trust.setTrusted(TOP_LAYER, true);
    } else if (!isClaimStored) {
      // An earlier host may have cleared the first nonces before any peer had this claim.
      isClaimStored = true;
      trust.setTrusted(LANE, false);
      restartRecovery.run();
    }
  }

  private void onSupersedingClaim(DiskClaim other) {
    if (isClaiming) {
      startClaim(other.identity());
      return;
    }
    context.listener().onDiskSuperseded();
    startReplacement();
  }

  private void startReplacement() {
    trust.setTrusted(TOP_LAYER, false);
    trust.setTrusted(LANE, false);
    setStatus(DiskStatus.REPLACEMENT);
    claim = null;
    isCoveredByPlan = false;
    restartRecovery.run();
  }

  /** Stores an identity above {@code previous}, and then announces it. */
  private void startClaim(DiskIdentity previous) {
    DiskIdentity identity =
        new DiskIdentity(
            Math.max(context.store().getBoundaries().size(), previous.epoch()),
            Math.max(context.store().getCommittedHeight(), previous.generation() + 1),
            context.random().nextLong());
    isClaiming = true;
    isClaimStored = false;
    claim = null;
    diskTrustByConfirmer.clear();
    store.appendIdentity(identity, false);
    context
        .syncQueue()
        .runAfterSync(
            () -> {
              claim = signClaim(identity);
              nextQuery.expire();
            });
  }

  /** An untrusted peer may have forgotten a claim. Both counts include this replica. */
  private boolean isConfirmedByQuorum() {
    return hasQuorumOfAnswers() && (isCoveredByPlan || countConfirmers(true) + 1 >= getThreshold());
  }

  private boolean hasQuorumOfAnswers() {
    return countConfirmers(false) + 1 >= context.getLatestEpoch().getValidators().getQuorum();
  }

  private int getThreshold() {
    return Quorums.getEndorsementThreshold(context.getLatestEpoch().getValidators().getSize());
  }

  private long countConfirmers(boolean requiresTrustedDisk) {
    Configuration configuration = context.getLatestEpoch().getConfiguration();
    return diskTrustByConfirmer.entrySet().stream()
        .filter(
            entry ->
                configuration.isActive(entry.getKey())
                    && (entry.getValue() || !requiresTrustedDisk))
        .count();
  }

  /**
   * Asks those of the first {@code reach} peers, own committee first, that {@code filter} accepts.
   */
  private void pollQuery(long reach, Predicate<Integer> filter) {
    Epoch epoch = context.getLatestEpoch();
    if (claim != null && nextQuery.restartIfExpired(epoch.getParameters().blockTimeoutMs() / 2)) {
      List<Integer> peers =
          epoch.getCommitteesFrom(context.getSelf()).stream()
              .flatMap(committee -> committee.getMembers().stream())
              .filter(member -> member != context.getSelf())
              .limit(reach)
              .filter(filter)
              .toList();
      context.outbox().multicast(peers, new PeerMessage.DiskQuery(nonce, claim));
      requeriedPeers.clear();
      queryCount++;
    }
  }

  private void sendAnswer(int member, Nonce queryNonce) {
    context
        .outbox()
        .send(
            member,
            new PeerMessage.DiskAnswer(
                queryNonce, claim, peerClaims.getDurableClaim(member), trust.isTrusted(TOP_LAYER)));
  }

  private void setStatus(DiskStatus status) {
    trust.setStatus(status);
    isCoveredByPlan &= status != DiskStatus.CONFIRMED;
    context.clock().requestPoll();
  }

  private DiskClaim signClaim(DiskIdentity identity) {
    Epoch epoch = context.getLatestEpoch();
    return DiskClaim.sign(identity, epoch, context.getSelf(), context.getKeys(epoch).replySigner());
  }
}
