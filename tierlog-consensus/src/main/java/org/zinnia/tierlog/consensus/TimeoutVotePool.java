package org.zinnia.tierlog.consensus;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.TimeoutStatement;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;

/** The unverified timeout votes about one round that a candidate has received. */
final class TimeoutVotePool {
  private final ValidatorSet validators;
  private final Peers peers;
  private final TimeoutStatement statement;
  private final Map<Integer, ReceivedVote> votesByMember = new LinkedHashMap<>();

  private record ReceivedVote(Bytes signature, long timeMs) {}

  TimeoutVotePool(ValidatorSet validators, Peers peers, long round) {
    this.validators = validators;
    this.peers = peers;
    this.statement = new TimeoutStatement(validators.getEngine(), round);
  }

  TimeoutStatement getStatement() {
    return statement;
  }

  void addVote(int member, Bytes signature, long timeMs) {
    votesByMember.put(member, new ReceivedVote(signature, timeMs));
  }

  void removeVotesBefore(long timeMs) {
    votesByMember.values().removeIf(vote -> vote.timeMs() < timeMs);
  }

  /** Returns the verified sum of at least {@code threshold} votes, or null if there are fewer. */
  @Nullable AggregateSignature aggregateVotes(int threshold) {
    AggregateSignature sum = null;
    while (sum == null && votesByMember.size() >= threshold) {
      SignatureCollector collector = new SignatureCollector(validators, peers, statement);
      collector.setThreshold(votesByMember.size());
      for (Map.Entry<Integer, ReceivedVote> vote : votesByMember.entrySet()) {
        sum = collector.addShare(vote.getKey(), vote.getValue().signature());
      }
      votesByMember.keySet().removeIf(member -> !collector.hasShare(member));
    }
    return sum;
  }
}
