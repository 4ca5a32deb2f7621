package org.zinnia.tierlog.dissemination.lane;

import java.util.Collection;
import java.util.function.BooleanSupplier;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.dissemination.relay.ProposalSender;
import org.zinnia.tierlog.dissemination.relay.Relay;
import org.zinnia.tierlog.dissemination.relay.RelayReporter;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Proposal;

/** Sends the batches and commits of this replica's own lane to the other replicas. */
public final class BatchPublisher {
  private final int self;
  private final LaneChain chain;
  private final BooleanSupplier isCatchingUp;
  private final BatchReceiver receiver;
  private final Relay relay;
  private final RelayReporter reporter;
  private final ProposalSender sender;

  BatchPublisher(
      int self,
      LaneChain chain,
      BooleanSupplier isCatchingUp,
      BatchReceiver receiver,
      Relay relay,
      RelayReporter reporter,
      ProposalSender sender) {
    this.self = self;
    this.chain = chain;
    this.isCatchingUp = isCatchingUp;
    this.receiver = receiver;
    this.relay = relay;
    this.reporter = reporter;
    this.sender = sender;
  }

  /** Stores and relays a batch that this replica has created. */
  public void addOwnBatch(Proposal proposal, BatchBody body) {
    receiver.addBatch(
        new Arrival(self, proposal, body.getEncoding(), body.getBundles(), /* isRelayed= */ false));
  }

  /** Sends this leader's proposal, with its body, to {@code members} of the committee. */
  public void sendProposal(
      Collection<Integer> members, EngineMessage.Propose propose, BatchBody body) {
    sender.sendProposal(members, propose, body.getEncoding());
  }

  /** Reports a batch that the lane's engine has accepted, which may therefore be relayed. */
  public void onAccepted(ProposalRef batch) {
    receiver.onNamed(batch);
  }

  /** Reports a verified commit certificate of the lane. */
  public void onCommit(QuorumCertificate certificate) {
    receiver.onNamed(certificate.getCommitted());
    // No header will carry the last commit before the lane idles.
    if (!isCatchingUp.getAsBoolean()
        && !chain.hasContentAbove(certificate.getCommitted().height())) {
      relay.pushCommit(new PeerMessage.LaneCommit(certificate));
    }
  }

  /** Reports a message of {@code member} to the engine, which shows how well it would relay. */
  public void onEngineMessage(int member, EngineMessage message) {
    sender.onEngineMessage(member, message);
  }

  public void onRelayReport(int member, PeerMessage.RelayReport report) {
    sender.onReport(member, report);
  }

  public void onConnectionLost(int member) {
    sender.onConnectionLost(member);
  }

  /** Returns for how long this leader's batches wait in the queues of the lane's relays. */
  public int computeQueueDelayMs() {
    return sender.computeQueueDelayMs();
  }

  /** Tells {@code leader} about this replica's relay queue, if a report is due. */
  public void pollReport(int leader) {
    reporter.poll(leader);
  }
}
