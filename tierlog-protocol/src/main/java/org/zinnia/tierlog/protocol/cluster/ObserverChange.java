package org.zinnia.tierlog.protocol.cluster;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * Adds, replaces or removes an observer, or a member's secondary site.
 *
 * @param id one of the {@link NodeIds}. A standby's stands for its member's secondary site, even
 *     while that site votes.
 * @param description null to remove it. Its client keys can only read, and only from that observer.
 */
public record ObserverChange(int id, @JsonSetter(nulls = Nulls.SET) @Nullable Member description)
    implements MemberRecord.Action {
  private static final int MAX_DESCRIPTION_BYTES = 2 << 10;

  public ObserverChange {
    Checks.checkRange("observer id", id, Limits.MAX_MEMBERS, NodeIds.MAX_ID);
    if (description != null) {
      Checks.checkRange(
          "size of the observer's description in bytes",
          description.toBytes().getLength(),
          0,
          MAX_DESCRIPTION_BYTES);
      MemberDescriptor.checkText(description);
      Checks.checkArgument(
          description.accountCount() == 0 && description.governanceKey() == null,
          "%s has accounts or a governance key, expected a descriptor of 'tierlog keygen --observer'",
          description.name());
    }
  }

  static ObserverChange decode(Decoder decoder) {
    return new ObserverChange(decoder.readInt(), decoder.readOptional(Member::decode));
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeInt(id).writeOptional(description);
  }
}
