package org.zinnia.tierlog.replica;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.budget.TokenBucket;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.PeerMessage.TermNotice;
import org.zinnia.tierlog.core.service.MisbehaviorRecord;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Tells peers of the latest term, and adopts a later one once its boundaries are verified. Before a
 * cluster's first recovery plan, only a {@link TermLease} causes messages.
 *
 * <p>Two logs agree up to the first epoch that a plan has ended in either, so boundaries are
 * compared from there on.
 */
final class TermExchange {
  private static final int PEER_BYTES_PER_SECOND = 128 << 10;

  private final StepClock clock;
  private final Outbox outbox;
  private final MisbehaviorRecord misbehavior;
  private final EpochChain epochs;
  private final DiscardedLogFilter filter;
  private final TermWitness witness;
  private final Map<Integer, Long> nextNoticeMs = new HashMap<>();
  private final Map<Integer, TokenBucket> budgets = new HashMap<>();

  /** The first resumed epoch of each peer that has announced a later term, in order of turns. */
  private final SequencedMap<Integer, Long> announcers = new LinkedHashMap<>();

  private final Deadline answerDeadline;
  private @Nullable Comparison comparison;

  /** The term for which {@link #firstResumedEpoch} and {@link #lastResumedEpoch} were computed. */
  private long indexedTerm;

  private long firstResumedEpoch = Limits.MAX_COUNTER;
  private long lastResumedEpoch = -1;

  /**
   * One peer's verified boundaries so far.
   *
   * @param epoch the epoch that they lead to
   * @param newBoundaries a mutable list of those that this replica's chain lacked
   */
  private record Comparison(int source, Epoch epoch, List<OrderCertificate> newBoundaries) {}

  TermExchange(
      StepClock clock,
      Outbox outbox,
      EpochChain epochs,
      MisbehaviorRecord misbehavior,
      DiscardedLogFilter filter,
      TermWitness witness) {
    this.witness = witness;
    this.clock = clock;
    this.outbox = outbox;
    this.misbehavior = misbehavior;
    this.epochs = epochs;
    this.filter = filter;
    this.answerDeadline = new Deadline(clock);
  }

  /**
   * Announces the term to the sender of {@code message}, at most once in a timeout. A replica that
   * starts gets the boundaries too, ahead of the answer that would let it serve clients.
   */
  void announceTerm(int sender, PeerMessage message) {
    if (epochs.getLatestTerm() == 0 || message instanceof TermNotice) {
      return;
    }
    if (message instanceof PeerMessage.Agreement(EngineMessage.RecoveryQuery query)
        && query.engine().isTopLayer()) {
      sendBoundaries(sender, getCommonEpoch(query.engine().epoch()));
    } else if (witness.canConfirmTerm()
        && clock.getNowMs() >= nextNoticeMs.getOrDefault(sender, Long.MIN_VALUE)) {
      nextNoticeMs.put(sender, clock.getNowMs() + getTimeoutMs());
      outbox.send(sender, createNotice(List.of()));
    }
  }

  /**
   * Sends the first boundaries that lead from {@code firstEpoch} to the latest term. A notice
   * without any counts toward the peer's {@link TermLease}, so only a witness sends one.
   */
  void sendBoundaries(int member, long firstEpoch) {
    updateIndex();
    List<OrderCertificate> known = epochs.getBoundaries(lastResumedEpoch + 1);
    List<OrderCertificate> boundaries = new ArrayList<>();
    TokenBucket budget = budgets.computeIfAbsent(member, _ -> TokenBucket.createPerSecond());
    while (firstEpoch + boundaries.size() < known.size()
        && boundaries.size() < TermNotice.MAX_BOUNDARIES
        && budget.hasCredit(clock.getNowMs())) {
      boundaries.add(known.get((int) firstEpoch + boundaries.size()));
      budget.chargeCost(
          boundaries.getLast().toBytes().getLength(), PEER_BYTES_PER_SECOND, clock.getNowMs());
    }
    RecoveryPlan plan = witness.findPendingPlan(outbox.getLatestSelf());
    if (!boundaries.isEmpty() || witness.canConfirmTerm()) {
      outbox.send(member, createNotice(boundaries));
    } else if (plan != null) {
      outbox.send(member, new PeerMessage.PlanNotice(plan.term()));
    }
  }

  private TermNotice createNotice(List<OrderCertificate> boundaries) {
    updateIndex();
    return new TermNotice(indexedTerm, firstResumedEpoch, boundaries);
  }

