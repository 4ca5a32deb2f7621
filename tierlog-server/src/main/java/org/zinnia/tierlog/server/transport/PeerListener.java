package org.zinnia.tierlog.server.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.BiFunction;
import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.protocol.cluster.Address;

/**
 * Accepts connections from peers, and bounds those that are not authenticated yet. At the bound the
 * oldest is closed, so that idle sockets cannot lock the members out.
 */
final class PeerListener extends ChannelInitializer<Channel> {
  private static final int SPARE_HANDSHAKES = 64;

  private final TransportContext context;
  private final BiFunction<Integer, TrafficClass, PeerLink> linkFinder;
  private final int maxHandshakeCount;
  private final SequencedSet<Channel> handshakes = new LinkedHashSet<>();

  PeerListener(
      TransportContext context,
      BiFunction<Integer, TrafficClass, PeerLink> linkFinder,
      int memberCount) {
    this.context = context;
    this.linkFinder = linkFinder;
    this.maxHandshakeCount = getMaxHandshakeCount(memberCount);
  }

  /** Has room for every link at once, as when this replica becomes a leader. */
  static int getMaxHandshakeCount(int memberCount) {
    return TrafficClass.values().length * memberCount + SPARE_HANDSHAKES;
  }

  void bind(Address address, EventLoopGroup loops) throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loops)
            .channelFactory(
                () -> CongestionControl.selectInitialAlgorithm(new EpollServerSocketChannel()))
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, maxHandshakeCount)
            .childHandler(this)
            .bind(address.host(), address.port())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen for peers on " + address + ": " + binding.cause(), binding.cause());
    }
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // addListener returns its receiver.
  protected void initChannel(Channel channel) {
    addHandshake(channel);
    channel.closeFuture().addListener(_ -> removeHandshake(channel));
    SocketOptions.configureHandshake(channel, context.settings());
    channel
        .pipeline()
        .addLast(
            context.tls().createServerHandler(channel),
            new AcceptHandler(context, linkFinder, channel, () -> removeHandshake(channel)));
  }

  private synchronized void addHandshake(Channel channel) {
    if (handshakes.size() == maxHandshakeCount) {
      handshakes
          .removeFirst()
          .pipeline()
          .fireExceptionCaught(
              new IOException("it is the oldest of " + maxHandshakeCount + " open handshakes"));
    }
    handshakes.add(channel);
  }

  private synchronized void removeHandshake(Channel channel) {
    handshakes.remove(channel);
  }
}
