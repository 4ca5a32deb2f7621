package org.zinnia.tierlog.storage;

import org.jspecify.annotations.Nullable;

/** Where a replica keeps its {@link HighWaterMark}, apart from its data. */
public interface MarkStorage {
  /**
   * What the storage holds.
   *
   * @param id also stored in the data directory that the mark belongs to
   * @param safetyVersion the version of that directory's last synced safety state
   * @param logPosition how far that directory's log was durable, which covers all signed data
   */
  record Mark(long id, long safetyVersion, long logPosition) {
    /** Stands for a mark that is damaged, or is a copy. No data directory matches it. */
    public static final Mark INVALID = new Mark(0, Long.MAX_VALUE);

    /**
     * How far each start raises the safety version. A frozen process that wakes after another has
     * taken the mark over appends records until its next sync fails, but never this many.
     */
    static final long START_VERSION_INCREMENT = 1L << 32;

    /** Creates a mark as release 0.3.0 wrote it, whose version also covered the data. */
    public Mark(long id, long safetyVersion) {
      this(id, safetyVersion, 0);
    }

    /** Returns whether no process has started on the mark between {@code earlier} and this one. */
    public boolean hasSameWriter(Mark earlier) {
      return id == earlier.id && safetyVersion - earlier.safetyVersion < START_VERSION_INCREMENT;
    }
  }

  /** Returns null if there is no mark. */
  @Nullable Mark readMark();

  /** Returns whether {@link #writeMark} overwrites the mark that {@link #readMark} returned. */
  boolean isOverwritable();

  /** Replaces the mark durably. */
  void writeMark(Mark mark);

  /** Returns an id that no earlier mark or start of this replica has had. */
  long drawId();
}
