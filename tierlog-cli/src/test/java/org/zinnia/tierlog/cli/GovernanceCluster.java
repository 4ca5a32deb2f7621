package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.lab.cluster.FileTrees;
import org.zinnia.tierlog.lab.cluster.Polling;
import org.zinnia.tierlog.protocol.api.StateResponse;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.replica.Replica;
import org.zinnia.tierlog.server.ReplicaServer;
import org.zinnia.tierlog.server.ServerHooks;
import org.zinnia.tierlog.server.config.DataDirectory;
import org.zinnia.tierlog.server.config.KeyGenerator;
import org.zinnia.tierlog.server.config.MemberProfile;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.server.config.ReplicaKeyring;
import org.zinnia.tierlog.server.runtime.LogFormat;
import org.zinnia.tierlog.server.runtime.LoopbackHosts;

/** Replicas in this JVM, each with a directory of its own, and the commands that govern them. */
final class GovernanceCluster implements AutoCloseable {
  static final Crypto CRYPTO = Crypto.createNative();
  static final long OPENING_BALANCE = 1000;
  private static final int FOUNDER_COUNT = 4;

  private final String host = LoopbackHosts.chooseHost();

  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final Path directory;
  private final int protocolVersion;
  private final Genesis genesis;
  private final Set<Integer> usedPorts = new HashSet<>();
  private final Map<Integer, ReplicaServer> servers = new TreeMap<>();
  private final List<StateResponse> servedStates = new CopyOnWriteArrayList<>();
  private volatile Predicate<PeerMessage> messageFilter = _ -> true;
  private volatile Consumer<Replica> pollListener = _ -> {};
  private volatile int isolatedMember = -1;
  private volatile long clockOffsetMs;
  private volatile int hidingMember = -1;
  private List<ServerInterceptor> interceptors = List.of();
  private int proposalCount;

  GovernanceCluster(Path directory) throws IOException {
    this(directory, ProtocolVersion.LATEST);
  }

  GovernanceCluster(Path directory, int protocolVersion) throws IOException {
    this.protocolVersion = protocolVersion;
    this.directory = directory;
    List<Member> members = new ArrayList<>();
    for (int member = 0; member < FOUNDER_COUNT; member++) {
      members.add(generateKeys(member));
    }
    genesis =
        new Genesis("test", Hash.ZERO, 1, Parameters.derive(1, 2, 1), members, protocolVersion);
    GenesisFile.write(getGenesisFile(), genesis);
    for (int member = 0; member < FOUNDER_COUNT; member++) {
      DataDirectory.format(getDataDirectory(member), genesis, member);
      startReplica(member);
    }
  }

  Genesis getGenesis() {
    return genesis;
  }

  Path getGenesisFile() {
    return directory.resolve("genesis.json");
  }

  Path getKeyDirectory(int member) {
    return directory.resolve("keys-" + member);
  }

  Path getDataDirectory(int member) {
    return directory.resolve("data-" + member);
  }

  Member generateKeys(int member) throws IOException {
    MemberProfile profile =
        new MemberProfile(
            "bank-" + member, "local", findFreeAddress(), findFreeAddress(), 2, OPENING_BALANCE);
    return KeyGenerator.generateMember(
        profile, protocolVersion, null, getKeyDirectory(member), CRYPTO);
  }

