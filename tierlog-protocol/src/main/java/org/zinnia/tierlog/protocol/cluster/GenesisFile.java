package org.zinnia.tierlog.protocol.cluster;

import java.io.IOException;
import java.nio.file.Path;

/** The {@link JsonFormat} of a {@link Genesis}. */
public final class GenesisFile {
  /** More than twice the size of the largest membership with every client key in use. */
  private static final int MAX_FILE_BYTES = 32 << 20;

  private static final JsonFormat<Genesis> FORMAT =
      new JsonFormat<>("genesis file", Genesis.class, 1, MAX_FILE_BYTES);

  private GenesisFile() {}

  /**
   * Reads a genesis without verifying its keys; see {@link Genesis#verifyKeys}.
   *
   * @throws IllegalArgumentException if the content is invalid; the message names the file and key
   */
  public static Genesis read(Path file) throws IOException {
    return FORMAT.read(file);
  }

  /** Creates the file. It never replaces one, since data directories depend on their genesis. */
  public static void write(Path file, Genesis genesis) throws IOException {
    FORMAT.write(file, genesis);
  }
}
