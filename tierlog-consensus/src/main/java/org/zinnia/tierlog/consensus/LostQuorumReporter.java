package org.zinnia.tierlog.consensus;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.log.LaneEvidence;

/**
 * Collects the statements of a quorum of a lane's committee that each has lost its votes. Such a
 * lane can never resume, so tier 2 ends the epoch.
 */
final class LostQuorumReporter {
  private final EngineId engine;
  private final RecoveryHost host;
  private final Peers peers;
  private final SafetyRules safety;
  private final SignatureCollector signatures;
  private final Deadline nextVote;
  private final int intervalMs;
  private EngineMessage.@Nullable LostQuorumVote ownVote;
  private boolean isReported;

  LostQuorumReporter(
      EngineConfig config, RecoveryHost host, Peers peers, SafetyRules safety, StepClock clock) {
    this.engine = config.validators().getEngine();
    this.host = host;
    this.peers = peers;
    this.safety = safety;
    this.signatures =
        new SignatureCollector(
            config.validators(), peers, new LaneEvidence.LostQuorum.Claim(engine));
    this.nextVote = new Deadline(clock);
    this.intervalMs = config.baseTimeoutMs();
  }

  /** Tells the committee, once in a base timeout, that this validator is one of that quorum. */
  void pollVote() {
    if (nextVote.restartIfExpired(intervalMs)) {
      if (ownVote == null) {
        ownVote = new EngineMessage.LostQuorumVote(engine, safety.signLostQuorum());
      }
      peers.broadcast(ownVote);
    }
  }

  void onVote(int sender, EngineMessage.LostQuorumVote vote) {
    AggregateSignature sum =
        isReported || !host.canReportLostQuorum()
            ? null
            : signatures.addShare(sender, vote.signature());
    if (sum != null) {
      isReported = true;
      host.onQuorumLost(new LaneEvidence.LostQuorum(engine, sum));
    }
  }
}
