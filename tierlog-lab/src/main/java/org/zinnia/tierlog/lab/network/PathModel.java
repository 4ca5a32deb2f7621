package org.zinnia.tierlog.lab.network;

import java.util.random.RandomGenerator;

/**
 * What happens to bytes on their way in one direction of a link.
 *
 * @param jitterNs the bound of a uniform extra delay
 * @param lossProbability per packet
 */
record PathModel(long delayNs, long jitterNs, double lossProbability, boolean isBlocked) {
  static final PathModel DIRECT = new PathModel(0, 0, 0, false);

  private static final double FAULT_LOSS_PROBABILITY = 0.03;
  private static final int FAULT_DELAY_FACTOR = 3;

  /** The TCP payload of a packet at an MTU of 1,500 bytes. */
  static final int PACKET_BYTES = 1448;

  private static final long MIN_RETRANSMISSION_DELAY_NS = 10_000_000;

  static PathModel create(
      NetworkProfile profile, LinkFaults faults, Endpoint sender, Endpoint receiver) {
    long delayNs =
        Math.round(profile.getRoundTripMs(sender.member(), receiver.member()) * 1e6 / 2)
            * (faults.isDelayed(sender, receiver) ? FAULT_DELAY_FACTOR : 1);
    boolean isCrossRegion = profile.isCrossRegion(sender.member(), receiver.member());
    return new PathModel(
        delayNs,
        isCrossRegion ? Math.round(delayNs * profile.jitterPercent() / 100) : 0,
        (isCrossRegion ? profile.lossPercent() / 100 : 0)
            + (faults.isLossy(sender, receiver) ? FAULT_LOSS_PROBABILITY : 0),
        faults.isBlocked(sender, receiver));
  }

  long sampleDelayNs(RandomGenerator random) {
    return jitterNs == 0 ? delayNs : delayNs + random.nextLong(jitterNs);
  }

  /**
   * Returns the time that retransmissions add to {@code byteCount} bytes. Each costs one and a half
   * round trips: TCP repairs a loss after one if more data follows, and after two by a tail loss
   * probe. A retransmission may itself be lost.
   */
  long sampleRetransmissionDelayNs(int byteCount, RandomGenerator random) {
    if (lossProbability == 0) {
      return 0;
    }
    long totalNs = 0;
    double probability = 1 - Math.pow(1 - lossProbability, Math.ceilDiv(byteCount, PACKET_BYTES));
    while (random.nextDouble() < probability) {
      totalNs += Math.max(3 * delayNs, MIN_RETRANSMISSION_DELAY_NS);
      probability = lossProbability;
    }
    return totalNs;
  }
}
