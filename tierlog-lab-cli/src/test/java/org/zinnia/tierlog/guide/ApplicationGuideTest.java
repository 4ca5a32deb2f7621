package org.zinnia.tierlog.guide;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the {@code sh} blocks of the application guide, and expects its {@code text} blocks. */
class ApplicationGuideTest {
  /** The production tarball runs every command but {@code lab}. */
  private static final String PRELUDE =
      """
      set -euo pipefail
      export TIERLOG_HOME=$TARBALL
      tierlog() {
        [[ $1 == lab ]] || { "$TARBALL/bin/tierlog" "$@"; return; }
        TIERLOG_JAVA_HOME=$JAVA_HOME TIERLOG_CLASS_PATH=$TEST_CLASS_PATH "$ROOT/packaging/bin/tierlog" "$@"
      }
      trap '[[ ! -d lab ]] || tierlog lab down --dir lab >&2' EXIT
      """;

  @Test
  void theCommandsPrintWhatTheGuideShows(@TempDir Path directory) throws Exception {
    String guide = Files.readString(Tarball.getHome().resolve("docs/guides/application-guide.md"));

    assertThat(
            GuideScript.runScript(
                directory,
                PRELUDE + GuideScript.MAVEN_PRELUDE + GuideScript.extractBlocks(guide, "sh")))
        .isEqualTo(GuideScript.extractBlocks(guide, "text"));
  }
}
