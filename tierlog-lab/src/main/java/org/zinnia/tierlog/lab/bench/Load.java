package org.zinnia.tierlog.lab.bench;

import java.nio.file.Path;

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
}
