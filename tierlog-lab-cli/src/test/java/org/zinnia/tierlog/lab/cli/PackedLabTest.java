package org.zinnia.tierlog.lab.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.cli.CommandResult.runCommand;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/**
 * It needs a whole machine with 32 cores and 128 GiB, so it runs only with {@code -Dlab.packed}.
 */
@EnabledIfSystemProperty(named = "lab.packed", matches = "true")
@Timeout(value = 20, unit = TimeUnit.MINUTES)
class PackedLabTest {
  @TempDir Path lab;

  @BeforeEach
  void startLab() {
    runCommand("lab up --members 300 --network ../networks/continental.json --dir %s", lab)
        .assertSuccess();
  }

  @AfterEach
  void stopLab() {
    runCommand("lab down --dir %s", lab);
  }

  @Test
  @ExpectedToFail(value = "Bug 74: a packed lab is late", withExceptions = AssertionError.class)
  void threeHundredProcessesSaveALightLoadWithinTwoSeconds() {
    JsonNode result =
        runCommand("bench --lab %s --rate 1000 --warm-up-s 20 --duration-s 30 --json", lab)
            .parseJson();

    assertThat(result.at("/latency_ms/p99").doubleValue()).isLessThan(2000);
  }
}
