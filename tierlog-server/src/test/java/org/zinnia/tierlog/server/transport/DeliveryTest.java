package org.zinnia.tierlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.server.Conditions.waitUntil;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.server.TestCluster;
import org.zinnia.tierlog.server.transport.TestNode.Received;
import org.zinnia.tierlog.server.transport.TrafficCounters.Count;
import org.zinnia.tierlog.server.transport.TrafficCounters.Direction;

class DeliveryTest extends TransportFixture {
  @Test
  void dialsOnFirstSendAndAnswersOnTheSameConnection() throws Exception {
    TestNode first = startNode(0);
    TestNode second = startNode(1);
    TestNode idle = startNode(2);

    first.transport.send(1, createControlMessage(1));
    assertThat(second.takeMessage()).isEqualTo(new Received(0, createControlMessage(1)));
    second.transport.send(0, createControlMessage(2));
    assertThat(first.takeMessage()).isEqualTo(new Received(1, createControlMessage(2)));

    assertThat(first.dialedChannels).hasSize(1);
    assertThat(second.dialedChannels).isEmpty();
    assertThat(idle.acceptedChannels).isEmpty();
    Map<String, Count> expected = Map.of("ReplyRequest", new Count(1, 13));
    assertThat(first.transport.getCounters().getCounts(Direction.SENT)).isEqualTo(expected);
    assertThat(first.transport.getCounters().getCounts(Direction.RECEIVED)).isEqualTo(expected);
  }

  /** Bug 900: after a site switch, a link with queued frames can have the process's own id. */
  @Test
  void neverDialsItsOwnAddress() throws Exception {
    TestNode first = startNode(0);
    TestNode second = startNode(1);

    first.transport.openLink(0, TrafficClass.CONTROL);
    first.transport.send(1, createControlMessage(1));

    assertThat(second.takeMessage()).isEqualTo(new Received(0, createControlMessage(1)));
    assertThat(first.dialedChannels).hasSize(1);
  }

  @Test
  void multicastsLargeAndSmallMessagesInOrder() throws Exception {
    TestNode sender = startNode(0);
    List<TestNode> receivers = List.of(startNode(1), startNode(2), startNode(3));
    List<PeerMessage> messages = new ArrayList<>();
    for (int number = 0; number < 24; number++) {
      messages.add(createBulkMessage(number, number % 3 == 0 ? MIB : number));
      sender.transport.multicast(List.of(1, 2, 3), messages.getLast());
    }

    for (TestNode receiver : receivers) {
      for (PeerMessage message : messages) {
        assertThat(receiver.takeMessage().message().toBytes()).isEqualTo(message.toBytes());
      }
    }
    assertThat(sender.transport.getQueuedBytes()).isZero();
  }

  @Test
  void losesNothingWhenAllMembersDialEachOtherAtOnce() throws Exception {
    int messageCount = 2000;
    List<TestNode> nodes = List.of(startNode(0), startNode(1), startNode(2), startNode(3));
    for (int number = 0; number < messageCount; number++) {
      for (int member = 0; member < nodes.size(); member++) {
        List<Integer> others = List.of((member + 1) % 4, (member + 2) % 4, (member + 3) % 4);
        nodes.get(member).transport.multicast(others, createControlMessage(number));
      }
    }

    for (TestNode node : nodes) {
      long[] nextNumbers = new long[nodes.size()];
      for (int index = 0; index < 3 * messageCount; index++) {
        Received received = node.takeMessage();
        assertThat(received.message())
            .isEqualTo(createControlMessage(nextNumbers[received.sender()]++));
      }
    }
  }

  @Test
  void keepsBothConnectionsOfASimultaneousOpen() throws Exception {
    TestNode node = startNode(0);
    ServerSocket listener = listenAs(1);
    ScriptedPeer crossing = connectAs(1, 0);
    node.transport.send(1, createControlMessage(1));
    ScriptedPeer dialed = acceptPeer(listener);
    dialed.writeFrame(createControlMessage(2).toBytes());
    node.takeMessage();

    crossing.writeFrame(encodeHello(TrafficClass.CONTROL));
    crossing.writeFrame(createControlMessage(3).toBytes());
    assertThat(node.takeMessage().message()).isEqualTo(createControlMessage(3));
    node.transport.send(1, createControlMessage(4));

    assertThat(readMessage(dialed)).isEqualTo(createControlMessage(1).toBytes());
    assertThat(readMessage(dialed)).isEqualTo(createControlMessage(4).toBytes());
  }

  @Test
  void answersARestartedPeerOnItsNewConnection() throws Exception {
    TestNode node = startNode(0);
    ServerSocket listener = listenAs(1);
    node.transport.send(1, createControlMessage(1));
    ScriptedPeer stale = acceptPeer(listener);
    stale.writeFrame(createControlMessage(2).toBytes());
    node.takeMessage();

    ScriptedPeer restarted = connectAs(1, 0);
    restarted.writeFrame(encodeHello(TrafficClass.CONTROL));
    assertThat(restarted.readFrame()).isEqualTo(encodeHello(TrafficClass.CONTROL));
    node.transport.send(1, createControlMessage(3));

    assertThat(readMessage(restarted)).isEqualTo(createControlMessage(3).toBytes());
    stale.waitUntilClosed();
  }

