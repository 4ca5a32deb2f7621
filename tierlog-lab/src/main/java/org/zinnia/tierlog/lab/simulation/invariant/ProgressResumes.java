package org.zinnia.tierlog.lab.simulation.invariant;

import java.util.List;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.Scheduler;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedClient;
import org.zinnia.tierlog.protocol.cluster.Parameters;

/**
 * Once a quorum of each committee can talk, every client has a new instruction saved within 5 s.
 */
public final class ProgressResumes implements Invariant {
  public static final int BOUND_MS = 5000;

  /** The longest round trip for which the bound is promised: 160 ms, plus 10% of jitter. */
  private static final int MAX_PROMISED_ROUND_TRIP_MS = 176;

  /** A late run continues for this many bounds, which tells a slow cluster from a stuck one. */
  private static final int STUCK_TIMEOUT_FACTOR = 6;

  private final Cluster cluster;

  public ProgressResumes(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Returns {@link #BOUND_MS}, or on a slower network the same number of round trips. */
  public static long getBoundMs(Parameters parameters) {
    return Math.max(
        BOUND_MS, (long) BOUND_MS * parameters.roundTripMs() / MAX_PROMISED_ROUND_TRIP_MS);
  }

  /**
   * Has each client submit an instruction, runs until all of them are saved, and returns how long
   * that took.
   */
  public long measureRecoveryMs() {
    long boundMs = getBoundMs(cluster.getSpec().parameters());
    long recoveryMs = waitUntilSaved(STUCK_TIMEOUT_FACTOR * boundMs);
    if (recoveryMs > boundMs) {
      throw createViolation(
          "late: new instructions are saved after %d ms, expected at most %d", recoveryMs, boundMs);
    }
    return recoveryMs;
  }

  /** Does the same without the bound, which against liars holds only in probability. */
  public long waitUntilSaved() {
    return waitUntilSaved(STUCK_TIMEOUT_FACTOR * getBoundMs(cluster.getSpec().parameters()));
  }

  private long waitUntilSaved(long timeoutMs) {
    Scheduler scheduler = cluster.getScheduler();
    List<SimulatedClient> clients = cluster.getClients();
    int[] sequences = clients.stream().mapToInt(SimulatedClient::createInstruction).toArray();
    long startMs = scheduler.getNowMs();
    for (int index = 0; index < sequences.length; index++) {
      SimulatedClient client = clients.get(index);
      int sequence = sequences[index];
      if (!scheduler.runUntil(
          () -> client.getSavedCount() > sequence, startMs + timeoutMs - scheduler.getNowMs())) {
        throw createViolation(
            "stuck: sequence %d of %s is unsaved after %d ms",
            sequence, client.getStream(), scheduler.getNowMs() - startMs);
      }
    }
    return scheduler.getNowMs() - startMs;
  }
}
