package org.zinnia.tierlog.ordering.reply;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.log.Reply;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.cluster.Epoch;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The replies for one checkpoint. It verifies those of a committee only once they are enough. */
public final class ReplyTally {
  private final Epoch epoch;
  private final Bytes message;
  private final Map<Integer, List<Reply>> repliesByLane = new HashMap<>();
  private final BitSet repliers = new BitSet();
  private final BitSet verifiedRepliers = new BitSet();

  /** Their first reply may have been for a block that a view change has replaced. */
  private final BitSet retriedMembers = new BitSet();

  private @Nullable List<Reply> completeReplies;

  public ReplyTally(Epoch epoch, Checkpoint checkpoint) {
    this.epoch = epoch;
    this.message = Reply.createMessage(epoch, checkpoint);
  }

  /** Returns the valid replies of more than a third of one committee, or null. */
  public @Nullable List<Reply> getCompleteReplies() {
    return completeReplies;
  }

  public void addReply(Reply reply) {
    int member = reply.member();
    if (completeReplies != null || !epoch.getValidators().contains(member) || repliers.get(member)) {
      return;
    }
    repliers.set(member);
    int lane = epoch.getLane(member);
    int threshold = Quorums.getReplyThreshold(epoch.getCommittees().get(lane).getSize());
    List<Reply> replies = repliesByLane.computeIfAbsent(lane, _ -> new ArrayList<>());
    replies.add(reply);
    if (replies.size() == threshold && !replies.removeIf(other -> !verifyReply(other))) {
      completeReplies = replies;
    }
  }

  private boolean verifyReply(Reply reply) {
    int member = reply.member();
    if (verifiedRepliers.get(member) || reply.verify(epoch, message)) {
      verifiedRepliers.set(member);
      return true;
    }
    repliers.set(member, retriedMembers.get(member));
    retriedMembers.set(member);
    return false;
  }
}
