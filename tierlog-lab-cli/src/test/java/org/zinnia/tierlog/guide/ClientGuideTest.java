package org.zinnia.tierlog.guide;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the {@code sh} blocks of the client guide as one script, in a copy of the sources, and
 * expects its {@code text} blocks as the output. The section on the Java SDK builds the SDK a
 * second time, so it runs only where the environment variable {@code CI} is set.
 */
class ClientGuideTest {
  private static final int TIMEOUT_MINUTES = 10;

  /**
   * Prepares the copy. Its launcher runs the production tarball for every command but {@code lab}.
   * Its Maven has a local repository of its own, and takes other artifacts from the real one where
   * it can.
   */
  private static final String PRELUDE =
      """
      set -euo pipefail
      tar -C "$ROOT" -c --exclude=target --exclude=node_modules --exclude=build \
        .mvn pom.xml examples $(cd "$ROOT" && echo tierlog-*) | tar -x
      cat >tierlog <<END
      #!/bin/sh
      [ "\\$1" = lab ] || exec "$TARBALL/bin/tierlog" "\\$@"
      export TIERLOG_JAVA_HOME="$JAVA_HOME" TIERLOG_CLASS_PATH="$TEST_CLASS_PATH"
      exec "$ROOT/packaging/bin/tierlog" "\\$@"
      END
      chmod +x tierlog
      repository="<id>real</id><url>file://$LOCAL_REPOSITORY</url>
        <releases><checksumPolicy>ignore</checksumPolicy></releases>
        <snapshots><enabled>false</enabled></snapshots>"
      echo "<settings><localRepository>$PWD/repository</localRepository><profiles><profile>
        <id>real</id><repositories><repository>$repository</repository></repositories>
        <pluginRepositories><pluginRepository>$repository</pluginRepository></pluginRepositories>
        </profile></profiles><activeProfiles><activeProfile>real</activeProfile></activeProfiles>
        </settings>" >settings.xml
      mvn() { command mvn --settings settings.xml "$@"; }
      stop_processes() {
        kill $(jobs -p) 2>/dev/null || true
        [[ ! -d $WORK/lab ]] || ./tierlog lab down --dir "$WORK/lab" >&2
      }
      trap stop_processes EXIT
      """;

  @TempDir Path directory;

  @Test
  void theCommandsPrintWhatTheGuideShows() throws Exception {
    String guide = readGuide("client-guide.md");
    if (System.getenv("CI") == null) {
      guide = guide.replaceFirst("(?s)## The Java SDK.*(?=## Stop)", "");
    }

    assertThat(runScript(PRELUDE + extractBlocks(guide, "sh")))
        .isEqualTo(extractBlocks(guide, "text"));
  }

  @Test
  void theCommandsOfTheKeyGuidePrintWhatItShows() throws Exception {
    String guide = readGuide("keys.md");

    assertThat(runScript(PRELUDE + extractBlocks(guide, "sh")))
        .isEqualTo(extractBlocks(guide, "text"));
  }

  private static String readGuide(String name) throws Exception {
    String guide = Files.readString(Tarball.getHome().resolve("docs").resolve(name));
    for (int port = 7480; port <= 7483; port++) {
      guide = guide.replace(":" + port, ":" + findFreePort());
    }
    return guide;
  }

  private String runScript(String script) throws IOException, InterruptedException {
    Path output = directory.resolve("stdout");
    Path errors = directory.resolve("stderr");
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-c", script)
            .directory(directory.toFile())
            .redirectOutput(output.toFile())
            .redirectError(errors.toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "ROOT",
                Tarball.ROOT.toString(),
                "TARBALL",
                Tarball.getHome().toString(),
                "TMPDIR",
                directory.toString(),
                "LOCAL_REPOSITORY",
                System.getProperty("localRepository"),
                "JAVA_HOME",
                System.getProperty("java.home"),
                "TIERLOG_JAVA_OPTIONS",
                Tarball.FAST_START_OPTIONS,
                "TEST_CLASS_PATH",
                System.getProperty("java.class.path")));
    Process process = builder.start();
    if (!process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES)) {
      process.descendants().forEach(ProcessHandle::destroy);
      process.destroy();
    }
    assertThat(process.waitFor())
        .as("exit code after:%n%s%s", Files.readString(output), Files.readString(errors))
        .isZero();
    // Maven 3.8 writes a colour reset even in batch mode.
    return Files.readString(output).replace("\u001b[0m", "");
  }

  private static String extractBlocks(String markdown, String language) {
    return Pattern.compile("(?s)```" + language + "\n(.*?)```")
        .matcher(markdown)
        .results()
        .map(match -> match.group(1))
        .collect(Collectors.joining());
  }

  private static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
