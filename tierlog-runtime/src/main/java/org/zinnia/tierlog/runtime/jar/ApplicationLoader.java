package org.zinnia.tierlog.runtime.jar;

import org.zinnia.tierlog.application.ApplicationFactory;
import org.zinnia.tierlog.protocol.crypto.Hash;

/** Supplies the application that a configuration pins. Thread-safe. */
@FunctionalInterface
public interface ApplicationLoader {
  /** For a cluster that runs only the built-in ledger. */
  ApplicationLoader NONE =
      (jarSha256, _) -> {
        throw new IllegalArgumentException("no application jar has SHA-256 " + jarSha256.toHex());
      };

  /**
   * Returns a factory that shares no field, not even a static one, with any earlier result.
   *
   * @throws IllegalArgumentException if the jar is missing or does not load
   */
  ApplicationFactory loadFactory(Hash jarSha256, int protocolVersion);
}
