package org.zinnia.tierlog.core.port;

import org.zinnia.tierlog.protocol.cluster.Configuration;

/** A replica's identity, and its signing keys before and after each rotation. */
public interface Keyring {
  int member();

  /**
   * Returns the keys that {@code configuration} lists for the member. A replica that lacks them
   * only replays that configuration's epochs, and may return any others.
   */
  ReplicaKeys selectKeys(Configuration configuration);
}
