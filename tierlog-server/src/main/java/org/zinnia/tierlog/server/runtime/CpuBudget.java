package org.zinnia.tierlog.server.runtime;

import java.util.function.DoubleSupplier;

/**
 * The CPU time that one remote party has caused, on all threads. Its recent use orders its tasks in
 * a {@link FairScheduler}, and a token bucket limits its sustained use. A cost is known only after
 * the work, so the bucket may go into debt. Thread-safe.
 */
public final class CpuBudget {
  /** The time in which recent use decays to 1/e. */
  private static final double DECAY_NS = 1e9;

  /** The bucket holds this much time at its rate, which covers class loading in a cold JVM. */
  private static final long BURST_NS = 4_000_000_000L;

  private static final long MAX_DELAY_NS = 5_000_000_000L;

  private final double maxCores;
  private final DoubleSupplier weight;
  private double recentCpuNs;
  private long chargedAtNs;
  private long fullAtNs;

  /** Creates a budget whose share of a saturated thread is proportional to {@code weight}. */
  public CpuBudget(double maxCores, DoubleSupplier weight, long nowNs) {
    this.maxCores = maxCores;
    this.weight = weight;
    this.chargedAtNs = nowNs;
    this.fullAtNs = nowNs;
  }

  public synchronized void chargeCpu(long cpuNs, long nowNs) {
    recentCpuNs = recentCpuNs * Math.exp((chargedAtNs - nowNs) / DECAY_NS) + cpuNs;
    chargedAtNs = nowNs;
    long refillNs = Math.max(0, fullAtNs - nowNs) + (long) (cpuNs / maxCores);
    fullAtNs = nowNs + Math.min(refillNs, BURST_NS + MAX_DELAY_NS);
  }

  /** Returns the time until the bucket is out of debt. */
  public synchronized long getDelayNs(long nowNs) {
    return Math.max(0, fullAtNs - nowNs - BURST_NS);
  }

  /** Returns the recent use as a share of one core. */
  public synchronized double getRecentCores(long nowNs) {
    return recentCpuNs * Math.exp((chargedAtNs - nowNs) / DECAY_NS) / DECAY_NS;
  }

  /**
   * Returns the time at which the weighted recent use has decayed to one nanosecond. It orders
   * budgets as that use does, but does not change between charges, so a heap can be keyed by it.
   */
  long getIdleAtNs() {
    double currentWeight = weight.getAsDouble();
    synchronized (this) {
      return chargedAtNs + (long) (DECAY_NS * Math.log1p(recentCpuNs / currentWeight));
    }
  }
}
