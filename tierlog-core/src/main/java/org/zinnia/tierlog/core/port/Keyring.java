package org.zinnia.tierlog.core.port;

import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Member;

/** A replica's identity, and its signing keys before and after each rotation. */
public interface Keyring {
  /** Returns the id of its member, which both sites share, or that of an observer. */
  int member();

  /**
   * Returns the keys that {@code configuration} lists for the member. A replica that lacks them
   * only replays that configuration's epochs, and may return any others.
   */
  ReplicaKeys selectKeys(Configuration configuration);

  /** Returns whether the replica could load the keys of {@code description}. */
  default boolean hasKeys(Member description) {
    return true;
  }

  /** Returns the id of this process in {@code configuration}: {@link #member}, or its standby's. */
  default int getNodeId(Configuration configuration) {
    return configuration.getNodeId(getSiteId());
  }

  /**
   * Returns the id under which the keys are listed. It differs from {@link #member} for a secondary
   * site.
   */
  default int getSiteId() {
    return member();
  }
}
