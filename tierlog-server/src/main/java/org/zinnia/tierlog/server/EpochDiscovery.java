package org.zinnia.tierlog.server;

import org.zinnia.tierlog.protocol.cluster.BoundaryFetcher;
import org.zinnia.tierlog.protocol.cluster.EpochChain;
import org.zinnia.tierlog.server.api.ReplicaHandle;
import org.zinnia.tierlog.server.transport.Transport;

/**
 * Fetches boundaries for a replica that has missed a governance record. Its peers may have
 * certificates or addresses that it does not know, or may refuse its own, so the transport cannot
 * tell it.
 */
final class EpochDiscovery implements AutoCloseable {
  /** Without a rejected connection, an outage is far more likely than a missed record. */
  private static final int SILENCE_PERIOD_MS = 60_000;

  private final EpochChain epochs;
  private final ReplicaHandle replica;
  private final Transport transport;
  private final Thread thread;

  EpochDiscovery(
      EpochChain epochs, ReplicaHandle replica, Transport transport, Lifecycle lifecycle) {
    this.epochs = epochs;
    this.replica = replica;
    this.transport = transport;
    this.thread =
        Thread.ofVirtual()
            .name("discovery")
            .start(lifecycle.guardTask("epoch discovery", this::watchProgress));
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void watchProgress() {
    long silenceMs = 0;
    while (true) {
      long height = replica.getStatus().checkpoint().height();
      long rejectionCount = transport.getRejectionCount();
      int periodMs = 2 * epochs.getLatestEpoch().getParameters().blockTimeoutMs();
      try {
        Thread.sleep(periodMs);
      } catch (InterruptedException _) {
        return;
      }
      silenceMs = replica.getStatus().checkpoint().height() > height ? 0 : silenceMs + periodMs;
      if (silenceMs >= SILENCE_PERIOD_MS
          || (silenceMs > 0 && transport.getRejectionCount() > rejectionCount)) {
        silenceMs = 0;
        BoundaryFetcher.fetchOnce(epochs);
      }
    }
  }
}
