package org.zinnia.tierlog.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Map;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class LineLogHandlerTest {
  private static final String MESSAGE = "first \"line\"\nsecond {line}";

  @Test
  void aJsonLineHasTheEventAndItsFields() {
    LogRecord record = new LogRecord(Level.INFO, "{0}");
    record.setInstant(Instant.ofEpochMilli(1));
    record.setParameters(new Object[] {new LogEvent("epoch", MESSAGE, Map.of("lane", 3))});

    assertThat(new LineLogHandler(LogFormat.JSON, 7).formatRecord(record))
        .isEqualTo(
            """
        {"time":"1970-01-01T00:00:00.001Z","level":"INFO","member":7,\
        "message":"first \\"line\\"\\nsecond {line}","event":"epoch","lane":3}\
        """);
  }

  @Test
  void aJsonLineContainsTheStackTraceOfAnError() {
    LogRecord record = new LogRecord(Level.SEVERE, MESSAGE);
    record.setThrown(new IllegalStateException("broken"));
    String line = new LineLogHandler(LogFormat.JSON, 7).formatRecord(record);

    assertThat(line).hasLineCount(1);
    assertThat(JsonMapper.shared().readTree(line).get("stack_trace").asString())
        .contains("IllegalStateException: broken", getClass().getName());
  }

  @Test
  void aMessageCannotAddATextLine() {
    assertThat(
            new LineLogHandler(LogFormat.TEXT, 7)
                .formatRecord(new LogRecord(Level.WARNING, MESSAGE)))
        .endsWith("Z WARNING first \"line\" second {line}");
  }
}
