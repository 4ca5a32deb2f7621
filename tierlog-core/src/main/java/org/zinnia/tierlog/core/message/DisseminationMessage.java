package org.zinnia.tierlog.core.message;

import java.util.List;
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
import org.zinnia.tierlog.protocol.log.BundleSummary;
import org.zinnia.tierlog.protocol.log.Proposal;

/** A message that brings a lane's batches and their certificates to every replica. */
public sealed interface DisseminationMessage extends PeerMessage.Scoped {
  /**
   * A batch: proposed by the lane leader, pushed by a relay parent, or pulled.
   *
   * @param viewCertificate what {@link EngineMessage.Propose} carries, from the leader only
   * @param pulled whether it answers a {@link BatchRequest}
   * @param chunkedBytes the size of the batch's first bundle if that has preceded this message in
   *     {@link Chunk}s, or else 0
   * @param body the bundles that have not been sent in chunks
   */
  record BatchDelivery(
      Proposal proposal,
      @Nullable ViewCertificate viewCertificate,
      boolean pulled,
      int chunkedBytes,
      Bytes body)
      implements DisseminationMessage {
    public BatchDelivery {
      Checks.checkRange("chunkedBytes", chunkedBytes, 0, Limits.MAX_BUNDLE_BYTES);
    }

    /** Creates a delivery of the whole {@code body}. */
    public BatchDelivery(
        Proposal proposal, @Nullable ViewCertificate viewCertificate, boolean pulled, Bytes body) {
      this(proposal, viewCertificate, pulled, 0, body);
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

  /**
   * A lane leader's choice of the committee members that forward its batches, from {@code
   * firstHeight} on. It travels ahead of those batches, on the same connections.
   *
   * @param viewCertificate proves who leads; absent in the first view
   * @param signature of {@link #createMessage}, with the leader's reply key
   */
  record RelayTopology(
      EngineId engine,
      @Nullable ViewCertificate viewCertificate,
      long firstHeight,
      RelayRoles roles,
      Bytes signature)
      implements DisseminationMessage {
    public RelayTopology {
      Checks.checkRange("firstHeight", firstHeight, 0, Limits.MAX_COUNTER);
    }

    static RelayTopology decodeFields(Decoder in) {
      return new RelayTopology(
          EngineId.decode(in),
          in.readOptional(ViewCertificate::decode),
          in.readLong(),
          RelayRoles.decode(in),
          in.readFixedBytes(Ed25519Scheme.SIGNATURE_BYTES));
    }

    void encodeFields(Encoder out) {
      out.write(engine).writeOptional(viewCertificate).writeLong(firstHeight);
      out.write(roles).writeFixedBytes(signature);
    }

    public RelayTopology withSignature(Bytes leaderSignature) {
      return new RelayTopology(engine, viewCertificate, firstHeight, roles, leaderSignature);
    }

    /** Returns the rank of the first batch that the relay topology applies to. */
    public Rank getRank(Epoch epoch) {
      return new Rank(
          viewCertificate == null
              ? epoch.getTerm().getFirstView()
              : viewCertificate.statement().view(),
          firstHeight);
    }

    /** Returns the bytes that the leader signs. */
    public Bytes createMessage(Epoch epoch) {
      return Domain.RELAY_TOPOLOGY.createMessage(
          epoch.getClusterId(),
          out ->
              out.write(engine).write(getRank(epoch).view()).writeLong(firstHeight).write(roles));
    }

    @Override
    public TrafficClass getTrafficClass() {
      return TrafficClass.BULK;
    }
  }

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

  /** To a neighbour: the commit certificates, unverified, of batches that the sender holds. */
  record LaneTips(EngineId engine, List<QuorumCertificate> commits)
      implements DisseminationMessage {
    public LaneTips {
      for (QuorumCertificate commit : commits) {
        EngineId lane = commit.statement().engine();
        Checks.checkArgument(
            commit.isCommit() && !lane.isTopLayer() && lane.epoch() == engine.epoch(),
            "certificate of %s commits no batch of epoch %s",
            lane,
            engine.epoch());
      }
    }
  }

  /** Asks a relay parent to push nothing for a lease, or to resume. */
  record RelayPause(EngineId engine, boolean isPaused) implements DisseminationMessage {}

  /** Asks a neighbour to push a lane's batches for a lease, or to stop. */
  record RelaySubscription(EngineId engine, boolean isActive) implements DisseminationMessage {}

  /** Precedes a pushed batch. Its receiver answers with a {@link RelayEcho}. */
  record RelayProbe(EngineId engine, long sentMs) implements DisseminationMessage {
    @Override
    public TrafficClass getTrafficClass() {
      return TrafficClass.BULK;
    }
  }

  record RelayEcho(EngineId engine, long sentMs) implements DisseminationMessage {}

  /**
   * Tells a lane's leader how much a member can relay.
   *
   * @param queueDelayMs how long its pushes wait behind earlier ones
   * @param isExempt whether it asks to be left off the {@link RelayTopology} for a lease
   */
  record RelayReport(EngineId engine, int queueDelayMs, boolean isExempt)
      implements DisseminationMessage {
    public RelayReport {
      Checks.checkRange("queueDelayMs", queueDelayMs, 0, Integer.MAX_VALUE);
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
   * @param skippedBytes the answer omits the batches that one of this size would have, since those
   *     are on their way
   */
  record BatchRequest(
      EngineId engine,
      long blockHeight,
      ProposalRef held,
      ProposalRef target,
      int maxAnswerBytes,
      @Nullable PrefixDigest heldPrefix,
      int skippedBytes)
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
      Checks.checkRange("skippedBytes", skippedBytes, 0, 2L * Limits.MAX_BATCH_BYTES);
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
