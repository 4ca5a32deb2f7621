package org.zinnia.tierlog.consensus;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * Lets a validator whose disk is not trusted repeat a signature that enough others have made. Its
 * endorsers share a correct validator with every quorum, so their safety rules stand in for those
 * that it can no longer apply. See docs/recovery.md.
 */
final class Endorsements {
  /** Covers a full pipeline and a view change. */
  private static final int MAX_DIGESTS_PER_ENDORSER = 4 * EngineConfig.PIPELINE_DEPTH;

  private final EngineConfig config;
  private final Peers peers;
  private final StepClock clock;
  private final int threshold;
  private final Map<Integer, Request> requests = new HashMap<>();
  private final Map<Integer, SequencedSet<Hash>> digestsByEndorser = new HashMap<>();

  private record Request(Nonce nonce, long expiryMs) {}

  Endorsements(EngineConfig config, Peers peers, StepClock clock) {
    this.config = config;
    this.peers = peers;
    this.clock = clock;
    this.threshold = Quorums.getEndorsementThreshold(config.validators().getSize());
  }

  /** Returns false for a size at which the endorsers would be a quorum by themselves. */
  boolean canCompleteQuorum() {
    return threshold < config.validators().getQuorum();
  }

  void onRequest(int sender, Nonce nonce) {
    requests.put(sender, new Request(nonce, clock.getNowMs() + Recovery.getTimeoutMs(config)));
  }

  /** Tells those that have asked of a statement that this validator has durably signed. */
  void endorseStatement(Statement statement) {
    requests.values().removeIf(request -> request.expiryMs() < clock.getNowMs());
    requests.forEach(
        (member, request) ->
            peers.send(
                member,
                new EngineMessage.Endorsement(
                    statement.engine(), request.nonce(), computeDigest(statement))));
  }

  void addEndorsement(int sender, Hash statementDigest) {
    SequencedSet<Hash> digests =
        digestsByEndorser.computeIfAbsent(sender, _ -> new LinkedHashSet<>());
    digests.add(statementDigest);
    if (digests.size() > MAX_DIGESTS_PER_ENDORSER) {
      digests.removeFirst();
    }
  }

  boolean isEndorsed(Statement statement) {
    Hash digest = computeDigest(statement);
    return digestsByEndorser.values().stream().filter(digests -> digests.contains(digest)).count()
        >= threshold;
  }

  private static Hash computeDigest(Statement statement) {
    return statement.getDomain().computeHash(statement);
  }
}
