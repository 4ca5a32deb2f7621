package org.zinnia.tierlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.server.Conditions.waitUntil;

import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.server.Conditions;
import org.zinnia.tierlog.server.TestCluster;
import org.zinnia.tierlog.server.transport.TrafficCounters.Direction;

class BoundsTest extends TransportFixture {
  @Test
  void dropsMessagesForAPeerThatDoesNotReadAndServesTheOthers() throws Exception {
    TestNode sender = startNode(0);
    TestNode reader = startNode(2);
    ServerSocket listener = listenAs(1);
    PeerMessage message = createBulkMessage(0, MIB);
    sender.transport.send(1, message);
    acceptPeer(listener);

    for (int index = 0; index < 100; index++) {
      sender.transport.multicast(List.of(1, 2), message);
      assertThat(reader.takeMessage().sender()).isZero();
      assertThat(sender.transport.getQueuedBytes()).isLessThanOrEqualTo(BOUNDS.peerBytes());
    }
    assertThat(sender.countMessages(Direction.DROPPED)).isPositive();
  }

  @Test
  void stopsReadingBulkDataWhileTheProtocolThreadIsBusy() throws Exception {
    TestNode sender = startNode(0);
    TestNode receiver = startNode(1);
    CountDownLatch latch = receiver.blockControlLoop();
    int messageCount = 40;
    for (int number = 0; number < messageCount; number++) {
      sender.transport.send(1, createBulkMessage(number, MIB / 4));
    }

    waitUntil(
        "the connection is paused",
        () ->
            receiver.acceptedChannels.stream().anyMatch(channel -> !channel.config().isAutoRead())
                && receiver.countMessages(Direction.RECEIVED) >= 4);
    assertThat(receiver.countMessages(Direction.RECEIVED)).isEqualTo(4);
    latch.countDown();
    waitUntil("every message is delivered", () -> receiver.inbox.size() == messageCount);
  }

  @Test
  void aPeerWithCostlyMessagesDoesNotDelayAnother() throws Exception {
    TestNode receiver = startNode(0);
    TestNode costly = startNode(1);
    TestNode correct = startNode(2);
    correct.transport.send(0, createControlMessage(0));
    receiver.takeMessage();
    Bytes work = Bytes.wrap(new byte[4 * MIB]);
    receiver.handler =
        received -> {
          if (received.sender() == 1) {
            var _ = Hash.compute(work);
          }
        };
    int floodCount = 5000;

    costly
        .loops
        .getControlLoop()
        .execute(
            () ->
                IntStream.range(0, floodCount)
                    .forEach(number -> costly.transport.send(0, createControlMessage(number))));
    receiver.takeMessage();
    correct.transport.send(0, createControlMessage(1));

    int earlierCount = 1;
    while (receiver.takeMessage().sender() == 1) {
      earlierCount++;
    }
    receiver.handler = _ -> {};
    assertThat(earlierCount).isLessThan(floodCount / 2);
  }

  @Test
  void aBlockedVerifierPausesOnlyThePeerThatWaitsForIt() throws Exception {
    TestNode receiver = startNode(0);
    TestNode busy = startNode(1);
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    receiver
        .loops
        .getBulkLoops()
        .forEach(loop -> receiver.loops.getVerifier(loop).execute(release::join));
    try {
      for (int number = 0; number < 8; number++) {
        busy.transport.send(0, createBulkMessage(number, MIB / 2));
      }
      waitUntil(
          "the connection is paused",
          () ->
              receiver.acceptedChannels.stream()
                  .anyMatch(channel -> !channel.config().isAutoRead()));
      busy.transport.send(0, createBulkMessage(8, 10));
      startNode(2).transport.send(0, createBulkMessage(0, 10));

      assertThat(receiver.takeMessage().sender()).isEqualTo(2);
    } finally {
      release.complete(true);
    }
    for (int number = 0; number <= 8; number++) {
      assertThat(receiver.takeMessage().message().toBytes())
          .isEqualTo(createBulkMessage(number, number < 8 ? MIB / 2 : 10).toBytes());
    }
  }

