package org.zinnia.tierlog.storage;

import java.util.Map;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;

/**
 * Names the files that a horizon has made unnecessary, in the data directory and in the archive.
 *
 * @param firstParts the first retained part of each file that is in use, by the name of the whole
 */
record PrunedFiles(StoredHorizon horizon, Map<String, Long> firstParts) {
  private static final Pattern SPAN_FILE =
      Pattern.compile(
          "([0-9]+-)?((heights|log-nodes|streams|outcomes|outcome-nodes)(-[1-9][0-9]{0,6})?[.](index|data)"
              + "|(snapshot|outcomes-checkpoint|outcomes-spare-checkpoint)([.]draft)?)");

  /**
   * An operator's copy may have a date where a span's file has its base height, so only listed
   * spans count.
   */
  boolean containsLocalFile(String name) {
    return containsFile(name, horizon.droppedHeights()::contains);
  }

  /** The archive may have missed any number of horizons. */
  boolean containsArchivedFile(String name) {
    return containsFile(
        name.replaceFirst("[.](replaced-[0-9]+|draft)$", ""),
        height -> height < horizon.origin().height());
  }

  static boolean isSpanFile(String name, LongPredicate isBaseHeight) {
    return SPAN_FILE.matcher(name).matches() && isBaseHeight.test(SpanBase.parseBaseHeight(name));
  }

  private boolean containsFile(String name, LongPredicate isDroppedSpan) {
    FilePart part = FilePart.parseName(name);
    Long firstNumber = part == null ? null : firstParts.get(part.fileName());
    if (part != null && firstNumber != null) {
      return part.number() < firstNumber;
    }
    return isSpanFile(name, isDroppedSpan) || horizon.supersedesFile(name);
  }
}
