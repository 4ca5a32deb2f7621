package org.zinnia.tierlog.server.monitoring;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.replica.ReplicaStatus;
import org.zinnia.tierlog.server.transport.TrafficCounters;
import org.zinnia.tierlog.storage.Archiver;

/** What a running replica shows to monitoring. Implementations are thread-safe. */
public interface MonitoredReplica {
  /** Returns the status after a recent poll. */
  ReplicaStatus getStatus();

  Parameters getParameters();

  /** Returns the number of voters other than this replica. */
  int getPeerCount();

  TrafficCounters getTrafficCounters();

  /** Starts to time the stages and the round trips to peers. */
  void recordDurations(DurationRecorder recorder);

  /** Returns none unless an archive is configured. */
  Optional<Archiver> getArchiver();

  /** Returns why archived history cannot be read, if that is so. */
  Optional<String> findArchiveFailure();

  /** Returns why the application has stopped execution, if it has. */
  Optional<String> findApplicationFault();

  /** Returns the bytes of all messages that wait to be sent to peers. */
  long getQueuedBytes();

  /** Returns the estimate by which background transfers are paced. */
  double getUploadCapacityBytesPerS();

  /** Returns how many messages and connections were rejected as ones no correct replica sends. */
  long getMisbehaviorCount();

  /** Completes once the protocol thread has handled the events that it has now. */
  CompletableFuture<Void> probeProtocolThread();

  /** Completes once a sync of the log has ended that started after this call. */
  CompletableFuture<Void> probeDisk();

  /** Returns whether the replica has committed a block that is newer than this call, in time. */
  boolean commitFreshNonce(Duration timeout) throws InterruptedException;
}
