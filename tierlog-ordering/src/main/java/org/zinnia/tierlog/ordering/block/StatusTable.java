package org.zinnia.tierlog.ordering.block;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.zinnia.tierlog.core.message.LaneStatus;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.dissemination.lane.LaneChain;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * The latest statuses of each replica, as tier 2's leader knows them. Statuses affect speed, never
 * safety.
 */
final class StatusTable {
  /** A replica counts while its last vote is at most this many blocks below a quorum's. */
  private static final int MAX_VOTE_LAG = 2;

  /** A replica sends a status for each block, so these cover a leader that lags by a repair. */
  private static final int STATUS_COUNT = 4;

  /** Correct replicas report only a few different statuses of a lane at one time. */
  private static final int MAX_INTERNED_PER_LANE = 16;

  private final ValidatorSet validators;

  /** By member, newest first. */
  private final List<Deque<OrderingMessage.Status>> statuses;

  private final long[] votedHeights;

  /** Without shared instances, the statuses of 1,000 members take 16 MiB. */
  private final Map<LaneStatus, LaneStatus> internedLanes = new HashMap<>();

  StatusTable(Epoch epoch, int self) {
    this.validators = epoch.getValidators();
    this.votedHeights = new long[epoch.getMembers().size()];
    this.statuses =
        Stream.<Deque<OrderingMessage.Status>>generate(() -> new ArrayDeque<>(0))
            .limit(votedHeights.length)
            .toList();
    // The leader's own votes stay inside its engine. In an early epoch, self may be no member.
    Arrays.setAll(votedHeights, member -> member == self ? Long.MAX_VALUE : 0);
  }

  /** Reports a vote of a validator, whether or not a certificate has formed without it. */
  void onVote(int member, long height) {
    votedHeights[member] = height;
  }

  boolean hasVoted(int member, long height) {
    return validators.contains(member) && votedHeights[member] == height;
  }

  /** Stores a status, and returns whether it differs from the member's previous one. */
  boolean update(int member, OrderingMessage.Status status) {
    if (!validators.contains(member) || status.equals(statuses.get(member).peekFirst())) {
      return false;
    }
    Deque<OrderingMessage.Status> latest = statuses.get(member);
    if (latest.size() == STATUS_COUNT) {
      latest.removeLast();
    }
    latest.addFirst(internLanes(status));
    return true;
  }

  /** Returns an equal status, which shares its lanes' instances with other recent ones. */
  OrderingMessage.Status internLanes(OrderingMessage.Status status) {
    if (internedLanes.size() > MAX_INTERNED_PER_LANE * status.lanes().size()) {
      internedLanes.clear();
    }
    return new OrderingMessage.Status(
        status.engine(),
        status.executedHeight(),
        status.digestTag(),
        status.lanes().stream()
            .map(lane -> internedLanes.computeIfAbsent(lane, _ -> lane))
            .toList());
  }

  /** Returns the voters that lack the committed batch {@code tip}, or none if a quorum holds it. */
  List<Integer> listBlockingMembers(int lane, LaneChain chain, ProposalRef tip) {
    long[] heldHeights = getHeldHeights(lane, chain, tip);
    long minVotedHeight = getMinVotedHeight();
    return getQuorumValue(heldHeights) >= tip.height()
        ? List.of()
        : validators.getMembers().stream()
            .filter(
                member ->
                    votedHeights[member] >= minVotedHeight && heldHeights[member] < tip.height())
            .toList();
  }

  /** Returns the height up to which a quorum holds the chain of the committed batch {@code tip}. */
  long getQuorumHeight(int lane, LaneChain chain, ProposalRef tip) {
    return getQuorumValue(getHeldHeights(lane, chain, tip));
  }

  /**
   * Returns the height that a quorum has executed, without the replicas that report another state
   * than {@code own}. They would reject every block, so a non-deterministic application could never
   * be replaced.
   */
  long getQuorumExecutedHeight(ExecutedStates own) {
    return getQuorumValue(
        mapStatuses(
            latest ->
                latest.stream()
                        .anyMatch(
                            status ->
                                own.contradictsTag(status.executedHeight(), status.digestTag()))
                    ? 0
                    : latest.getFirst().executedHeight()));
  }

  /**
   * Returns, by member, the greatest height up to which it holds the chain of the committed batch
   * {@code tip}.
   */
  private long[] getHeldHeights(int lane, LaneChain chain, ProposalRef tip) {
    Map<ProposalRef, Long> sharedHeights = new HashMap<>();
    chain
        .getPath(0, tip)
        .forEach(batch -> sharedHeights.put(batch.getRef(), batch.getRef().height()));
    return mapStatuses(
        latest -> {
          ProposalRef committed = latest.getFirst().lanes().get(lane).committed();
          // A later commit extends the tip, unless the lane has forked; then voters pull the
          // leader's branch.
          return committed.height() > tip.height() && !chain.holds(committed)
              ? tip.height()
              : Math.max(
                  findSharedHeight(chain, sharedHeights, committed),
                  findSharedHeight(chain, sharedHeights, findNewestKnown(latest, lane, chain)));
        });
  }

  /**
   * Returns the newest reported batch that the leader holds too, or else the root. The ancestors of
   * any other are unknown to it.
   */
  private static ProposalRef findNewestKnown(
      Deque<OrderingMessage.Status> latest, int lane, LaneChain chain) {
    for (OrderingMessage.Status status : latest) {
      ProposalRef newest = status.lanes().get(lane).newest();
      if (chain.holds(newest)) {
        return newest;
      }
    }
    return chain.getRoot();
  }

  /**
   * Returns the greatest value that a quorum of the voting replicas reaches. If those that report
   * and do not vote counted, each block would wait for the slowest replica to pull its batches.
   */
  private long getQuorumValue(long[] values) {
    long minVotedHeight = getMinVotedHeight();
    long[] voterValues = new long[values.length];
    Arrays.setAll(
        voterValues, member -> votedHeights[member] >= minVotedHeight ? values[member] : 0);
    return selectQuorumValue(voterValues);
  }

  private long getMinVotedHeight() {
    return selectQuorumValue(votedHeights) - MAX_VOTE_LAG;
  }

  private long selectQuorumValue(long[] values) {
    long[] sorted = values.clone();
    Arrays.sort(sorted);
    return sorted[sorted.length - validators.getQuorum()];
  }

  private long[] mapStatuses(ToLongFunction<Deque<OrderingMessage.Status>> function) {
    return statuses.stream()
        .mapToLong(latest -> latest.isEmpty() ? 0 : function.applyAsLong(latest))
        .toArray();
  }

  /**
   * Returns the height at which the chain of {@code batch} meets the known one, or 0, and remembers
   * it.
   */
  private static long findSharedHeight(
      LaneChain chain, Map<ProposalRef, Long> sharedHeights, ProposalRef batch) {
    ProposalRef ref = batch;
    while (!sharedHeights.containsKey(ref)) {
      Proposal proposal = chain.getProposal(ref);
      if (proposal == null) {
        break;
      }
      ref = proposal.getParent();
    }
    long height = sharedHeights.getOrDefault(ref, 0L);
    sharedHeights.put(batch, height);
    return height;
  }
}
