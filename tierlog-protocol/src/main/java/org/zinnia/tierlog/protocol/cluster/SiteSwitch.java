package org.zinnia.tierlog.protocol.cluster;

import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * Exchanges the roles of a member's two sites: its standby votes, and the other becomes the
 * standby.
 *
 * @param nonce identifies the standby's process, which may therefore vote from the boundary on
 */
public record SiteSwitch(Nonce nonce) implements MemberRecord.Action {
  @Override
  public void encode(Encoder encoder) {
    encoder.write(nonce);
  }
}
