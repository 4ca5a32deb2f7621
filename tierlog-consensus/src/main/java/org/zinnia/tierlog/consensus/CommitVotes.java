package org.zinnia.tierlog.consensus;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;

/** A leader's collection of the commit votes for its certified proposals. */
final class CommitVotes {
  private final EngineConfig config;
  private final Peers peers;
  private final Deadline timeout;

  /** By height. A later proposal's certificate commits them too, which bounds their number. */
  private final NavigableMap<Long, Request> requests = new TreeMap<>();

  private long requestedHeight;

  private record Request(VoteStatement statement, SignatureCollector votes) {}

  CommitVotes(EngineConfig config, Peers peers, StepClock clock) {
    this.config = config;
    this.peers = peers;
    this.timeout = new Deadline(clock);
  }

  /**
   * Starts to collect the commit votes for a proposal. They can precede the leader's certificate.
   */
  void addProposal(VoteStatement firstVote) {
    VoteStatement statement = firstVote.toCommitVote();
    requests.put(
        statement.proposal().height(),
        new Request(statement, new SignatureCollector(config.validators(), peers, statement)));
  }

  /** Reports that the leader has asked for the votes, by announcing the certificate. */
  void onRequested(long height) {
    requestedHeight = height;
    timeout.restart(config.roundTripMs());
  }

  /** Returns whether votes may still be on their way. They are never requested a second time. */
  boolean isPending() {
    return requests.floorKey(requestedHeight) != null && !timeout.hasExpired();
  }

  /** Collects a commit vote, and returns the certificate that it completes. */
  @Nullable QuorumCertificate onVote(int member, EngineMessage.Vote vote, boolean isForwarded) {
    Request request = requests.get(vote.statement().proposal().height());
    if (request == null || !request.statement().equals(vote.statement())) {
      return null;
    }
    AggregateSignature signature = request.votes().addShare(member, vote.signature(), isForwarded);
    return signature == null ? null : new QuorumCertificate(request.statement(), signature);
  }

  void removeUpTo(long committedHeight) {
    requests.headMap(committedHeight, true).clear();
  }
}
