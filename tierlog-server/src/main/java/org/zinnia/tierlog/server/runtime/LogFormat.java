package org.zinnia.tierlog.server.runtime;

import java.util.Arrays;

/** How {@link LogLayout} writes an event. */
public enum LogFormat {
  /** The time, the level and the message. */
  TEXT,
  /** One JSON object, which also has the fields of a {@link LogEvent}. */
  JSON;

  /** Parses a name in any letter case. */
  public static LogFormat parse(String name) {
    return Arrays.stream(values())
        .filter(format -> format.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException("\"" + name + "\" is unknown, expected text or json"));
  }
}
