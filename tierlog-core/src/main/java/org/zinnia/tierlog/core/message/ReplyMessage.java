package org.zinnia.tierlog.core.message;

import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.Reply;

/** A message that collects the replies for a receipt. */
public sealed interface ReplyMessage extends PeerMessage {
  /**
   * Asks for a reply for the checkpoint at {@code height}, and for each later one for a few
   * seconds.
   */
  record ReplyRequest(long height) implements ReplyMessage {}

  /** The signature of the sender's {@link Reply} for the checkpoint at {@code height}. */
  record ReplyDelivery(long height, Bytes signature) implements ReplyMessage {}
}
