package org.zinnia.tierlog.core.message;

import java.util.List;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/** A message that {@link MessageReader} has decoded, and whose bundles it has verified. */
public final class InboundMessage {
  private final PeerMessage message;
  private final List<VerifiedBundle> bundles;
  private final boolean isVerified;

  InboundMessage(PeerMessage message, List<VerifiedBundle> bundles) {
    this(message, bundles, true);
  }

  private InboundMessage(PeerMessage message, List<VerifiedBundle> bundles, boolean isVerified) {
    this.message = message;
    this.bundles = bundles;
    this.isVerified = isVerified;
  }

  static InboundMessage createUnverified(PeerMessage message) {
    return new InboundMessage(message, List.of(), false);
  }

  /**
   * Returns false for a message that {@code InboundFilter} has excluded, and for one of an unknown
   * epoch whose bundles fail under the latest known keys. Its sender may be correct.
   */
  public boolean isVerified() {
    return isVerified;
  }

  public PeerMessage getMessage() {
    return message;
  }

  /** Returns the bundles of a batch, the one of a forwarded bundle, and none for other messages. */
  public List<VerifiedBundle> getBundles() {
    return bundles;
  }
}
