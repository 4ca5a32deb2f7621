package org.zinnia.tierlog.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;

/** A directory or a bucket that has one {@link Archive} for each log. */
public interface ArchiveLocation {
  /** Returns the archive of the log with the id {@code logId}, which need not exist yet. */
  Archive openArchive(String logId);

  /** Returns the names of the location's entries. */
  List<String> listEntries();

  /**
   * Checks the settings without a request to any server.
   *
   * @throws IllegalArgumentException if they are invalid
   */
  void checkSettings();

  /**
   * Checks that a volume is in place. Unlike a setting, it may just be late.
   *
   * @throws IllegalStateException if it is not
   */
  default void checkMounted() {}

  /** Returns the ids of the logs that have a segment. */
  default List<String> listLogIds() {
    return listEntries().stream()
        .filter(name -> name.matches("[0-9a-f]{16}") && openArchive(name).hasSegments())
        .toList();
  }

  /**
   * Returns {@code logId} or, if that is null, the id of the only log.
   *
   * @throws IllegalArgumentException if there is no such log
   */
  default String selectLogId(@Nullable String logId) {
    List<String> ids = listLogIds();
    Checks.checkArgument(!ids.isEmpty(), "%s holds no log", this);
    Checks.checkArgument(
        logId == null ? ids.size() == 1 : ids.contains(logId),
        "%s holds the logs %s; name one of them with --log",
        this,
        ids);
    return logId == null ? ids.getFirst() : logId;
  }
}
