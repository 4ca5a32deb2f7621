package org.zinnia.tierlog.core.entry;

import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.RecentVolume;

/**
 * How much of a stream may be on its way to a lane, or in its leader's queue: what the lane has
 * recently taken of it, plus an allowance. That is all that a refusal, a leader change or a move
 * can waste, so waste stays proportional to throughput. See journal/overload.md.
 */
final class StreamWindow {
  /** The allowance on a lane that takes the stream and has room, which a burst needs. */
  private static final long BURST_COST = Limits.MAX_BATCH_BYTES / 2;

  /** The allowance otherwise. One bundle of any size may always be sent. */
  private static final long PROBE_COST = 32 << 10;

  /** Half of what the transport queues for one peer. */
  private static final long MAX_COST = 8 << 20;

  /** The window holds this multiple of what was taken in the same fraction of a resend timeout. */
  private static final int GAIN = 2;

  private final RecentVolume taken;

  /** How often the stream has been sent in vain since a lane last took some of it. */
  private int lossCount;

  StreamWindow(long resendTimeoutMs) {
    this.taken = new RecentVolume(resendTimeoutMs / GAIN);
  }

  /** A first loss removes the burst allowance, and each further one halves the window. */
  long getCost(boolean isLaneCongested) {
    long allowance = lossCount > 0 || isLaneCongested ? PROBE_COST : BURST_COST;
    return Math.min(MAX_COST, allowance + GAIN * taken.getCost())
        >> Math.clamp(lossCount - 1, 0, Integer.SIZE);
  }

  void onTaken(long cost, long nowMs) {
    taken.addCost(cost, nowMs);
    lossCount = 0;
  }

  void onLoss() {
    lossCount++;
  }
}
