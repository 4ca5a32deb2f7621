package org.zinnia.tierlog.ordering.block;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.consensus.EngineConfig;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.ordering.reply.ReplyTally;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.log.Reply;
import org.zinnia.tierlog.protocol.cluster.Epoch;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.OrderingMessage.ReplySet;

/** Takes the replies from commit votes, for a leader or a collector to send with the certificate. */
final class ReplyAggregator {
  private final Epoch epoch;
  private final Function<VoteStatement, @Nullable Checkpoint> checkpointFinder;
  private final Map<ProposalRef, ReplyTally> tallies = new HashMap<>();

  /** {@code checkpointFinder} returns the checkpoint of a commit vote's block while that is held. */
  ReplyAggregator(Epoch epoch, Function<VoteStatement, @Nullable Checkpoint> checkpointFinder) {
    this.epoch = epoch;
    this.checkpointFinder = checkpointFinder;
  }

  void addVote(int member, EngineMessage.Vote vote) {
    Checkpoint checkpoint = checkpointFinder.apply(vote.statement());
    if (checkpoint != null && vote.reply() != null) {
      long minHeight = vote.statement().proposal().height() - 2L * EngineConfig.PIPELINE_DEPTH;
      tallies.keySet().removeIf(block -> block.height() < minHeight);
      tallies
          .computeIfAbsent(vote.statement().proposal(), _ -> new ReplyTally(epoch, checkpoint))
          .addReply(new Reply(member, vote.reply()));
    }
  }

  /** Returns the set for the block that {@code certificate} commits, if it is complete. */
  @Nullable ReplySet findSet(QuorumCertificate certificate) {
    VoteStatement statement = certificate.statement();
    ReplyTally tally = statement.isCommitVote() ? tallies.get(statement.proposal()) : null;
    List<Reply> replies = tally == null ? null : tally.getCompleteReplies();
    return replies == null
        ? null
        : new ReplySet(statement.engine(), statement.proposal().height(), replies);
  }
}
