package org.zinnia.tierlog.protocol.cluster;

import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.BlsScheme;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.crypto.Signer;

/**
 * What a bank publishes to found or join a cluster: its {@link Member} entry, signed with the vote
 * key in it. The signature shows that the key's owner chose the other components. Who that owner is
 * must be established outside tierlog, by comparing {@link #computeFingerprint}.
 */
public record MemberDescriptor(Member member, Bytes signature) {
  /** Other members see these values in terminals and logs, and compare them by eye. */
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

  private static final Pattern HOST = Pattern.compile("[A-Za-z0-9._:\\[\\]-]{1,253}");
  private static final List<String> WILDCARD_HOSTS = List.of("0.0.0.0", "::", "[::]");

  public MemberDescriptor {
    checkText(member);
  }

  /** Rejects text that is not valid as the name of a member or a region. */
  public static void checkName(String name) {
    Checks.checkArgument(
        NAME.matcher(name).matches(),
        "invalid name or region: expected 1 to 64 of A-Z a-z 0-9 . _ -, starting with a letter or digit");
  }

  /** Rejects a member whose name, region or addresses no descriptor may have. */
  public static void checkText(Member member) {
    checkNamesAndHosts(member);
    Checks.checkArgument(
        !member.peerAddress().equals(member.clientAddress()),
        "member %s has %s as both its peer and its client address",
        member.name(),
        member.peerAddress());
  }

  static void checkNamesAndHosts(Member member) {
    checkName(member.name());
    checkName(member.region());
    for (Address address : List.of(member.peerAddress(), member.clientAddress())) {
      Checks.checkArgument(
          HOST.matcher(address.host()).matches(),
          "an address of member %s has an invalid host, expected a DNS name or an IP address",
          member.name());
      Checks.checkArgument(
          !WILDCARD_HOSTS.contains(address.host()),
          "member %s has the wildcard address %s, expected one that other members can connect to",
          member.name(),
          address);
    }
  }

  /** Signs {@code member} with the private half of its vote key. */
  public static MemberDescriptor sign(Member member, Signer voteSigner) {
    Checks.checkArgument(
        voteSigner.getPublicKey().equals(member.voteKey()),
        "the signing key is not the vote key of member %s",
        member.name());
    Checks.checkArgument(
        member.clientAddress().hasUriHost(),
        "the client address of member %s has the invalid host %s, expected an IP address or a DNS name without underscores",
        member.name(),
        member.clientAddress().host());
    return new MemberDescriptor(member, voteSigner.sign(createMessage(member)));
  }

  /** Returns a digest of every component of the member. */
  public static Hash computeFingerprint(Member member) {
    return Domain.MEMBER_DESCRIPTOR.computeHash(member);
  }

  /** Rejects an invalid proof of possession or signature. It costs two pairing checks. */
  public void verify(BlsScheme bls) {
    member.verifyPossession(bls);
    BitSet signers = new BitSet();
    signers.set(0);
    BlsScheme.Claim claim =
        new BlsScheme.Claim(
            bls.createKeySet(List.of(member.voteKey())), signers, createMessage(member), signature);
    Checks.checkArgument(
        bls.verify(List.of(claim)),
        "the signature of member %s is invalid: a value was changed after signing",
        member.name());
  }

  /** A descriptor precedes its cluster, so the message has a cluster id of zero. */
  private static Bytes createMessage(Member member) {
    return Domain.MEMBER_DESCRIPTOR.createMessage(Hash.ZERO, member);
  }
}
