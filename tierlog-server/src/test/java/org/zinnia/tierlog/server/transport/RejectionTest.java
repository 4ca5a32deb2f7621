package org.zinnia.tierlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.server.Conditions.waitUntil;

import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.logging.Logger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.PeerMessageCodec;
import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.server.TestCluster;
import org.zinnia.tierlog.server.transport.TestNode.Received;

/**
 * Each test gives member 0 bad input, and expects a closed connection and a line with the cause.
 */
class RejectionTest extends TransportFixture {
  private final Logger logger = Logger.getLogger(Transport.class.getName());
  private final Queue<String> logLines = new ConcurrentLinkedQueue<>();
  private TestNode node;

  @BeforeEach
  void startNodeAndCaptureLog() throws IOException {
    logger.setFilter(record -> !logLines.add(record.getMessage()));
    node = startNode(0);
  }

  @AfterEach
  void restoreLog() {
    logger.setFilter(null);
  }

  @Test
  void rejectsAClientWithAnUnknownCertificate() throws Exception {
    closeAfterTest(
            ScriptedPeer.connect(
                ScriptedPeer.createContext(createOtherCluster(), 1, cluster), getAddress(0)))
        .waitUntilClosed();

    assertRejected("is not a current member's");
  }

  @Test
  void sendsNothingToAServerWithAnUnknownCertificate() throws Exception {
    ServerSocket listener =
        closeAfterTest(
            ScriptedPeer.listen(
                ScriptedPeer.createContext(createOtherCluster(), 1, cluster), getAddress(1)));
    node.transport.send(1, createControlMessage(1));

    assertThatThrownBy(() -> acceptPeer(listener)).isInstanceOf(IOException.class);
    assertRejected("is not a current member's");
  }

  @Test
  void sendsNothingToAnotherMemberAtThePeersAddress() throws Exception {
    ServerSocket listener =
        closeAfterTest(
            ScriptedPeer.listen(ScriptedPeer.createContext(cluster, 2, cluster), getAddress(1)));
    node.transport.send(1, createControlMessage(1));

    assertThatThrownBy(() -> acceptPeer(listener)).isInstanceOf(IOException.class);
    assertRejected("member at that address is 2, expected 1");
  }

  @Test
  void rejectsAnotherCluster() throws Exception {
    sendAfterHello(
        Hello.create(TrafficClass.CONTROL, 1, 0).encode(Hash.ZERO),
        encodeFrame(createControlMessage(1)));

    assertRejected(
        "cluster id is " + Hash.ZERO + ", expected " + cluster.getEpoch().getClusterId());
  }

  @Test
  void rejectsAHelloOfAnObserverThatHasAnotherCertificate() throws Exception {
    sendAfterHello(
        Hello.create(TrafficClass.CONTROL, 2001, 0).encode(cluster.getEpoch().getClusterId()),
        encodeFrame(createControlMessage(1)));

    assertRejected("sender's observer id is 2001, but its TLS certificate is listed for [1]");
  }

  @Test
  void rejectsAHelloForAnotherObserver() throws Exception {
    sendAfterHello(
        Hello.create(TrafficClass.CONTROL, 1, 2002).encode(cluster.getEpoch().getClusterId()),
        encodeFrame(createControlMessage(1)));

    assertRejected("receiver's observer id is 2002, expected 0");
  }

  @Test
  void rejectsAnotherWireVersion() throws Exception {
    sendAfterHello(new Encoder().writeInt(99).toBytes(), Bytes.EMPTY);

    assertRejected("wire version is 99, expected " + PeerMessageCodec.WIRE_VERSION);
  }

  @Test
  void rejectsAnOversizedFrameAtItsPrefix() throws Exception {
    int length = Limits.MAX_MESSAGE_BYTES + 1;
    sendAfterHello(encodeHello(TrafficClass.BULK), new Encoder().writeInt(length).toBytes());

    assertRejected("frame has " + length + " bytes");
  }

  @Test
  void rejectsAMalformedMessage() throws Exception {
    sendAfterHello(
        encodeHello(TrafficClass.CONTROL), ScriptedPeer.encodeFrame(Bytes.parseHex("7f")));

    assertRejected("unknown message type 127");
  }

  @Test
  void rejectsAFloodOfEmptyFrames() throws Exception {
    sendAfterHello(encodeHello(TrafficClass.CONTROL), Bytes.wrap(new byte[12_000]));
    assertRejected("empty frames in one tick");
  }

  @Test
  void discardsPaddingUpToItsLimit() throws Exception {
    Encoder frames = new Encoder();
    for (int count = 0; count <= Padding.MAX_FRAME_COUNT; count++) {
      frames.writeFixedBytes(ScriptedPeer.encodeFrame(Padding.FRAME));
    }
    sendAfterHello(encodeHello(TrafficClass.BULK), frames.toBytes());

    assertRejected("padding frames");
  }

  @Test
  void rejectsAnInvalidBundle() throws Exception {
    sendAfterHello(encodeHello(TrafficClass.BULK), encodeInvalidBundle());

    assertRejected("bundle signature does not match");
  }

  @Test
  void rejectsABulkMessageOnAControlConnectionBeforeVerifyingIt() throws Exception {
    sendAfterHello(encodeHello(TrafficClass.CONTROL), encodeInvalidBundle());

    assertRejected("BundleForward is not a CONTROL message");
  }

  private TestCluster createOtherCluster() throws IOException {
    return new TestCluster(Files.createDirectory(directory.resolve("other")));
  }

  private static Bytes encodeFrame(PeerMessage message) {
    return ScriptedPeer.encodeFrame(message.toBytes());
  }

  private Bytes encodeInvalidBundle() throws IOException {
    byte[] frame = encodeFrame(createBulkMessage(0, 100)).toArray();
    frame[frame.length - 1] ^= 1;
    return Bytes.wrap(frame);
  }

  private void sendAfterHello(Bytes hello, Bytes rest) throws IOException {
    ScriptedPeer peer = connectAs(1, 0);
    peer.writeBytes(new Encoder().writeBytes(hello).writeFixedBytes(rest).toBytes());
    peer.waitUntilClosed();
  }

  /** Also checks that the node delivered nothing, and still serves a correct peer. */
  private void assertRejected(String cause) throws Exception {
    waitUntil("a connection is rejected", () -> node.transport.getRejectionCount() > 0);
    assertThat(logLines)
        .anySatisfy(line -> assertThat(line).startsWith("rejected").contains(cause));
    startNode(3).transport.send(0, createControlMessage(7));
    assertThat(node.takeMessage()).isEqualTo(new Received(3, createControlMessage(7)));
  }
}
