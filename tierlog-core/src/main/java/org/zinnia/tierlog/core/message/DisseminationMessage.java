package org.zinnia.tierlog.core.message;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.ViewCertificate;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.log.BundleSummary;
import org.zinnia.tierlog.protocol.log.Proposal;

/** A message that brings a lane's batches and their certificates to every replica. */
public sealed interface DisseminationMessage extends PeerMessage.Scoped {
  /**
   * A batch: proposed by the lane leader, pushed by a relay parent, or pulled.
   *
   * @param viewCertificate what {@link EngineMessage.Propose} carries, from the leader only
   * @param signature that of the batch's {@link BatchOffer}, or null if it answers a {@link
   *     BatchRequest}. A relay that has fetched the batch pushes it with {@link
   *     BatchOffer#NO_SIGNATURE}
   * @param chunkedBytes the size of the batch's first bundle if that has preceded this message in
   *     {@link Chunk}s, or else 0
   * @param body the bundles that have not been sent in chunks
   */
  record BatchDelivery(
      Proposal proposal,
      @Nullable ViewCertificate viewCertificate,
      @Nullable Bytes signature,
      int chunkedBytes,
      Bytes body)
      implements DisseminationMessage {
    public BatchDelivery {
      Checks.checkRange("chunkedBytes", chunkedBytes, 0, Limits.MAX_BUNDLE_BYTES);
    }

    /** Creates a delivery of the whole {@code body}. A push has no signature yet. */
    public BatchDelivery(
        Proposal proposal, @Nullable ViewCertificate viewCertificate, boolean pulled, Bytes body) {
      this(proposal, viewCertificate, pulled ? null : BatchOffer.NO_SIGNATURE, 0, body);
    }

    /** Returns whether it answers a {@link BatchRequest}. */
    public boolean pulled() {
      return signature == null;
    }

    public boolean isSigned() {
      return signature != null && !signature.equals(BatchOffer.NO_SIGNATURE);
    }

    /** Returns the offer that a push's signature belongs to. */
    public BatchOffer createOffer() {
      return BatchOffer.create(
          proposal, Objects.requireNonNullElse(signature, BatchOffer.NO_SIGNATURE));
    }

    /** Returns this delivery as a push that {@code leader} has signed. */
    public BatchDelivery withSignature(Epoch epoch, Signer leader) {
      Bytes signed = BatchOffer.create(proposal, BatchOffer.NO_SIGNATURE).createMessage(epoch);
      return new BatchDelivery(proposal, viewCertificate, leader.sign(signed), chunkedBytes, body);
    }

    @Override
    public EngineId engine() {
      return proposal.getEngine();
    }

    @Override
    public TrafficClass getTrafficClass() {
      return TrafficClass.BULK;
    }
  }

  /** A range of a large bundle, which a later {@link BatchDelivery} omits. */
  sealed interface Chunk extends DisseminationMessage {
    /** Returns the offset of {@link #bytes} in the bundle's encoding. */
    int offset();

    Bytes bytes();

    @Override
    default TrafficClass getTrafficClass() {
      return TrafficClass.BULK;
    }
  }

  /**
   * A chunk on its way down the relay tree.
   *
   * @param height of the batch that the bundle's first chunk follows
   * @param signature of {@link #createMessage}, with the reply key of the leader of {@code view}
   */
  record PushedChunk(
      EngineId engine, View view, long height, int offset, Bytes bytes, Bytes signature)
      implements Chunk {
    public PushedChunk {
      Checks.checkRange("height", height, 0, Limits.MAX_COUNTER);
    }

    static PushedChunk decodeFields(Decoder in) {
      return new PushedChunk(
          EngineId.decode(in),
          View.decode(in),
          in.readLong(),
          in.readInt(),
          in.readBytes(Limits.CHUNK_BYTES),
          in.readFixedBytes(Ed25519Scheme.SIGNATURE_BYTES));
    }

    void encodeFields(Encoder out) {
      out.write(engine).write(view).writeLong(height).writeInt(offset);
      out.writeBytes(bytes).writeFixedBytes(signature);
    }

    public PushedChunk withSignature(Bytes leaderSignature) {
      return new PushedChunk(engine, view, height, offset, bytes, leaderSignature);
    }

    /** Returns what identifies the bundle among those that the lane's leaders send in chunks. */
    public Rank getRank() {
      return new Rank(view, height);
    }

    /** Returns the bytes that the leader signs. */
    public Bytes createMessage(Epoch epoch) {
      return Domain.CHUNK.createMessage(
          epoch.getClusterId(),
          out ->
              out.write(engine)
                  .write(view)
                  .writeLong(height)
                  .writeInt(offset)
                  .write(Hash.compute(bytes)));
    }
  }

