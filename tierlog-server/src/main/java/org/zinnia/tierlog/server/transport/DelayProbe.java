package org.zinnia.tierlog.server.transport;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.server.egress.EgressScheduler;

/**
 * Measures the queue delay of one {@link PeerLink}, for the {@link EgressScheduler}. The link's
 * event loop owns it.
 *
 * <p>A probe follows the link's queued frames and carries the sender's clock. The receiver
 * subtracts that from its own, and answers with the excess over the least recent difference. That
 * cancels the offset of the clocks and the propagation time, and ignores the return path.
 *
 * <pre>
 * 0 (1) | kind (1) | nanoseconds (8)
 * </pre>
 */
final class DelayProbe {
  /** Precedes the queued frames, so it finds the least difference. It gets no answer. */
  private static final int BASELINE = 1;

  private static final int PROBE = 2;
  private static final int ANSWER = 3;
  private static final int FRAME_BYTES = 2 + Long.BYTES;
  private static final int LARGE_TRANSFER_BYTES = 32 << 10;
  private static final long PROBE_INTERVAL_NS = 150_000_000;
  private static final long BASELINE_INTERVAL_NS = 1_000_000_000;

  /** A full queue may have dropped the probe or its answer. */
  private static final long ANSWER_TIMEOUT_NS = 5_000_000_000L;

  /** The least difference expires after one or two of these, since clocks drift. */
  private static final long MINIMUM_PERIOD_NS = 30_000_000_000L;

  private record SentProbe(long sentNs, long expectedDelayNs, boolean isLarge) {}

  private final EgressScheduler egress;
  private final SendQueues queues;
  private final int peer;
  private @Nullable SentProbe unanswered;
  private long probedNs = System.nanoTime() - ANSWER_TIMEOUT_NS;
  private long largeProbedNs = probedNs;
  private long baselineSentNs = probedNs;
  private long periodStartNs = probedNs;
  private long minDifferenceNs = Long.MAX_VALUE;
  private long previousMinDifferenceNs = Long.MAX_VALUE;

  DelayProbe(EgressScheduler egress, SendQueues queues, int peer) {
    this.egress = egress;
    this.queues = queues;
    this.peer = peer;
  }

  /** No message has type 0. */
  static boolean isProbeFrame(Bytes frame) {
    return frame.getLength() == FRAME_BYTES && frame.asByteBuffer().get() == 0;
  }

  /** Forgets the peer's clock, since a new connection may be to another process. */
  void resetState() {
    unanswered = null;
    minDifferenceNs = Long.MAX_VALUE;
    previousMinDifferenceNs = Long.MAX_VALUE;
  }

  /**
   * Runs before {@code connection} takes the queued frames. An observer gets no probe: no vote
   * waits for it, and by asking for data it could become the only peer whose answers count.
   */
  void sendIfDue(Connection connection) {
    if (!egress.isProbing() || NodeIds.isObserver(peer)) {
      return;
    }
    long nowNs = System.nanoTime();
    long queuedBytes = queues.getQueuedBytes(peer);
    // By asking for data, one peer could become the only one with large transfers.
    boolean isLarge = queues.getPushedBytes(peer) >= LARGE_TRANSFER_BYTES;
    // Otherwise the small frames of a link could take all of its probes.
    boolean awaitsLargeTransfer = !isLarge && nowNs - largeProbedNs < BASELINE_INTERVAL_NS;
    if (queuedBytes <= Frame.PREFIX_BYTES + FRAME_BYTES
        || awaitsLargeTransfer
        || nowNs - probedNs < (unanswered == null ? PROBE_INTERVAL_NS : ANSWER_TIMEOUT_NS)) {
      return;
    }

    if (nowNs - baselineSentNs >= BASELINE_INTERVAL_NS && queues.isAtFrameBoundary(peer)) {
      baselineSentNs = nowNs;
      connection.writeFrame(encodeFrame(BASELINE, nowNs));
    }
    probedNs = nowNs;
    largeProbedNs = isLarge ? nowNs : largeProbedNs;
    unanswered = new SentProbe(nowNs, egress.registerProbe(), isLarge);
    enqueueFrame(PROBE, nowNs);
  }

  /** Takes a frame for which {@link #isProbeFrame} holds. It may enqueue an answer. */
  void onFrame(Bytes frame) {
    long nowNs = System.nanoTime();
    ByteBuffer fields = frame.asByteBuffer();
    int kind = fields.getShort();
    long valueNs = fields.getLong();
    switch (kind) {
      case BASELINE -> measureDelayNs(valueNs, nowNs);
      case PROBE -> enqueueFrame(ANSWER, measureDelayNs(valueNs, nowNs));
      case ANSWER -> {
        if (unanswered != null) {
          long delayNs = Math.clamp(valueNs, 0, nowNs - unanswered.sentNs());
          egress.onDelaySample(
              peer,
              unanswered.isLarge(),
              unanswered.sentNs(),
              delayNs - unanswered.expectedDelayNs());
          unanswered = null;
        }
      }
      default -> throw new DecodeException("probe kind is " + kind + ", expected 1 to 3");
    }
  }

  private long measureDelayNs(long sentNs, long nowNs) {
    long periodCount = (nowNs - periodStartNs) / MINIMUM_PERIOD_NS;
    if (periodCount > 0) {
      periodStartNs = nowNs;
      previousMinDifferenceNs = periodCount == 1 ? minDifferenceNs : Long.MAX_VALUE;
      minDifferenceNs = Long.MAX_VALUE;
    }
    long differenceNs = nowNs - sentNs;
    minDifferenceNs = Math.min(minDifferenceNs, differenceNs);
    return differenceNs - Math.min(minDifferenceNs, previousMinDifferenceNs);
  }

  private void enqueueFrame(int kind, long valueNs) {
    queues.enqueueFrame(
        Frame.create(DelayProbe.class, List.of(encodeFrame(kind, valueNs)), false), List.of(peer));
  }

  private static Bytes encodeFrame(int kind, long valueNs) {
    return new Encoder(FRAME_BYTES).writeByte(0).writeByte(kind).writeLong(valueNs).toBytes();
  }
}
