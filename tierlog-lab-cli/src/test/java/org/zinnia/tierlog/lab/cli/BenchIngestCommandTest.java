package org.zinnia.tierlog.lab.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.cli.CommandResult;
import org.zinnia.tierlog.lab.cluster.FileTrees;
import tools.jackson.databind.JsonNode;

/** Runs a real replica process. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class BenchIngestCommandTest {
  @TempDir Path directory;

  @Test
  void theReplicaVotesForEveryScriptedInstructionAndTheLabIsDeleted() throws IOException {
    JsonNode result =
        runIngest(
                "--members 50 --accounts 1000 --cores 1 --rate 4000 --bundle-instructions 10"
                    + " --warm-up-s 1 --duration-s 1 --json")
            .parseJson();

    assertThat(result.get("instruction_count").asLong()).isPositive();
    assertThat(result.get("instruction_count").asLong() % 10).isZero();
    assertThat(result.get("cpu_us_per_instruction").asDouble()).isPositive();
    assertThat(result.get("thread_cpu_us_per_instruction").propertyNames())
        .contains("bulk", "execution", "protocol");
    assertThat(result.get("heap_after_bytes").asLong()).isPositive();
    assertThat(FileTrees.listEntries(directory)).isEmpty();
  }

  @Test
  void theDefaultClusterIsIngestedAndRelayedWithoutARateLimit() {
    JsonNode result = runIngest("--cores 1 --warm-up-s 2 --duration-s 2 --json").parseJson();

    assertThat(result.get("instruction_count").asLong()).isPositive();
    assertThat(result.get("relayed_bytes_per_instruction").asDouble()).isPositive();
  }

  @Test
  void bundlesOfOneInstructionAreIngestedWithoutARateLimit() {
    JsonNode result =
        runIngest(
                "--members 50 --cores 1 --bundle-instructions 1 --warm-up-s 1 --duration-s 1 --json")
            .parseJson();

    assertThat(result.get("instruction_count").asLong()).isPositive();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "--cores 0                        | --cores is 0",
        "--cores 1 --duration-s 0         | --duration-s is 0.0",
        "--cores 1 --accounts 10          | --accounts is 10",
        "--cores 1 --payload-bytes 100000 | --bundle-instructions is 100, expected 1 to 10"
      })
  void wrongUsageExitsWithTwoAndNamesTheOption(String options, String message) {
    runIngest(options).assertInvalidInput(message);
  }

  private CommandResult runIngest(String options) {
    return runCommand("bench ingest --dir %s %s", directory, options);
  }
}
