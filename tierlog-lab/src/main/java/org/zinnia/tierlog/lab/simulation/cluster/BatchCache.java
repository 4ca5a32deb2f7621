package org.zinnia.tierlog.lab.simulation.cluster;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.MessageReader;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * One copy of each batch for a whole cluster, so that hundreds of replicas can run at the real byte
 * rate. Disks then hold batches without their bodies.
 */
final class BatchCache {
  /** Covers the batches that are being relayed at any time. */
  private static final int MAX_FRAME_COUNT = 512;

  private final Map<ProposalRef, Bytes> bodies = new HashMap<>();
  private final SequencedMap<FrameKey, Frame> frames = new LinkedHashMap<>();

  private final Map<ProposalRef, Frame> orderedFrames = new HashMap<>();

  private record FrameKey(ProposalRef batch, boolean isPulled) {}

  /** A message as it was encoded and read. */
  record Frame(Bytes encoding, InboundMessage message) {
    static Frame create(PeerMessage message, MessageReader reader) {
      Bytes encoding = message.toBytes();
      if (encoding.getLength() > Limits.MAX_MESSAGE_BYTES) {
        throw new DecodeException(
            "message has %d bytes, expected at most %d"
                .formatted(encoding.getLength(), Limits.MAX_MESSAGE_BYTES));
      }
      return new Frame(encoding, reader.readMessage(encoding));
    }
  }

  /** Returns what to store instead of {@code body}. */
  Bytes addBody(Proposal proposal, Bytes body) {
    bodies.putIfAbsent(proposal.getRef(), body);
    return Bytes.EMPTY;
  }

  BatchRecord restoreBody(BatchRecord stored) {
    return new BatchRecord(
        stored.proposal(), Objects.requireNonNull(bodies.get(stored.proposal().getRef())));
  }

  /** Encodes and reads a batch only once, however many replicas forward it. */
  Frame createFrame(PeerMessage message, MessageReader reader) {
    if (message instanceof PeerMessage.Sync(SyncMessage.OrderedBatch ordered)
        && ordered.body().equals(bodies.get(ordered.proposal().getRef()))) {
      return orderedFrames.computeIfAbsent(
          ordered.proposal().getRef(), _ -> createOrderedFrame(message, reader));
    }
    if (!(message instanceof DisseminationMessage.BatchDelivery batch)) {
      return Frame.create(message, reader);
    }
    FrameKey key = new FrameKey(batch.proposal().getRef(), batch.pulled());
    Frame frame = frames.get(key);
    if (frame == null || !frame.message().getMessage().equals(message)) {
      frame = Frame.create(message, reader);
    }
    frames.putLast(key, frame);
    if (frames.size() > MAX_FRAME_COUNT) {
      frames.pollFirstEntry();
    }
    return frame;
  }

  /** The stored body becomes a slice of the frame, so that only one copy stays. */
  private Frame createOrderedFrame(PeerMessage message, MessageReader reader) {
    Frame frame = Frame.create(message, reader);
    if (frame.message().getMessage() instanceof PeerMessage.Sync(SyncMessage.HashedBatch hashed)) {
      bodies.put(hashed.batch().proposal().getRef(), hashed.batch().body());
    }
    return frame;
  }
}
