package org.zinnia.tierlog.lab.simulation.cluster;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.zinnia.tierlog.server.egress.EgressScheduler;

/**
 * Runs an {@link EgressScheduler} in virtual time. The machine's own queues stand in for probes.
 */
final class SimulatedEgress implements EgressScheduler.Timer {
  private static final int PROBE_ROUND_TRIP_MS = 150;

  private final Cluster cluster;
  private final Machine machine;
  private final EgressScheduler scheduler;
  private boolean isProbeInFlight;

  SimulatedEgress(Cluster cluster, Machine machine) {
    this.cluster = cluster;
    this.machine = machine;
    this.scheduler = new EgressScheduler(this);
  }

  CompletableFuture<EgressScheduler.Turn> requestTurn(int peer) {
    return scheduler.requestTurn(peer);
  }

  void chargeBytes(long byteCount) {
    scheduler.chargeBytes(byteCount);
    if (isProbeInFlight || !scheduler.isProbing()) {
      return;
    }
    isProbeInFlight = true;
    long sentNs = getNowNs();
    long excessDelayNs =
        TimeUnit.MILLISECONDS.toNanos(measureBacklogMs()) - scheduler.registerProbe();
    cluster
        .getScheduler()
        .scheduleAfter(
            PROBE_ROUND_TRIP_MS,
            () -> {
              isProbeInFlight = false;
              scheduler.onDelaySample(machine.getMember(), true, sentNs, excessDelayNs);
            });
  }

  @Override
  public long getNowNs() {
    return TimeUnit.MILLISECONDS.toNanos(cluster.getScheduler().getNowMs());
  }

  @Override
  public void scheduleTask(Runnable task, long delayNs) {
    cluster.getScheduler().scheduleAfter(Math.ceilDiv(delayNs, 1_000_000), task);
  }

  private long measureBacklogMs() {
    SharedLink uplink = cluster.getNetwork().getUplink(machine);
    return (uplink == null ? 0 : uplink.getBacklogMs())
        + (cluster.getBatchCache() == null ? 0 : machine.getProcessor().getBacklogMs());
  }
}
