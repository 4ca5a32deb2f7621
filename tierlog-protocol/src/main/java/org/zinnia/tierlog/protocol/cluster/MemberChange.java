package org.zinnia.tierlog.protocol.cluster;

import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * A member's new description.
 *
 * @param id an existing member's id, or the next unused id to add a member
 */
public record MemberChange(int id, Member member) implements Encodable {
  public MemberChange {
    Checks.checkRange("member id", id, 0, Limits.MAX_MEMBERS - 1);
  }

  static MemberChange decode(Decoder decoder) {
    return new MemberChange(decoder.readInt(), Member.decode(decoder));
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeInt(id).write(member);
  }
}
