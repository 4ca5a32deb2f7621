package org.zinnia.tierlog.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.MessageReader;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.PeerMessageCodec;
import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.server.runtime.CoalescingTask;
import org.zinnia.tierlog.server.transport.TrafficCounters.Direction;

/**
 * Turns frames into verified messages, and delivers those on the control loop. While too many bulk
 * messages wait for that loop, each connection that adds one stops reading, and TCP slows its
 * sender. Thread-safe.
 */
final class InboundDispatcher {
  /** Roughly what a decoded message occupies on the heap besides its frame. */
  private static final int MESSAGE_OVERHEAD_BYTES = 256;

  /** Partly received frames may occupy this multiple of the backlog's bound. */
  private static final int PARTIAL_FRAME_FACTOR = 4;

  private final MessageReader reader;
  private final VerificationQueue verifications;
  private final MessageReceiver receiver;
  private final TrafficCounters counters;
  private final long maxBacklogBytes;
  private final PartialFrames partialFrames;
  private final CoalescingTask deliveryTask;
  private Backlog backlog = new Backlog();

  private record Delivery(int sender, InboundMessage message) {}

  private static final class Backlog {
    final List<Delivery> deliveries = new ArrayList<>();
    final List<Channel> pausedChannels = new ArrayList<>();
    long byteCount;
  }

  InboundDispatcher(
      MessageReader reader,
      VerificationQueue verifications,
      MessageReceiver receiver,
      TrafficCounters counters,
      EventLoop controlLoop,
      long maxBacklogBytes) {
    this.reader = reader;
    this.verifications = verifications;
    this.receiver = receiver;
    this.counters = counters;
    this.maxBacklogBytes = maxBacklogBytes;
    this.partialFrames =
        new PartialFrames(
            Math.max(PARTIAL_FRAME_FACTOR * maxBacklogBytes, 2L * Limits.MAX_MESSAGE_BYTES));
    this.deliveryTask = new CoalescingTask(controlLoop, this::deliverBacklog);
  }

  PartialFrames getPartialFrames() {
    return partialFrames;
  }

  /**
   * Handles a frame, on the event loop of {@code channel}.
   *
   * @throws DecodeException if no correct replica sends it on a connection of that class
   */
  void dispatchFrame(int sender, TrafficClass trafficClass, Channel channel, Bytes frame) {
    PeerMessage decoded = Decoder.decodeAll(frame, PeerMessageCodec::decode);
    // This check comes first, so that a peer cannot make the protocol thread verify bundles.
    checkTrafficClass(decoded, trafficClass);
    counters.countMessage(
        Direction.RECEIVED,
        TrafficCounters.getType(decoded),
        Frame.PREFIX_BYTES + frame.getLength());
    if (trafficClass == TrafficClass.CONTROL) {
      receiver.onMessage(sender, reader.verifyMessage(decoded));
      return;
    }
    int byteCount = frame.getLength() + MESSAGE_OVERHEAD_BYTES;
    verifications.runVerification(
        sender,
        channel,
        decoded,
        byteCount,
        () -> {
          addToBacklog(new Delivery(sender, reader.verifyMessage(decoded)), byteCount, channel);
          deliveryTask.requestRun();
        });
  }

  private static void checkTrafficClass(PeerMessage message, TrafficClass expected) {
    if (message.getTrafficClass() != expected) {
      throw new DecodeException(
          message.getClass().getSimpleName() + " is not a " + expected + " message");
    }
  }

  private synchronized void addToBacklog(Delivery delivery, int byteCount, Channel channel) {
    backlog.deliveries.add(delivery);
    backlog.byteCount += byteCount;
    if (backlog.byteCount > maxBacklogBytes && channel.config().isAutoRead()) {
      channel.config().setAutoRead(false);
      backlog.pausedChannels.add(channel);
    }
  }

  private synchronized Backlog takeBacklog() {
    Backlog taken = backlog;
    backlog = new Backlog();
    // Under the lock, so that a channel is never paused without being on the current list.
    for (Channel channel : taken.pausedChannels) {
      channel.config().setAutoRead(true);
    }
    return taken;
  }

  private void deliverBacklog() {
    for (Delivery delivery : takeBacklog().deliveries) {
      receiver.onMessage(delivery.sender(), delivery.message());
    }
  }
}
