package org.zinnia.tierlog.lab.cluster;

/** The condition that a fault keeps its replicas in, until it is undone. */
public enum FaultEffect {
  STOPPED,
  PAUSED,
  /** Stopped and resumed repeatedly by the command that owns the fault. */
  INTERMITTENTLY_PAUSED,
  ISOLATED,
  OUTBOUND_BLOCKED,
  LOSSY,
  THROTTLED,
  DELAYED,
  SLOW_DISK,
  THROTTLED_DISK,
  HUNG_DISK,
  FULL_DISK,
  SKEWED_CLOCK,
  KEY_ROTATION,
  LYING
}
