package org.zinnia.tierlog.dissemination.chunk;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.PrefixDigest;
import org.zinnia.tierlog.core.service.MisbehaviorRecord;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.InvalidBundleException;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/** Collects one lane's chunks, and joins them with the rest of their batch. */
public final class ChunkAssembler {
  /** The answer to the current request, and a late one to the previous request. */
  private static final int MAX_ANSWER_COUNT = 2;

  private final Epoch epoch;
  private final ValidatorSet committee;
  private final MisbehaviorRecord misbehavior;

  /** A leader sends one bundle at a time. */
  private ChunkBuffer pushed = new ChunkBuffer(Bytes.EMPTY);

  private Rank pushedRank;

  /** By peer, since nothing authenticates a pulled chunk before its batch is complete. */
  private final SequencedMap<Integer, ChunkBuffer> pulled = new LinkedHashMap<>();

  /** The prefix that the latest request has named. */
  private Bytes heldPrefix = Bytes.EMPTY;

  private @Nullable PrefixDigest heldPrefixDigest;

  /** The buffer that has grown last, unless it has been used or named since. */
  private @Nullable ChunkBuffer latestBuffer;

  public ChunkAssembler(Epoch epoch, ValidatorSet committee, MisbehaviorRecord misbehavior) {
    this.epoch = epoch;
    this.committee = committee;
    this.misbehavior = misbehavior;
    this.pushedRank = new Rank(committee.getFirstView(), 0);
  }

  /**
   * Keeps a chunk of a proven view if it is the next one and that view's leader has signed it.
   * Returns whether it did.
   */
  public boolean addPushedChunk(int sender, DisseminationMessage.PushedChunk chunk) {
    ChunkBuffer buffer = chunk.getRank().equals(pushedRank) ? pushed : new ChunkBuffer(Bytes.EMPTY);
    if (pushedRank.isAbove(chunk.getRank()) || !buffer.isContinuedBy(chunk)) {
      return false;
    }
    Bytes leaderKey = epoch.getMember(committee.getLeader(chunk.view())).replyKey();
    if (!epoch
        .getCrypto()
        .ed25519()
        .verify(leaderKey, chunk.createMessage(epoch), chunk.signature())) {
      misbehavior.reportMisbehavior(sender, "invalid chunk signature for " + chunk.engine());
      return false;
    }
    buffer.appendChunk(chunk);
    pushed = buffer;
    pushedRank = chunk.getRank();
    latestBuffer = buffer;
    return true;
  }

  /**
   * Keeps a chunk of a requested answer if it is the next one. Returns whether it did.
   *
   * @param isLate whether the request has timed out. Such an answer never evicts the current one
   */
  public boolean addPulledChunk(
      int sender, DisseminationMessage.PulledChunk chunk, boolean isLate) {
    ChunkBuffer buffer = pulled.get(sender);
    if (buffer == null || !buffer.isContinuedBy(chunk)) {
      buffer = new ChunkBuffer(chunk.offset() == 0 ? Bytes.EMPTY : heldPrefix);
    }
    if (!buffer.isContinuedBy(chunk)) {
      return false;
    }
    buffer.appendChunk(chunk);
    latestBuffer = buffer;
    if (!pulled.containsKey(sender) && pulled.size() == MAX_ANSWER_COUNT) {
      pulled.pollFirstEntry();
    }
    if (isLate) {
      pulled.putFirst(sender, buffer);
    } else {
      pulled.putLast(sender, buffer);
    }
    return true;
  }

  /**
   * Returns the chunks from which the next answer may resume, if there are any. The peer compares
   * their hash with its own bytes, so wrong chunks from a liar cannot spoil a correct answer.
   */
  public @Nullable PrefixDigest prepareResumption() {
    if (latestBuffer != null) {
      heldPrefix = latestBuffer.toBytes();
      heldPrefixDigest = PrefixDigest.compute(heldPrefix);
      latestBuffer = null;
    }
    return heldPrefixDigest;
  }

  /**
   * Returns the body that the delivery's proposal names, or null if the chunks of its first bundle
   * are missing or wrong. That can be the leader's fault, so it is no misbehaviour of the sender.
   *
   * @param remainder the verified bundles in {@code delivery}
   */
  public @Nullable BatchBody assembleBody(
      int sender, DisseminationMessage.BatchDelivery delivery, List<VerifiedBundle> remainder) {
    ChunkBuffer buffer = delivery.pulled() ? pulled.remove(sender) : pushed;
    Bytes encoding =
        buffer != null && buffer.getByteCount() == delivery.chunkedBytes()
            ? buffer.toBytes()
            : heldPrefix;
    if (encoding.getLength() != delivery.chunkedBytes()
        || encoding.getLength() + delivery.body().getLength()
            != delivery.proposal().getBatch().byteCount()
        || remainder.size() >= Limits.MAX_BATCH_BUNDLES) {
      return null;
    }
    List<VerifiedBundle> bundles = new ArrayList<>(remainder);
    try {
      bundles.addFirst(VerifiedBundle.verify(Decoder.decodeAll(encoding, Bundle::decode), epoch));
    } catch (DecodeException | InvalidBundleException _) {
      return null;
    }
    BatchBody body = BatchBody.concatenate(bundles);
    if (!body.getBatch().equals(delivery.proposal().getBatch())) {
      return null;
    }
    latestBuffer = null;
    heldPrefixDigest = null;
    return body;
  }
}
