package org.zinnia.tierlog.lab.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.lab.cluster.FileTrees;
import tools.jackson.databind.JsonNode;

/** Runs real replica processes. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class BenchStressCommandTest {
  @TempDir Path directory;

  @Test
  void aCaseSavesEveryInstructionAndDeletesItsLab() throws IOException {
    JsonNode result =
        runCommand(
                "bench stress overload/disks --overload-factor 1 --network ../networks/continental.json --dir %s --json",
                directory)
            .parseJson()
            .get(0);

    assertThat(result.get("unsaved_count").asLong()).isZero();
    assertThat(result.get("safety_violation_count").asLong()).isZero();
    assertThat(result.get("normal_p99_ms").asDouble()).isPositive();
    assertThat(result.get("figures").get("goodput_per_s").asDouble()).isPositive();
    assertThat(FileTrees.listEntries(directory)).isEmpty();
  }

  @Test
  void anUnknownCaseIsRefusedBeforeAnyCaseRuns() {
    runCommand("bench stress fault/ nothing").assertInvalidInput("no case starts with \"nothing\"");
  }
}
