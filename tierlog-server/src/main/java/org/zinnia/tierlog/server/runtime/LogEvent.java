package org.zinnia.tierlog.server.runtime;

import java.lang.System.Logger;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.LoggerFactory;
import org.slf4j.spi.LoggingEventBuilder;

/**
 * A log message with a stable name and values that a log collector can index.
 *
 * @param name a name from the table of events in docs/reference/monitoring.md
 */
public record LogEvent(String name, String message, Map<String, Object> fields) {
  public void log(Logger logger) {
    LoggingEventBuilder event =
        LoggerFactory.getLogger(logger.getName()).atInfo().addKeyValue("event", name);
    for (Map.Entry<String, Object> field : new TreeMap<>(fields).entrySet()) {
      event = event.addKeyValue(field.getKey(), field.getValue());
    }
    event.log(message);
  }
}
