package org.zinnia.tierlog.consensus;

import java.util.List;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.EngineMessage.Keepalive;
import org.zinnia.tierlog.consensus.message.EngineMessage.NewView;
import org.zinnia.tierlog.consensus.message.EngineMessage.Propose;
import org.zinnia.tierlog.consensus.message.EngineMessage.TimeoutVote;
import org.zinnia.tierlog.consensus.message.EngineMessage.Vote;
import org.zinnia.tierlog.consensus.message.Progress;
import org.zinnia.tierlog.consensus.message.RollCallCertificate;
import org.zinnia.tierlog.consensus.message.RollCallStatement;
import org.zinnia.tierlog.consensus.message.TimeoutCertificate;
import org.zinnia.tierlog.consensus.message.TimeoutStatement;
import org.zinnia.tierlog.consensus.message.ViewCertificate;
import org.zinnia.tierlog.consensus.message.ViewStatement;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.Payload;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.Timing;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.merkle.MerkleTree;
import org.zinnia.tierlog.protocol.proof.FreshnessProof;

/** One validator under test, and the keys of all its peers. */
final class ValidatorFixture {
  static final int INTERVAL_MS = 50;
  static final int ROUND_TRIP_MS = 100;
  static final int TIMEOUT_MS = 700;
  static final Nonce NONCE = new Nonce(1, 2);

  final SigningCluster cluster;
  final ValidatorSet validators;
  final QuorumCertificate genesis;
  final int self;
  final List<Integer> others;
  final EngineConfig config;
  final ScriptedHost host;
  final StepClock clock = new StepClock(0, 0);

  /** The engine, once it has been started. */
  Engine engine;

  /**
   * Creates the validator that is candidate {@code selfIndex} of round 0; 0 leads the first view.
   */
  ValidatorFixture(SigningCluster cluster, Tier tier, int selfIndex) {
    this.cluster = cluster;
    validators = tier.getValidators(cluster.getEpoch());
    genesis = validators.getGenesisCertificate();
    self = validators.getCandidates(0).get(selfIndex);
    others = validators.getCandidates(0).stream().filter(member -> member != self).toList();
    config =
        new EngineConfig(
            validators,
            self,
            cluster.getVoteSigner(self),
            INTERVAL_MS,
            Timing.derive(Parameters.derive(ROUND_TRIP_MS, 2, 1)));
    host = new ScriptedHost(validators, () -> cluster.createPayload(validators.getEngine()));
  }

  SafetyRules createSafetyRules() {
    return new SafetyRules(config, host, host, host.durableState);
  }

  Peers createPeers() {
    return new Peers(config, host, clock);
  }

  /** Starts an engine from the durable state. */
  void startEngine(RecoveryStage stage) {
    engine = new Engine(config, host, host, clock, host.durableState, stage);
    pollUntilIdle();
  }

  void deliver(int sender, EngineMessage message) {
    if (!(message instanceof Propose propose)) {
      engine.onMessage(sender, message);
    } else if (engine.acceptProposal(sender, propose)) {
      host.hold(propose.proposal());
    }
    pollUntilIdle();
  }

  /** Advances the time, and polls the engine only when it has asked for that. */
  void runFor(long durationMs) {
    long endMs = clock.getNowMs() + durationMs;
    while (clock.getNextPollMs() <= endMs) {
      clock.setTime(clock.getNextPollMs(), 0);
      pollUntilIdle();
    }
    clock.setTime(endMs, 0);
  }

  void pollUntilIdle() {
    do {
      clock.beginPoll();
      engine.poll();
      host.sync();
    } while (clock.getNextPollMs() <= clock.getNowMs());
  }

  /** Returns a new proposal that is the child of its justify's proposal. */
  Propose createProposal(View view, QuorumCertificate justify, Nonce... nonces) {
    return createProposal(view, justify.getProposal(), justify, nonces);
  }

  /** Returns a new proposal, with a view certificate if {@code justify} is from another view. */
  Propose createProposal(
      View view, ProposalRef parent, QuorumCertificate justify, Nonce... nonces) {
    Payload payload = cluster.createPayload(validators.getEngine());
    return new Propose(
        new Proposal(view, parent, justify, List.of(nonces), payload),
        justify.getView().equals(view) ? null : certifyView(view, justify));
  }

  QuorumCertificate certify(Propose message) {
    VoteStatement statement = message.proposal().createVoteStatement();
    return new QuorumCertificate(statement, signWithoutSelf(statement));
  }

  ViewCertificate certifyView(View view, QuorumCertificate base) {
    ViewStatement statement = new ViewStatement(view, base.statement());
    return new ViewCertificate(statement, signWithoutSelf(statement));
  }

  TimeoutCertificate certifyTimeoutVotes(long round) {
    TimeoutStatement statement = new TimeoutStatement(validators.getEngine(), round);
    return new TimeoutCertificate(statement, signWithoutSelf(statement), null);
  }

  Vote createVote(int member, Propose message) {
    VoteStatement statement = message.proposal().createVoteStatement();
    return new Vote(statement, cluster.sign(member, statement));
  }

  /** Returns a keepalive that arrives without a delay. */
  Keepalive createKeepalive(View view, int lagMs) {
    return new Keepalive(validators.getEngine(), view, clock.getNowMs(), lagMs, false);
  }

  TimeoutVote createTimeoutVote(int member, long round) {
    return createTimeoutVote(member, round, 0);
  }

  TimeoutVote createTimeoutVote(int member, long round, int lagMs) {
    Bytes signature = cluster.sign(member, new TimeoutStatement(validators.getEngine(), round));
    return new TimeoutVote(round, signature, lagMs, new Progress(genesis, null, null));
  }

  EngineMessage.RollCallResult createRollCallResult(
      Nonce nonce, Progress progress, List<Integer> signers) {
    MerkleTree tree = new MerkleTree(List.of(FreshnessProof.computeLeafHash(nonce)));
    RollCallStatement statement =
        new RollCallStatement(tree.computeRoot(), progress.highest().statement());
    return new EngineMessage.RollCallResult(
        new RollCallCertificate(statement, cluster.signAll(validators, statement, signers)),
        tree.proveLeaf(0),
        progress);
  }

  /** Returns a view after the first that another validator leads as candidate 0. */
  View findPeerView() {
    long round = 1;
    while (validators.getCandidates(round).getFirst() == self) {
      round++;
    }
    return new View(round, 0);
  }

  NewView createNewView(View view, QuorumCertificate highest) {
    return new NewView(view.candidate(), certifyTimeoutVotes(view.round() - 1), highest);
  }

  AggregateSignature signWithoutSelf(Statement statement) {
    return cluster.signAll(validators, statement, others.subList(0, validators.getQuorum()));
  }
}
