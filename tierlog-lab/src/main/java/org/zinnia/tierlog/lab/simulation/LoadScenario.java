package org.zinnia.tierlog.lab.simulation;

import java.util.List;
import org.zinnia.tierlog.lab.network.NetworkProfile;

/**
 * A cluster whose machines have limited CPU, its load, and one fault.
 *
 * @param loadMegabytesPerS the offered rate of instruction bytes, of all members together
 * @param capacityMegabytesPerS what the mean machine can send and receive together
 * @param capacitySpreadPercent how far a machine's capacity differs from the mean at most
 * @param warmUpS the load before the fault. Its rate rises during the first half.
 * @param faultS the duration of a fault other than a split or a power cut, which have their own
 * @param recoveryS for how long the run is measured after the fault is undone. With 0 it is not
 *     undone.
 * @param hasBusyHosts whether every machine is 1.4 times slower and stalls, for the whole run
 */
public record LoadScenario(
    int memberCount,
    int committeeCount,
    NetworkProfile network,
    double loadMegabytesPerS,
    double capacityMegabytesPerS,
    int capacitySpreadPercent,
    LoadFault fault,
    int warmUpS,
    int faultS,
    int recoveryS,
    boolean hasBusyHosts) {
  /** networks/continental.json without its bandwidth, which exceeds what a replica uses. */
  public static final NetworkProfile CONTINENTAL =
      new NetworkProfile(
          List.of("east", "central", "west", "overseas"),
          List.of("east", "central", "west", "east", "central", "west", "east", "overseas"),
          List.of(
              List.of(2.0, 26.0, 66.0, 80.0),
              List.of(26.0, 2.0, 46.0, 102.0),
              List.of(66.0, 46.0, 2.0, 140.0),
              List.of(80.0, 102.0, 140.0, 2.0)),
          10,
          0.01,
          null);

  /** A cluster sustains a log of about this fraction of its mean machine's capacity. */
  private static final double SUSTAINABLE_FRACTION = 1.0 / 3;

  public LoadScenario {
    faultS = fault.action().getOutageS() > 0 ? fault.action().getOutageS() : faultS;
  }

  /** Creates a scenario on quiet hosts. */
  public LoadScenario(
      int memberCount,
      int committeeCount,
      NetworkProfile network,
      double loadMegabytesPerS,
      double capacityMegabytesPerS,
      int capacitySpreadPercent,
      LoadFault fault,
      int warmUpS,
      int faultS,
      int recoveryS) {
    this(
        memberCount,
        committeeCount,
        network,
        loadMegabytesPerS,
        capacityMegabytesPerS,
        capacitySpreadPercent,
        fault,
        warmUpS,
        faultS,
        recoveryS,
        /* hasBusyHosts= */ false);
  }

  /** Returns the offered rate while the fault lasts. */
  double getFaultLoadMegabytesPerS() {
    return switch (fault.action()) {
      case OVERLOAD_2X -> 2 * SUSTAINABLE_FRACTION * capacityMegabytesPerS;
      case OVERLOAD_5X -> 5 * SUSTAINABLE_FRACTION * capacityMegabytesPerS;
      default -> loadMegabytesPerS;
    };
  }
}
