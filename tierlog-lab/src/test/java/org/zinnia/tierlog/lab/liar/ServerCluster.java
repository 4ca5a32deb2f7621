package org.zinnia.tierlog.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.core.port.ReplicaKeys;
import org.zinnia.tierlog.mempool.entry.Admission;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;
import org.zinnia.tierlog.replica.Replica;
import org.zinnia.tierlog.server.ReplicaServer;
import org.zinnia.tierlog.server.ServerHooks;
import org.zinnia.tierlog.server.config.DataDirectory;
import org.zinnia.tierlog.server.config.KeyGenerator;
import org.zinnia.tierlog.server.config.MemberProfile;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.server.runtime.LoopbackHosts;
import org.zinnia.tierlog.storage.Disk;

/** Four {@link ReplicaServer}s in this JVM, with real sockets, files, keys and certificates. */
final class ServerCluster implements LiarEnvironment, AutoCloseable {
  static final List<Integer> HONEST_MEMBERS = List.of(0, 1, 2);
  static final int LIAR = 3;

  private static final String HOST = LoopbackHosts.chooseHost();

  private static final Crypto CRYPTO = Crypto.createNative();
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  private final Path directory;
  private final Map<Integer, Node> nodes = new HashMap<>();

  /** Each holds a port until the replicas start, so that no two members get the same. */
  private final List<ServerSocket> reservedPorts = new ArrayList<>();

  private long nextSequence;

  ServerCluster(Path directory) throws IOException {
    this(directory, ProtocolVersion.LATEST);
  }

  ServerCluster(Path directory, int protocolVersion) throws IOException {
    this.directory = directory;
    List<Member> members = new ArrayList<>();
    for (int member = 0; member <= LIAR; member++) {
      members.add(generateMember(member, 10));
    }
    Genesis genesis =
        new Genesis("test", Hash.ZERO, 1, Parameters.derive(1, 2, 1), members, protocolVersion);
    GenesisFile.write(getConfig(0).genesisFile(), genesis);
    for (int member = 0; member <= LIAR; member++) {
      DataDirectory.format(getConfig(member).dataDirectory(), genesis, member);
    }
  }

  /** Creates the keys of the node {@code id}, and returns its description. */
  Member generateMember(int id, int accountCount) throws IOException {
    return KeyGenerator.generateMember(
        new MemberProfile(
            "bank-" + id, "local", reserveAddress(), reserveAddress(), accountCount, 0),
        getConfig(id).keyDirectory(),
        CRYPTO);
  }

  void startServer(int member, ServerHooks hooks) throws IOException {
    for (ServerSocket socket : reservedPorts) {
      socket.close();
    }
    Node node = new Node(hooks);
    node.server = ReplicaServer.start(getConfig(member), node);
    nodes.put(member, node);
    Thread.startVirtualThread(node::recordFailure);
  }

  void stopServer(int member) {
    nodes.remove(member).server.close();
  }

  /** Runs {@code task} on the protocol thread of {@code member}. */
  <T> T callReplica(int member, Function<Replica, T> task) throws InterruptedException {
    CompletableFuture<T> result = new CompletableFuture<>();
    nodes.get(member).tasks.add(replica -> result.complete(task.apply(replica)));
    waitUntil("replica " + member + " is polled", result::isDone);
    return result.join();
  }

  Epoch getEpoch() throws InterruptedException {
    return callReplica(0, Replica::getEpoch);
  }

  /** Sends {@code message} from the liar, and waits until the replica has handled it. */
  void deliverMessage(int receiver, PeerMessage message) throws InterruptedException {
    Node node = nodes.get(receiver);
    node.expectedMessage = message;
    while (node.expectedMessage != null) {
      callReplica(
          LIAR,
          _ -> {
            nodes.get(LIAR).network.multicast(List.of(receiver), message);
            return null;
          });
      callReplica(receiver, Replica::getEpoch);
    }
  }

