package org.zinnia.tierlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.server.Conditions.waitUntil;

import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.mempool.entry.Admission;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;
import org.zinnia.tierlog.server.config.DataDirectory;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.server.transport.TrafficCounters.Direction;
import org.zinnia.tierlog.storage.Disk;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** Four replicas in this JVM, with real sockets, files and signatures. */
@Timeout(180)
class ReplicaServerTest {
  private final Map<Integer, ReplicaServer> servers = new HashMap<>();
  private TestCluster cluster;

  @BeforeEach
  void formatCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory);
    for (int member = 0; member < TestCluster.MEMBER_COUNT; member++) {
      DataDirectory.format(
          cluster.getConfig(member).dataDirectory(), cluster.getEpoch().getGenesis(), member);
    }
  }

  @AfterEach
  void closeServersAndReportFailures() throws InterruptedException {
    servers.values().forEach(ReplicaServer::close);
    for (ReplicaServer server : servers.values()) {
      server.awaitTermination();
    }
  }

  @Test
  void commitsAndExecutesABundleOnEveryReplica() throws Exception {
    startMissingServers();

    commitInstruction(2, 0);

    long height = servers.get(2).getStatus().checkpoint().height();
    for (ReplicaServer server : servers.values()) {
      waitUntil(
          "execution is certified",
          () -> server.getStatus().checkpoint().executedHeight() >= height);
      assertThat(server.getMisbehaviorCount()).isZero();
      assertThat(server.getTrafficCounters().getCounts(Direction.RECEIVED)).isNotEmpty();
    }
  }

  @Test
  void commitsWithoutTheLeaderWhichCatchesUpAfterItsRestart() throws Exception {
    startMissingServers();
    commitInstruction(0, 0);
    int leader = servers.get(0).getStatus().topLayerLeader();

    ReplicaServer stopped = servers.remove(leader);
    stopped.close();
    stopped.awaitTermination();
    commitInstruction((leader + 1) % TestCluster.MEMBER_COUNT, 1);

    startMissingServers();
    commitInstruction(leader, 2);
  }

  @Test
  void stopsOnAnExceptionOnTheProtocolThread() throws Exception {
    RuntimeException failure = new IllegalStateException("planted failure");
    startServer(
        0,
        new ServerHooks() {
          @Override
          public boolean acceptMessage(int sender, InboundMessage message) {
            throw failure;
          }
        });
    startMissingServers();

    assertThatThrownBy(servers.get(0)::awaitTermination)
        .isInstanceOf(ReplicaFailureException.class)
        .hasMessageContainingAll("the protocol thread failed", "planted failure")
        .hasCause(failure);
    assertThat(servers.get(0).getHandle().submit(createBundle(0)).get())
        .isInstanceOf(Admission.Refused.class);
    servers.remove(0).close();
  }

  @Test
  void stopsWhenItsDiskFailsWhileTheOthersCommit() throws Exception {
    MemoryDisk memory = new MemoryDisk();
    SegmentStore.format(memory, cluster.getEpoch().getClusterId(), 0);
    startServer(
        0,
        new ServerHooks() {
          @Override
          public boolean isMigrationConfirmed() {
            return true;
          }

          @Override
          public Disk decorateDisk(Disk disk) {
            return memory;
          }
        });
    startMissingServers();
    commitInstruction(1, 0);

    memory.scheduleFailure(0);

    assertThatThrownBy(servers.get(0)::awaitTermination)
        .isInstanceOf(ReplicaFailureException.class);
    servers.remove(0).close();
    commitInstruction(1, 1);
  }

  @Test
  void createsNoStoreForTheKeysOfAnotherMember(@TempDir Path dataDirectory) {
    ReplicaConfig own = cluster.getConfig(0);
    ReplicaConfig config =
        new ReplicaConfig(1, own.genesisFile(), own.keyDirectory(), dataDirectory);

    assertThatThrownBy(() -> ReplicaServer.start(config, ServerHooks.NONE))
        .hasMessageContaining("does not match the member's public key");
    assertThat(dataDirectory).isEmptyDirectory();
  }

  @Test
  void namesAnAddressInUseAndReleasesItsStoreAndPeerPort() throws Exception {
    Address address = cluster.getEpoch().getMember(0).clientAddress();
    try (var _ = new ServerSocket(address.port(), 1, InetAddress.getByName(address.host()))) {
      assertThatIOException()
          .isThrownBy(() -> startServer(0, ServerHooks.NONE))
          .withMessageContaining("cannot listen for clients on " + address);
    }

    startServer(0, ServerHooks.NONE);
    assertThat(servers.get(0).getStatus().isActive()).isFalse();
  }

  @Test
  void servesGrpcToAStockClientThatTrustsTheMembersCertificate() throws Exception {
    List<Channel> accepted = new CopyOnWriteArrayList<>();
    startServer(
        0,
        new ServerHooks() {
          @Override
          public void onClientAccepted(Channel channel) {
            accepted.add(channel);
          }
        });
    ManagedChannel channel = cluster.openChannel(0);
    try {
      waitUntil("the channel is ready", () -> channel.getState(true) == ConnectivityState.READY);
      assertThat(accepted).isNotEmpty();
    } finally {
      channel.shutdownNow();
    }
  }

  private void startServer(int member, ServerHooks hooks) throws IOException {
    servers.put(member, ReplicaServer.start(cluster.getConfig(member), hooks));
  }

  private void startMissingServers() throws IOException {
    for (int member = 0; member < TestCluster.MEMBER_COUNT; member++) {
      if (!servers.containsKey(member)) {
        startServer(member, ServerHooks.NONE);
      }
    }
  }

  private VerifiedBundle createBundle(long sequence) throws IOException {
    Bytes instruction = Bytes.encodeUtf8("instruction " + sequence);
    return VerifiedBundle.verify(cluster.signBundle(0, sequence, instruction), cluster.getEpoch());
  }

  /** Submits the log's next instruction, and waits until all running replicas hold the same log. */
  private void commitInstruction(int entryMember, long sequence) throws Exception {
    ReplicaServer entry = servers.get(entryMember);
    VerifiedBundle bundle = createBundle(sequence);
    waitUntil(
        "the bundle is admitted",
        () -> !(entry.getHandle().submit(bundle).get() instanceof Admission.Refused));
    for (ReplicaServer server : servers.values()) {
      waitUntil(
          "the bundle is committed",
          () -> server.getStatus().checkpoint().logSize() == sequence + 1);
    }
    assertThat(servers.values())
        .extracting(server -> server.getStatus().checkpoint().logRoot())
        .containsOnly(entry.getStatus().checkpoint().logRoot());
  }
}
