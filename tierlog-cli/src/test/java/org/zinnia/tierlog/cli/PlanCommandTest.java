package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.protocol.json.Json;
import tools.jackson.databind.JsonNode;

class PlanCommandTest {
  private static String runPlan(String arguments, int expectedExitCode) {
    StringWriter text = new StringWriter();
    PrintWriter writer = new PrintWriter(text);
    int exitCode =
        Tierlog.createCommandLine()
            .setOut(writer)
            .setErr(writer)
            .execute(("plan " + arguments).split(" "));
    assertThat(exitCode).as("%s", text).isEqualTo(expectedExitCode);
    return text.toString();
  }

  private static JsonNode computePlan(String arguments) {
    return Json.MAPPER.readTree(runPlan(arguments + " --json", ExitCodes.SUCCESS));
  }

  @Test
  void aThirdOfTheMembersCorruptsACommitteeButNotTheLog() {
    JsonNode plan = computePlan("--members 300 --liars 99");
    assertThat(plan.get("quorum").intValue()).isEqualTo(200);
    assertThat(plan.get("committee_sizes")).hasSize(12).allMatch(size -> size.intValue() == 25);
    assertThat(plan.get("p_any_committee_corrupted").doubleValue()).isEqualTo(1);
    assertThat(plan.get("log_is_safe").booleanValue()).isTrue();
  }

  @Test
  void aTenthOfTheMembersRarelyCorruptsACommittee() {
    assertThat(
            computePlan("--members 300 --liars 30").get("p_any_committee_corrupted").doubleValue())
        .isCloseTo(2.4e-3, within(0.05e-3));
  }

  @Test
  void theTextNamesEachCommitteeSizeAndWarnsOfTooManyLiars() {
    assertThat(runPlan("--members 30 --liars 10 --committees 4", ExitCodes.SUCCESS))
        .contains("2 x 8 members, quorum 6", "2 x 7 members, quorum 5", "NOT safe");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "--members 3 --liars 0                     | member count is 3, expected 4 to 1000",
        "--members 300 --liars 301                 | liar count is 301, expected 0 to 300",
        "--members 300 --liars 9 --committees 0    | committee count is 0, expected 1 to 75",
        "--members 300 --liars 9 --target-risk NaN | target risk is NaN"
      })
  void invalidInputIsReportedWithItsValue(String arguments, String expectedMessage) {
    assertThat(runPlan(arguments, ExitCodes.INVALID_INPUT)).contains(expectedMessage);
  }
}
