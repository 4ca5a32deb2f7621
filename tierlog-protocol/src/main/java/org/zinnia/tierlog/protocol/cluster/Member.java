package org.zinnia.tierlog.protocol.cluster;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.BlsScheme;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;

/**
 * A bank's public description. Its member id is its index in the {@link Configuration}.
 *
 * @param voteKey the replica's BLS key
 * @param replyKey the replica's Ed25519 key
 * @param tlsCertificate the replica's self-signed X.509 certificate (DER), which peers and clients
 *     pin
 * @param clientKeys the Ed25519 keys that may sign the member's bundles
 * @param accountCount how many ledger accounts the member owns
 * @param openingBalance the genesis balance of each of those accounts, in minor units
 * @param governanceKey null if the member approves proposals with its vote key
 * @param encryptionKey the Ed25519 point for which messages to the member are encrypted, or null if
 *     they are for its client keys
 */
public record Member(
    String name,
    String region,
    Address peerAddress,
    Address clientAddress,
    Bytes voteKey,
    Bytes possessionProof,
    Bytes replyKey,
    Bytes tlsCertificate,
    List<Bytes> clientKeys,
    int accountCount,
    long openingBalance,
    @JsonSetter(nulls = Nulls.SET) @Nullable GovernanceKey governanceKey,
    @JsonSetter(nulls = Nulls.SET) @Nullable Bytes encryptionKey)
    implements Encodable {
  public Member {
    checkLength("voteKey", voteKey, BlsScheme.PUBLIC_KEY_BYTES);
    checkLength("possessionProof", possessionProof, BlsScheme.SIGNATURE_BYTES);
    checkLength("replyKey", replyKey, Ed25519Scheme.PUBLIC_KEY_BYTES);
    Checks.checkRange("number of clientKeys", clientKeys.size(), 1, Limits.MAX_CLIENT_KEYS);
    clientKeys.forEach(key -> checkLength("clientKey", key, Ed25519Scheme.PUBLIC_KEY_BYTES));
    Checks.checkRange("accountCount", accountCount, 0, 1 << 24);
    Checks.checkRange("openingBalance", openingBalance, 0, Limits.MAX_COUNTER);
    Checks.checkArgument(
        governanceKey == null || !governanceKey.publicKey().equals(voteKey),
        "governanceKey equals voteKey, expected separate keys");
    if (encryptionKey != null) {
      checkLength("encryptionKey", encryptionKey, Ed25519Scheme.PUBLIC_KEY_BYTES);
      Checks.checkArgument(
          !clientKeys.contains(encryptionKey),
          "encryptionKey is one of the clientKeys, expected separate keys");
    }
    clientKeys = List.copyOf(clientKeys);
  }

  /** Creates a member without an encryption key. */
  public Member(
      String name,
      String region,
      Address peerAddress,
      Address clientAddress,
      Bytes voteKey,
      Bytes possessionProof,
      Bytes replyKey,
      Bytes tlsCertificate,
      List<Bytes> clientKeys,
      int accountCount,
      long openingBalance,
      @Nullable GovernanceKey governanceKey) {
    this(
        name,
        region,
        peerAddress,
        clientAddress,
        voteKey,
        possessionProof,
        replyKey,
        tlsCertificate,
        clientKeys,
        accountCount,
        openingBalance,
        governanceKey,
        null);
  }

  /** Creates a member with neither a governance key nor an encryption key. */
  public Member(
      String name,
      String region,
      Address peerAddress,
      Address clientAddress,
      Bytes voteKey,
      Bytes possessionProof,
      Bytes replyKey,
      Bytes tlsCertificate,
      List<Bytes> clientKeys,
      int accountCount,
      long openingBalance) {
    this(
        name,
        region,
        peerAddress,
        clientAddress,
        voteKey,
        possessionProof,
        replyKey,
        tlsCertificate,
        clientKeys,
        accountCount,
        openingBalance,
        null,
        null);
  }

  public static Member decode(Decoder decoder) {
    GovernanceKey governanceKey = decoder.readExtension(GovernanceKey::decode);
    String name = decoder.readString(Limits.MAX_MESSAGE_BYTES);
    Bytes encryptionKey =
        decoder.readExtension(in -> in.readFixedBytes(Ed25519Scheme.PUBLIC_KEY_BYTES));
    return new Member(
        name,
        decoder.readString(Limits.MAX_MESSAGE_BYTES),
        Address.decode(decoder),
        Address.decode(decoder),
        decoder.readFixedBytes(BlsScheme.PUBLIC_KEY_BYTES),
        decoder.readFixedBytes(BlsScheme.SIGNATURE_BYTES),
        decoder.readFixedBytes(Ed25519Scheme.PUBLIC_KEY_BYTES),
        decoder.readBytes(Limits.MAX_MESSAGE_BYTES).copy(),
        decoder.readList(
            Limits.MAX_CLIENT_KEYS, in -> in.readFixedBytes(Ed25519Scheme.PUBLIC_KEY_BYTES)),
        decoder.readInt(),
        decoder.readLong(),
        governanceKey,
        encryptionKey);
  }

  /** Rejects a replica key or governance key that two of {@code members} share. */
  public static void checkDistinctKeys(List<Member> members) {
    Set<Bytes> seenKeys = new HashSet<>();
    for (Member member : members) {
      Checks.checkArgument(
          member.listReplicaKeys().stream().allMatch(seenKeys::add),
          "member %s repeats a replica key of another member",
          member.name());
      GovernanceKey key = member.governanceKey();
      Checks.checkArgument(
          key == null || seenKeys.add(key.publicKey()),
          "the governance key of member %s repeats a key of another member",
          member.name());
    }
  }

  /** Rejects a BLS key without a valid proof of possession. Each costs a pairing check. */
  public void verifyPossession(BlsScheme bls) {
    Checks.checkArgument(
        bls.verifyPossession(voteKey, possessionProof)
            && (governanceKey == null
                || bls.verifyPossession(
                    governanceKey.publicKey(), governanceKey.possessionProof())),
        "member %s has an invalid proof of possession",
        name);
  }

  public Member withClientKeys(List<Bytes> keys) {
    return new Member(
        name,
        region,
        peerAddress,
        clientAddress,
        voteKey,
        possessionProof,
        replyKey,
        tlsCertificate,
        keys,
        accountCount,
        openingBalance,
        governanceKey,
        encryptionKey);
  }

  /**
   * Returns this member with the region, addresses and replica keys of {@code site}. It keeps its
   * approval key, so a site switch voids no signature of a proposal.
   */
  Member moveToSite(Member site) {
    return new Member(
        name,
        site.region,
        site.peerAddress,
        site.clientAddress,
        site.voteKey,
        site.possessionProof,
        site.replyKey,
        site.tlsCertificate,
        clientKeys,
        accountCount,
        openingBalance,
        governanceKey == null ? new GovernanceKey(voteKey, possessionProof) : governanceKey,
        encryptionKey);
  }

  /** Returns the key that verifies the member's approval of a proposal. */
  public Bytes selectApprovalKey() {
    return governanceKey == null ? voteKey : governanceKey.publicKey();
  }

  /** Returns the keys for which a message to or from this member is encrypted. */
  public List<Bytes> listRecipientKeys() {
    return encryptionKey == null ? clientKeys : List.of(encryptionKey);
  }

  /** Returns the vote key, the reply key and the TLS certificate. */
  public List<Bytes> listReplicaKeys() {
    return List.of(voteKey, replyKey, tlsCertificate);
  }

  static void checkLength(String name, Bytes value, int length) {
    Checks.checkArgument(
        value.getLength() == length,
        "%s has %d bytes, expected %d",
        name,
        value.getLength(),
        length);
  }

  @Override
  public void encode(Encoder encoder) {
    encoder
        .writeExtension(governanceKey, Encoder::write)
        .writeString(name)
        .writeExtension(encryptionKey, Encoder::writeFixedBytes)
        .writeString(region)
        .write(peerAddress)
        .write(clientAddress)
        .writeFixedBytes(voteKey)
        .writeFixedBytes(possessionProof)
        .writeFixedBytes(replyKey)
        .writeBytes(tlsCertificate)
        .writeList(clientKeys, Encoder::writeFixedBytes)
        .writeInt(accountCount)
        .writeLong(openingBalance);
  }
}
