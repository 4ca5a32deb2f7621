package org.zinnia.tierlog.lab.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.cli.ExitCodes;
import org.zinnia.tierlog.cli.Tierlog;
import org.zinnia.tierlog.protocol.json.Json;
import tools.jackson.databind.JsonNode;

class SimulateCommandTest {
  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();

  @Test
  void aTraceGoesToStandardErrorAndTheSummaryStaysOneDocument() {
    assertThat(runCommand("simulate --seed 3 --members 4 --trace --json"))
        .isEqualTo(ExitCodes.SUCCESS);

    JsonNode summary = Json.MAPPER.readTree(out.toString());
    assertThat(summary.get("run_count").intValue()).isOne();
    assertThat(summary.get("saved_count").intValue()).isPositive();
    assertThat(err.toString()).contains("e0.top Propose", "* healed");
  }

  /** Bug 227. */
  @ParameterizedTest
  @ValueSource(strings = {"410001 --governance", "410116 --governance", "424500"})
  void largeInstructionsAreSavedInTimeWithOtherSeeds(String seedOptions) {
    assertThat(runCommand("simulate --protocol-version 4 --seed " + seedOptions))
        .as("%s", out)
        .isEqualTo(ExitCodes.SUCCESS);
  }

  /** Bug 289. */
  @Test
  void aRecordIsOrderedAfterAMemberHasRunAsTwins() {
    runCommand("simulate --protocol-version 4 --seed 514364 --governance");

    assertThat(out.toString() + err).doesNotContain("stuck: record");
  }

  /** Bug 160. */
  @Test
  void aResumedLaneRepeatsNoView() {
    assertThat(runCommand("simulate --protocol-version 4 --seed 200146 --disk-loss"))
        .isEqualTo(ExitCodes.SUCCESS);
  }

  @Test
  void tooManyCommitteesAreReportedWithTheirLimit() {
    assertThat(runCommand("simulate --members 8 --committees 3"))
        .isEqualTo(ExitCodes.INVALID_INPUT);
    assertThat(err.toString()).contains("committee count is 3, expected 1 to 2");
  }

  private int runCommand(String arguments) {
    return Tierlog.createCommandLine()
        .setOut(new PrintWriter(out))
        .setErr(new PrintWriter(err))
        .execute(arguments.split(" "));
  }
}
