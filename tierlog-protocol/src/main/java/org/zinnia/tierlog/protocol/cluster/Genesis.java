package org.zinnia.tierlog.protocol.cluster;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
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
 * @param protocolVersion the {@link ProtocolVersion} of the first configuration
 * @param application null for {@link ApplicationSpec#DEFAULT}
 */
public record Genesis(
    String name,
    Hash seed,
    int committeeCount,
    Parameters parameters,
    List<Member> members,
    int protocolVersion,
    @Nullable ApplicationSpec application)
    implements Encodable {
  public Genesis {
    Checks.checkRange("member count", members.size(), Limits.MIN_MEMBERS, Limits.MAX_MEMBERS);
    Checks.checkRange("committeeCount", committeeCount, 1, members.size() / Limits.MIN_MEMBERS);
    Checks.checkRange(
        "protocolVersion", protocolVersion, ProtocolVersion.FIRST, ProtocolVersion.LATEST);
    members = List.copyOf(members);
  }

  /** Creates a genesis without application settings. */
  public Genesis(
      String name,
      Hash seed,
      int committeeCount,
      Parameters parameters,
      List<Member> members,
      int protocolVersion) {
    this(name, seed, committeeCount, parameters, members, protocolVersion, null);
  }

  /** Creates the genesis of a new cluster, which starts at this build's protocol version. */
  public Genesis(
      String name, Hash seed, int committeeCount, Parameters parameters, List<Member> members) {
    this(name, seed, committeeCount, parameters, members, ProtocolVersion.LATEST);
  }

  @JsonCreator
  static Genesis createFromFile(
      @JsonProperty("name") String name,
      @JsonProperty("seed") Hash seed,
      @JsonProperty("committee_count") int committeeCount,
      @JsonProperty("parameters") Parameters parameters,
      @JsonProperty("members") List<Member> members,
      @JsonProperty("protocol_version") @JsonSetter(nulls = Nulls.SET)
          @Nullable Integer protocolVersion,
      @JsonProperty("application") @JsonSetter(nulls = Nulls.SET)
          @Nullable ApplicationSpec application) {
    return new Genesis(
        name,
        seed,
        committeeCount,
        parameters,
        members,
        Objects.requireNonNullElse(protocolVersion, ProtocolVersion.FIRST),
        application);
  }

  public Genesis withApplication(ApplicationSpec spec) {
    return new Genesis(
        name,
        seed,
        committeeCount,
        parameters,
        members,
        protocolVersion,
        spec.equals(ApplicationSpec.DEFAULT) ? null : spec);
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
        .writeExtension(
            protocolVersion == ProtocolVersion.FIRST ? null : protocolVersion, Encoder::writeInt)
        .writeString(name)
        .write(seed)
        .writeInt(committeeCount)
        .writeExtension(application, Encoder::write)
        .write(parameters)
        .writeList(members);
  }
}
