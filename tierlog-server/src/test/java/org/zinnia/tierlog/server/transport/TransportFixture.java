package org.zinnia.tierlog.server.transport;

import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.core.message.MempoolMessage.BundleForward;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.ReplyMessage;
import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.server.TestCluster;
import org.zinnia.tierlog.server.transport.TransportSettings.QueueBounds;

/** Creates nodes and scripted peers of one cluster, and closes them after each test. */
abstract class TransportFixture {
  static final int MIB = 1 << 20;
  static final int NEVER_MS = 600_000;
  static final EngineId LANE = new EngineId(0, 0);
  static final QueueBounds BOUNDS = new QueueBounds(16 * MIB, 64 * MIB);

  /** Nothing expires, however slow the machine is. */
  static final TransportSettings SETTINGS = createSettings(NEVER_MS, NEVER_MS, NEVER_MS);

  @TempDir Path directory;
  TestCluster cluster;
  private final List<AutoCloseable> resources = new ArrayList<>();

  static TransportSettings createSettings(
      int handshakeTimeoutMs, int silenceTimeoutMs, int queueTimeoutMs) {
    return createSettings(handshakeTimeoutMs, silenceTimeoutMs, queueTimeoutMs, 0);
  }

  static TransportSettings createSettings(
      int handshakeTimeoutMs, int silenceTimeoutMs, int queueTimeoutMs, int preconnectIntervalMs) {
    return new TransportSettings(
        20,
        NEVER_MS,
        handshakeTimeoutMs,
        40,
        silenceTimeoutMs,
        queueTimeoutMs,
        BOUNDS,
        BOUNDS,
        2L * Limits.MAX_MESSAGE_BYTES,
        preconnectIntervalMs);
  }

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new TestCluster(directory);
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  <T extends AutoCloseable> T closeAfterTest(T resource) {
    resources.add(resource);
    return resource;
  }

  TestNode startNode(int member) throws IOException {
    return startNode(member, SETTINGS);
  }

  TestNode startNode(int member, TransportSettings settings) throws IOException {
    return closeAfterTest(new TestNode(cluster, member, settings));
  }

  Address getAddress(int member) {
    return cluster.getEpoch().getMember(member).peerAddress();
  }

  /** Completes TLS with {@code target} as {@code member}, and sends no hello. */
  ScriptedPeer connectAs(int member, int target) throws IOException {
    return closeAfterTest(
        ScriptedPeer.connect(
            ScriptedPeer.createContext(cluster, member, cluster), getAddress(target)));
  }

  ServerSocket listenAs(int member) throws IOException {
    return closeAfterTest(
        ScriptedPeer.listen(
            ScriptedPeer.createContext(cluster, member, cluster), getAddress(member)));
  }

  /** Accepts a connection and answers its hello. */
  ScriptedPeer acceptPeer(ServerSocket listener) throws IOException {
    ScriptedPeer peer = closeAfterTest(ScriptedPeer.accept(listener));
    peer.writeFrame(peer.readFrame());
    return peer;
  }

  Bytes encodeHello(TrafficClass trafficClass) {
    return Hello.create(trafficClass, 1, 0).encode(cluster.getEpoch().getClusterId());
  }

  static PeerMessage createControlMessage(long number) {
    return new ReplyMessage.ReplyRequest(number);
  }

  PeerMessage createBulkMessage(long number, int payloadBytes) throws IOException {
    byte[] payload = new byte[payloadBytes];
    new Random(number).nextBytes(payload);
    return new BundleForward(
        LANE, BundleForward.Route.ENTRY, cluster.signBundle(0, number, Bytes.wrap(payload)));
  }
}