  @Test
  void dropsAnOversizedOutgoingMessageAndSendsTheNext() throws Exception {
    TestNode sender = startNode(0);
    TestNode receiver = startNode(1);
    SyncMessage oversized =
        new SyncMessage.StateRange(
            new SyncMessage.StateRequest(1, 0, 1), Bytes.wrap(new byte[Limits.MAX_MESSAGE_BYTES]));

    sender.transport.send(1, new PeerMessage.Sync(oversized));
    sender.transport.send(1, createBulkMessage(1, 10));

    assertThat(receiver.takeMessage().message().toBytes())
        .isEqualTo(createBulkMessage(1, 10).toBytes());
    assertThat(sender.countMessages(Direction.DROPPED)).isOne();
  }

  /** The memory for unfinished frames holds two of the largest. */
  @Test
  void closesAConnectionWhoseUnfinishedFrameExceedsTheTotalBound() throws Exception {
    TestNode node = startNode(0);
    Bytes frame = ScriptedPeer.encodeFrame(Bytes.wrap(new byte[Limits.MAX_MESSAGE_BYTES]));
    for (int member = 1; member <= 3; member++) {
      ScriptedPeer peer = connectAs(member, 0);
      peer.writeFrame(encodeHello(TrafficClass.CONTROL));
      peer.writeBytes(frame.slice(0, 2 * MIB));
    }
    waitUntil("a connection is closed", () -> node.transport.getRejectionCount() > 0);

    startNode(1).transport.send(0, createBulkMessage(0, MIB));

    assertThat(node.takeMessage().sender()).isEqualTo(1);
  }

  @Test
  void keepsOneAcceptedConnectionPerPeerAndClass() throws Exception {
    TestNode node = startNode(0);
    ScriptedPeer older = connectAs(1, 0);
    older.writeFrame(encodeHello(TrafficClass.CONTROL));
    older.readFrame();

    ScriptedPeer newer = connectAs(1, 0);
    newer.writeFrame(encodeHello(TrafficClass.CONTROL));
    newer.writeFrame(createControlMessage(1).toBytes());

    older.waitUntilClosed();
    assertThat(node.takeMessage().message()).isEqualTo(createControlMessage(1));
  }

  @Test
  void closesTheOldestHandshakeToAdmitAMember() throws Exception {
    TestNode node = startNode(0);
    ScriptedPeer oldest = connectAs(2, 0);
    for (int count = 0;
        count < PeerListener.getMaxHandshakeCount(TestCluster.MEMBER_COUNT);
        count++) {
      openSocket();
    }
    oldest.waitUntilClosed();

    startNode(1).transport.send(0, createControlMessage(1));

    assertThat(node.takeMessage().sender()).isEqualTo(1);
  }

  @Test
  void closesAnAcceptedConnectionAfterTheHandshakeTimeout() throws Exception {
    startNode(0, createSettings(100, NEVER_MS, NEVER_MS));

    assertThat(openSocket().getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void dialsAgainAfterTheHandshakeTimeoutAndReportsOnlyARefusal() throws Exception {
    TestNode node = startNode(0, createSettings(100, NEVER_MS, NEVER_MS));
    listenAs(1);

    node.transport.send(1, createControlMessage(1));

    waitUntil("a second dial has started", () -> node.dialedChannels.size() > 1);
    assertThat(node.dialedChannels.getFirst().isOpen()).isFalse();
    node.transport.send(2, createControlMessage(1));
    waitUntil("the refusal is reported", () -> !node.lostPeers.isEmpty());
    assertThat(node.lostPeers).containsOnly(2);
  }

  private Socket openSocket() throws Exception {
    Socket socket = closeAfterTest(new Socket(getAddress(0).host(), getAddress(0).port()));
    socket.setSoTimeout((int) Conditions.TIMEOUT.toMillis());
    return socket;
  }
}
