package org.zinnia.tierlog.protocol.cluster;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;

/**
 * What founders and signers check of new and changed members, and replicas too from {@link
 * ProtocolVersion#MEMBER_CHECKS}. Earlier records may hold such values.
 */
public final class MemberChecks {
  private MemberChecks() {}

  /** Like the other overload, for two successive configurations. */
  public static List<Member> checkChanges(
      Configuration current, Configuration next, Ed25519Scheme scheme) {
    return checkChanges(listSitesByMember(current), listSitesByMember(next), scheme);
  }

  /**
   * Rejects a shared name, address or client key, or a malformed key, that {@code next} has and
   * {@code current} has not, and returns the changed sites. Each element of both lists holds the
   * sites of one member, which may share only their name.
   */
  public static List<Member> checkChanges(
      List<List<Member>> current, List<List<Member>> next, Ed25519Scheme scheme) {
    Map<String, List<String>> currentOwners = indexOwners(current);
    indexOwners(next)
        .forEach(
            (value, owners) ->
                Checks.checkArgument(
                    owners.size()
                        <= Math.max(1, currentOwners.getOrDefault(value, List.of()).size()),
                    "members %s have the same %s",
                    String.join(" and ", owners),
                    value));
    Set<Member> unchanged = current.stream().flatMap(List::stream).collect(Collectors.toSet());
    List<Member> changed =
        next.stream().flatMap(List::stream).filter(member -> !unchanged.contains(member)).toList();
    changed.forEach(member -> checkDescription(member, scheme));
    return changed;
  }

  /** Rejects a malformed name, host or Ed25519 key. */
  static void checkDescription(Member member, Ed25519Scheme scheme) {
    MemberDescriptor.checkNamesAndHosts(member);
    checkKey(member, "reply", member.replyKey(), scheme);
    member.clientKeys().forEach(key -> checkKey(member, "client", key, scheme));
  }

  private static void checkKey(Member member, String kind, Bytes key, Ed25519Scheme scheme) {
    Checks.checkArgument(
        scheme.isValidPublicKey(key), "member %s has an invalid %s key", member.name(), kind);
  }

  /** Omits observers: a member could void any proposal by giving its own one a listed value. */
  private static List<List<Member>> listSitesByMember(Configuration configuration) {
    return List.copyOf(
        configuration.listNodes().stream()
            .filter(id -> !NodeIds.isObserver(id) || NodeIds.isStandby(id))
            .collect(
                Collectors.groupingBy(
                    NodeIds::getOwner,
                    TreeMap::new,
                    Collectors.mapping(configuration::findSite, Collectors.toList())))
            .values());
  }

  /** Returns the names of the members by each value that must be unique. */
  private static Map<String, List<String>> indexOwners(List<List<Member>> sitesByMember) {
    Map<String, List<String>> owners = new LinkedHashMap<>();
    for (List<Member> sites : sitesByMember) {
      sites.stream()
          .map(Member::name)
          .distinct()
          .forEach(name -> addOwner(owners, "name " + name, name));
      for (Member site : sites) {
        Stream.concat(
                Stream.of(site.peerAddress(), site.clientAddress())
                    .distinct()
                    .map(address -> "address " + address),
                site.clientKeys().stream().map(key -> "client key " + key.toHex()))
            .forEach(value -> addOwner(owners, value, site.name()));
      }
    }
    return owners;
  }

  private static void addOwner(Map<String, List<String>> owners, String value, String name) {
    owners.computeIfAbsent(value.toLowerCase(Locale.ROOT), _ -> new ArrayList<>()).add(name);
  }
}
