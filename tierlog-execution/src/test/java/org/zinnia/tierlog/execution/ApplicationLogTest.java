package org.zinnia.tierlog.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Function;
import java.util.logging.Handler;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.application.Application;
import org.zinnia.tierlog.application.BlockContext;
import org.zinnia.tierlog.application.Instruction;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.application.Schema;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.runtime.state.StateSnapshot;

/** Bug 1062: the message of an application's exception wrote the instruction into the log. */
class ApplicationLogTest {
  private static final String PAYLOAD = "100 for Example Customer";

  private final Logger logger = Logger.getLogger(ApplicationMachine.class.getName());
  private final StringBuilder log = new StringBuilder();
  private final Handler handler =
      new Handler() {
        @Override
        public void publish(LogRecord record) {
          log.append(new SimpleFormatter().format(record));
        }

        @Override
        public void flush() {}

        @Override
        public void close() {}
      };

  @BeforeEach
  void captureLog() {
    logger.addHandler(handler);
  }

  @AfterEach
  void releaseLog() {
    logger.removeHandler(handler);
  }

  @Test
  void rolledBackExceptionIsLoggedWithoutItsMessages() {
    executeInstruction(
        text -> {
          throw new IllegalStateException(text, new NumberFormatException(text));
        });

    assertThat(log)
        .contains("IllegalStateException", "NumberFormatException", getClass().getName())
        .doesNotContain(PAYLOAD);
  }

  @Test
  void errorThatStopsExecutionLosesItsMessage() {
    assertThatThrownBy(
            () ->
                executeInstruction(
                    text -> {
                      throw new AssertionError(text);
                    }))
        .isInstanceOf(ApplicationFailedException.class)
        .hasMessageContaining("AssertionError")
        .satisfies(e -> assertThat(Throwables.getStackTraceAsString(e)).doesNotContain(PAYLOAD));
  }

  private static void executeInstruction(Function<String, OutcomeCode> rule) {
    Application application =
        new Application() {
          @Override
          public Schema getSchema() {
            return new Schema(List.of(), List.of(), List.of());
          }

          @Override
          public OutcomeCode executeInstruction(Instruction instruction, BlockContext context) {
            return rule.apply(StandardCharsets.UTF_8.decode(instruction.payload()).toString());
          }
        };
    ApplicationMachine machine =
        new ApplicationMachine(
            (_, _) -> _ -> application,
            new SigningCluster(4, 1).getEpoch().getConfiguration(),
            StateSnapshot.EMPTY);
    machine.beginBlock(1, 0, 1);
    machine.executeInstructions(0, 0, List.of(Bytes.encodeUtf8(PAYLOAD)));
  }
}
