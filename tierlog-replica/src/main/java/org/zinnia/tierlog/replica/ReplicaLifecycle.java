package org.zinnia.tierlog.replica;

/**
 * What a running replica does. A new member's goes from {@link #SYNCING} through {@link #LEARNER}
 * to {@link #VOTER}; an observer's stays at {@link #LEARNER}, and a site switch moves a replica
 * between that and {@link #VOTER}. Each start begins with {@link #SYNCING}.
 */
public enum ReplicaLifecycle {
  /** It catches up, or recovers the right to sign. */
  SYNCING,
  /** It stores and executes each new block , but has no vote in the configuration. */
  LEARNER,
  /** It has recovered in tier 2, so that it votes and may serve clients. */
  VOTER,
  /** It only serves history: its member has been removed, or its epoch needs a later build. */
  HALTED
}
