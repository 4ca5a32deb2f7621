package org.zinnia.tierlog.lab.simulation.invariant;

import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.cluster.NodeIds;

/** In each epoch, one site of a member signs, and no observer does. */
public final class OnlyVotingSitesSign implements Invariant {
  private final Cluster cluster;

  public OnlyVotingSitesSign(Cluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void onSignatureSent(Machine machine, Statement statement) {
    long epoch = statement.engine().epoch();
    if (cluster.getSpec().hasObservers()
        && NodeIds.isObserver(
            cluster.getEpoch(epoch).getConfiguration().getNodeId(machine.getSiteId()))) {
      throw createViolation("%s signs %s, but has no vote in epoch %d", machine, statement, epoch);
    }
  }
}
