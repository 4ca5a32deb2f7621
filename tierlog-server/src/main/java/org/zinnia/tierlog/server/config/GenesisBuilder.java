package org.zinnia.tierlog.server.config;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.zinnia.tierlog.ledger.SettlementLedger;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.MemberDescriptor;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.crypto.BlsScheme;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.crypto.Hash;

/** Builds a genesis from the founders' descriptors. The result does not depend on their order. */
public final class GenesisBuilder {
  private GenesisBuilder() {}

  /**
   * Numbers the members by name, and derives the seed from {@code seedText} and all of their keys.
   *
   * @throws IllegalArgumentException if two members share a name, an address or a replica key
   */
  public static Genesis buildGenesis(
      String name,
      String seedText,
      int committeeCount,
      Parameters parameters,
      List<MemberDescriptor> descriptors,
      BlsScheme bls) {
    List<Member> members =
        descriptors.stream()
            .map(MemberDescriptor::member)
            .sorted(Comparator.comparing(Member::name))
            .toList();
    checkDistinct(members);
    Hash seed =
        Domain.GENESIS_SEED.computeHash(
            encoder -> encoder.writeString(seedText).writeList(members));
    Genesis genesis = new Genesis(name, seed, committeeCount, parameters, members);
    genesis.verifyKeys(bls);
    // The ledger rejects more accounts than a replica can hold.
    var _ = new SettlementLedger(genesis);
    return genesis;
  }

  private static void checkDistinct(List<Member> members) {
    Map<String, Member> owners = new HashMap<>();
    for (Member member : members) {
      for (String value :
          List.of(
              "name " + member.name(),
              "address " + member.peerAddress(),
              "address " + member.clientAddress())) {
        Member owner = owners.put(value.toLowerCase(Locale.ROOT), member);
        if (owner != null) {
          throw new IllegalArgumentException(
              "members %s and %s have the same %s".formatted(owner.name(), member.name(), value));
        }
      }
    }
  }
}
