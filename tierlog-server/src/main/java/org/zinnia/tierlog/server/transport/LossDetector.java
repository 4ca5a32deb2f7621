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

  private int cleanSampleCount = MAX_CLEAN_SAMPLES;
  private boolean wasSendBufferFull;
  private boolean wasTimedOut;
  private boolean isLossy;

  /**
   * Takes one sample. A lasting backlog needs only one retransmission, of any cause, since CUBIC
   * then takes many seconds to fill the link. Every connection retransmits in time, so a window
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
    boolean hasLost = totalRetransmissions > previousTotal;
    previousTotal = totalRetransmissions;
    cleanSampleCount = hasLost ? 0 : Math.min(cleanSampleCount + 1, MAX_CLEAN_SAMPLES);
    boolean hasBacklog = isSendBufferFull && wasSendBufferFull && !isTimedOut;
    if (cleanSampleCount == MAX_CLEAN_SAMPLES) {
      isLossy = false;
    } else if (windowBytesPerS < SUFFICIENT_BYTES_PER_S && !isTimedOut) {
      isLossy |= hasBacklog || lossCount >= MIN_LOSS_COUNT;
    }
    // The retransmissions just before and after a timeout belong to the same outage.
    boolean isReset = isTimedOut || wasTimedOut || cleanSampleCount == MAX_CLEAN_SAMPLES;
    lossCount = isReset ? 0 : lossCount + (hasLost ? 1 : 0);
    wasTimedOut = isTimedOut;
    wasSendBufferFull = isSendBufferFull && !isTimedOut;
  }

  boolean isLossy() {
    return isLossy;
  }

  /** Returns whether a sample is needed although the connection has sent nothing new. */
  boolean needsSample() {
    return wasSendBufferFull || cleanSampleCount < MAX_CLEAN_SAMPLES;
  }
}
