package org.zinnia.tierlog.guide;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Builds releases 0.2.0 to 0.5.0 from the repository's history, and upgrades a running cluster and
 * its gateway through each to this build.
 */
class ReleasedUpgradeTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  @Timeout(value = 20, unit = TimeUnit.MINUTES)
  void theStagedBuildResumesAndGivesTheSameAnswers() throws Exception {
    Path log = directory.resolve("script.log");
    ProcessBuilder builder =
        new ProcessBuilder(
                Path.of("src/test/resources/upgrade-releases.sh").toAbsolutePath().toString(),
                Tarball.ROOT.toString(),
                Tarball.getHome().toRealPath().toString())
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder.environment().put("TIERLOG_JAVA_OPTIONS", Tarball.FAST_START_OPTIONS + " -Xmx1g");
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    Process script = builder.start();
    try {
      int exitCode = script.waitFor();

      assertThat(exitCode).as("in %s:%n%s", directory, Files.readString(log)).isZero();
      assertThat(directory.resolve("answers-0.3.0"))
          .content()
          .contains("\"outcome\":\"settled", "\"outcome\":\"expired", "\"attachment\":\"P");
    } finally {
      script.destroy();
    }
  }
}
