package org.zinnia.tierlog.storage;

import org.jspecify.annotations.Nullable;

/** A mark in memory, for simulations and tests. Every write is durable. */
public final class MemoryMarkStorage implements MarkStorage {
  private @Nullable Mark mark;
  private long lastId;

  /** Puts back what {@link #readMark} returned earlier, or deletes the mark for null. */
  public void restoreMark(@Nullable Mark earlierMark) {
    mark = earlierMark;
  }

  @Override
  public @Nullable Mark readMark() {
    return mark;
  }

  @Override
  public boolean isOverwritable() {
    return true;
  }

  @Override
  public void writeMark(Mark nextMark) {
    mark = nextMark;
  }

  @Override
  public long drawId() {
    return ++lastId;
  }
}
