package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.FormatMethod;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.zinnia.tierlog.protocol.json.Json;
import tools.jackson.databind.JsonNode;

/** What one command, run in this JVM, returned and printed. */
public record CommandResult(int exitCode, String out, String err) {
  /** Runs a command line whose arguments contain no spaces. */
  @FormatMethod
  public static CommandResult runCommand(String format, Object... values) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int exitCode =
        Tierlog.createCommandLine()
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(String.format(format, values).strip().split(" +"));
    return new CommandResult(exitCode, out.toString(), err.toString());
  }

  public CommandResult assertSuccess() {
    assertThat(exitCode).as(err).isEqualTo(ExitCodes.SUCCESS);
    return this;
  }

  public void assertInvalidInput(String expectedMessage) {
    assertThat(err).contains(expectedMessage);
    assertThat(exitCode).isEqualTo(ExitCodes.INVALID_INPUT);
  }

  public JsonNode parseJson() {
    return Json.MAPPER.readTree(assertSuccess().out);
  }
}
