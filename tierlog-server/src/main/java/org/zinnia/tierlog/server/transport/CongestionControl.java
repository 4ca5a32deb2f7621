package org.zinnia.tierlog.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * Chooses one connection's TCP congestion control. It starts with CUBIC, which sends a batch at
 * once, where BBR spreads it over the time until the next. CUBIC cannot carry a lane over a long
 * link that loses packets, so a connection that has had to retransmit changes to BBR.
 */
final class CongestionControl {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;

  /** Fewer may be tail loss probes to a busy peer. */
  private static final int LOSSY_RETRANSMISSION_COUNT = 3;

  private final Channel channel;
  private boolean isLossy;

  CongestionControl(Channel channel) {
    this.channel = channel;
    selectAlgorithm("cubic");
  }

  /** Reads the kernel's counters. Called periodically while the connection sends bulk data. */
  void checkLoss() {
    if (!isLossy
        && channel.isActive()
        && channel instanceof EpollSocketChannel socket
        && socket.tcpInfo().totalRetrans() >= LOSSY_RETRANSMISSION_COUNT) {
      isLossy = true;
      selectAlgorithm("bbr");
    }
  }

  private void selectAlgorithm(String name) {
    try {
      channel
          .config()
          .setOption(
              new RawUnixChannelOption(
                  "TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, name.length()),
              ByteBuffer.wrap(name.getBytes(StandardCharsets.US_ASCII)));
    } catch (ChannelException _) {
      // The kernel lacks the algorithm or does not allow it, and keeps the current one.
    }
  }
}
