package org.zinnia.tierlog.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Chooses one connection's TCP congestion control. It starts with CUBIC, which sends a batch at
 * once, where BBR paces it and pauses every 10 s. CUBIC cannot carry a lane over a long link that
 * loses packets, so such a connection uses BBR while that lasts. See journal/transport.md.
 */
final class CongestionControl {
  private static final System.Logger LOGGER = System.getLogger(Transport.class.getName());
  private static final AtomicBoolean HAS_WARNED = new AtomicBoolean();
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;

  /**
   * {@code TCP_CA_Loss}: the state from a retransmission timeout until its data is acknowledged.
   */
  private static final int LOSS_STATE = 4;

  private final Channel channel;
  private final LossDetector losses = new LossDetector();
  private boolean hasUnacknowledgedData;

  CongestionControl(Channel channel) {
    this.channel = channel;
  }

  /**
   * Configures a socket that has yet to connect or listen. An accepted socket inherits the choice.
   * It would be too late to make it then: a socket that has once had BBR keeps its pacing.
   */
  static <T extends Channel> T selectInitialAlgorithm(T channel) {
    selectAlgorithm(channel, "cubic");
    return channel;
  }

  /** Returns the window that allows a sufficient rate at the measured round trip. */
  long getSufficientWindowBytes() {
    return channel.isActive() && channel instanceof EpollSocketChannel socket
        ? LossDetector.SUFFICIENT_BYTES_PER_S * socket.tcpInfo().rtt() / 1_000_000
        : 0;
  }

  boolean isInSlowStart() {
    if (!channel.isActive() || !(channel instanceof EpollSocketChannel socket)) {
      return false;
    }
    EpollTcpInfo info = socket.tcpInfo();
    return info.sndCwnd() < info.sndSsthresh();
  }

  /** Reads the kernel's counters, unless the connection is idle. */
  void onTick(boolean hasSent, boolean isSendBufferFull) {
    if (!(hasSent || isSendBufferFull || hasUnacknowledgedData || losses.needsSample())
        || !channel.isActive()
        || !(channel instanceof EpollSocketChannel socket)) {
      return;
    }
    EpollTcpInfo info = socket.tcpInfo();
    hasUnacknowledgedData = info.unacked() > 0;
    boolean wasLossy = losses.isLossy();
    losses.addSample(
        info.totalRetrans(),
        info.caState() == LOSS_STATE,
        isSendBufferFull,
        info.sndCwnd() * info.sndMss() * 1_000_000 / Math.max(1, info.rtt()));
    if (losses.isLossy() != wasLossy
        && !selectAlgorithm(channel, wasLossy ? "cubic" : "bbr")
        && !wasLossy
        && !HAS_WARNED.getAndSet(true)) {
      LOGGER.log(
          System.Logger.Level.WARNING,
          "the connection to "
              + channel.remoteAddress()
              + " loses packets, and the kernel refuses BBR; apply deploy/sysctl.conf");
    }
  }

  /** Returns false if the kernel lacks the algorithm or does not allow it. */
  private static boolean selectAlgorithm(Channel channel, String name) {
    try {
      return channel
          .config()
          .setOption(
              new RawUnixChannelOption(
                  "TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, name.length()),
              ByteBuffer.wrap(name.getBytes(StandardCharsets.US_ASCII)));
    } catch (ChannelException _) {
      return false;
    }
  }
}
