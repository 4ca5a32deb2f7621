package org.zinnia.tierlog.protocol.governance;

import java.util.List;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * The data that the signers of a {@link RecoveryPlan} agree to lose. Every step of a plan refuses
 * to leave out anything else that it can see.
 *
 * @param ignoredMembers those whose replicas are absent or left out, with whatever they hold
 * @param maxDiscardedHeight certificates above the plan's are given up to this height; 0 for none
 */
public record LossConsent(List<Integer> ignoredMembers, long maxDiscardedHeight)
    implements Encodable {
  public static final LossConsent NONE = new LossConsent(List.of(), 0);

  public LossConsent {
    ignoredMembers = ignoredMembers.stream().distinct().sorted().toList();
    Checks.checkRange("maxDiscardedHeight", maxDiscardedHeight, 0, Limits.MAX_COUNTER);
  }

  static LossConsent decode(Decoder decoder) {
    return new LossConsent(
        decoder.readList(Limits.MAX_MEMBERS, Decoder::readInt), decoder.readLong());
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeList(ignoredMembers, Encoder::writeInt).writeLong(maxDiscardedHeight);
  }
}
