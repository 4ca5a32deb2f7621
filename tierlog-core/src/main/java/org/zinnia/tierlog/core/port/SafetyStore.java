package org.zinnia.tierlog.core.port;

import org.zinnia.tierlog.consensus.EngineState;

/** The part of {@link ReplicaStore} that decides what the replica may sign. */
public interface SafetyStore extends LogStore {
  void appendEngineState(EngineState state);

  void appendRecoveryMarker(RecoveryMarker marker);

  void appendNonceHeight(long height);

  /** Returns the height of the block with the last nonce by which this directory started, or 0. */
  long getNonceHeight();

  /** Returns a random id, which changes when the data directory is found to be a copy. */
  long getDirectoryId();
}
