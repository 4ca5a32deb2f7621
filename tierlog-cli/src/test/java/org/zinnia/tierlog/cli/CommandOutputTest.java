package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringWriter;
import java.io.Writer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.client.LateInstruction;

class CommandOutputTest extends ClientCommandsTestBase {
  /** Bug 25. */
  @ParameterizedTest
  @ValueSource(strings = {"read", "read --json", "read --balance 0:0", "statement"})
  void aFailedWriteOfTheResultIsAFailure(String command) throws Exception {
    submit("@a");
    Writer closed = Writer.nullWriter();
    closed.close();

    assertExit(
        execute(
            command + " --genesis @genesis.json --member 0 --key @client.key",
            closed,
            new StringWriter()),
        1,
        "cannot write to standard output");
  }

  /** Bug 40. */
  @Test
  void theErrorTextOfAReplicaIsOneLineWithoutControlCharacters() {
    cluster.refuseCalls("\u001b[2K\r\u009b1A\u202e\n0:7:0 saved at index 0");

    Execution run = submit("--timeout-s 8 @a");

    assertExit(run, 1, "saved at index 0");
    assertThat(run.err()).matches("\\p{Print}+\n");
  }

  /** Bug 105. */
  @Test
  void anAbsenceIsStampedWithTheLogSizeForWhichItIsProven() {
    submit("@a");
    LateInstruction.orderDuringLookUp(cluster, "4:0:0");

    assertThat(read("--id 4:0:0 --json").parseJson().get("log_size").longValue()).isOne();
  }
}
