package org.zinnia.tierlog.ordering.reply;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.ReplyMessage;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Reply;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;

/**
 * Collects replies while this replica's clients wait for receipts. It asks its own committee, keeps
 * asking only the members that answer first, and adds whole committees for as long as replies are
 * late.
 */
public final class ReplyCollector {
  private static final int INTEREST_MS = 3000;
  private static final int RENEWAL_MS = ReplySigner.LEASE_MS / 2;
  private static final int SPARE_REPLIERS = 2;
  private static final int MAX_TALLIES = 32;
  private static final int MAX_EARLY_REPLIES_PER_MEMBER = 32;

  private final StepClock clock;
  private final Outbox outbox;
  private final ReplicaListener listener;
  private final NavigableMap<Long, ReplyTally> tallies = new TreeMap<>();

  /** Replies for heights that this replica has not committed yet. */
  private final Map<Integer, Deque<EarlyReply>> earlyReplies = new TreeMap<>();

  private long earlyReplyCount;

  private final Set<Integer> askedMembers = new LinkedHashSet<>();
  private final Deadline nextRenewal;
  private final Deadline nextWidening;
  private long interestExpiryMs = Long.MIN_VALUE;
  private long committedHeight;
  private long savedHeight;
  private int widenedCommitteeCount;

  /**
   * The last tally to have been completed, and the one before, which by now has its late replies
   * too.
   */
  private @Nullable ReplyTally lastSaved;

  private @Nullable ReplyTally previousSaved;

  private record EarlyReply(long arrivalIndex, int sender, ReplyMessage.ReplyDelivery reply) {}

  public ReplyCollector(StepClock clock, Outbox outbox, ReplicaListener listener) {
    this.clock = clock;
    this.outbox = outbox;
    this.listener = listener;
    this.nextRenewal = new Deadline(clock);
    this.nextWidening = new Deadline(clock);
  }

  /** Keeps replies coming for a few seconds. */
  public void extendInterest() {
    if (clock.getNowMs() > interestExpiryMs) {
      nextRenewal.expire();
      postponeWidening();
    }
    interestExpiryMs = clock.getNowMs() + INTEREST_MS;
  }

  public void onCommitted(Epoch epoch, CommittedBlock block) {
    committedHeight = block.getHeight();
    OrderCertificate order = block.getOrderCertificate();
    if (order != null) {
      if (!isWaiting()) {
        postponeWidening();
      }
      if (!tallies.isEmpty()
          && tallies.lastEntry().getValue().getEpoch().getNumber() != epoch.getNumber()) {
        askedMembers.clear();
        nextRenewal.expire();
      }
      tallies.put(committedHeight, new ReplyTally(epoch, order));
      if (tallies.size() > MAX_TALLIES) {
        tallies.pollFirstEntry();
      }
    }
    List<EarlyReply> dueReplies = new ArrayList<>();
    for (Deque<EarlyReply> replies : earlyReplies.values()) {
      while (!replies.isEmpty() && replies.getFirst().reply().height() <= committedHeight) {
        dueReplies.add(replies.removeFirst());
      }
    }
    // The order of arrival decides which members are asked again.
    dueReplies.sort(Comparator.comparingLong(EarlyReply::arrivalIndex));
    dueReplies.forEach(early -> countReply(early.sender(), early.reply()));
    earlyReplies.values().removeIf(Deque::isEmpty);
  }

  public void onReply(int sender, ReplyMessage.ReplyDelivery reply) {
    if (reply.height() <= committedHeight) {
      countReply(sender, reply);
    } else if (askedMembers.contains(sender)) {
      Deque<EarlyReply> replies = earlyReplies.computeIfAbsent(sender, _ -> new ArrayDeque<>());
      // After a view change, a member's replies start again at a lower height.
      replies.removeIf(early -> early.reply().height() >= reply.height());
      replies.add(new EarlyReply(earlyReplyCount++, sender, reply));
      if (replies.size() > MAX_EARLY_REPLIES_PER_MEMBER) {
        replies.removeFirst();
      }
    }
  }

  public void poll() {
    if (clock.getNowMs() > interestExpiryMs || tallies.isEmpty()) {
      return;
    }
    Epoch epoch = tallies.lastEntry().getValue().getEpoch();
    if (isWaiting() && nextWidening.hasExpired()) {
      List<ValidatorSet> committees = epoch.getCommitteesFrom(outbox.getSelf());
      List<Integer> members =
          committees.get(widenedCommitteeCount++ % committees.size()).getMembers();
      askedMembers.addAll(members);
      sendRequest(members);
      postponeWidening();
    }
    if (nextRenewal.restartIfExpired(RENEWAL_MS)) {
      if (widenedCommitteeCount == 0
          && previousSaved != null
          && previousSaved.getEpoch().getNumber() == epoch.getNumber()) {
        askedMembers.clear();
        askedMembers.addAll(previousSaved.getFastestRepliers(SPARE_REPLIERS));
      } else if (askedMembers.isEmpty()) {
        askedMembers.addAll(epoch.getCommitteesFrom(outbox.getSelf()).getFirst().getMembers());
      }
      sendRequest(askedMembers);
    }
  }

  private void countReply(int sender, ReplyMessage.ReplyDelivery reply) {
    ReplyTally tally = tallies.get(reply.height());
    SavedCheckpoint saved =
        tally == null ? null : tally.addReply(new Reply(sender, reply.signature()));
    if (saved != null && reply.height() > savedHeight) {
      savedHeight = reply.height();
      previousSaved = lastSaved;
      lastSaved = tally;
      widenedCommitteeCount = 0;
      postponeWidening();
      listener.onSaved(saved);
    }
  }

  private boolean isWaiting() {
    return !tallies.isEmpty()
        && (lastSaved == null
            || tallies.lastEntry().getValue().getLogSize() > lastSaved.getLogSize());
  }

  private void postponeWidening() {
    if (!tallies.isEmpty()) {
      nextWidening.restart(
          2L * tallies.lastEntry().getValue().getEpoch().getParameters().roundTripMs());
    }
  }

  private void sendRequest(Collection<Integer> members) {
    outbox.multicast(members, new ReplyMessage.ReplyRequest(tallies.lastKey()));
  }
}
