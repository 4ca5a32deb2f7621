package org.zinnia.tierlog.server;

import java.lang.System.Logger;
import java.util.Map;
import org.zinnia.tierlog.client.BoundaryFetcher;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.server.api.ReplicaHandle;
import org.zinnia.tierlog.server.runtime.LogEvent;

/**
 * Exchanges boundaries through the client API. After a governance record that only one of two
 * replicas has, the transport between them may refuse a certificate, an address or a wire version.
 */
final class EpochDiscovery {
  private static final Logger LOGGER = System.getLogger(ReplicaServer.class.getName());

  private final EpochChain epochs;
  private final int self;

  EpochDiscovery(EpochChain epochs, int self) {
    this.epochs = epochs;
    this.self = self;
  }

  /**
   * Fetches boundaries whenever the replica has committed nothing for two timeouts. Once the
   * replica has been removed, it waits until no peer needs the boundary from here.
   */
  void watchProgress(ReplicaHandle replica) throws InterruptedException {
    while (!isRemoved()) {
      long height = replica.getStatus().checkpoint().height();
      Thread.sleep(getPeriodMs());
      if (replica.getStatus().checkpoint().height() == height) {
        BoundaryFetcher.fetchOnce(epochs);
      }
    }
    while (!isRemovalComplete()) {
      Thread.sleep(getPeriodMs());
    }
    new LogEvent(
            "removed",
            "member %d has been removed, and its replica can be stopped".formatted(self),
            Map.of())
        .log(LOGGER);
  }

  /**
   * Returns whether a quorum of the remaining members has committed this one's removal. It blocks.
   */
  boolean isRemovalComplete() {
    return isRemoved()
        && BoundaryFetcher.countBoundaryHolders(epochs)
            >= epochs.getLatestEpoch().getValidators().getQuorum();
  }

  private boolean isRemoved() {
    return epochs.getLatestEpoch().getConfiguration().isRemoved(self);
  }

  private long getPeriodMs() {
    return 2L * epochs.getLatestEpoch().getParameters().blockTimeoutMs();
  }
}
