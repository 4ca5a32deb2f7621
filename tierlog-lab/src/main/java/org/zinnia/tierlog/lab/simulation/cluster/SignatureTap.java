package org.zinnia.tierlog.lab.simulation.cluster;

import java.util.Collection;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.ViewCertificate;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.OrderingMessage.GroupBroadcast;
import org.zinnia.tierlog.core.message.OrderingMessage.GroupReport;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.protocol.agreement.Certificate;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Finds the binding signatures in outgoing messages. A leader's own share never travels alone, so
 * it counts as leaving when the certificate that contains it first does.
 */
final class SignatureTap implements Observer {
  private final Cluster cluster;
  private final Observer observer;
  private final Set<Statement> certifiedStatements = new HashSet<>();

  SignatureTap(Cluster cluster, Observer observer) {
    this.cluster = cluster;
    this.observer = observer;
  }

  @Override
  public void onMessageSent(Machine machine, Collection<Integer> members, PeerMessage message) {
    switch (message) {
      case PeerMessage.Agreement(EngineMessage.Vote vote) ->
          observer.onSignatureSent(machine, vote.statement());
      case PeerMessage.Agreement(EngineMessage.ViewAnswer answer) ->
          observer.onSignatureSent(machine, answer.statement());
      case PeerMessage.Agreement(EngineMessage.Heartbeat(QuorumCertificate highest)) ->
          inspectCertificate(machine, highest.getView(), highest);
      case PeerMessage.Agreement(EngineMessage.Propose propose) ->
          inspectProposal(machine, propose.proposal(), propose.viewCertificate());
      case GroupBroadcast broadcast when broadcast.leader() == machine.getMember() ->
          onMessageSent(machine, members, new PeerMessage.Agreement(broadcast.message()));
      case GroupReport report when report.votes().containsKey(machine.getMember()) ->
          observer.onSignatureSent(
              machine, Objects.requireNonNull(report.votes().get(machine.getMember())).statement());
      case DisseminationMessage.BatchDelivery delivery when !delivery.pulled() ->
          inspectProposal(machine, delivery.proposal(), delivery.viewCertificate());
      default -> {}
    }
  }

  private void inspectProposal(
      Machine machine, Proposal proposal, @Nullable ViewCertificate viewCertificate) {
    if (viewCertificate != null) {
      inspectCertificate(machine, proposal.getView(), viewCertificate);
    } else if (proposal.getJustify().getView().equals(proposal.getView())) {
      inspectCertificate(machine, proposal.getView(), proposal.getJustify());
    }
  }

  private void inspectCertificate(Machine machine, View view, Certificate certificate) {
    ValidatorSet validators = cluster.getValidators(certificate.statement().engine());
    if (validators.hasSigned(machine.getMember(), certificate)
        && validators.getLeader(view) == machine.getMember()
        && certifiedStatements.add(certificate.statement())) {
      observer.onSignatureSent(machine, certificate.statement());
    }
  }
}
