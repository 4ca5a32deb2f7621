package org.zinnia.tierlog.lab.liar;

import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.BlsScheme;

/** Descriptions of a member that decode, but whose certificate, keys or addresses are malformed. */
final class MalformedDescriptions {
  /** No resolver sends a query for any of these. */
  private static final List<String> HOSTS =
      List.of("[", "[::1", "::1::", ":", "\0", "127.0.0.2:1", "::1%none", "x".repeat(64));

  private static final String ED25519_ALGORITHM = "300506032b6570";
  private static final String X25519_ALGORITHM = "300506032b656e";
  private static final String P256_ALGORITHM = "301306072a8648ce3d020106082a8648ce3d030107";
  private static final String RSA_ALGORITHM = "300d06092a864886f70d0101010500";

  /** Not on the curve, of low order, and not canonical. */
  private static final List<String> ED25519_KEYS =
      List.of("02" + "00".repeat(31), "00".repeat(32), "ff".repeat(32));

  private MalformedDescriptions() {}

  /** Returns variants of {@code member} that differ from it in the certificate alone. */
  static List<Member> varyCertificate(Member member) {
    Bytes valid = member.tlsCertificate();
    return Stream.of(
            encodeCertificate(ED25519_ALGORITHM, ""),
            encodeCertificate(X25519_ALGORITHM, ""),
            encodeCertificate(P256_ALGORITHM, ""),
            encodeCertificate(P256_ALGORITHM, "04" + "01".repeat(64)),
            encodeCertificate(RSA_ALGORITHM, "3006020100020100"),
            Bytes.EMPTY,
            Bytes.parseHex("3080".repeat(500)),
            Bytes.wrap(Arrays.copyOf(valid.toArray(), valid.getLength() - 1)))
        .map(certificate -> replaceFields(member, Map.of("tlsCertificate", certificate)))
        .toList();
  }

  /** Like {@link #varyCertificate}, with malformed Ed25519 keys too. */
  static List<Member> varyKeys(Member member) {
    List<Member> variants = new ArrayList<>();
    for (Member variant : varyCertificate(member)) {
      List<Bytes> keys = new ArrayList<>(ED25519_KEYS.stream().map(Bytes::parseHex).toList());
      Collections.rotate(keys, variants.size());
      variants.add(
          replaceFields(
              variant,
              Map.of(
                  "replyKey", keys.get(0),
                  "clientKeys", List.of(keys.get(1)),
                  "encryptionKey", keys.get(2))));
    }
    return variants;
  }

  /** Like {@link #varyKeys}, with malformed addresses too. */
  static List<Member> varyAddresses(Member member) {
    List<Member> variants = new ArrayList<>();
    for (Member variant : varyKeys(member)) {
      String host = HOSTS.get(variants.size());
      variants.add(
          replaceFields(
              variant,
              Map.of(
                  "peerAddress", new Address(host, member.peerAddress().port()),
                  "clientAddress", new Address(host, member.clientAddress().port()))));
    }
    return variants;
  }

  /** Returns {@code member} with a vote key that is no point of the curve. */
  static Member corruptVoteKey(Member member) {
    return replaceFields(
        member, Map.of("voteKey", Bytes.parseHex("ff".repeat(BlsScheme.PUBLIC_KEY_BYTES))));
  }

  private static Member replaceFields(Member member, Map<String, Object> valuesByName) {
    Composite composite = Composite.findFor(Member.class);
    List<Object> fields = composite.readFields(member);
    List<String> names = composite.accessors().stream().map(Method::getName).toList();
    valuesByName.forEach((name, value) -> fields.set(names.indexOf(name), value));
    return (Member) composite.createValue(fields);
  }

  private static Bytes encodeCertificate(String keyAlgorithm, String key) {
    String name = "300c310a300806035504030c0178";
    String time = "170d" + Bytes.encodeUtf8("250101000000Z").toHex();
    String body =
        encodeSequence(
            "020101"
                + ED25519_ALGORITHM
                + name
                + encodeSequence(time + time)
                + name
                + encodeSequence(keyAlgorithm + encodeElement("03", "00" + key)));
    return Bytes.parseHex(encodeSequence(body + ED25519_ALGORITHM + "03020000"));
  }

  private static String encodeSequence(String content) {
    return encodeElement("30", content);
  }

  /** Returns a DER element of under 256 bytes. All three are hexadecimal. */
  private static String encodeElement(String tag, String content) {
    int length = content.length() / 2;
    return tag + (length < 128 ? "" : "81") + "%02x".formatted(length) + content;
  }
}
