package org.zinnia.tierlog.dissemination.lane;

import java.util.Collection;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchDelivery;
import org.zinnia.tierlog.dissemination.chunk.ChunkScheduler;
import org.zinnia.tierlog.dissemination.relay.ProposalSender;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Timing;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Proposal;

/** Connects the engine of this replica's own lane to the relay tree. */
public final class BatchPublisher {
  private final int self;
  private final StepClock clock;
  private final Timing timing;
  private final LaneRuntime runtime;
  private final Function<View, ProposalSender> senderFactory;

  // Of the last view that this replica has led.
  private @Nullable ProposalSender sender;
  private @Nullable ChunkScheduler chunks;

  /** The only batch that the engine sends or resends. */
  private @Nullable BatchDelivery lastProposed;

  BatchPublisher(
      int self,
      StepClock clock,
      Timing timing,
      LaneRuntime runtime,
      Function<View, ProposalSender> senderFactory) {
    this.self = self;
    this.clock = clock;
    this.timing = timing;
    this.runtime = runtime;
    this.senderFactory = senderFactory;
  }

  /**
   * Returns the body that this leader of {@code view} must propose at {@code height}, or null for
   * none. A large bundle from {@code mempool} is deferred until its chunks have been sent.
   */
  public @Nullable BatchBody selectBody(
      View view, long height, Supplier<@Nullable BatchBody> mempool) {
    ProposalSender viewSender = getSender(view);
    if (chunks == null) {
      chunks = new ChunkScheduler(clock, timing.laneTimeoutMs(), viewSender::sendChunk);
    }
    return chunks.selectBody(height, mempool);
  }

  /** Sends the chunks that are due, if this replica leads {@code view}. */
  public void pollChunks(View view) {
    if (sender == null || !view.equals(sender.getView())) {
      chunks = null;
    } else if (chunks != null) {
      chunks.poll();
    }
  }

  /** Stores a batch whose body is empty or the last result of {@link #selectBody}. */
  public void addOwnBatch(Proposal proposal, BatchBody body) {
    ProposalSender viewSender = getSender(proposal.getView());
    int chunkedBytes = getChunkedBytes(body);
    Bytes encoding = body.getEncoding();
    Bytes remainder = encoding.slice(chunkedBytes, encoding.getLength() - chunkedBytes);
    lastProposed =
        viewSender.signBatch(new BatchDelivery(proposal, null, null, chunkedBytes, remainder));
    runtime.addOwnBatch(
        new Arrival(
            self, proposal, encoding, body.getBundles(), /* isRelayed= */ false, lastProposed));
  }

  /** Sends this leader's last proposal, with its body, to {@code members} of the committee. */
  public void sendProposal(Collection<Integer> members, EngineMessage.Propose propose) {
    BatchDelivery batch = Objects.requireNonNull(lastProposed);
    Checks.checkState(
        batch.proposal().equals(propose.proposal()),
        "the engine sends %s, expected %s",
        propose.proposal(),
        batch.proposal());
    getSender(batch.proposal().getView())
        .sendProposal(
            members,
            propose,
            new BatchDelivery(
                batch.proposal(),
                propose.viewCertificate(),
                batch.signature(),
                batch.chunkedBytes(),
                batch.body()));
  }

  /** Reports a header that the lane's engine has accepted from its leader. */
  public void onAccepted(Proposal batch) {
    runtime.onHeader(batch);
  }

  /** Reports a verified commit certificate of the lane. */
  public void onCommit(QuorumCertificate certificate) {
    runtime.relayCommit(certificate);
  }

  /** Reports a message of {@code member} to the engine, which shows whether it could be a hub. */
  public void onEngineMessage(int member, EngineMessage message) {
    if (sender != null && message instanceof EngineMessage.Vote vote) {
      sender.onVote(member, vote.statement());
    }
  }

  void onCancellation(int member) {
    if (sender != null) {
      sender.onCancellation(member);
    }
  }

  public void onConnectionLost(int member) {
    if (sender != null) {
      sender.onConnectionLost(member);
    }
  }

  /** Returns how much of {@code body}, as for {@link #addOwnBatch}, was sent in chunks. */
  public int getChunkedBytes(BatchBody body) {
    return chunks == null || body.getBundles().isEmpty() ? 0 : chunks.getChunkedBytes();
  }

  private ProposalSender getSender(View view) {
    if (sender == null || !view.equals(sender.getView())) {
      sender = senderFactory.apply(view);
      chunks = null;
    }
    return sender;
  }
}
