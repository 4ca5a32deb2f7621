package org.zinnia.tierlog.ordering.reply;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.core.message.ReplyMessage;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.log.Reply;
import org.zinnia.tierlog.protocol.cluster.Epoch;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.OrderingMessage.ReplySet;

/**
 * Completes order certificates with replies while this replica's clients wait for receipts. The
 * replies normally arrive with the certificate. For as long as they are late, it asks one committee
 * after another.
 */
public final class ReplyCollector {
  private static final int INTEREST_MS = 3000;
  private static final int RENEWAL_MS = ReplySigner.LEASE_MS / 2;

  /** Bounds the blocks that are kept, below and above the committed height. */
  private static final int MAX_BLOCKS = 32;

  /** A replica has sets from the leader, its collector and its hub. */
  private static final int MAX_SETS_PER_BLOCK = 3;

  private final StepClock clock;
  private final Outbox outbox;
  private final ReplicaListener listener;

  /** The latest committed blocks above the saved one, by height. */
  private final NavigableMap<Long, Unsaved> unsavedBlocks = new TreeMap<>();

  /** Unverified sets, by height and sender. A verified one is replaced by an empty list. */
  private final NavigableMap<Long, Map<Integer, List<Reply>>> replySets = new TreeMap<>();

  /** Requested replies for heights that this replica has not committed yet, by sender. */
  private final Map<Integer, Deque<ReplyMessage.ReplyDelivery>> earlyReplies = new TreeMap<>();

  private final Set<Integer> askedMembers = new HashSet<>();
  private final Deadline nextRenewal;
  private final Deadline nextRequest;
  private long interestExpiryMs = Long.MIN_VALUE;
  private long committedHeight;
  private int askedCommitteeCount;
  private @Nullable Epoch epoch;
  private @Nullable SavedCheckpoint lastSaved;

  private record Unsaved(Epoch epoch, OrderCertificate order, ReplyTally tally) {}

  public ReplyCollector(StepClock clock, Outbox outbox, ReplicaListener listener) {
    this.clock = clock;
    this.outbox = outbox;
    this.listener = listener;
    this.nextRenewal = new Deadline(clock);
    this.nextRequest = new Deadline(clock);
  }

  /** Keeps replies coming for a few seconds. */
  public void extendInterest() {
    interestExpiryMs = clock.getNowMs() + INTEREST_MS;
  }

  public void onCommitted(Epoch blockEpoch, CommittedBlock block) {
    committedHeight = block.getHeight();
    epoch = blockEpoch;
    OrderCertificate order = block.getOrderCertificate();
    if (order != null) {
      if (!isWaiting()) {
        postponeFirstRequest(blockEpoch);
      }
      unsavedBlocks.put(
          committedHeight, new Unsaved(blockEpoch, order, new ReplyTally(blockEpoch, order.checkpoint())));
      if (unsavedBlocks.size() > MAX_BLOCKS) {
        unsavedBlocks.pollFirstEntry();
      }
    }
    replySets.headMap(committedHeight - MAX_BLOCKS).clear();
    earlyReplies.forEach(
        (sender, replies) -> {
          while (!replies.isEmpty() && replies.getFirst().height() <= committedHeight) {
            onReply(sender, replies.removeFirst());
          }
        });
    earlyReplies.values().removeIf(Deque::isEmpty);
  }

  /** Takes a set that has arrived on a route of order certificates. */
  public void onReplySet(int sender, ReplySet set) {
    if (Math.abs(set.height() - committedHeight) <= MAX_BLOCKS) {
      Map<Integer, List<Reply>> sets = replySets.computeIfAbsent(set.height(), _ -> new TreeMap<>());
      if (sets.size() < MAX_SETS_PER_BLOCK) {
        sets.putIfAbsent(sender, set.replies());
      }
    }
  }

  /** Takes the answer to a request. */
  public void onReply(int sender, ReplyMessage.ReplyDelivery reply) {
    Unsaved block = unsavedBlocks.get(reply.height());
    if (block != null) {
      block.tally().addReply(new Reply(sender, reply.signature()));
      trySave(block, block.tally());
    } else if (reply.height() > committedHeight && askedMembers.contains(sender)) {
      Deque<ReplyMessage.ReplyDelivery> replies =
          earlyReplies.computeIfAbsent(sender, _ -> new ArrayDeque<>());
      // After a view change, a member's replies start again at a lower height.
      replies.removeIf(early -> early.height() >= reply.height());
      replies.add(reply);
      if (replies.size() > MAX_BLOCKS) {
        replies.removeFirst();
      }
    }
  }

  public void poll() {
    if (clock.getNowMs() > interestExpiryMs || epoch == null) {
      return;
    }
    verifyReplySets();
    if (isWaiting() && nextRequest.hasExpired()) {
      List<ValidatorSet> committees = epoch.getCommitteesFrom(outbox.getSelf());
      sendRequest(committees.get(askedCommitteeCount++ % committees.size()));
      nextRequest.restart(2L * clock.applyPace(epoch.getTiming()).roundTripMs());
    } else if (lastSaved != null && nextRenewal.hasExpired()) {
      // A replica without a vote receives no sets, and must not wait for a request in each lease.
      sendRequest(epoch.getCommitteesFrom(lastSaved.replies().getFirst().member()).getFirst());
    }
  }

  /** Saves the newest block that has a valid set. A set cannot displace requested replies. */
  private void verifyReplySets() {
    for (Unsaved block : unsavedBlocks.descendingMap().values()) {
      Checkpoint checkpoint = block.order().checkpoint();
      for (var set : replySets.getOrDefault(checkpoint.height(), Map.of()).entrySet()) {
        if (!set.getValue().isEmpty()) {
          ReplyTally tally = new ReplyTally(block.epoch(), checkpoint);
          set.setValue(List.of()).forEach(tally::addReply);
          if (trySave(block, tally)) {
            nextRenewal.restart(RENEWAL_MS);
            return;
          }
        }
      }
    }
  }

  private boolean trySave(Unsaved block, ReplyTally tally) {
    List<Reply> replies = tally.getCompleteReplies();
    if (replies == null) {
      return false;
    }
    unsavedBlocks.headMap(block.order().checkpoint().height(), true).clear();
    askedCommitteeCount = 0;
    postponeFirstRequest(block.epoch());
    lastSaved = new SavedCheckpoint(block.order(), replies);
    listener.onSaved(lastSaved);
    return true;
  }

  private boolean isWaiting() {
    return !unsavedBlocks.isEmpty()
        && (lastSaved == null
            || unsavedBlocks.lastEntry().getValue().order().checkpoint().logSize()
                > lastSaved.order().checkpoint().logSize());
  }

  /** The leader's set follows a collector's certificate by one hop at most. */
  private void postponeFirstRequest(Epoch blockEpoch) {
    nextRequest.restart(clock.applyPace(blockEpoch.getTiming()).roundTripMs() / 2);
  }

  private void sendRequest(ValidatorSet committee) {
    nextRenewal.restart(RENEWAL_MS);
    askedMembers.addAll(committee.getMembers());
    outbox.multicast(
        committee.getMembers(),
        new ReplyMessage.ReplyRequest(unsavedBlocks.isEmpty() ? committedHeight : unsavedBlocks.lastKey()));
  }
}
