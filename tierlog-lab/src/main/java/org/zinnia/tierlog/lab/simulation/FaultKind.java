package org.zinnia.tierlog.lab.simulation;

/** What {@link Chaos} can do to a cluster. */
public enum FaultKind {
  /** Drops a share of all messages. */
  LOSS,
  /** Cuts some machines off from the others. */
  PARTITION,
  /** Drops what some machines send, or what they are sent. */
  ONE_WAY_PARTITION,
  /** Holds back one traffic class of some machines, and then delivers it. */
  STALL,
  PAUSE,
  /** Kills processes, and restarts them later. */
  CRASH,
  /** Cuts the power of machines, at once or in the middle of a store operation. */
  POWER_CUT,
  WIPED_DISK,
  ROLLED_BACK_DISK,
  SLOW_SYNC,
  SLOW_EXECUTION,
  /** Steps wall clocks by up to 30 s. Healing does not undo it. */
  CLOCK_SKEW,
  /** Blocks syncs, execution and reads for peers, while the protocol thread keeps running. */
  HUNG_DISK
}
