package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import org.junit.jupiter.api.Test;

/** Bug 1384. */
class OutcomeTimeoutTest extends ClientCommandsTestBase {
  @Test
  void submitWaitsOneTimeoutInAllForOutcomesThatDoNotCome() {
    cluster.runBeforeOutcomeReads(
        () -> {
          throw Status.UNAVAILABLE.asRuntimeException();
        });

    Execution execution = submit("--wait-outcome --timeout-s 8 --json @a @b @a");

    assertThat(execution.exitCode()).isOne();
    assertThat(execution.parseJson().get("instructions"))
        .extracting(result -> result.get("status").stringValue())
        .containsExactly("saved", "saved", "saved");
    assertThat(execution.err().lines().filter(line -> line.contains("its outcome is unknown")))
        .extracting(line -> line.contains("it was not requested"))
        .containsExactly(false, true, true);
  }
}
