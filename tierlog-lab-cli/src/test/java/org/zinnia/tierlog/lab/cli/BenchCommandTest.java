package org.zinnia.tierlog.lab.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.cli.CommandResult;
import org.zinnia.tierlog.cli.ExitCodes;
import org.zinnia.tierlog.cli.Tierlog;

class BenchCommandTest {
  @Test
  void aClientCommandRefusesADirectoryThatIsNotALab() {
    CommandResult.runCommand("read --lab missing --member 0").assertInvalidInput("is not a lab");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "bench --rate 1 --duration-s 1                              | --lab is required",
        "bench --lab absent --rate 1                                | either --rate and --duration-s, or --trace",
        "bench --lab absent --rate 1 --trace t.csv                  | --trace cannot be combined",
        "bench --lab absent --trace t.csv --shard 2/2               | shard index is 2, expected 0 to 1",
        "bench --lab absent --trace t.csv --drain-s -1              | --drain-s is -1.0",
        "bench --lab absent --trace t.csv --start-at 1800000000000  | expected Unix seconds",
        "bench --lab absent --trace t.csv                           | is not a lab",
        "bench merge absent.json                                    | absent.json: no such file",
        "check history --lab absent run.jsonl                       | is not a lab"
      })
  void wrongUsageExitsWithTwoAndNamesTheCause(String arguments, String message) {
    StringWriter errors = new StringWriter();
    int exitCode =
        Tierlog.createCommandLine()
            .setErr(new PrintWriter(errors))
            .execute(arguments.split(" ", -1));

    assertThat(exitCode).isEqualTo(ExitCodes.INVALID_INPUT);
    assertThat(errors.toString()).contains(message);
  }
}
