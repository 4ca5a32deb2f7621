package org.zinnia.tierlog.guide;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the tutorial's commands. In its output, "..." stands for any part of a line. */
class TutorialTest {
  private static final String PRELUDE =
      """
      set -euo pipefail
      export TIERLOG_JAVA_HOME="$JAVA_HOME" TIERLOG_CLASS_PATH="$TEST_CLASS_PATH"
      ln -s "$ROOT/packaging/bin/tierlog" .
      trap 'tierlog lab down --dir "$WORK/lab" >&2' EXIT
      """;

  @TempDir Path directory;

  @Test
  void theCommandsPrintWhatTheTutorialShows() throws Exception {
    String tutorial = Files.readString(Tarball.ROOT.resolve("docs/tutorial.md"));

    assertThat(
            GuideScript.runScript(directory, PRELUDE + GuideScript.extractBlocks(tutorial, "sh")))
        .matches(
            Pattern.quote(GuideScript.extractBlocks(tutorial, "text")).replace("...", "\\E.+\\Q"));
  }
}
