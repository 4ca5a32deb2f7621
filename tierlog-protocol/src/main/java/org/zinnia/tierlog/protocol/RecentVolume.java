package org.zinnia.tierlog.protocol;

/**
 * How much a receiver has acknowledged in about the last {@code horizonMs}, which sizes a sender's
 * window. The sum decays only when an acknowledgement arrives, and a silence counts as half a
 * horizon at most, so a sender resumes near its earlier rate after an outage.
 */
public final class RecentVolume {
  private final double horizonMs;
  private double cost;
  private long updatedMs;

  public RecentVolume(long horizonMs) {
    this.horizonMs = (double) horizonMs;
  }

  public long getCost() {
    return (long) cost;
  }

  /** Reports that what was in flight has been sent in vain. */
  public void halveCost() {
    cost /= 2;
  }

  public void addCost(long acknowledgedCost, long nowMs) {
    double horizonCount = Math.clamp((nowMs - updatedMs) / horizonMs, 0, 0.5);
    cost = cost * StrictMath.exp(-horizonCount) + (double) acknowledgedCost;
    updatedMs = nowMs;
  }
}
