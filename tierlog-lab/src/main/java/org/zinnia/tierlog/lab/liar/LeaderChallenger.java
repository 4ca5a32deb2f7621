package org.zinnia.tierlog.lab.liar;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.Progress;
import org.zinnia.tierlog.consensus.message.TimeoutCertificate;
import org.zinnia.tierlog.consensus.message.TimeoutStatement;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * Votes to replace every leader each round trip, claims every round for which it has seen a timeout
 * certificate, and proposes nothing in the views that it wins. A claim deposes any leader with a
 * higher candidate number in the same round.
 */
final class LeaderChallenger extends Behavior {
  private static final int CANDIDATE_COUNT = 8;

  private final Deadline nextChallenge;
  private final Map<EngineId, TimeoutCertificate> timeoutVotes = new HashMap<>();

  LeaderChallenger(LiarContext context, Network next) {
    super(context, next);
    this.nextChallenge = new Deadline(context.getClock());
  }

  @Override
  public void multicast(Collection<Integer> members, PeerMessage message) {
    observeMessage(message);
    boolean isProposal =
        switch (message) {
          case PeerMessage.Agreement(EngineMessage.Propose _),
              PeerMessage.Agreement(EngineMessage.Heartbeat _) ->
              true;
          case DisseminationMessage.BatchDelivery batch ->
              !batch.pulled() && context.getLeader(batch.engine()) == context.getSelf();
          default -> false;
        };
    if (!isProposal) {
      next.multicast(members, message);
    }
  }

  @Override
  boolean acceptMessage(int sender, InboundMessage message) {
    observeMessage(message.getMessage());
    return true;
  }

  @Override
  void poll() {
    Epoch epoch = context.getEpoch();
    if (nextChallenge.restartIfExpired(epoch.getParameters().roundTripMs())) {
      timeoutVotes.keySet().removeIf(engine -> engine.epoch() != epoch.getNumber());
      challengeLeader(epoch.getValidators(), context.getStatus().topLayerView().round());
      challengeLeader(epoch.getCommittees().get(context.getStatus().lane()), 0);
    }
  }

  private void observeMessage(PeerMessage message) {
    TimeoutCertificate certificate =
        switch (message) {
          case PeerMessage.Agreement(EngineMessage.NewView newView) -> newView.timeoutVotes();
          case PeerMessage.Agreement(EngineMessage.Report report) ->
              report.progress().timeoutVotes();
          default -> null;
        };
    if (certificate != null) {
      timeoutVotes.merge(
          certificate.statement().engine(),
          certificate,
          (known, seen) -> seen.getNextRound() > known.getNextRound() ? seen : known);
    }
  }

  /** Both messages carry the genesis certificate, which asks validators to give up their locks. */
  private void challengeLeader(ValidatorSet validators, long knownRound) {
    int self = context.getSelf();
    TimeoutCertificate certificate = timeoutVotes.get(validators.getEngine());
    long round = Math.max(knownRound, certificate == null ? 0 : certificate.getNextRound());
    QuorumCertificate genesis = validators.getGenesisCertificate();
    Bytes signature =
        context.signStatement(
            self, validators, new TimeoutStatement(validators.getEngine(), round));
    sendToOthers(
        validators.getCandidates(round + 1).stream().limit(CANDIDATE_COUNT).toList(),
        new EngineMessage.TimeoutVote(round, signature, 0, new Progress(genesis, null, null)));
    context.reportDeviation(Deviation.FALSE_TIMEOUT_VOTE);
    if (round > 0) {
      sendToOthers(
          List.of(context.getLeader(validators.getEngine())),
          new EngineMessage.ViewConflict(validators.getEngine(), new View(round, 0)));
    }
    if (certificate != null) {
      int candidate = validators.getCandidates(certificate.getNextRound()).indexOf(self);
      if (candidate >= 0 && candidate < CANDIDATE_COUNT) {
        sendToOthers(
            validators.getMembers(), new EngineMessage.NewView(candidate, certificate, genesis));
        context.reportDeviation(Deviation.FALSE_VIEW_CLAIM);
      }
    }
  }

  private void sendToOthers(List<Integer> members, EngineMessage message) {
    multicastExcept(
        members, member -> member == context.getSelf(), new PeerMessage.Agreement(message));
  }
}