  Address findFreeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getByName(host))) {
      return usedPorts.add(socket.getLocalPort())
          ? new Address(host, socket.getLocalPort())
          : findFreeAddress();
    }
  }

  Signer readClientKey(int member) throws IOException {
    return CRYPTO
        .ed25519()
        .createSigner(
            KeyFile.read(
                KeyFile.Kind.CLIENT.resolveFile(getKeyDirectory(member)), KeyFile.Kind.CLIENT));
  }

  void startReplica(int member) throws IOException {
    startReplica(member, null);
  }

  void startReplica(int member, Address bootstrap) throws IOException {
    ReplicaConfig config =
        new ReplicaConfig(
            member,
            getGenesisFile(),
            getKeyDirectory(member),
            getDataDirectory(member),
            null,
            null,
            null,
            LogFormat.TEXT,
            null,
            bootstrap,
            ReplicaConfig.MAX_SEGMENT_MIB,
            List.of(),
            null);
    ServerHooks hooks =
        new ServerHooks() {
          @Override
          public long getWallClockMs() {
            return System.currentTimeMillis() + clockOffsetMs;
          }

          @Override
          public ServerServiceDefinition decorateService(ServerServiceDefinition service) {
            return ServerInterceptors.intercept(
                ServerInterceptors.intercept(service, interceptors),
                new HistoryHider(() -> member == hidingMember, servedStates));
          }

          @Override
          public long pollReplica(Replica replica, long nowMs, long wallClockMs) {
            long deadlineMs = replica.poll();
            pollListener.accept(replica);
            return deadlineMs;
          }

          @Override
          public boolean acceptMessage(int sender, InboundMessage message) {
            return member != isolatedMember && messageFilter.test(message.getMessage());
          }
        };
    servers.put(member, ReplicaServer.start(config, hooks));
  }

  /** Applies to the client API of the replicas that start from now on. */
  void setInterceptor(ServerInterceptor interceptor) {
    interceptors = List.of(interceptor);
  }

  ReplicaServer getServer(int member) {
    return servers.get(member);
  }

  /** Has every replica ignore the messages that {@code filter} rejects. */
  void setMessageFilter(Predicate<PeerMessage> filter) {
    messageFilter = filter;
  }

  /** Has {@code listener} called after each poll of any replica, on its protocol thread. */
  void setPollListener(Consumer<Replica> listener) {
    pollListener = listener;
  }

  void setClockOffsetMs(long offsetMs) {
    clockOffsetMs = offsetMs;
  }

  /** Has one replica claim that all history is pruned. */
  void hideHistory(int member) {
    hidingMember = member;
  }

  /** Has one replica ignore every message of its peers. */
  void isolateReplica(int member) {
    isolatedMember = member;
  }

  void stopReplica(int member) {
    servers.remove(member).close();
  }

  void waitUntilActive(int member) throws IOException, InterruptedException {
    long epoch =
        servers.values().stream()
            .mapToLong(server -> server.getStatus().epoch())
            .max()
            .orElseThrow();
    ReplicaServer server = servers.get(member);
    assertThat(
            Polling.waitUntil(
                TIMEOUT,
                () ->
                    server.getStatus().epoch() >= epoch
                        && server.getStatus().isActive()
                        && server.getStatus().isLaneActive()))
        .as("member %d is active", member)
        .isTrue();
  }

  CommandResult runGovernance(String command, String arguments) {
    return CommandResult.runCommand(
        "governance %s --genesis %s %s", command, getGenesisFile(), arguments);
  }

  Path propose(String changes) {
    Path file = directory.resolve("proposal-" + proposalCount++);
    runGovernance("propose", "--out " + file + " " + changes).assertSuccess();
    return file;
  }

  /** Returns the names of the signature files, separated by spaces. */
  String sign(Path proposal, List<Integer> signers) {
    List<String> files = new ArrayList<>();
    for (int member : signers) {
      files.add(proposal + "-signature-" + member);
      runGovernance(
              "sign",
              "--member %d --key %s/vote.key --out %s %s"
                  .formatted(member, getKeyDirectory(member), files.getLast(), proposal))
          .assertSuccess();
    }
    return String.join(" ", files);
  }

  CommandResult submit(int member, Path proposal, String signatureFiles) {
    return runGovernance(
        "submit",
        "--member %d --key %s/client.key %s %s"
            .formatted(member, getKeyDirectory(member), proposal, signatureFiles));
  }

  /** Orders a change that the running replicas' members sign. */
  void applyChanges(String changes) {
    Path proposal = propose(changes);
    List<Integer> signers = List.copyOf(servers.keySet());
    submit(signers.getLast(), proposal, sign(proposal, signers)).assertSuccess();
  }

  /** Follows the documented procedure, with these options of {@code keygen}. */
  void updateMember(int member, String keygenOptions) throws IOException {
    Path keys = getKeyDirectory(member);
    Path next = ReplicaKeyring.resolveNextDirectory(keys);
    CommandResult.runCommand("keygen --plain --from %s --dir %s %s", keys, next, keygenOptions)
        .assertSuccess();
    applyChanges("--update-member %d=%s/member.json".formatted(member, next));
    FileTrees.deleteTree(keys);
    Files.move(next, keys);
  }

  @Override
  public void close() {
    servers.values().forEach(ReplicaServer::close);
  }
}
