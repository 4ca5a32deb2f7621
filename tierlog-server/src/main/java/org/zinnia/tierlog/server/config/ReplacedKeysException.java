package org.zinnia.tierlog.server.config;

import java.nio.file.Path;

/** Governance has replaced the replica's keys, and their successors are missing. */
public final class ReplacedKeysException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  ReplacedKeysException(int member, long configurationNumber, Path keyDirectory, Exception cause) {
    super(
        "governance has replaced the replica keys of member %d: put those of configuration %d in %s or %s (%s)"
            .formatted(
                member,
                configurationNumber,
                keyDirectory,
                ReplicaKeyring.resolveNextDirectory(keyDirectory),
                cause.getMessage()),
        cause);
  }
}
