package org.zinnia.tierlog.replica;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.Engine;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.ordering.block.TopLayer;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.FreshnessProof;

/**
 * Decides whether a replica may copy blocks, or a snapshot, into its log. A replica that has just
 * started, or has not committed for a lease, may have missed a recovery plan, and the certificates
 * of the discarded log still verify. It therefore waits for the commit of a nonce of its own, or
 * for a quorum of {@linkplain TermWitness witnesses} that know of no later term, which overlaps the
 * quorum of every plan.
 *
 * <p>After the loss of too many disks there is no such quorum, and nothing is copied until the
 * members have signed a plan. The processes that it names then count as witnesses for each other.
 *
 * <p>Only a replica that lacks committed blocks, and cannot follow new ones, asks a quorum. Neither
 * the start of a cluster nor the end of an outage is thus all-to-all.
 */
final class TermLease {
  private static final long DURATION_MS = FreshnessProof.LEASE_DURATION_MS;

  /** A replica that lags further may not receive the block with its nonce. */
  private static final int MAX_WAITING_LAG_BLOCKS = 128;

  /** A leader that leaves the nonce out delays the queries by no more than this. */
  private static final int MAX_WAITING_INTERVALS = 2;

  /** Correct witnesses have answered by then. */
  private static final int INTERVALS_BEFORE_FRESHNESS_QUERY = 3 * MAX_WAITING_INTERVALS;

  private record Announcement(long term, long receivedAtMs) {}

  private final EpochChain epochs;
  private final StepClock clock;
  private final Outbox outbox;
  private final Map<Integer, Announcement> announcementsByPeer = new HashMap<>();
  private final Map<Integer, Announcement> planNoticesByPeer = new HashMap<>();
  private final TermWitness witness;
  private final FreshnessRequester freshness;
  private final Deadline nextQuery;

  /** In Unix time too, since the monotonic clock stops with a suspended host. */
  private long expiryMs = Long.MIN_VALUE;

  private long expiryWallClockMs = Long.MIN_VALUE;

  /** The blocks up to this height were on the disk at the start, or arrived during a lease. */
  private long ownHeight;

  private long knownHeight;
  private long waitingSinceMs = Long.MAX_VALUE;
  private boolean hasSeenLaterEpoch;

  /** Whether the lease rests on a recovery plan whose term has not begun. */
  private boolean isUnderPlan;

  TermLease(
      EpochChain epochs,
      StepClock clock,
      Outbox outbox,
      TermWitness witness,
      FreshnessRequester freshness) {
    this.freshness = freshness;
    this.epochs = epochs;
    this.witness = witness;
    this.clock = clock;
    this.outbox = outbox;
    this.nextQuery = new Deadline(clock);
  }

  /**
   * Reports that tier 2 has been restored from the store. A backup may end with blocks that a plan
   * gives up, so it commits only those for which it has the certificate itself.
   */
  void onRestored(TopLayer topLayer) {
    ownHeight = topLayer.getStoredHeight();
    if (!witness.canConfirmTerm()) {
      ownHeight = Math.min(ownHeight, topLayer.getCheckpoint().height() + topLayer.getCommitLag());
    }
  }

  void onNotice(int sender, PeerMessage.TermNotice notice) {
    // Any replica sends boundaries, but only a witness sends a notice without them.
    if (notice.boundaries().isEmpty()) {
      announcementsByPeer.put(sender, new Announcement(notice.term(), clock.getNowMs()));
    }
  }

  void onPlanNotice(int sender, PeerMessage.PlanNotice notice) {
    planNoticesByPeer.put(sender, new Announcement(notice.term(), clock.getNowMs()));
  }

  void onFreshnessAnswer(int sender, PeerMessage.FreshnessAnswer answer) {
    if (!isValid() && freshness.verifyAnswer(sender, answer)) {
      isUnderPlan = false;
      renewLease();
      clock.requestPoll();
    }
  }

  /** Reports a peer in a later epoch, from which only a snapshot may be available. */
  void onLaterEpoch() {
    hasSeenLaterEpoch = true;
  }

  void onCommitted() {
    if (isValid()) {
      renewLease();
    }
  }

  boolean isValid() {
    return clock.getNowMs() < expiryMs && clock.getWallClockMs() < expiryWallClockMs;
  }

  /** Returns whether the log may be stalled, so that a plan may have to start from its end. */
  boolean needsPlanBase() {
    return !isValid() || isUnderPlan;
  }

