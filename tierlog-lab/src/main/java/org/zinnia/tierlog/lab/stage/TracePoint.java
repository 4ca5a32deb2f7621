package org.zinnia.tierlog.lab.stage;

/** The points of an instruction's path, in order. Each but the first ends a stage. */
public enum TracePoint {
  /** The load generator's scheduled time. */
  SCHEDULED(""),
  /** The entry replica has verified the bundle. */
  ENTERED("linger"),
  /** A member of the lane's committee, normally its leader, has verified the bundle. */
  FORWARDED("to_lane_leader"),
  /** The lane leader sends a batch with the bundle. */
  PROPOSED("lane_wait"),
  /** The lane leader sends the batch's commit certificate. */
  LANE_COMMITTED("lane_commit"),
  /** The entry replica commits the block that orders the bundle. */
  ORDERED("ordering"),
  /** The entry replica has enough replies for that block. */
  SAVED("replies"),
  /** The client has verified the receipt. */
  VERIFIED("verification");

  private final String stageName;

  TracePoint(String stageName) {
    this.stageName = stageName;
  }

  /** Returns the name of the stage that ends at this point. */
  String getStageName() {
    return stageName;
  }
}
