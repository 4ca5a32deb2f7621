package org.zinnia.tierlog.lab.bench;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/** Where the rows of a run come from. */
public sealed interface Load {
  int DEFAULT_PAYLOAD_BYTES = 400;

  /**
   * Poisson arrivals.
   *
   * @param busyRatePerS if not 0, member 0's rate; {@code ratePerS} is then that of the others
   * @param isPacs008 whether each payload has the size of its message, not {@code payloadBytes}
   */
  record Rate(
      double ratePerS, double busyRatePerS, double durationS, int payloadBytes, boolean isPacs008)
      implements Load {}

  record Trace(Path file) implements Load {}

  /**
   * The sum of independent flows.
   *
   * @param unbatchedMembers they sign a bundle for each instruction
   */
  record Flows(List<Flow> flows, Set<Integer> unbatchedMembers) implements Load {}
}
