package org.zinnia.tierlog.server.transport;

import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;

/**
 * The frames that take an idle bulk connection through TCP's slow start, once. Without them a new
 * leader's or relay parent's first batches need several round trips. See journal/fault-onset.md.
 */
final class Padding {
  /** No message has type 0. */
  static final Bytes FRAME = Bytes.wrap(new byte[32 << 10]);

  static final int MAX_FRAME_COUNT = 128;

  private final Semaphore permits;
  private boolean hasStarted;
  private long unsentFrameCount;
  private int receivedFrameCount;

  /** A connection starts its padding with one of {@code permits}, which paces all of them. */
  Padding(Semaphore permits) {
    this.permits = permits;
  }

  /**
   * Slow start grows a window by the bytes sent, so that is how much padding it takes. It does so
   * only while the window is full, so the frames must follow each other without a gap.
   */
  void tryStart(LongSupplier windowBytes) {
    if (!hasStarted && permits.tryAcquire()) {
      hasStarted = true;
      unsentFrameCount = Math.min(windowBytes.getAsLong() / FRAME.getLength(), MAX_FRAME_COUNT);
    }
  }

  boolean isFrameDue() {
    return unsentFrameCount > 0;
  }

  /**
   * Ends the padding of a connection that has left slow start, as one on a narrow link soon does.
   */
  void cancelFrames() {
    unsentFrameCount = 0;
  }

  Bytes takeFrame() {
    unsentFrameCount--;
    return FRAME;
  }

  /**
   * Returns whether a received {@code frame} is padding.
   *
   * @throws DecodeException if the connection has carried more than {@link #MAX_FRAME_COUNT}
   */
  boolean acceptFrame(Bytes frame) {
    boolean isPadding = frame.equals(FRAME);
    if (isPadding && ++receivedFrameCount > MAX_FRAME_COUNT) {
      throw new DecodeException("more than " + MAX_FRAME_COUNT + " padding frames");
    }
    return isPadding;
  }
}
