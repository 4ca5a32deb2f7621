package org.zinnia.tierlog.core.message;

import java.util.BitSet;
import java.util.List;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * What a lane's leader knows about the replicas, and all that its relay tree depends on. The
 * bitmaps must not be modified.
 *
 * @param relaySlots the members that forward batches, by position in the committee
 * @param weights by position in the committee; relays send copies in proportion to them
 * @param absentMembers by id, the members of any committee that are probably down. They are still
 *     supplied, but are no load on their relay parents.
 * @param idleLanes the lanes whose members have no batches of their own to forward
 */
public record RelayRoles(
    BitSet relaySlots, List<Integer> weights, BitSet absentMembers, BitSet idleLanes)
    implements Encodable {
  public static final int MAX_WEIGHT = 16;
  public static final int MIN_WEIGHT = 2;

  public RelayRoles {
    weights.forEach(weight -> Checks.checkRange("relay weight", weight, MIN_WEIGHT, MAX_WEIGHT));
  }

  static RelayRoles decode(Decoder in) {
    return new RelayRoles(
        in.readBitmap(Limits.MAX_MEMBERS),
        in.readList(Limits.MAX_MEMBERS, Decoder::readByte),
        in.readBitmap(Limits.MAX_MEMBERS),
        in.readBitmap(Limits.MAX_COMMITTEES));
  }

  @Override
  public void encode(Encoder out) {
    out.writeBitmap(relaySlots)
        .writeList(weights, Encoder::writeByte)
        .writeBitmap(absentMembers)
        .writeBitmap(idleLanes);
  }
}
