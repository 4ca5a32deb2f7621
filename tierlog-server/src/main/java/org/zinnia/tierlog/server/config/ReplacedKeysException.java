package org.zinnia.tierlog.server.config;

import java.nio.file.Path;
import org.zinnia.tierlog.protocol.cluster.NodeIds;

/** Governance has replaced the replica's keys, and their successors are missing. */
public final class ReplacedKeysException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  /** Reports the revocation of an observer or a secondary site. */
  ReplacedKeysException(int siteId) {
    super(NodeIds.formatSite(siteId) + " has been revoked");
  }

  ReplacedKeysException(int siteId, long configurationNumber, Path keyDirectory, Exception cause) {
    super(
        "governance has replaced the replica keys of %s: put those of configuration %d in %s or %s (%s)"
            .formatted(
                NodeIds.formatSite(siteId),
                configurationNumber,
                keyDirectory,
                ReplicaKeyring.resolveNextDirectory(keyDirectory),
                cause.getMessage()),
        cause);
  }
}
