package org.zinnia.tierlog.dissemination.lane;

import java.util.Collection;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.dissemination.chunk.ChunkScheduler;
import org.zinnia.tierlog.dissemination.relay.ProposalSender;
import org.zinnia.tierlog.dissemination.relay.Relay;
import org.zinnia.tierlog.dissemination.relay.RelayReporter;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Proposal;

/** Sends the batches and commits of this replica's own lane to the other replicas. */
public final class BatchPublisher {
  private final int self;
  private final StepClock clock;
  private final int laneTimeoutMs;
  private final LaneChain chain;
  private final BooleanSupplier isCatchingUp;
  private final BatchReceiver receiver;
  private final Relay relay;
  private final RelayReporter reporter;
  private final ProposalSender sender;

  // Of the last view that this replica has led.
  private @Nullable View ledView;
  private @Nullable ChunkScheduler chunks;

  /** The only batch that the engine sends or resends. */
  private @Nullable Arrival lastProposed;

  BatchPublisher(
      int self,
      StepClock clock,
      int laneTimeoutMs,
      LaneChain chain,
      BooleanSupplier isCatchingUp,
      BatchReceiver receiver,
      Relay relay,
      RelayReporter reporter,
      ProposalSender sender) {
    this.self = self;
    this.clock = clock;
    this.laneTimeoutMs = laneTimeoutMs;
    this.chain = chain;
    this.isCatchingUp = isCatchingUp;
    this.receiver = receiver;
    this.relay = relay;
    this.reporter = reporter;
    this.sender = sender;
  }

  /**
   * Returns the body that this leader of {@code view} must propose at {@code height}, or null for
   * none. A large bundle from {@code mempool} is deferred until its chunks have been sent.
   */
  public @Nullable BatchBody selectBody(
      View view, long height, Supplier<@Nullable BatchBody> mempool) {
    if (chunks == null || !view.equals(ledView)) {
      ledView = view;
      chunks =
          new ChunkScheduler(
              clock,
              laneTimeoutMs,
              (batchHeight, offset, bytes) -> sender.sendChunk(view, batchHeight, offset, bytes));
    }
    return chunks.selectBody(height, mempool);
  }

  public boolean isSendingChunks() {
    return chunks != null && chunks.hasTransfer();
  }

  /** Sends the chunks that are due, if this replica leads {@code view}. */
  public void pollChunks(View view) {
    if (!view.equals(ledView)) {
      chunks = null;
    } else if (chunks != null) {
      chunks.poll();
    }
  }

  /** Stores and relays a batch whose body is empty or the last result of {@link #selectBody}. */
  public void addOwnBatch(Proposal proposal, BatchBody body) {
    int chunkedBytes = getChunkedBytes(body);
    lastProposed =
        new Arrival(
            self,
            proposal,
            body.getEncoding(),
            body.getBundles(),
            /* isRelayed= */ false,
            chunkedBytes);
    receiver.addBatch(lastProposed);
  }

  /** Sends this leader's last proposal, with its body, to {@code members} of the committee. */
  public void sendProposal(Collection<Integer> members, EngineMessage.Propose propose) {
    Arrival batch = Objects.requireNonNull(lastProposed);
    Checks.checkState(
        batch.proposal().equals(propose.proposal()),
        "the engine sends %s, expected %s",
        propose.proposal(),
        batch.proposal());
    sender.sendProposal(members, propose, batch.createPush(propose.viewCertificate()));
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
      relay.pushCommit(new DisseminationMessage.LaneCommit(certificate));
    }
  }

  /** Reports a message of {@code member} to the engine, which shows how well it would relay. */
  public void onEngineMessage(int member, EngineMessage message) {
    sender.onEngineMessage(member, message);
  }

  public void onRelayReport(int member, DisseminationMessage.RelayReport report) {
    sender.onReport(member, report);
  }

  public void onConnectionLost(int member) {
    sender.onConnectionLost(member);
  }

  /** Returns how much of {@code body}, as for {@link #addOwnBatch}, was sent in chunks. */
  public int getChunkedBytes(BatchBody body) {
    return chunks == null || body.getBundles().isEmpty() ? 0 : chunks.getChunkedBytes();
  }

  /** Tells {@code leader} about this replica's relay queue, if a report is due. */
  public void pollReport(int leader) {
    reporter.poll(leader);
  }
}
