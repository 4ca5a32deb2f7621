package org.zinnia.tierlog.lab.bench;

import java.nio.file.Path;

/** Where the rows of a run come from. */
public sealed interface Load {
  int DEFAULT_PAYLOAD_BYTES = 400;

  /** If {@code isPacs008}, each payload has the size of its message, not {@code payloadBytes}. */
  record Rate(double ratePerS, double durationS, int payloadBytes, boolean isPacs008)
      implements Load {}

  record Trace(Path file) implements Load {}
}