  /** Submits an instruction, and waits until each honest replica has executed it. */
  void commitInstruction() throws InterruptedException {
    Epoch epoch = getEpoch();
    StreamId stream = new StreamId(0, 0);
    List<Bytes> instructions = List.of(Bytes.encodeUtf8("instruction"));
    BundleHeader header = Bundle.createHeader(epoch, stream, nextSequence++, instructions);
    Bytes signature = loadClientSigner(0, CRYPTO).sign(header.createMessage(epoch.getClusterId()));
    VerifiedBundle bundle =
        VerifiedBundle.verify(Bundle.assemble(header, 0, signature, instructions), epoch);
    waitUntil(
        "sequence " + header.getEndSequence() + " is reached",
        () ->
            callReplica(0, replica -> replica.submit(bundle)) instanceof Admission.AlreadyOrdered);
    long height = callReplica(0, Replica::getStatus).checkpoint().height();
    for (int member : HONEST_MEMBERS) {
      waitUntil(
          "replica " + member + " executes block " + height,
          () -> nodes.get(member).server.getStatus().executedHeight() >= height);
    }
  }

  /** Returns {@code proposal} with the signatures of the honest members. */
  GovernanceRecord signProposal(Epoch epoch, GovernanceProposal proposal) {
    Bytes message = proposal.createMessage(epoch.getClusterId());
    Map<Integer, Bytes> signatures = new TreeMap<>();
    HONEST_MEMBERS.forEach(
        id -> signatures.put(id, loadKeys(id, CRYPTO).voteSigner().sign(message)));
    return GovernanceRecord.assemble(epoch, proposal, signatures);
  }

  interface Condition {
    boolean isMet() throws InterruptedException;
  }

  /** Fails as soon as any replica has failed. */
  void waitUntil(String description, Condition condition) throws InterruptedException {
    long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.isMet()) {
      checkReplicas();
      assertThat(System.nanoTime() - deadlineNs).as("timeout until " + description).isNegative();
      Thread.sleep(5);
    }
  }

  private void checkReplicas() {
    nodes.forEach(
        (member, node) -> {
          if (node.failure != null) {
            throw new AssertionError("replica " + member + " has stopped", node.failure);
          }
        });
  }

  @Override
  public ReplicaKeys loadKeys(int member, Crypto crypto) {
    return new ReplicaKeys(
        member,
        crypto.bls().createSigner(readSecret(member, KeyFile.Kind.VOTE)),
        crypto.ed25519().createSigner(readSecret(member, KeyFile.Kind.REPLY)));
  }

  @Override
  public Signer loadClientSigner(int member, Crypto crypto) {
    return crypto.ed25519().createSigner(readSecret(member, KeyFile.Kind.CLIENT));
  }

  @Override
  public Disk createTwinDisk() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void onDeviation(Deviation deviation) {}

  @Override
  public void close() {
    nodes.values().forEach(node -> node.server.close());
    checkReplicas();
  }

  private Bytes readSecret(int member, KeyFile.Kind kind) {
    try {
      return KeyFile.read(kind.resolveFile(getConfig(member).keyDirectory()), kind);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ReplicaConfig getConfig(int member) {
    return new ReplicaConfig(
        member,
        directory.resolve("genesis.json"),
        directory.resolve("keys-" + member),
        directory.resolve("data-" + member));
  }

  private Address reserveAddress() throws IOException {
    reservedPorts.add(new ServerSocket(0, 1, InetAddress.getByName(HOST)));
    return new Address(HOST, reservedPorts.getLast().getLocalPort());
  }

  private static final class Node implements ServerHooks {
    private static final int POLL_INTERVAL_MS = 5;

    private final ServerHooks delegate;
    private final Queue<Consumer<Replica>> tasks = new ConcurrentLinkedQueue<>();
    private volatile ReplicaServer server;
    private volatile Network network;
    private volatile @Nullable PeerMessage expectedMessage;
    private volatile @Nullable Exception failure;

    Node(ServerHooks delegate) {
      this.delegate = delegate;
    }

    @Override
    public Network decorateNetwork(Network realNetwork) {
      network = realNetwork;
      return delegate.decorateNetwork(realNetwork);
    }

    @Override
    public boolean acceptMessage(int sender, InboundMessage message) {
      if (message.getMessage().equals(expectedMessage)) {
        expectedMessage = null;
      }
      return delegate.acceptMessage(sender, message);
    }

    @Override
    public long pollReplica(Replica replica, long nowMs, long wallClockMs) {
      while (!tasks.isEmpty()) {
        tasks.remove().accept(replica);
      }
      return Math.min(delegate.pollReplica(replica, nowMs, wallClockMs), nowMs + POLL_INTERVAL_MS);
    }

    void recordFailure() {
      try {
        server.awaitTermination();
      } catch (InterruptedException | RuntimeException e) {
        failure = e;
      }
    }
  }
}
