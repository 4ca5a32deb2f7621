package org.zinnia.tierlog.client;

import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;

/** Parses the times that users give. */
public final class Times {
  private Times() {}

  /** Returns the Unix time of {@code text}, which must name its offset from UTC. */
  public static long parseTimeMs(String name, String text) {
    try {
      return OffsetDateTime.parse(text).toInstant().toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException e) {
      throw new IllegalArgumentException(
          "%s is \"%s\", expected a time with its offset, such as 2030-01-31T17:00Z"
              .formatted(name, text),
          e);
    }
  }
}
