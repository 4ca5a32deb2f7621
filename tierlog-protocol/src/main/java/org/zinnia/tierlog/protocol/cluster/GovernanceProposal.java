package org.zinnia.tierlog.protocol.cluster;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * A change of the {@link Configuration}, as members sign it.
 *
 * @param configurationNumber the number of the configuration that it creates. It applies only to
 *     the one before, so it cannot be replayed.
 * @param expiresAtMs the Unix time after which no block may record it
 * @param changedMembers the members to add or to describe anew, in ascending order of id
 * @param removedMembers the ids of the members to remove, in ascending order
 * @param protocolVersion the next protocol version, or null to keep the current one
 * @param application replaces the current one, or is null to keep it
 * @param changedObservers the secondary sites and independent observers to change, in ascending
 *     order of id, or null if there are none
 */
public record GovernanceProposal(
    long configurationNumber,
    long expiresAtMs,
    List<MemberChange> changedMembers,
    List<Integer> removedMembers,
    int committeeCount,
    Parameters parameters,
    @JsonSetter(nulls = Nulls.SET) @Nullable Integer protocolVersion,
    @JsonSetter(nulls = Nulls.SET) @Nullable ApplicationSpec application,
    @JsonSetter(nulls = Nulls.SET) @Nullable List<ObserverChange> changedObservers)
    implements Encodable {
  /** A boundary certificate contains its proposal, and one message holds 64 of them. */
  public static final int MAX_BYTES = 32 << 10;

  public GovernanceProposal {
    Checks.checkRange("configurationNumber", configurationNumber, 1, Limits.MAX_COUNTER);
    Checks.checkRange("expiresAtMs", expiresAtMs, 0, Limits.MAX_COUNTER);
    checkAscending("changedMembers", changedMembers.stream().map(MemberChange::id).toList());
    checkAscending("removedMembers", removedMembers);
    changedMembers = List.copyOf(changedMembers);
    removedMembers = List.copyOf(removedMembers);
    if (changedObservers != null) {
      Checks.checkRange(
          "number of changedObservers", changedObservers.size(), 1, Limits.MAX_MEMBERS);
      checkAscending(
          "changedObservers", changedObservers.stream().map(ObserverChange::id).toList());
      changedObservers = List.copyOf(changedObservers);
    }
  }

  /** Creates a proposal that changes no observer. */
  public GovernanceProposal(
      long configurationNumber,
      long expiresAtMs,
      List<MemberChange> changedMembers,
      List<Integer> removedMembers,
      int committeeCount,
      Parameters parameters,
      @Nullable Integer protocolVersion,
      @Nullable ApplicationSpec application) {
    this(
        configurationNumber,
        expiresAtMs,
        changedMembers,
        removedMembers,
        committeeCount,
        parameters,
        protocolVersion,
        application,
        null);
  }

  /** Creates a proposal that keeps the application settings. */
  public GovernanceProposal(
      long configurationNumber,
      long expiresAtMs,
      List<MemberChange> changedMembers,
      List<Integer> removedMembers,
      int committeeCount,
      Parameters parameters,
      @Nullable Integer protocolVersion) {
    this(
        configurationNumber,
        expiresAtMs,
        changedMembers,
        removedMembers,
        committeeCount,
        parameters,
        protocolVersion,
        null);
  }

  /** Creates a proposal that also keeps the protocol version. */
  public GovernanceProposal(
      long configurationNumber,
      long expiresAtMs,
      List<MemberChange> changedMembers,
      List<Integer> removedMembers,
      int committeeCount,
      Parameters parameters) {
    this(
        configurationNumber,
        expiresAtMs,
        changedMembers,
        removedMembers,
        committeeCount,
        parameters,
        null);
  }

  /** Returns this proposal with {@code changes}, in any order, as its changed observers. */
  public GovernanceProposal withObserverChanges(List<ObserverChange> changes) {
    return new GovernanceProposal(
        configurationNumber,
        expiresAtMs,
        changedMembers,
        removedMembers,
        committeeCount,
        parameters,
        protocolVersion,
        application,
        changes.isEmpty()
            ? null
            : changes.stream().sorted(Comparator.comparingInt(ObserverChange::id)).toList());
  }

  public List<ObserverChange> listObserverChanges() {
    return changedObservers == null ? List.of() : changedObservers;
  }

  /** Returns the new descriptions of members, secondary sites and observers. */
  List<Member> listDescriptions() {
    return Stream.concat(
            changedMembers.stream().map(MemberChange::member),
            listObserverChanges().stream()
                .map(ObserverChange::description)
                .filter(Objects::nonNull))
        .toList();
  }

  private static void checkAscending(String name, List<Integer> ids) {
    Checks.checkArgument(
        ids.equals(ids.stream().distinct().sorted().toList()),
        "%s has the ids %s, expected distinct ids in ascending order",
        name,
        ids);
  }

  public static GovernanceProposal decode(Decoder decoder) {
    int start = decoder.getOffset();
    Integer protocolVersion = decoder.readExtension(Decoder::readInt);
    long configurationNumber = decoder.readLong();
    long expiresAtMs = decoder.readLong();
    List<ObserverChange> changedObservers =
        decoder.readExtension(in -> in.readList(Limits.MAX_MEMBERS, ObserverChange::decode));
    List<MemberChange> changedMembers = decoder.readList(Limits.MAX_MEMBERS, MemberChange::decode);
    List<Integer> removedMembers = decoder.readList(Limits.MAX_MEMBERS, Decoder::readInt);
    int committeeCount = decoder.readInt();
    ApplicationSpec application = decoder.readExtension(ApplicationSpec::decode);
    GovernanceProposal proposal =
        new GovernanceProposal(
            configurationNumber,
            expiresAtMs,
            changedMembers,
            removedMembers,
            committeeCount,
            Parameters.decode(decoder),
            protocolVersion,
            application,
            changedObservers);
    checkSize(decoder.getOffset() - start);
    return proposal;
  }

  private static void checkSize(int byteCount) {
    Checks.checkRange("proposal size in bytes", byteCount, 0, MAX_BYTES);
  }

  /** Returns the bytes that a member signs. */
  public Bytes createMessage(Hash clusterId) {
    return Domain.GOVERNANCE.createMessage(clusterId, this);
  }

  /**
   * Checks everything but the expiry. It costs a pairing check for each changed member.
   *
   * @throws IllegalArgumentException if {@code epoch} must not adopt this proposal
   */
  public void verify(Epoch epoch) {
    checkSize(toBytes().getLength());
    Configuration current = epoch.getConfiguration();
    Configuration next = current.applyProposal(this);
    Checks.checkArgument(
        protocolVersion != null
            || changedObservers != null
            || !changedMembers.isEmpty()
            || !removedMembers.isEmpty()
            || committeeCount != current.committeeCount()
            || !next.application().equals(current.application())
            || !parameters.equals(current.parameters()),
        "the proposal changes nothing");
    if (!parameters.equals(current.parameters())) {
      ParameterLimits.checkLimits(parameters);
    }
    String currency = epoch.getDefaultCurrency();
    Checks.checkArgument(
        currency == null
            || next.application().jarSha256() != null
            || currency.equals(next.application().findDefaultCurrency()),
        "setting %s is %s, which cannot change",
        ApplicationSpec.DEFAULT_CURRENCY,
        String.valueOf(currency));
    int continuingCount = current.listContinuingMembers(next).size();
    int quorum = current.getTransitionQuorum(next);
    Checks.checkArgument(
        continuingCount >= quorum,
        "only %d replicas keep their keys and peer address, expected %d, a quorum before and after the change: split the proposal",
        continuingCount,
        quorum);
    Member.checkDistinctKeys(
        Stream.concat(
                next.memberships().stream().map(Membership::member),
                next.observers().listGoverned().stream())
            .toList());
    listDescriptions().forEach(member -> member.verifyPossession(epoch.getCrypto().bls()));
    if (current.version() >= ProtocolVersion.MEMBER_CHECKS) {
      Ed25519Scheme scheme = epoch.getCrypto().ed25519();
      MemberChecks.checkChanges(current, next, scheme);
      listDescriptions().forEach(member -> MemberChecks.checkDescription(member, scheme));
    }
  }

  @Override
  public void encode(Encoder encoder) {
    encoder
        .writeExtension(protocolVersion, Encoder::writeInt)
        .writeLong(configurationNumber)
        .writeLong(expiresAtMs)
        .writeExtension(changedObservers, Encoder::writeList)
        .writeList(changedMembers)
        .writeList(removedMembers, Encoder::writeInt)
        .writeInt(committeeCount)
        .writeExtension(application, Encoder::write)
        .write(parameters);
  }
}
