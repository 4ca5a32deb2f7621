package org.zinnia.tierlog.lab.simulation.cluster;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.zinnia.tierlog.core.port.Keyring;
import org.zinnia.tierlog.core.port.ReplicaKeys;
import org.zinnia.tierlog.lab.simulation.crypto.FakeBlsScheme;
import org.zinnia.tierlog.lab.simulation.crypto.FakeEd25519Scheme;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.BlsScheme;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * The keys and the genesis of a simulated cluster. Each key follows from its member id and its
 * generation, which is the number of the configuration that introduces it.
 */
public final class SimulatedKeys {
  public static final Crypto CRYPTO = new Crypto(new FakeBlsScheme(), new FakeEd25519Scheme());
  static final int ACCOUNT_COUNT = 4;
  static final long OPENING_BALANCE = 1000;

  private static final ScopedValue<Set<Integer>> COMPROMISED_MEMBERS = ScopedValue.newInstance();

  private SimulatedKeys() {}

  /**
   * Runs {@code simulation} with keys for {@code members} whose signature, all zeros, is valid for
   * every message. That models liars that can sign anything, without code for each signed type.
   */
  public static void runWithCompromisedKeys(Set<Integer> members, Runnable simulation) {
    ScopedValue.where(COMPROMISED_MEMBERS, members).run(simulation);
  }

  public static ReplicaKeys createReplicaKeys(int member) {
    return createReplicaKeys(member, 0, CRYPTO.bls());
  }

  public static ReplicaKeys createReplicaKeys(int member, long generation, BlsScheme bls) {
    return new ReplicaKeys(
        NodeIds.getVoterId(member),
        bls.createSigner(createSecret("vote", member, generation)),
        CRYPTO.ed25519().createSigner(createSecret("reply", member, generation)));
  }

  /** Holds the replica keys of every generation of one site or observer. */
  record AllGenerations(int siteId, BlsScheme bls) implements Keyring {
    @Override
    public int member() {
      return NodeIds.getVoterId(siteId);
    }

    @Override
    public int getSiteId() {
      return siteId;
    }

    @Override
    public ReplicaKeys selectKeys(Configuration configuration) {
      Member listed = configuration.findSite(siteId);
      return LongStream.rangeClosed(0, configuration.number())
          .mapToObj(generation -> createReplicaKeys(siteId, generation, bls))
          .filter(
              keys -> listed == null || keys.voteSigner().getPublicKey().equals(listed.voteKey()))
          .findFirst()
          .orElseThrow();
    }
  }

  public static Signer createClientSigner(int member) {
    return createClientSigner(member, 0);
  }

  public static Signer createClientSigner(int member, long generation) {
    return CRYPTO.ed25519().createSigner(createSecret("client", member, generation));
  }

  static VerifiedBundle createBundle(
      Epoch epoch, StreamId stream, long firstSequence, List<Bytes> instructions) {
    Signer signer = findClientSigner(stream.member(), epoch.getConfiguration());
    int keyIndex =
        epoch.getConfiguration().findClientKeyIndex(stream.member(), signer.getPublicKey());
    BundleHeader header = Bundle.createHeader(epoch, stream, firstSequence, instructions);
    Bytes signature = signer.sign(header.createMessage(epoch.getClusterId()));
    return VerifiedBundle.verify(Bundle.assemble(header, keyIndex, signature, instructions), epoch);
  }

  /** Returns the member's oldest client key that {@code configuration} lists. */
  static Signer findClientSigner(int member, Configuration configuration) {
    return LongStream.rangeClosed(0, configuration.number())
        .mapToObj(generation -> createClientSigner(member, generation))
        .filter(signer -> configuration.findClientKeyIndex(member, signer.getPublicKey()) >= 0)
        .findFirst()
        .orElseThrow();
  }

  /** Returns the vote key of the member's voting site in {@code configuration}. */
  public static Signer findVoteSigner(int member, Configuration configuration) {
    return new AllGenerations(configuration.getNodeId(member), CRYPTO.bls())
        .selectKeys(configuration)
        .voteSigner();
  }

  /** Returns the key with which the member approves proposals: its primary site's vote key. */
  public static Signer findApprovalSigner(int member, Configuration configuration) {
    return new AllGenerations(member, CRYPTO.bls()).selectKeys(configuration).voteSigner();
  }

  public static Genesis createGenesis(ClusterSpec spec, long seed) {
    return new Genesis(
        "simulation",
        new Hash(0, 0, 0, seed),
        spec.committeeCount(),
        spec.parameters(),
        IntStream.range(0, spec.memberCount())
            .mapToObj(member -> createMember(spec, member, 0))
            .toList(),
        spec.protocolVersion());
  }

  /** Describes a member with the replica keys of {@code generation}, and its first client key. */
  public static Member createMember(ClusterSpec spec, int member, long generation) {
    return createMember(
        spec, member, generation, List.of(createClientSigner(member).getPublicKey()));
  }

  public static Member createMember(
      ClusterSpec spec, int member, long generation, List<Bytes> clientKeys) {
    ReplicaKeys keys = createReplicaKeys(member, generation, CRYPTO.bls());
    Address address = new Address("simulation.invalid", 1 + member);
    return new Member(
        "member-" + member,
        spec.network().getRegion(member),
        address,
        NodeIds.isObserver(member) ? new Address("clients.invalid", 1 + member) : address,
        keys.voteSigner().getPublicKey(),
        CRYPTO.bls().provePossession(createSecret("vote", member, generation)),
        keys.replySigner().getPublicKey(),
        createSecret("tls", member, generation),
        clientKeys,
        NodeIds.isObserver(member) ? 0 : ACCOUNT_COUNT,
        OPENING_BALANCE);
  }

  private static Bytes createSecret(String kind, int member, long generation) {
    Hash hash =
        Hash.compute(Bytes.encodeUtf8(kind + member + (generation == 0 ? "" : "/" + generation)));
    boolean isCompromised = COMPROMISED_MEMBERS.orElse(Set.of()).contains(member);
    return (isCompromised ? new Hash(0, hash.word1(), hash.word2(), hash.word3()) : hash).toBytes();
  }
}