  boolean mayCommitNextBlock(TopLayer topLayer) {
    return isValid() || topLayer.getCheckpoint().height() < ownHeight;
  }

  /** Acquires a lease if the log needs one to advance. */
  void poll(TopLayer topLayer) {
    long previousHeight = knownHeight;
    knownHeight = topLayer.getCheckpoint().height() + topLayer.getCommitLag();
    if (isValid()) {
      ownHeight = topLayer.getStoredHeight();
      hasSeenLaterEpoch = false;
      isUnderPlan =
          isUnderPlan
              && witness.findPendingPlan(outbox.getLatestSelf()) != null
              && !hasFreshBlock(topLayer);
    } else if (hasSeenLaterEpoch || knownHeight > ownHeight) {
      waitingSinceMs = Math.min(waitingSinceMs, clock.getNowMs());
      if (knownHeight > previousHeight
          && clock.getNowMs() - waitingSinceMs < (long) MAX_WAITING_INTERVALS * getQueryIntervalMs()
          && topLayer.getCommitLag() <= MAX_WAITING_LAG_BLOCKS) {
        nextQuery.restart(getQueryIntervalMs());
      }
      boolean isConfirmed = hasFreshBlock(topLayer) || listMissingMembers(null).isEmpty();
      if (isConfirmed || pollQuorum()) {
        isUnderPlan = !isConfirmed;
        renewLease();
        clock.requestPoll();
      } else if (clock.getNowMs() - waitingSinceMs
          >= (long) INTERVALS_BEFORE_FRESHNESS_QUERY * getQueryIntervalMs()) {
        freshness.poll();
      }
    }
  }

  private boolean hasFreshBlock(TopLayer topLayer) {
    return topLayer.getLatestCommittedBlocks().stream()
        .anyMatch(block -> isFresh(block, topLayer.getEngine()));
  }

  /**
   * An active replica awaits no nonce, and relies on a term starting more than a lease after the
   * last block that it discards. If a wrong clock misleads it, it exits when it meets the others.
   */
  private boolean isFresh(Proposal block, Engine engine) {
    return engine.isActive()
        ? Math.abs(clock.getWallClockMs() - block.getBlock().checkpoint().timestampMs())
            < DURATION_MS
        : engine.hasOwnNonce(block);
  }

  private int getQueryIntervalMs() {
    return epochs.getLatestEpoch().getParameters().blockTimeoutMs() / 2;
  }

  /**
   * Returns whether the processes of a pending plan complete a quorum, and otherwise asks the rest.
   */
  private boolean pollQuorum() {
    List<Integer> missingMembers =
        listMissingMembers(witness.findPendingPlan(outbox.getLatestSelf()));
    if (missingMembers.isEmpty()) {
      return true;
    }
    if (nextQuery.restartIfExpired(getQueryIntervalMs())) {
      outbox.multicast(
          missingMembers.stream().filter(member -> member != outbox.getLatestSelf()).toList(),
          new PeerMessage.TermQuery(Limits.MAX_COUNTER));
    }
    return false;
  }

  /**
   * Lists the validators that have not confirmed the term or {@code plan}, or none if a quorum has.
   */
  private List<Integer> listMissingMembers(@Nullable RecoveryPlan plan) {
    ValidatorSet validators = epochs.getLatestEpoch().getValidators();
    List<Integer> missingMembers =
        validators.getMembers().stream().filter(member -> !hasConfirmed(member, plan)).toList();
    return validators.getSize() - missingMembers.size() >= validators.getQuorum()
        ? List.of()
        : missingMembers;
  }

  private boolean hasConfirmed(int member, @Nullable RecoveryPlan plan) {
    if (member == outbox.getLatestSelf()) {
      return plan != null || witness.canConfirmTerm();
    }
    return isRecent(announcementsByPeer.get(member), term -> term <= epochs.getLatestTerm())
        || (plan != null && isRecent(planNoticesByPeer.get(member), term -> term == plan.term()));
  }

  private boolean isRecent(@Nullable Announcement announcement, LongPredicate isExpectedTerm) {
    return announcement != null
        && isExpectedTerm.test(announcement.term())
        && clock.getNowMs() - announcement.receivedAtMs() < DURATION_MS;
  }

  private void renewLease() {
    expiryMs = clock.getNowMs() + DURATION_MS;
    expiryWallClockMs = clock.getWallClockMs() + DURATION_MS;
    announcementsByPeer.clear();
    planNoticesByPeer.clear();
    waitingSinceMs = Long.MAX_VALUE;
  }
}