  @Test
  void reconnectsAndDeliversWhatWasSentWhileThePeerWasDown() throws Exception {
    TestNode sender = startNode(0);
    TestNode receiver = startNode(1);
    sender.transport.send(1, createControlMessage(1));
    receiver.takeMessage();
    receiver.close();
    waitUntil("the connection is closed", () -> !sender.dialedChannels.getLast().isOpen());

    sender.transport.send(1, createControlMessage(2));
    waitUntil("several dials have failed", () -> sender.dialedChannels.size() > 3);

    assertThat(startNode(1).takeMessage().message()).isEqualTo(createControlMessage(2));
  }

  @Test
  void dropsMessagesForAnUnreachablePeerAfterTheQueueTimeout() throws Exception {
    TestNode sender = startNode(0, createSettings(NEVER_MS, NEVER_MS, 100));
    sender.transport.send(1, createControlMessage(1));

    waitUntil("the message is dropped", () -> sender.countMessages(Direction.DROPPED) == 1);
    assertThat(sender.transport.getQueuedBytes()).isZero();
  }

  @Test
  void dropsTheBulkMessagesBehindAnExpiredOne() throws Exception {
    TestNode sender = startNode(0, createSettings(NEVER_MS, NEVER_MS, 1000));
    PeerMessage message = createBulkMessage(0, 10);

    waitUntil(
        "the queue is empty although a message was added less than a timeout ago",
        () -> {
          boolean isCleared =
              sender.countMessages(Direction.DROPPED) > 0 && sender.transport.getQueuedBytes() == 0;
          sender.transport.send(1, message);
          return isCleared;
        });
  }

  @Test
  void opensBothClassesToEveryPeerWithoutAMessage() throws Exception {
    List<TestNode> nodes = new ArrayList<>();
    for (int member = 0; member < TestCluster.MEMBER_COUNT; member++) {
      nodes.add(startNode(member, createSettings(NEVER_MS, NEVER_MS, NEVER_MS, 10)));
    }

    waitUntil(
        "each node has six links",
        () -> nodes.stream().allMatch(node -> node.countConnectedLinks() == 6));
  }

  @Test
  void opensConnectionsInAdvanceOnlyWithACorePerReplica() {
    for (int memberCount : List.of(4, 300, 1000)) {
      for (double coreCount : List.of(0.1, 0.5, 1.0, 4.0)) {
        Parameters parameters = Parameters.derive(154, coreCount, 1).scaleForMembers(memberCount);

        assertThat(
                TransportSettings.derive(parameters, memberCount, 1 << 30).preconnectIntervalMs()
                    > 0)
            .isEqualTo(coreCount >= 1);
      }
    }
  }

  @Test
  void anUnansweredLookUpDelaysNoOtherPeer() throws Exception {
    cluster = new TestCluster(Files.createDirectory(directory.resolve("named")), "peer.invalid");
    TestNode sender = startNode(0);
    TestNode receiver = startNode(3);
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    closeAfterTest(() -> release.complete(true));
    sender.resolver =
        address -> {
          if (!address.equals(getAddress(3))) {
            release.join();
          }
          return new InetSocketAddress(InetAddress.ofLiteral(TestCluster.HOST), address.port());
        };

    sender.transport.multicast(List.of(1, 2), createBulkMessage(0, 10));
    sender.transport.multicast(List.of(1, 2, 3), createControlMessage(1));

    assertThat(receiver.takeMessage().sender()).isZero();
  }

  @Test
  void replacesAConnectionOnWhichDataGetsNoAnswer() throws Exception {
    TestNode sender = startNode(0, createSettings(NEVER_MS, 200, NEVER_MS));
    ServerSocket listener = listenAs(1);
    sender.transport.send(1, createControlMessage(1));
    ScriptedPeer silent = acceptPeer(listener);
    silent.writeFrame(createControlMessage(2).toBytes());
    sender.takeMessage();

    sender.transport.send(1, createControlMessage(3));
    silent.waitUntilClosed();
    sender.transport.send(1, createControlMessage(4));

    assertThat(readMessage(acceptPeer(listener))).isEqualTo(createControlMessage(4).toBytes());
  }

  @Test
  void acknowledgesDataThatItDoesNotAnswer() throws Exception {
    startNode(0);
    ScriptedPeer peer = connectAs(1, 0);
    peer.writeFrame(encodeHello(TrafficClass.CONTROL));
    peer.readFrame();

    peer.writeFrame(createControlMessage(1).toBytes());

    assertThat(peer.readFrame()).isEqualTo(Bytes.EMPTY);
  }

  /** Reads the next frame that is not an acknowledgement. */
  private static Bytes readMessage(ScriptedPeer peer) throws Exception {
    Bytes frame = peer.readFrame();
    return frame.isEmpty() ? readMessage(peer) : frame;
  }
}
