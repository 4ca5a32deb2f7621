package org.zinnia.tierlog.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.server.Conditions.waitUntil;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.lang.System.Logger.Level;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.logging.Logger;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.json.JsonMapper;

@Timeout(60)
class LoggingTest {
  private static final System.Logger LOGGER = System.getLogger(LoggingTest.class.getName());
  private static final String MESSAGE = "first \"line\"\nsecond {line}";

  private final PrintStream standardError = System.err;
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();

  /** A write to standard error blocks while the test holds the permit. */
  private final Semaphore writePermit = new Semaphore(1);

  @BeforeEach
  void redirectStandardError() {
    OutputStream pipe =
        new OutputStream() {
          @Override
          public void write(int value) {
            writePermit.acquireUninterruptibly();
            output.write(value);
            writePermit.release();
          }
        };
    System.setErr(new PrintStream(pipe, true, StandardCharsets.UTF_8));
  }

  @AfterEach
  void restoreStandardError() {
    System.setErr(standardError);
    Logging.startServerLog(LogFormat.TEXT, 0);
  }

  @Test
  void aJsonLineHasTheEventAndItsFields() {
    Logging.startServerLog(LogFormat.JSON, 7);
    new LogEvent("epoch", MESSAGE, Map.of("lane", 3)).log(LOGGER);

    assertThat(flushLog().replaceFirst("[-0-9]{10}T[:.0-9]{8,12}Z", "TIME"))
        .isEqualTo(
            """
            {"time":"TIME","level":"INFO","member":7,\
            "message":"first \\"line\\"\\nsecond {line}","event":"epoch","lane":3}
            """);
  }

  @Test
  void aJsonLineContainsTheStackTraceOfAnError() {
    Logging.startServerLog(LogFormat.JSON, 7);
    LOGGER.log(Level.ERROR, MESSAGE, new IllegalStateException("broken"));

    String line = flushLog();
    assertThat(line).hasLineCount(1);
    assertThat(JsonMapper.shared().readTree(line).get("stack_trace").asString())
        .contains("IllegalStateException: broken", getClass().getName());
  }

  @Test
  void aMessageCannotAddATextLine() {
    Logging.startServerLog(LogFormat.TEXT, 7);
    LOGGER.log(Level.WARNING, MESSAGE);

    assertThat(flushLog()).endsWith("Z WARNING first \"line\" second {line}\n");
  }

  /** Bug 40. */
  @ParameterizedTest
  @EnumSource
  void noControlCharacterOfAMessageOrAnExceptionIsWritten(LogFormat format) {
    String text = "\u001b[2K\u009b1A\u202e\r\nforged";
    Logging.startServerLog(format, 7);
    LOGGER.log(Level.ERROR, text, new IllegalStateException(text));

    assertThat(flushLog()).matches("[\\p{Print}\t\n]+").doesNotContain("\nforged");
  }

  @Test
  void malformedRequestsCannotFillTheLogThroughGrpc() {
    Logging.startServerLog(LogFormat.TEXT, 7);

    for (int index = 0; index < 1000; index++) {
      Logger.getLogger("io.grpc.internal.SerializingExecutor").severe("invalid protobuf");
    }

    assertThat(flushLog().lines().filter(line -> line.endsWith("invalid protobuf")))
        .hasSizeBetween(1, 20);
  }

  @Test
  void aBlockedPipeBlocksNoCallerAndEveryLineIsWrittenOrCounted() throws Exception {
    int lineCount = 3 * NonBlockingAppender.MAX_QUEUED_LINES;
    Logging.startServerLog(LogFormat.TEXT, 7);
    writePermit.acquire();
    try {
      CompletableFuture.runAsync(
              () -> IntStream.range(0, lineCount).forEach(_ -> LOGGER.log(Level.INFO, "early")))
          .get(30, TimeUnit.SECONDS);
    } finally {
      writePermit.release();
    }
    waitUntil(
        "a later line is written",
        () -> {
          LOGGER.log(Level.INFO, "late");
          return output.toString(StandardCharsets.UTF_8).contains("late");
        });

    String log = flushLog();
    long droppedCount =
        Pattern.compile("WARNING (\\d+) log lines were dropped")
            .matcher(log)
            .results()
            .mapToLong(match -> Long.parseLong(match.group(1)))
            .sum();
    long writtenCount = log.lines().filter(line -> line.endsWith("early")).count();
    assertThat(writtenCount).isLessThan(lineCount);
    assertThat(writtenCount + droppedCount).isGreaterThanOrEqualTo(lineCount);
  }

  @Test
  void aBlockingLogReportsAFailedWriteAndThenStartsANewLine() throws IOException {
    OutputStream fullDisk =
        new OutputStream() {
          @Override
          public void write(int value) throws IOException {
            output.write(value);
            if (output.size() == 10) {
              throw new IOException("No space left on device");
            }
          }
        };
    BlockingLog log = new BlockingLog(fullDisk, LogFormat.JSON, 7);

    assertThatThrownBy(() -> log.writeLine(MESSAGE)).hasMessage("No space left on device");
    log.writeLine(MESSAGE);

    String line = output.toString(StandardCharsets.UTF_8).lines().toList().get(1);
    assertThat(JsonMapper.shared().readTree(line).get("message").asString()).isEqualTo(MESSAGE);
  }

  private String flushLog() {
    Logging.stopServerLog();
    return output.toString(StandardCharsets.UTF_8);
  }
}
