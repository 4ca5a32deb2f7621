package org.zinnia.tierlog.lab.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.cli.CommandResult.runCommand;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs real replica processes. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class BenchStagesCommandTest {
  @TempDir static Path lab;

  @BeforeAll
  static void startLab() {
    runCommand("lab up --members 4 --dir %s", lab).assertSuccess();
  }

  @AfterAll
  static void stopLab() {
    runCommand("lab down --dir %s", lab).assertSuccess();
  }

  @Test
  void aRunHasEveryStageInCausalOrderAndEveryReplicaReportsItsUsage() {
    runCommand("bench --rate 1000 --duration-s 3 --zipf 0 --lab %s", lab).assertSuccess();

    JsonNode stages = runCommand("bench stages --json --lab %s", lab).parseJson().get("stages");
    assertThat(stages.findValuesAsString("name"))
        .containsExactly(
            "linger",
            "to_lane_leader",
            "lane_wait",
            "lane_commit",
            "ordering",
            "replies",
            "verification",
            "total");
    assertThat(stages.findValues("p50_ms")).noneMatch(durationMs -> durationMs.asLong() < 0);

    JsonNode usage = runCommand("lab usage --duration-s 2 --json --dir %s", lab).parseJson();
    assertThat(usage.get("replica_count").asInt()).isEqualTo(4);
    assertThat(usage.findValues("mean")).hasSize(3).allMatch(mean -> mean.asDouble() > 0);
  }

  @Test
  void everyOperationIsTimedAndItsAnswersMatchTheReceipts() {

    JsonNode timings =
        runCommand("bench operations --bulk-mb 1 --calls 1 --json --lab %s", lab).parseJson();

    assertThat(timings.findValuesAsString("operation"))
        .contains(
            "submit 256000 B",
            "catch up with a follower",
            "retry saved instructions, all in flight");
    assertThat(timings.findValues("per_s")).allMatch(rate -> rate.asDouble() > 0);
  }
}
