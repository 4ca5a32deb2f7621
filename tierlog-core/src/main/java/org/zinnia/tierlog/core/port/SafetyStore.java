package org.zinnia.tierlog.core.port;

import java.util.List;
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

  /**
   * Returns the random ids of the processes that have run on this directory from its last committed
   * nonce on, while it has matched its mark. The last is this process's, and is durable.
   */
  List<Long> getStartIds();

  /**
   * Lets an untrusted directory take over the high-water mark with the next sync. Its later starts
   * can then tell it from a copy, and keep their {@link #getStartIds}.
   */
  void claimMark();
}
