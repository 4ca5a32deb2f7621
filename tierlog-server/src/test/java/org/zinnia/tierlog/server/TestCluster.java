package org.zinnia.tierlog.server;

import io.grpc.ManagedChannel;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.BlstScheme;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.NativeEd25519Scheme;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.server.config.KeyGenerator;
import org.zinnia.tierlog.server.config.MemberProfile;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.server.runtime.LoopbackHosts;

/** The key files and genesis file of four members on loopback. */
public final class TestCluster {
  public static final int MEMBER_COUNT = 4;
  public static final Crypto CRYPTO = new Crypto(new BlstScheme(), new NativeEd25519Scheme());

  public static final String HOST = LoopbackHosts.chooseHost();

  private final Path directory;
  private final Epoch epoch;

  public TestCluster(Path directory) throws IOException {
    this(directory, HOST);
  }

  /** Creates a cluster whose genesis names {@code peerHost} in each member's peer address. */
  public TestCluster(Path directory, String peerHost) throws IOException {
    this.directory = directory;
    List<Address> addresses = findFreeAddresses(2 * MEMBER_COUNT);
    List<Member> members = new ArrayList<>();
    for (int member = 0; member < MEMBER_COUNT; member++) {
      MemberProfile profile =
          new MemberProfile(
              "bank-" + member,
              "local",
              new Address(peerHost, addresses.removeLast().port()),
              addresses.removeLast(),
              10,
              1000);
      members.add(KeyGenerator.generateMember(profile, getConfig(member).keyDirectory(), CRYPTO));
    }
    Genesis genesis = new Genesis("test", Hash.ZERO, 1, Parameters.derive(1, 2, 1), members);
    GenesisFile.write(getConfig(0).genesisFile(), genesis);
    this.epoch = Epoch.createFirst(genesis, CRYPTO);
  }

  public Epoch getEpoch() {
    return epoch;
  }

  public ReplicaConfig getConfig(int member) {
    return new ReplicaConfig(
        member,
        directory.resolve("genesis.json"),
        directory.resolve("keys-" + member),
        directory.resolve("data-" + member));
  }

  public Bytes readKey(int member, KeyFile.Kind kind) throws IOException {
    return KeyFile.read(kind.resolveFile(getConfig(member).keyDirectory()), kind);
  }

  /** Signs a bundle of one instruction on stream 0 of {@code member}. */
  public Bundle signBundle(int member, long sequence, Bytes instruction) throws IOException {
    List<Bytes> instructions = List.of(instruction);
    BundleHeader header =
        Bundle.createHeader(epoch, new StreamId(member, 0), sequence, instructions);
    Bytes signature =
        CRYPTO
            .ed25519()
            .createSigner(readKey(member, KeyFile.Kind.CLIENT))
            .sign(header.createMessage(epoch.getClusterId()));
    return Bundle.assemble(header, 0, signature, instructions);
  }

  /** Opens a stock gRPC channel that trusts the certificate of the member with {@code id}. */
  public ManagedChannel openChannel(int id) throws IOException {
    Member member = epoch.getMember(id);
    return NettyChannelBuilder.forAddress(
            new InetSocketAddress(member.clientAddress().host(), member.clientAddress().port()))
        .sslContext(
            GrpcSslContexts.forClient()
                .trustManager(new ByteArrayInputStream(encodePem(member.tlsCertificate())))
                .build())
        .build();
  }

  private static byte[] encodePem(Bytes certificate) {
    String base64 = Base64.getMimeEncoder().encodeToString(certificate.toArray());
    return ("-----BEGIN CERTIFICATE-----\n" + base64 + "\n-----END CERTIFICATE-----\n")
        .getBytes(StandardCharsets.US_ASCII);
  }

  public static List<Address> findFreeAddresses(int count) throws IOException {
    if (count == 0) {
      return new ArrayList<>();
    }
    // Each socket stays open while the rest are chosen, so that the ports differ.
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getByName(HOST))) {
      List<Address> addresses = findFreeAddresses(count - 1);
      addresses.add(new Address(HOST, socket.getLocalPort()));
      return addresses;
    }
  }
}
