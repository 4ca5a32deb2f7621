package org.zinnia.tierlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.server.Conditions;
import org.zinnia.tierlog.server.TestCluster;
import org.zinnia.tierlog.server.runtime.EventLoops;
import org.zinnia.tierlog.server.transport.TrafficCounters.Count;
import org.zinnia.tierlog.server.transport.TrafficCounters.Direction;

/** One member's listening transport, which records what it receives and opens. */
final class TestNode implements MessageReceiver, ConnectionHooks, AutoCloseable {
  record Received(int sender, PeerMessage message) {}

  final EventLoops loops = new EventLoops(4);
  final EpochChain epochs;
  final Transport transport;
  final BlockingQueue<Received> inbox = new LinkedBlockingQueue<>();
  final List<Integer> lostPeers = new CopyOnWriteArrayList<>();
  final List<Channel> dialedChannels = new CopyOnWriteArrayList<>();
  final List<Channel> acceptedChannels = new CopyOnWriteArrayList<>();
  volatile Consumer<Received> handler = _ -> {};
  volatile Function<Address, InetSocketAddress> resolver = ConnectionHooks.super::resolveAddress;
  private final Map<Channel, String> linkNames = new ConcurrentHashMap<>();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();

  TestNode(TestCluster cluster, int member, TransportSettings settings) throws IOException {
    this(
        new EpochChain(cluster.getEpoch()),
        member,
        cluster.readKey(member, KeyFile.Kind.TLS),
        settings);
  }

  TestNode(EpochChain epochs, int member, Bytes tlsKey, TransportSettings settings)
      throws IOException {
    Member self = epochs.getLatestEpoch().getMember(member);
    TlsIdentity identity = new TlsIdentity(tlsKey, self.tlsCertificate());
    this.epochs = epochs;
    transport = new Transport(epochs, member, identity, settings, loops, this, this);
    transport.listen(new Address(TestCluster.HOST, self.peerAddress().port()));
  }

  Received takeMessage() throws InterruptedException {
    Received received = inbox.poll(Conditions.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    assertThat(received).as("received message").isNotNull();
    return received;
  }

  long countMessages(Direction direction) {
    return transport.getCounters().getCounts(direction).values().stream()
        .mapToLong(Count::messageCount)
        .sum();
  }

  long countConnectedLinks() {
    return linkNames.keySet().stream()
        .filter(Channel::isActive)
        .map(linkNames::get)
        .distinct()
        .count();
  }

  /** Blocks the control loop until the returned latch is counted down. */
  CountDownLatch blockControlLoop() {
    CountDownLatch latch = new CountDownLatch(1);
    var _ =
        loops
            .getControlLoop()
            .submit(() -> latch.await(Conditions.TIMEOUT.toSeconds(), TimeUnit.SECONDS));
    return latch;
  }

  @Override
  public void onMessage(int sender, InboundMessage message) {
    if (!loops.getControlLoop().inEventLoop()) {
      failures.add(new AssertionError("delivered on " + Thread.currentThread()));
    }
    Received received = new Received(sender, message.getMessage());
    handler.accept(received);
    inbox.add(received);
  }

  @Override
  public InetSocketAddress resolveAddress(Address address) {
    return resolver.apply(address);
  }

  @Override
  public void onConnectionLost(int peer) {
    lostPeers.add(peer);
  }

  @Override
  public void onTransportFailure(Throwable cause) {
    failures.add(cause);
  }

  @Override
  public void onPeerDialed(Channel channel, int peer, TrafficClass trafficClass) {
    dialedChannels.add(channel);
    linkNames.put(channel, trafficClass + " " + peer);
  }

  @Override
  public void onPeerAccepted(Channel channel, int peer, TrafficClass trafficClass) {
    acceptedChannels.add(channel);
    linkNames.put(channel, trafficClass + " " + peer);
  }

  @Override
  public void close() {
    loops.close();
    assertThat(failures).isEmpty();
  }
}
