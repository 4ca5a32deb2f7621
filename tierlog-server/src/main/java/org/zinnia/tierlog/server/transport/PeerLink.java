package org.zinnia.tierlog.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * The connections to one peer for one traffic class: at most one dialled and one accepted. One
 * event loop owns the state.
 *
 * <p>The link sends on the first connection that opens, for as long as that lasts, and receives on
 * both. It dials when it has no connection, and a message or a call of {@link #openConnection}. If
 * both sides open at once, both connections stay and each carries one direction, so no message is
 * lost or reordered.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports results to listeners.
final class PeerLink {
  private static final int MIN_REDIAL_DELAY_MS = 50;
  private static final int MAX_REDIAL_DELAY_MS = 800;

  /** After an outage, a backlog or a replay needs the link for up to about this long. */
  private static final long PADDING_DELAY_NS = 60_000_000_000L;

  private final TransportContext context;
  private final LinkGroup group;
  private final SendQueues queues;
  private final int peer;
  private final Supplier<@Nullable Address> currentAddress;
  private final TrafficClass trafficClass;
  private final DelayProbe probe;

  private @Nullable Connection dialed;
  private @Nullable Connection accepted;
  private @Nullable Connection sending;

  /** Created by the first frame. It outlasts connections, so reconnecting gains a peer nothing. */
  private @Nullable Inbox inbox;

  /** Set during a name look-up, and during the delay after a failure. */
  private boolean isDialDeferred;

  private int redialDelayMs = MIN_REDIAL_DELAY_MS;

  /** Whether a frame has expired since the last connection. */
  private boolean hasExpiredFrames;

  private boolean hasConnected;
  private long paddingStartNs = System.nanoTime();

  PeerLink(
      TransportContext context,
      LinkGroup group,
      SendQueues queues,
      int peer,
      Supplier<@Nullable Address> currentAddress,
      TrafficClass trafficClass) {
    this.context = context;
    this.group = group;
    this.queues = queues;
    this.peer = peer;
    this.currentAddress = currentAddress;
    this.trafficClass = trafficClass;
    this.probe = new DelayProbe(context.egress(), queues, peer);
  }

  int getPeer() {
    return peer;
  }

  TrafficClass getTrafficClass() {
    return trafficClass;
  }

  EventLoop getLoop() {
    return group.getLoop();
  }

  /** Writes queued frames, or dials if they have no connection. */
  void flushQueue() {
    if (sending != null && queues.isTruncated(peer)) {
      sending.close(new IOException("its send queue was the longest when memory ran short"));
    }
    if (sending != null) {
      probe.sendIfDue(sending);
    }
    // A failed write of the probe closes the connection.
    if (sending != null) {
      sending.writeChunk(queues);
    } else if (queues.hasFrames(peer)) {
      openConnection();
    }
  }

  /** Dials once, unless the link has a connection or is already dialling. */
  void openConnection() {
    if (sending == null && dialed == null && !isDialDeferred) {
      resolveAddress();
    }
  }

  void onFrame(Bytes frame, Bytes certificate) {
    if (inbox == null) {
      inbox = new Inbox(context.inbound(), this);
    }
    inbox.addFrame(frame, certificate);
  }

  void onProbeFrame(Bytes frame) {
    probe.onFrame(frame);
    onWritable();
  }

  boolean mayPad() {
    return System.nanoTime() - paddingStartNs >= 0;
  }

  boolean isInboxFull() {
    return inbox != null && inbox.isFull();
  }

  /** Resumes reading if the inbox has room, and closes the connections if it has failed. */
  void onInboxChanged() {
    Throwable failure = inbox == null ? null : inbox.getFailure();
    if (failure == null) {
      streamConnections().forEach(connection -> connection.setReading(!isInboxFull()));
    } else {
      inbox = null;
      closeConnections();
      onFailure(failure);
    }
  }

  void onTick(long nowNs) {
    if (sending == null) {
      expireFrames(nowNs);
    }
    tickConnection(dialed);
    tickConnection(accepted);
    flushQueue();
  }

  /**
   * Takes over an authenticated channel.
   *
   * @param acceptedNs when its TCP connection was accepted
   */
  Connection adoptChannel(Channel channel, long acceptedNs) {
    if (accepted != null) {
      accepted.close(null);
    }
    // A link abandons its own handshake when it adopts a connection. So if the peer had adopted
    // ours before this one even arrived, it has lost ours since, and this is no simultaneous open.
    if (dialed != null && (dialed.isConnecting() || dialed.isConfirmedBefore(acceptedNs))) {
      dialed.close(null);
    }
    context.hooks().onPeerAccepted(channel, peer, trafficClass);
    Connection connection = new Connection(context, this, channel);
    channel.pipeline().addLast(connection);
    accepted = connection;
    if (sending == null) {
      sending = connection;
    }
    return connection;
  }

  void closeConnections() {
    streamConnections().forEach(connection -> connection.close(null));
  }

  void onDialOpened() {
    sending = dialed;
    flushQueue();
  }

  void onConfirmed() {
    probe.resetState();
    hasConnected = true;
    hasExpiredFrames = false;
    redialDelayMs = MIN_REDIAL_DELAY_MS;
  }

  void onWritable() {
    if (queues.hasFrames(peer) || (sending != null && sending.isPadding())) {
      group.resumeLater(peer);
    }
  }

  void onClosed(Connection connection, @Nullable Throwable cause, boolean suggestsCrash) {
    if (hasConnected) {
      paddingStartNs = System.nanoTime() + PADDING_DELAY_NS;
    }
    if (connection.equals(dialed)) {
      dialed = null;
    } else {
      accepted = null;
    }
    if (connection.equals(sending)) {
      sending = dialed != null ? dialed : accepted;
      queues.rewindQueue(peer);
    }
    if (cause != null) {
      onFailure(cause);
    }
    if (suggestsCrash
        && trafficClass == TrafficClass.CONTROL
        && sending == null
        && !getLoop().isShuttingDown()) {
      group.getReceiver().onConnectionLost(peer);
    }
  }

  private Stream<Connection> streamConnections() {
    return Stream.of(dialed, accepted).filter(Objects::nonNull);
  }

  /**
   * Batches behind an expired one cannot be stored until the peer has fetched the gap, and would
   * only delay that. So after an expiry, bulk frames wait for one tick at most.
   */
  private void expireFrames(long nowNs) {
    int timeoutMs =
        hasExpiredFrames && trafficClass == TrafficClass.BULK
            ? 0
            : context.settings().queueTimeoutMs();
    hasExpiredFrames |= queues.expireFrames(peer, nowNs - TimeUnit.MILLISECONDS.toNanos(timeoutMs));
  }

  private void tickConnection(@Nullable Connection connection) {
    if (connection != null) {
      connection.onTick(!connection.equals(sending) || queues.isAtFrameBoundary(peer));
    }
  }

  private void resolveAddress() {
    Address address = currentAddress.get();
    if (address == null) {
      return;
    }
    String host = address.host();
    boolean isLiteral = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    // A look-up blocks in native code. On its own thread it delays no other link.
    Executor resolver =
        isLiteral ? Runnable::run : Thread.ofPlatform().name("resolver").daemon()::start;
    isDialDeferred = true;
    CompletableFuture.supplyAsync(() -> context.hooks().resolveAddress(address), resolver)
        .thenAcceptAsync(this::dial, getLoop());
  }

  private void dial(InetSocketAddress remote) {
    isDialDeferred = false;
    if (sending != null || getLoop().isShuttingDown()) {
      return;
    }
    if (remote.isUnresolved()) {
      onFailure(new UnknownHostException("unknown host"));
      return;
    }
    Channel channel;
    try {
      channel = CongestionControl.selectInitialAlgorithm(new EpollSocketChannel());
    } catch (ChannelException e) {
      onFailure(e);
      return;
    }
    Connection connection = new Connection(context, this, channel);
    dialed = connection;
    SocketOptions.configureHandshake(channel, context.settings());
    // Registration is immediate, since this is the loop's own thread.
    getLoop().register(channel);
    // Exchanging the ids of two sites is its own inverse.
    int siteId = context.inbound().epochs().getLatestEpoch().getConfiguration().getNodeId(peer);
    context.hooks().onPeerDialed(channel, siteId, trafficClass);
    channel.pipeline().addLast(connection);
    channel
        .connect(remote)
        .addListener(
            connect -> {
              if (!connect.isSuccess()) {
                connection.close(connect.cause());
              }
            });
  }

  private void onFailure(Throwable cause) {
    if (getLoop().isShuttingDown()) {
      return;
    }
    Address address = currentAddress.get();
    String name =
        trafficClass
            + " connection to "
            + NodeIds.formatNode(peer)
            + (address == null ? "" : " (" + address + ")");
    context.log().reportClosed(name, cause, redialDelayMs > MIN_REDIAL_DELAY_MS);

    if (!isDialDeferred) {
      isDialDeferred = true;
      int delayMs = ThreadLocalRandom.current().nextInt(redialDelayMs / 2, redialDelayMs);
      redialDelayMs = Math.min(2 * redialDelayMs, MAX_REDIAL_DELAY_MS);
      getLoop().schedule(this::endRedialDelay, delayMs, TimeUnit.MILLISECONDS);
    }
  }

  private void endRedialDelay() {
    isDialDeferred = false;
    flushQueue();
  }
}
