package org.zinnia.tierlog.storage;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.storage.MarkStorage.Mark;

/** A mark in memory, for simulations and tests. Every write is durable. */
public final class MemoryMarkStorage implements MarkStorage {
  private @Nullable Mark mark;
  private long lastId;

  public MemoryMarkStorage() {
    this(0);
  }

  /** Creates a storage whose ids differ from those of any other {@code hostIndex}. */
  public MemoryMarkStorage(int hostIndex) {
    lastId = (long) hostIndex << Integer.SIZE;
  }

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
