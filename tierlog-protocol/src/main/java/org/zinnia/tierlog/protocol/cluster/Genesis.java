package org.zinnia.tierlog.protocol.cluster;

import java.util.List;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.BlsScheme;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * The root of trust of a cluster: everything that a replica or an offline verifier starts from.
 *
 * @param seed seeds the first committee assignment; it is chosen after all keys are
 */
public record Genesis(
    String name, Hash seed, int committeeCount, Parameters parameters, List<Member> members)
    implements Encodable {
  public Genesis {
    Checks.checkRange("member count", members.size(), Limits.MIN_MEMBERS, Limits.MAX_MEMBERS);
    Checks.checkRange("committeeCount", committeeCount, 1, members.size() / Limits.MIN_MEMBERS);
    members = List.copyOf(members);
  }

  /** Returns the digest that every signature of this cluster covers. */
  public Hash computeClusterId() {
    return Domain.GENESIS.computeHash(this);
  }

  /**
   * Rejects repeated replica keys, and vote keys without a valid proof of possession. It costs a
   * pairing per member, so it runs when a genesis is adopted and not at every start.
   */
  public void verifyKeys(BlsScheme bls) {
    Member.checkDistinctKeys(members);
    members.forEach(member -> member.verifyPossession(bls));
  }

  @Override
  public void encode(Encoder encoder) {
    encoder
        .writeString(name)
        .write(seed)
        .writeInt(committeeCount)
        .write(parameters)
        .writeList(members);
  }
}
