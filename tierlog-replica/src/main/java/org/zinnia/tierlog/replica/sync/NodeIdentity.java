package org.zinnia.tierlog.replica.sync;

import java.util.Collection;
import org.zinnia.tierlog.core.port.Keyring;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Who a process is in the latest known configuration, which may be ahead of its log. A site switch
 * exchanges the ids of a member's two sites.
 */
public record NodeIdentity(Keyring keys, EpochChain epochs) {
  /** Returns the id by which peers know this process. */
  public int getLatestId() {
    return keys.getNodeId(getConfiguration());
  }

  public boolean isVoter() {
    Configuration configuration = getConfiguration();
    return configuration.isVoter(keys.getNodeId(configuration));
  }

  /** Returns whether {@code peer} is a learner or an observer, current or revoked. */
  public boolean isFollower(int peer) {
    return NodeIds.isObserver(peer) || getConfiguration().isLearner(peer);
  }

  /** Returns whether its member has been removed, or it is an observer that has been revoked. */
  public boolean isRemoved() {
    Configuration configuration = getConfiguration();
    int id = keys.getNodeId(configuration);
    return NodeIds.isObserver(id) ? !configuration.hasNode(id) : configuration.isRemoved(id);
  }

  /**
   * Drops what is addressed to this process's own id, which in an earlier epoch was the other
   * site's.
   */
  public Network excludeSelf(Network network) {
    return (receivers, message) -> {
      int self = getLatestId();
      Collection<Integer> peers =
          receivers.contains(self)
              ? receivers.stream().filter(peer -> peer != self).toList()
              : receivers;
      if (!peers.isEmpty()) {
        network.multicast(peers, message);
      }
    };
  }

  Configuration getConfiguration() {
    return epochs.getLatestEpoch().getConfiguration();
  }
}