  /** A chunk in an answer to a {@link BatchRequest}. */
  record PulledChunk(EngineId engine, int offset, Bytes bytes) implements Chunk {}

  /** A message that shares the connection of batches, and so stays in order with them. */
  sealed interface RelayMessage extends DisseminationMessage {
    @Override
    default TrafficClass getTrafficClass() {
      return TrafficClass.BULK;
    }
  }

  /** From a lane's new leader to every replica, so that entry replicas know whom to address. */
  record ViewNotice(ViewCertificate certificate) implements RelayMessage {
    @Override
    public EngineId engine() {
      return certificate.statement().engine();
    }
  }

  /** From a lane's leader to its committee: the members that it sends large batches to. */
  record RelayHubs(EngineId engine, List<Integer> hubs) implements RelayMessage {}

  /**
   * To a neighbour: the newest batch that the sender would push, for each lane that has advanced.
   *
   * @param engine that of the epoch's tier 2
   * @param subscriberCount how many copies the sender uploads, over all busy lanes
   */
  record BatchOffers(EngineId engine, int subscriberCount, List<BatchOffer> offers)
      implements RelayMessage {
    public BatchOffers {
      Checks.checkRange(
          "subscriberCount", subscriberCount, 0, Limits.MAX_MEMBERS * Limits.MAX_COMMITTEES);
      for (BatchOffer offer : offers) {
        Checks.checkArgument(
            !offer.engine().isTopLayer() && offer.engine().epoch() == engine.epoch(),
            "offer is for %s, expected a lane of epoch %s",
            offer.engine(),
            engine.epoch());
      }
    }
  }

  /**
   * Asks a replica to push a lane's batches from now on, and those above {@code received} that it
   * still has in memory.
   *
   * @param includesSmall whether to push the batches that the leader sends to its whole committee
   */
  record RelaySubscription(EngineId engine, Rank received, boolean includesSmall)
      implements RelayMessage {}

  /** Refuses or ends the receiver's {@link RelaySubscription}. */
  record RelayRefusal(EngineId engine) implements RelayMessage {}

  /** Ends the sender's {@link RelaySubscription}. */
  record RelayCancellation(EngineId engine) implements DisseminationMessage {}

  /** A lane's commit certificate, to tier 2's leader, down the relay, or to a replica that lags. */
  record LaneCommit(QuorumCertificate certificate) implements DisseminationMessage {
    public LaneCommit {
      Checks.checkArgument(certificate.isCommit(), "lane certificate commits nothing");
    }

    @Override
    public EngineId engine() {
      return certificate.statement().engine();
    }
  }

  /**
   * What {@link MessageReader} makes of a {@link BatchDelivery} that matches its digest but has an
   * unauthorised bundle. It is never sent. If its committee commits it, it becomes evidence.
   */
  record InvalidBatchDelivery(Proposal proposal, List<BundleSummary> bundles)
      implements DisseminationMessage {
    @Override
    public EngineId engine() {
      return proposal.getEngine();
    }

    @Override
    public TrafficClass getTrafficClass() {
      return TrafficClass.BULK;
    }
  }

  /**
   * Asks for a lane's chain up to {@code target}.
   *
   * @param blockHeight the requester's committed height; it has every batch ordered up to there
   * @param held a batch that the requester holds; if it is an ancestor of the target, the answer
   *     starts after it
   * @param maxAnswerBytes the size from which the answer gets no further batch or chunk
   * @param heldPrefix the chunks of an interrupted transfer, which the answer omits
   * @param skippedHeight 0, or the height of the previous request's target. The answer then omits
   *     the batches that the previous one has, since those are on their way
   */
  record BatchRequest(
      EngineId engine,
      long blockHeight,
      ProposalRef held,
      ProposalRef target,
      int maxAnswerBytes,
      @Nullable PrefixDigest heldPrefix,
      long skippedHeight)
      implements DisseminationMessage {
    /** Creates a request that skips nothing. */
    public BatchRequest(
        EngineId engine,
        long blockHeight,
        ProposalRef held,
        ProposalRef target,
        int maxAnswerBytes,
        @Nullable PrefixDigest heldPrefix) {
      this(engine, blockHeight, held, target, maxAnswerBytes, heldPrefix, 0);
    }

    public BatchRequest {
      Checks.checkRange("maxAnswerBytes", maxAnswerBytes, 1, Integer.MAX_VALUE);
      Checks.checkRange("skippedHeight", skippedHeight, 0, Limits.MAX_COUNTER);
      Checks.checkRange("blockHeight", blockHeight, 0, Limits.MAX_COUNTER);
    }
  }

  /** Follows the last batch, if any, that answers a {@link BatchRequest}. */
  record BatchResponseEnd(EngineId engine) implements DisseminationMessage {
    @Override
    public TrafficClass getTrafficClass() {
      return TrafficClass.BULK;
    }
  }
}
