package org.zinnia.tierlog.consensus;

import org.zinnia.tierlog.consensus.message.EngineMessage.LostQuorumVote;
import org.zinnia.tierlog.consensus.message.EngineMessage.NonceRequest;
import org.zinnia.tierlog.consensus.message.EngineMessage.RecoveryAnswer;
import org.zinnia.tierlog.consensus.message.EngineMessage.RecoveryQuery;
import org.zinnia.tierlog.consensus.message.EngineMessage.Report;
import org.zinnia.tierlog.consensus.message.EngineMessage.RestartMessage;
import org.zinnia.tierlog.consensus.message.EngineMessage.RollCall;
import org.zinnia.tierlog.consensus.message.EngineMessage.RollCallAnswer;
import org.zinnia.tierlog.consensus.message.EngineMessage.RollCallResult;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Runs this validator's {@link Recovery}, and serves the recoveries of the other validators with
 * nonces and roll calls.
 */
final class RestartProtocol {
  private final EngineConfig config;
  private final Chain chain;
  private final RecoveryHost host;
  private final Peers peers;
  private final HighestCertificates certificates;
  private final Recovery recovery;
  private final NoncePool nonces;
  private final RollCallAggregator aggregator;
  private final RollCallResponder responder;

  RestartProtocol(EngineContext context, Recovery recovery, NoncePool nonces, RecoveryStage stage) {
    this.config = context.config();
    this.chain = context.chain();
    this.host = context.host();
    this.peers = context.peers();
    this.certificates = context.certificates();
    this.recovery = recovery;
    this.nonces = nonces;
    this.aggregator = new RollCallAggregator(config, peers, context.clock());
    this.responder = new RollCallResponder(config, peers, context.safety(), context.clock());
    if (stage == RecoveryStage.NONCE_COMMITTED) {
      // The previous epoch's boundary has just committed.
      responder.onFreshCommit();
    }
  }

  /** Handles a message whose progress the engine has already followed into {@code round}. */
  void onMessage(int sender, RestartMessage message, long round) {
    switch (message) {
      case LostQuorumVote vote -> recovery.onLostQuorumVote(sender, vote);
      case NonceRequest request -> nonces.onRequest(sender, request);
      case RecoveryQuery query -> onQuery(sender, query, round);
      case RecoveryAnswer answer -> recovery.onAnswer(sender, answer);
      case RollCall call -> onRollCall(sender, call, round);
      case RollCallAnswer answer -> aggregator.onAnswer(sender, answer);
      case RollCallResult result -> recovery.onRollCallResult(sender, result);
    }
  }

  void onNewView() {
    recovery.onViewChange();
    nonces.onViewChange();
  }

  void onNewCommit() {
    recovery.onNewCommit();
    if (recovery.getStage() == RecoveryStage.NONCE_COMMITTED) {
      responder.onFreshCommit();
    }
  }

  void onCommitted(Proposal proposal) {
    nonces.onCommitted(proposal);
    aggregator.onCommitted(proposal);
    QuorumCertificate commit = certificates.getHighestCommit();
    if (commit != null && certificates.getCommittedHeight() >= proposal.getHeight()) {
      recovery.onCommitted(proposal, commit);
    }
  }

  void poll(int leader) {
    QuorumCertificate commit = certificates.getHighestCommit();
    recovery.poll(
        leader,
        certificates::getProgress,
        commit == null || chain.hasReached(commit.getCommitted()));
    aggregator.poll(responder::isStalled, certificates::getProgress);
    responder.poll(certificates::getProgress);
  }

  private void onQuery(int sender, RecoveryQuery query, long round) {
    peers.send(
        sender,
        new RecoveryAnswer(query.nonce(), certificates.getProgress(), host.isDiskTrusted()));
    if (query.needsRollCall() && responder.isAggregator(config.self(), round)) {
      aggregator.onRequest(sender, query.nonce());
    }
  }

  private void onRollCall(int sender, RollCall call, long round) {
    if (responder.isAggregator(sender, round)) {
      if (!mayHaveLostWholeLog()) {
        responder.onRollCall(sender, call.getStatement());
      }
      recovery.onRollCall(sender);
    } else {
      peers.send(sender, new Report(certificates.getProgress()));
    }
  }

  /** Its answer to a roll call would tell formatted disks that the cluster has never run. */
  private boolean mayHaveLostWholeLog() {
    return recovery.getStage() == RecoveryStage.STALE
        && config.validators().getEngine().isTopLayer()
        && certificates.getHighest().getProposal().height() == 0;
  }
}
