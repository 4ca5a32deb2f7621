package org.zinnia.tierlog.server.config;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * What founders and signers check of new and changed members. Replicas do not, since existing logs
 * may hold such values.
 */
public final class MemberChecks {
  private MemberChecks() {}

  /**
   * Rejects a shared name, address or client key, or a malformed key or certificate, that {@code
   * next} has and {@code current} has not.
   */
  public static void checkChanges(List<Member> current, List<Member> next) {
    ListMultimap<String, String> currentOwners = indexOwners(current);
    indexOwners(next)
        .asMap()
        .forEach(
            (value, owners) ->
                Checks.checkArgument(
                    owners.size() <= Math.max(1, currentOwners.get(value).size()),
                    "members %s have the same %s",
                    String.join(" and ", owners),
                    value));
    Set<Member> unchanged = Set.copyOf(current);
    next.stream().filter(member -> !unchanged.contains(member)).forEach(MemberChecks::checkKeys);
  }

  /** Returns the names of the members by each value that must be unique. */
  private static ListMultimap<String, String> indexOwners(List<Member> members) {
    ListMultimap<String, String> owners = LinkedListMultimap.create();
    for (Member member : members) {
      Stream.concat(
              Stream.of(
                  "name " + member.name(),
                  "address " + member.peerAddress(),
                  "address " + member.clientAddress()),
              member.clientKeys().stream().map(key -> "client key " + key.toHex()))
          .forEach(value -> owners.put(value.toLowerCase(Locale.ROOT), member.name()));
    }
    return owners;
  }

  private static void checkKeys(Member member) {
    checkEd25519Key(member, "reply", member.replyKey());
    member.clientKeys().forEach(key -> checkEd25519Key(member, "client", key));
    try {
      var _ = new X509CertificateHolder(member.tlsCertificate().toArray());
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "member %s has an invalid TLS certificate".formatted(member.name()), e);
    }
  }

  private static void checkEd25519Key(Member member, String kind, Bytes key) {
    Checks.checkArgument(
        Ed25519.validatePublicKeyFull(key.toArray(), 0),
        "member %s has an invalid %s key",
        member.name(),
        kind);
  }
}
