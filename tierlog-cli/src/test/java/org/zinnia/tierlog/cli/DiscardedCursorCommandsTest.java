package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bug 1022: a plan has kept the log below index 1, and the resumed log has grown. */
class DiscardedCursorCommandsTest extends ClientCommandsTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"feed", "read"})
  void aCommandResumesOnlyAtACursorThatThePlanHasKept(String command) {
    cluster.commitBundle("1:0:0", "kept");
    var backup = cluster.copyLog();
    String kept = readNextCursor(command + " --from 0");
    cluster.commitBundle("1:0:1", "discarded");
    String discarded = readNextCursor(command + " --from " + kept);
    cluster.resumeLog(backup, 7, 0);
    cluster.commitBundle("1:0:1", "a", "b");

    assertExit(runClient(command + " --from " + discarded), 1, "resume at the cursor 1");
    assertExit(runClient(command + " --from 2"), 1, "a recovery plan may have discarded");
    assertExit(runClient("statement --since 2"), 1, "a recovery plan may have discarded");
    assertThat(readNextCursor(command + " --from " + kept)).isEqualTo("3:0:0@7");
    assertThat(readNextCursor(command + " --from 2@current")).isEqualTo("3:0:0@7");
  }

  private String readNextCursor(String arguments) {
    Execution execution = runClient(arguments + " --json");
    assertExit(execution, 0, "next_cursor");
    return execution.parseJson().get("next_cursor").asString();
  }

  private Execution runClient(String arguments) {
    CommandResult result =
        CommandResult.runCommand(
            "%s --member 0 --genesis %s --key %s",
            arguments, directory.resolve("genesis.json"), directory.resolve("client.key"));
    return new Execution(result.exitCode(), result.out(), result.err());
  }
}
