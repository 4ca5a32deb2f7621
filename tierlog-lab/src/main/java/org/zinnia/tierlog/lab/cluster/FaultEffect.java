package org.zinnia.tierlog.lab.cluster;

/** The condition that a fault keeps its replicas in, until it is undone. */
public enum FaultEffect {
  STOPPED,
  PAUSED,
  ISOLATED,
  OUTBOUND_BLOCKED,
  LOSSY,
  THROTTLED,
  SLOW_DISK,
  THROTTLED_DISK,
  HUNG_DISK,
  FULL_DISK,
  SKEWED_CLOCK,
  KEY_ROTATION,
  LYING
}