  /**
   * Extends the epoch chain if the notice completes the proof of a later term.
   *
   * @throws IllegalStateException as {@link OwnLogCheck#startCheck} does
   */
  void onNotice(int sender, TermNotice notice) {

    if (notice.term() <= epochs.getLatestTerm() || misbehavior.hasMisbehaved(sender)) {
      return;
    }
    long first =
        notice.boundaries().isEmpty()
            ? Long.MAX_VALUE
            : notice.boundaries().getFirst().checkpoint().epoch();
    Comparison current = comparison;
    if (current != null && current.source() == sender && current.epoch().getNumber() == first) {
      comparison = compareBoundaries(current, notice.boundaries());
      sendQuery();
    } else if (first > getCommonEpoch(epochs.getLatestEpoch().getNumber())
        // A full page is rarely a whole proof, and every peer would send the same one.
        || notice.boundaries().size() == TermNotice.MAX_BOUNDARIES
        || compareBoundaries(
                new Comparison(sender, epochs.getEpoch(first), new ArrayList<>()),
                notice.boundaries())
            != null) {
      announcers.put(sender, notice.firstResumedEpoch());
    }
  }

  void poll() {

    if (!announcers.isEmpty() && answerDeadline.hasExpired()) {
      Map.Entry<Integer, Long> announcer = announcers.pollFirstEntry();
      long first =
          getCommonEpoch(Math.min(announcer.getValue(), epochs.getLatestEpoch().getNumber()));
      comparison = new Comparison(announcer.getKey(), epochs.getEpoch(first), new ArrayList<>());
      sendQuery();
    }
  }

  private void sendQuery() {
    if (comparison != null) {
      answerDeadline.restart(getTimeoutMs());
      outbox.send(comparison.source(), new PeerMessage.TermQuery(comparison.epoch().getNumber()));
    }
  }

  /** Returns the state after {@code boundaries}, or null if the comparison has ended. */
  private @Nullable Comparison compareBoundaries(
      Comparison start, List<OrderCertificate> boundaries) {
    Epoch epoch = start.epoch();
    for (OrderCertificate boundary : boundaries) {
      Checkpoint checkpoint = boundary.checkpoint();
      if (!checkpoint.equals(findBoundary(epoch.getNumber()))) {
        if (!checkpoint.isBoundary() || !boundary.verify(epoch)) {
          misbehavior.reportMisbehavior(
              start.source(), "the boundary of epoch " + epoch.getNumber() + " is invalid");
          return null;
        }
        // The sender may be correct, if the comparison has started in a discarded epoch.
        if (EpochChain.isMixed(epoch, checkpoint)) {
          return null;
        }
        if (start.newBoundaries().isEmpty()
            && epoch.getNumber() < epochs.getLatestEpoch().getNumber()
            && !epochs.hasCurrentSigners(boundary)) {
          return null;
        }
        start.newBoundaries().add(boundary);
      }
      epoch = epoch.createNext(checkpoint);
    }
    if (epoch.getTerm().number() <= epochs.getLatestTerm() || isGivenUp(start.newBoundaries())) {
      return new Comparison(start.source(), epoch, start.newBoundaries());
    }
    if (witness.canReplaceBoundaries(start.newBoundaries())) {
      epochs.replaceBoundaries(start.newBoundaries());
    }
    for (OrderCertificate boundary : start.newBoundaries()) {
      epochs.addVerifiedBoundaries(List.of(boundary));
      if (!boundary.checkpoint().equals(findBoundary(boundary.checkpoint().epoch()))) {
        throw filter.createBoundaryFailure(boundary.checkpoint().epoch());
      }
    }
    announcers.clear();
    return null;
  }

  /**
   * Returns whether the plan that this replica follows gives up all of {@code branch}. A peer that
   * the plan does not cover keeps such boundaries, and sends them on.
   */
  private boolean isGivenUp(List<OrderCertificate> branch) {
    RecoveryPlan plan = witness.getPlan();
    return plan != null
        && branch.stream().anyMatch(epochs::refusesBoundary)
        && branch.stream().map(OrderCertificate::certificate).allMatch(plan::givesUpBoundary);
  }

  private @Nullable Checkpoint findBoundary(long epoch) {
    return epoch < epochs.getLatestEpoch().getNumber()
        ? epochs.getEpoch(epoch + 1).getStartCheckpoint()
        : null;
  }

  /** Returns {@code epoch}, or the first epoch that a plan has ended if that is earlier. */
  private long getCommonEpoch(long epoch) {
    updateIndex();
    return Math.min(epoch, firstResumedEpoch);
  }

  private void updateIndex() {
    if (indexedTerm != epochs.getLatestTerm()) {
      // A plan may have given up the boundary that started the indexed term.
      indexedTerm = 0;
      firstResumedEpoch = Limits.MAX_COUNTER;
      lastResumedEpoch = -1;
    }
    for (long number = lastResumedEpoch + 1; indexedTerm < epochs.getLatestTerm(); number++) {
      long nextTerm = epochs.getEpoch(number + 1).getTerm().number();
      if (nextTerm > indexedTerm) {
        indexedTerm = nextTerm;
        firstResumedEpoch = Math.min(firstResumedEpoch, number);
        lastResumedEpoch = number;
      }
    }
  }

  private int getTimeoutMs() {
    return epochs.getLatestEpoch().getParameters().blockTimeoutMs();
  }
}
