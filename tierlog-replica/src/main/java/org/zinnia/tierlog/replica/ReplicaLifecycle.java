package org.zinnia.tierlog.replica;

/**
 * What a running replica does. A new member's goes from {@link #SYNCING} through {@link #LEARNER}
 * to {@link #VOTER}; any other skips {@link #LEARNER}. Each start begins with {@link #SYNCING}.
 */
public enum ReplicaLifecycle {
  /** It catches up, or recovers the right to sign. */
  SYNCING,
  /** It stores and executes each new block, and has no vote in the configuration. */
  LEARNER,
  /** It has recovered in tier 2, so that it votes and may serve clients. */
  VOTER,
  /** It only serves history: its member has been removed, or its epoch needs a later build. */
  HALTED
}
