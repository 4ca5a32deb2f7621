package org.zinnia.tierlog.ordering.block;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.EngineConfig;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.OrderingMessage.ReplySet;
import org.zinnia.tierlog.ordering.reply.ReplyTally;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.Reply;

/** Takes the replies from votes, for a leader or a collector to send with the certificate. */
final class ReplyAggregator {
  private final Epoch epoch;
  private final Function<VoteStatement, @Nullable Checkpoint> checkpointFinder;
  private final Map<ProposalRef, ReplyTally> tallies = new HashMap<>();
  private long takenHeight;

  /** {@code checkpointFinder} returns the checkpoint that a vote commits, if its block is held. */
  ReplyAggregator(Epoch epoch, Function<VoteStatement, @Nullable Checkpoint> checkpointFinder) {
    this.epoch = epoch;
    this.checkpointFinder = checkpointFinder;
  }

  void addVote(int member, EngineMessage.Vote vote) {
    ProposalRef block = vote.statement().committed();
    if (block == null || block.height() <= takenHeight || vote.reply() == null) {
      return;
    }
    Checkpoint checkpoint = checkpointFinder.apply(vote.statement());
    if (checkpoint != null) {
      tallies
          .keySet()
          .removeIf(other -> other.height() < block.height() - 2L * EngineConfig.PIPELINE_DEPTH);
      tallies
          .computeIfAbsent(block, _ -> new ReplyTally(epoch, checkpoint))
          .addReply(new Reply(member, vote.reply()));
    }
  }

  /** Returns the set for the block that {@code certificate} commits, if it is complete and new. */
  @Nullable ReplySet takeSet(QuorumCertificate certificate) {
    ReplyTally tally = certificate.isCommit() ? tallies.get(certificate.getCommitted()) : null;
    List<Reply> replies = tally == null ? null : tally.getCompleteReplies();
    if (replies == null) {
      return null;
    }
    takenHeight = certificate.getCommitted().height();
    tallies.keySet().removeIf(block -> block.height() <= takenHeight);
    return new ReplySet(certificate.statement().engine(), takenHeight, replies);
  }
}
