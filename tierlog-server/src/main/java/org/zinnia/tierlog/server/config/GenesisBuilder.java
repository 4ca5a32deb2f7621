package org.zinnia.tierlog.server.config;

import java.util.Comparator;
import java.util.List;
import org.zinnia.tierlog.ledger.SettlementLedger;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.MemberChecks;
import org.zinnia.tierlog.protocol.cluster.MemberDescriptor;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.crypto.BlsScheme;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.crypto.NativeEd25519Scheme;

/** Builds a genesis from the founders' descriptors. The result does not depend on their order. */
public final class GenesisBuilder {
  private GenesisBuilder() {}

  /**
   * Numbers the members by name, and derives the seed from {@code seedText} and all of their keys.
   *
   * @throws IllegalArgumentException if two members share a name, an address or a key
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
    Hash seed =
        Domain.GENESIS_SEED.computeHash(
            encoder -> encoder.writeString(seedText).writeList(members));
    Genesis genesis = new Genesis(name, seed, committeeCount, parameters, members);
    genesis.verifyKeys(bls);
    MemberChecks.checkChanges(
            List.of(), members.stream().map(List::of).toList(), new NativeEd25519Scheme())
        .forEach(CertificateCheck::checkCertificate);
    // The ledger rejects more accounts than a replica can hold.
    var _ = new SettlementLedger(genesis);
    return genesis;
  }
}
