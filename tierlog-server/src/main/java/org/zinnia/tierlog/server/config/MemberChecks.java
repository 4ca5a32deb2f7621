package org.zinnia.tierlog.server.config;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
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
   * next} has and {@code current} has not. Each element of both lists holds the sites of one
   * member, which may share only their name.
   */
  public static void checkChanges(List<List<Member>> current, List<List<Member>> next) {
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
    Set<Member> unchanged = current.stream().flatMap(List::stream).collect(Collectors.toSet());
    next.stream()
        .flatMap(List::stream)
        .filter(member -> !unchanged.contains(member))
        .forEach(MemberChecks::checkKeys);
  }

  /** Returns the names of the members by each value that must be unique. */
  private static ListMultimap<String, String> indexOwners(List<List<Member>> sitesByMember) {
    ListMultimap<String, String> owners = LinkedListMultimap.create();
    for (List<Member> sites : sitesByMember) {
      sites.stream()
          .map(Member::name)
          .distinct()
          .forEach(name -> owners.put("name " + name.toLowerCase(Locale.ROOT), name));
      for (Member site : sites) {
        Stream.concat(
                Stream.of("address " + site.peerAddress(), "address " + site.clientAddress()),
                site.clientKeys().stream().map(key -> "client key " + key.toHex()))
            .forEach(value -> owners.put(value.toLowerCase(Locale.ROOT), site.name()));
      }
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
