package org.zinnia.tierlog.server.monitoring;

import java.util.concurrent.CompletableFuture;
import org.zinnia.tierlog.core.ReplicaStatus;
import org.zinnia.tierlog.server.transport.TrafficCounters;

/** What a running replica shows to monitoring. Implementations are thread-safe. */
public interface MonitoredReplica {
  /** Returns the status after a recent poll. */
  ReplicaStatus getStatus();

  TrafficCounters getTrafficCounters();

  /** Returns the bytes of all messages that wait to be sent to peers. */
  long getQueuedBytes();

  /** Returns how many messages and connections were rejected as ones no correct replica sends. */
  long getMisbehaviorCount();

  /** Completes once the protocol thread has handled the events that it has now. */
  CompletableFuture<Void> probeProtocolThread();
}
