package org.zinnia.tierlog.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;

/**
 * The TCP options of a peer connection. They keep TCP's own backoff from outlasting a partition.
 */
final class SocketOptions {
  private static final int HANDSHAKE_KEEPALIVE_S = 1;
  private static final int IDLE_KEEPALIVE_S = 60;

  private SocketOptions() {}

  /**
   * Makes the kernel probe every second. A dead link then fails the handshake after {@code
   * networkTimeoutMs}, while a slow peer, whose kernel answers, has the whole handshake timeout.
   */
  static void configureHandshake(Channel channel, TransportSettings settings) {
    ChannelConfig config = channel.config();
    config.setOption(ChannelOption.TCP_NODELAY, true);
    config.setOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, settings.networkTimeoutMs());
    config.setOption(EpollChannelOption.TCP_USER_TIMEOUT, settings.networkTimeoutMs());
    config.setOption(ChannelOption.SO_KEEPALIVE, true);
    config.setOption(EpollChannelOption.TCP_KEEPIDLE, HANDSHAKE_KEEPALIVE_S);
    config.setOption(EpollChannelOption.TCP_KEEPINTVL, HANDSHAKE_KEEPALIVE_S);
  }

  /** Slows the probes down. */
  static void configureEstablished(Channel channel) {
    channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, IDLE_KEEPALIVE_S);
  }

  /** Bounds what the socket accepts beyond its congestion window. 0 restores the host's default. */
  static void limitUnsentBytes(Channel channel, long byteCount) {
    if (channel.isActive()) {
      channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, byteCount);
    }
  }
}
