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
 * loses packets, so such a connection changes to BBR. See journal/transport.md.
 */
final class CongestionControl {
  private static final System.Logger LOGGER = System.getLogger(Transport.class.getName());
  private static final AtomicBoolean HAS_WARNED = new AtomicBoolean();
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;

  /** Fewer may be tail loss probes to a busy peer. */
  private static final int LOSSY_RETRANSMISSION_COUNT = 3;

  /** Four times a lane's rate at the design load. */
  private static final long SUFFICIENT_BYTES_PER_S = 16_000_000;

  private final Channel channel;
  private boolean isLossy;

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

  /**
   * A backlog needs only one retransmission, since CUBIC may by then send so little that the next
   * two take many seconds. Every connection retransmits in time, so CUBIC also stays for as long as
   * its window allows a sufficient rate.
   */
  static boolean needsBbr(
      long retransmissionCount, boolean isSendBufferFull, long windowBytesPerS) {
    return retransmissionCount >= (isSendBufferFull ? 1 : LOSSY_RETRANSMISSION_COUNT)
        && windowBytesPerS < SUFFICIENT_BYTES_PER_S;
  }

  private static boolean needsBbr(EpollTcpInfo info, boolean isSendBufferFull) {
    long windowBytesPerS = info.sndCwnd() * info.sndMss() * 1_000_000 / Math.max(1, info.rtt());
    return needsBbr(info.totalRetrans(), isSendBufferFull, windowBytesPerS);
  }

  /** Returns the window that allows a sufficient rate at the measured round trip. */
  long getSufficientWindowBytes() {
    return channel.isActive() && channel instanceof EpollSocketChannel socket
        ? SUFFICIENT_BYTES_PER_S * socket.tcpInfo().rtt() / 1_000_000
        : 0;
  }

  /** Reads the kernel's counters. Called periodically while the connection sends bulk data. */
  void checkLoss(boolean isSendBufferFull) {
    if (!isLossy
        && channel.isActive()
        && channel instanceof EpollSocketChannel socket
        && needsBbr(socket.tcpInfo(), isSendBufferFull)) {
      isLossy = true;
      if (!selectAlgorithm(channel, "bbr") && !HAS_WARNED.getAndSet(true)) {
        LOGGER.log(
            System.Logger.Level.WARNING,
            "the connection to "
                + channel.remoteAddress()
                + " loses packets, and the kernel refuses BBR; apply deploy/sysctl.conf");
      }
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
