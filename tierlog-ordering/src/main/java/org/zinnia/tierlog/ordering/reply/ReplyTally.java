package org.zinnia.tierlog.ordering.reply;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Reply;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;

/** The replies for one certified checkpoint, by committee. */
final class ReplyTally {
  private final Epoch epoch;
  private final OrderCertificate order;
  private final Bytes message;

  /**
   * Those that have replied, fastest first. A reply that comes after the threshold is not verified.
   */
  private final SequencedSet<Integer> repliers = new LinkedHashSet<>();

  private final Map<Integer, List<Reply>> repliesByLane = new HashMap<>();

  /** Their first reply may have been for a block that a view change has replaced. */
  private final Set<Integer> retriedMembers = new HashSet<>();

  private int savingLane = -1;

  ReplyTally(Epoch epoch, OrderCertificate order) {
    this.epoch = epoch;
    this.order = order;
    this.message = Reply.createMessage(epoch, order.checkpoint());
  }

  long getLogSize() {
    return order.checkpoint().logSize();
  }

  Epoch getEpoch() {
    return epoch;
  }

  /** Adds a reply, and returns the saved checkpoint if this one completes it. */
  @Nullable SavedCheckpoint addReply(Reply reply) {
    if (!repliers.add(reply.member()) || savingLane >= 0) {
      return null;
    }
    if (!reply.verify(epoch, message)) {
      if (retriedMembers.add(reply.member())) {
        repliers.remove(reply.member());
      }
      return null;
    }
    int lane = epoch.getLane(reply.member());
    List<Reply> replies = repliesByLane.computeIfAbsent(lane, _ -> new ArrayList<>());
    replies.add(reply);
    if (replies.size() < Quorums.getReplyThreshold(epoch.getCommittees().get(lane).getSize())) {
      return null;
    }
    savingLane = lane;
    return new SavedCheckpoint(order, replies);
  }

  /**
   * Returns those whose replies saved the checkpoint and the next {@code spareCount} of their
   * committee, or none.
   */
  List<Integer> getFastestRepliers(int spareCount) {
    List<Integer> counted =
        repliesByLane.getOrDefault(savingLane, List.of()).stream().map(Reply::member).toList();
    Stream<Integer> spares =
        repliers.stream()
            .filter(member -> epoch.getLane(member) == savingLane && !counted.contains(member));
    return Stream.concat(counted.stream(), spares.limit(spareCount)).toList();
  }
}
