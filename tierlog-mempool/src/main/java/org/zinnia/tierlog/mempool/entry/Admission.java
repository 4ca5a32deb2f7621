package org.zinnia.tierlog.mempool.entry;

/** An entry replica's answer to a submitted bundle. */
public sealed interface Admission {
  /** The replica resends the bundle until its stream's counter has passed it. */
  record Accepted() implements Admission {}

  /** Every sequence of the bundle is already in the committed log, possibly with other bytes. */
  record AlreadyOrdered() implements Admission {}

  /** The replica has not kept the bundle. */
  record Refused(String cause, int retryAfterMs) implements Admission {}
}
