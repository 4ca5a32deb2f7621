package org.zinnia.tierlog.server.transport;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.MempoolMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.PeerMessageCodec;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * An encoded message with its length prefix, shared by the queues of all its recipients.
 *
 * @param type the key for {@link TrafficCounters}
 * @param parts the bytes in order; a batch body is referenced, not copied
 * @param isPushed whether it carries instructions that its recipient has not asked for
 */
record Frame(Class<?> type, List<Bytes> parts, int length, boolean isPushed) {
  static final int PREFIX_BYTES = Integer.BYTES;

  static Frame encodeMessage(PeerMessage message) {
    boolean isPushed =
        message instanceof MempoolMessage.BundleForward
            || message instanceof DisseminationMessage.PushedChunk
            || (message instanceof DisseminationMessage.BatchDelivery batch && !batch.pulled());
    return create(
        TrafficCounters.getType(message), PeerMessageCodec.encodeParts(message), isPushed);
  }

  static Frame create(Class<?> type, List<Bytes> content, boolean isPushed) {
    List<Bytes> parts = new ArrayList<>(content);
    int messageBytes = 0;
    for (Bytes part : parts) {
      messageBytes += part.getLength();
    }

    parts.addFirst(new Encoder(PREFIX_BYTES).writeInt(messageBytes).toBytes());
    return new Frame(type, parts, PREFIX_BYTES + messageBytes, isPushed);
  }

  /**
   * Copies from {@code offset} until the frame ends or {@code out} is full; returns the new offset.
   */
  int copyTo(ByteBuf out, int offset) {
    int partStart = 0;
    for (Bytes part : parts) {
      int count = Math.min(partStart + part.getLength() - offset, out.writableBytes());
      if (count > 0) {
        out.writeBytes(part.slice(offset - partStart, count).asByteBuffer());
        offset += count;
      }
      partStart += part.getLength();
    }
    return offset;
  }
}
