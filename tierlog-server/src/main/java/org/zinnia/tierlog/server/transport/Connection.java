package org.zinnia.tierlog.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.EOFException;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;

/** One TCP connection of a {@link PeerLink}, above TLS. The link's event loop makes every call. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports results to listeners.
final class Connection extends ChannelInboundHandlerAdapter implements InboundMemory.Holder {
  /**
   * How much is encrypted ahead of the socket. The rest of a multicast stays in its shared frame,
   * so that a large batch is not copied whole for each recipient.
   */
  private static final int MAX_CHUNK_BYTES = 128 << 10;

  /** Empty frames and probes bypass the peer's budget. A correct peer sends a few in a tick. */
  private static final int MAX_ACKS_PER_TICK = 1024;

  private enum State {
    /** Dialled, with TCP or TLS in progress. */
    CONNECTING,
    /** Dialled and carrying messages, while the peer's hello is outstanding. */
    UNCONFIRMED,
    CONFIRMED,
    CLOSED
  }

  private final TransportContext context;
  private final PeerLink link;
  private final Channel channel;
  private final FrameDecoder decoder = new FrameDecoder();
  private final Liveness liveness;
  private final CongestionControl congestionControl;
  private final Padding padding;
  private State state = State.CONNECTING;
  private @Nullable Bytes peerCertificate;
  private long handshakeAgeMs;
  private long confirmedNs;
  private int pendingWriteCount;
  private int acksSinceTick;
  private boolean hasSentSinceTick;

  /** What {@link InboundMemory} has been told. */
  private int chargedBytes;

  Connection(TransportContext context, PeerLink link, Channel channel) {
    this.context = context;
    this.link = link;
    this.channel = channel;
    this.congestionControl = new CongestionControl(channel);
    this.padding = new Padding(context.paddingPermits());
    this.liveness = new Liveness(context.settings());
  }

  /** Answers the hello of an accepted connection, which {@link AcceptHandler} has verified. */
  void confirmAccepted() {
    confirm();
    writeHello();
  }

  boolean isConnecting() {
    return state == State.CONNECTING;
  }

  boolean isConfirmedBefore(long timeNs) {
    return state == State.CONFIRMED && confirmedNs - timeNs < 0;
  }

  void setReading(boolean isReading) {
    channel.config().setAutoRead(isReading);
  }

  /** Writes one chunk of the link's queue, unless the socket has not taken the last one yet. */
  void writeChunk(SendQueues queues) {
    if (pendingWriteCount == 0) {
      ByteBuf chunk = queues.takeChunk(link.getPeer(), channel.alloc(), MAX_CHUNK_BYTES);
      if (chunk != null) {
        liveness.onDataSent();
        hasSentSinceTick = true;
        if (padding.isFrameDue()) {
          SocketOptions.limitUnsentBytes(channel, 0);
        }
        writeBuffer(chunk);
      } else if (padding.isFrameDue() && queues.isAtFrameBoundary(link.getPeer())) {
        writePadding();
      }
    }
  }

  boolean isPadding() {
    return padding.isFrameDue();
  }

  /** The socket takes one frame at a time meanwhile, so that a batch waits for little padding. */
  private void writePadding() {
    Bytes frame = padding.takeFrame();
    if (!congestionControl.isInSlowStart()) {
      padding.cancelFrames();
    }
    SocketOptions.limitUnsentBytes(channel, padding.isFrameDue() ? frame.getLength() : 0);
    writeFrame(frame);
  }

  void onTick(boolean isAtFrameBoundary) {
    TransportSettings settings = context.settings();
    acksSinceTick = 0;
    if (state != State.CONFIRMED) {
      handshakeAgeMs += settings.tickMs();
      if (handshakeAgeMs > settings.handshakeTimeoutMs()) {
        close(
            new SocketTimeoutException("no handshake in " + settings.handshakeTimeoutMs() + " ms"));
      }
      return;
    }
    if (!channel.config().isAutoRead()) {
      // Backpressure: the peer's bytes wait in the kernel, and neither side is at fault.
      liveness.onDataReceived();
    }
    boolean isSendBufferFull = pendingWriteCount > 0;
    if (link.getTrafficClass() == TrafficClass.BULK) {
      congestionControl.onTick(hasSentSinceTick, isSendBufferFull && !padding.isFrameDue());
      hasSentSinceTick = false;
      if (link.mayPad()) {
        padding.tryStart(congestionControl::getSufficientWindowBytes);
      }
    }
    liveness.onTick();
    if (liveness.isExpired()) {
      close(new SocketTimeoutException("no answer in " + settings.silenceTimeoutMs() + " ms"));
    } else if (liveness.isAckDue() && isAtFrameBoundary && pendingWriteCount == 0) {
      liveness.onAckSent();
      writeFrame(Bytes.EMPTY);
    }
  }

  /**
   * Closes the connection and tells the link. A null {@code cause} means it is no longer needed.
   */
  void close(@Nullable Throwable cause) {
    if (state != State.CLOSED) {
      // A timeout, or a handshake that the peer has abandoned, may only mean that it is busy.
      boolean suggestsCrash =
          state == State.CONFIRMED
              ? cause != null && !(cause instanceof SocketTimeoutException)
              : cause instanceof ConnectException;
      state = State.CLOSED;
      chargeBytes(0);
      link.onClosed(this, cause, suggestsCrash);
      PeerTls.closeChannel(channel);
    }
  }

  /** TLS is set up only now, so that dialling a stopped replica costs little. */
  @Override
  public void channelActive(ChannelHandlerContext handlerContext) {
    channel
        .pipeline()
        .addBefore(handlerContext.name(), null, context.tls().createClientHandler(channel));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext handlerContext, Object event)
      throws CertificateException, SSLException {
    if (state != State.CONNECTING || !(event instanceof SslHandshakeCompletionEvent handshake)) {
      return;
    }
    if (!handshake.isSuccess()) {
      close(handshake.cause());
      return;
    }
    context.tls().checkPeer(channel, link.getPeer());
    state = State.UNCONFIRMED;
    writeHello();
    link.onDialOpened();
  }

  @Override
  public void channelRead(ChannelHandlerContext handlerContext, Object message) {
    ByteBuf in = (ByteBuf) message;
    try {
      while (in.isReadable() && state != State.CLOSED) {
        Bytes frame = decoder.readFrame(in, Limits.MAX_MESSAGE_BYTES);
        chargeBytes(decoder.getAllocatedBytes());
        onFrameProgress(frame);
      }
      if (link.isInboxFull()) {
        setReading(false);
      }
    } finally {
      in.release();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext handlerContext) {
    close(
        new EOFException(
            state == State.UNCONFIRMED
                ? "closed by the peer before its hello; its log names the cause"
                : "closed by the peer"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
    close(cause);
  }

  /** The only method that another event loop may call. */
  @Override
  public void onEvicted() {
    link.getLoop().execute(() -> close(new DecodeException(InboundMemory.EVICTION_CAUSE)));
  }

  private void chargeBytes(int byteCount) {
    if (byteCount != chargedBytes) {
      chargedBytes = byteCount;
      context.inbound().memory().setByteCount(this, byteCount, System.nanoTime());
    }
  }

  /** Handles a whole frame, or null for a part of one, which shows a slow link to be alive. */
  private void onFrameProgress(@Nullable Bytes frame) {
    if (frame == null) {
      liveness.onDataReceived();
    } else if (state != State.CONFIRMED) {
      Hello hello = Hello.verify(frame, context.clusterId(), context.tls().getSelf());
      Hello.checkField("traffic class", hello.trafficClass(), link.getTrafficClass());
      confirm();
    } else if (frame.isEmpty()) {
      liveness.onAckReceived();
      countAck();
    } else if (DelayProbe.isProbeFrame(frame)) {
      liveness.onDataReceived();
      countAck();
      link.onProbeFrame(frame);
    } else {
      liveness.onDataReceived();
      if (!padding.acceptFrame(frame)) {
        if (peerCertificate == null) {
          peerCertificate = PeerTls.readCertificate(channel);
        }
        link.onFrame(frame, peerCertificate);
      }
    }
  }

  private void countAck() {
    if (++acksSinceTick > MAX_ACKS_PER_TICK) {
      throw new DecodeException(
          "more than " + MAX_ACKS_PER_TICK + " probes and empty frames in one tick");
    }
  }

  private void confirm() {
    state = State.CONFIRMED;
    confirmedNs = System.nanoTime();
    SocketOptions.configureEstablished(channel);
    link.onConfirmed();
  }

  private void writeHello() {
    writeFrame(
        Hello.create(link.getTrafficClass(), context.tls().getSelf(), link.getPeer())
            .encode(context.clusterId()));
  }

  /** The bytes written so far must end with a whole frame. */
  void writeFrame(Bytes content) {
    ByteBuf buffer = channel.alloc().directBuffer(Frame.PREFIX_BYTES + content.getLength());
    writeBuffer(buffer.writeInt(content.getLength()).writeBytes(content.asByteBuffer()));
  }

  private void writeBuffer(ByteBuf buffer) {

    pendingWriteCount++;
    channel
        .writeAndFlush(buffer)
        .addListener(
            write -> {
              pendingWriteCount--;
              if (write.isSuccess()) {
                link.onWritable();
              } else {
                close(write.cause());
              }
            });
  }
}
