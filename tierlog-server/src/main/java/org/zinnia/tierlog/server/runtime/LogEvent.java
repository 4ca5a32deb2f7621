package org.zinnia.tierlog.server.runtime;

import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.Map;

/**
 * A log message with a stable name and values that a log collector can index. It reaches {@link
 * LineLogHandler} as the only parameter of a record.
 *
 * @param name a name from the table of events in docs/monitoring.md
 */
public record LogEvent(String name, String message, Map<String, Object> fields) {
  public void log(Logger logger) {
    logger.log(Level.INFO, "{0}", this);
  }

  @Override
  public String toString() {
    return message;
  }
}
