package org.zinnia.tierlog.server.transport;

/**
 * Decides from a bulk connection's counters whether its path loses so many packets that CUBIC
 * cannot carry a lane. An outage also causes retransmissions, but says nothing about the path.
 */
final class LossDetector {
  /** Four times a lane's rate at the design load. */
  static final long SUFFICIENT_BYTES_PER_S = 16_000_000;

  /** Fewer may be tail loss probes to a busy peer, or an outage that ended before a timeout. */
  private static final int MIN_LOSS_COUNT = 3;

  /** After this many samples without a retransmission, or 30 s, loss has ended. */
  static final int MAX_CLEAN_SAMPLES = 60;

  private long previousTotal;

  /** The samples with new retransmissions, however many. */
  private int lossCount;

  private int cleanSampleCount;
  private boolean wasTimedOut;
  private boolean isLossy;

  /**
   * Takes one sample. A backlog needs only one retransmission, since CUBIC may by then send so
   * little that the next two take many seconds. Every connection retransmits in time, so a window
   * that allows a sufficient rate does not count as lossy.
   *
   * @param totalRetransmissions since the connection was opened
   * @param isTimedOut whether TCP is recovering from a retransmission timeout
   */
  void addSample(
      long totalRetransmissions,
      boolean isTimedOut,
      boolean isSendBufferFull,
      long windowBytesPerS) {
    long newCount = totalRetransmissions - previousTotal;
    previousTotal = totalRetransmissions;
    if (isTimedOut || wasTimedOut) {
      // The retransmissions just before a timeout were probes into the same outage.
      wasTimedOut = isTimedOut;
      lossCount = 0;
      return;
    }
    cleanSampleCount = newCount > 0 ? 0 : cleanSampleCount + 1;
    if (cleanSampleCount >= MAX_CLEAN_SAMPLES) {
      lossCount = 0;
      isLossy = false;
    }
    // The new ones count only at the next sample, which shows whether a timeout has followed.
    isLossy |=
        lossCount >= (isSendBufferFull ? 1 : MIN_LOSS_COUNT)
            && windowBytesPerS < SUFFICIENT_BYTES_PER_S;
    lossCount += newCount > 0 ? 1 : 0;
  }

  boolean isLossy() {
    return isLossy;
  }

  /** Returns whether a sample is needed although the connection has sent nothing new. */
  boolean needsSample() {
    return wasTimedOut || isLossy || lossCount > 0;
  }
}
