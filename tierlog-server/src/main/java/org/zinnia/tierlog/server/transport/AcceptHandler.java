package org.zinnia.tierlog.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.concurrent.Future;
import java.net.SocketTimeoutException;
import java.security.cert.CertificateException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import javax.net.ssl.SSLException;
import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * Takes an accepted channel through TLS and the hello on a bulk loop, so that an unauthenticated
 * party costs the protocol thread nothing. It then moves the channel to the loop of its link.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports results to listeners.
final class AcceptHandler extends ChannelInboundHandlerAdapter {
  private final TransportContext context;
  private final BiFunction<Integer, TrafficClass, PeerLink> linkFinder;
  private final Channel channel;
  private final Runnable onAuthenticated;
  private final String name;
  private final long acceptedNs = System.nanoTime();
  private final FrameDecoder decoder = new FrameDecoder();
  private final Future<?> timeout;

  /** What followed the hello. Reading stops at the hello, so this is at most one read. */
  private final Queue<ByteBuf> earlyData = new ArrayDeque<>();

  private boolean isAuthenticated;
  private boolean isClosed;

  AcceptHandler(
      TransportContext context,
      BiFunction<Integer, TrafficClass, PeerLink> linkFinder,
      Channel channel,
      Runnable onAuthenticated) {
    this.context = context;
    this.linkFinder = linkFinder;
    this.channel = channel;
    this.onAuthenticated = onAuthenticated;
    this.name = "connection from " + channel.remoteAddress();
    int timeoutMs = context.settings().handshakeTimeoutMs();
    this.timeout =
        channel
            .eventLoop()
            .schedule(
                () -> close(new SocketTimeoutException("no handshake in " + timeoutMs + " ms")),
                timeoutMs,
                TimeUnit.MILLISECONDS);
  }

  @Override
  public void channelRead(ChannelHandlerContext handlerContext, Object message)
      throws CertificateException, SSLException {
    ByteBuf in = (ByteBuf) message;
    try {
      if (!isAuthenticated && !isClosed) {
        Bytes frame = decoder.readFrame(in, Hello.MAX_BYTES);
        if (frame != null) {
          Hello hello = Hello.verify(frame, context.clusterId(), context.tls().getSelf());
          moveChannel(
              linkFinder.apply(context.tls().identifyPeer(channel, hello), hello.trafficClass()));
        }
      }
      if (in.isReadable() && !isClosed) {
        earlyData.add(in.retain());
      }
    } finally {
      in.release();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext handlerContext, Object event) {
    // A dialling side that hangs up has usually adopted another connection, and is not logged.
    if (event instanceof SslHandshakeCompletionEvent handshake
        && handshake.cause() instanceof SSLException cause) {
      close(cause);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
    close(cause);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext handlerContext) {
    timeout.cancel(false);
    while (!earlyData.isEmpty()) {
      handlerContext.fireChannelRead(earlyData.remove());
    }
  }

  private void moveChannel(PeerLink link) {
    isAuthenticated = true;
    timeout.cancel(false);
    onAuthenticated.run();
    channel.config().setAutoRead(false);
    channel
        .deregister()
        .addListener(
            _ -> {
              if (channel.isActive()) {
                link.getLoop().register(channel).addListener(_ -> passToLink(link));
              }
            });
  }

  private void passToLink(PeerLink link) {
    if (channel.isActive()) {
      link.adoptChannel(channel, acceptedNs).confirmAccepted();
      channel.config().setAutoRead(true);
      channel.pipeline().remove(this);
    }
  }

  private void close(Throwable cause) {
    if (!isClosed) {
      isClosed = true;
      context.log().reportClosed(name, cause, false);
      PeerTls.closeChannel(channel);
    }
  }
}
