package org.zinnia.tierlog.application;

/** The environment of one call of an {@link Application}. It is valid only during that call. */
public interface BlockContext {
  int MAX_EVENT_BYTES = 4096;

  /** Returns the block's certified Unix time, or 0 at the genesis. It is the only valid clock. */
  long getTimestampMs();

  State getState();

  /**
   * Appends an event to the feed of {@code member}. The event records the log index of the current
   * instruction, if there is one, so {@code payload} need not repeat that instruction.
   *
   * @throws IllegalArgumentException if {@code member} has never been a member, {@code type} is not
   *     in the schema, or {@code payload} exceeds {@link #MAX_EVENT_BYTES}
   */
  void emitEvent(int member, EventType type, byte[] payload);
}
