package org.zinnia.tierlog.guide;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the {@code sh} blocks of the client guide as one script, in a copy of the sources, and
 * expects its {@code text} blocks as the output. The section on the Java SDK builds the SDK a
 * second time, so it runs only where the environment variable {@code CI} is set.
 */
class ClientGuideTest {

  /**
   * Prepares the copy. Its launcher runs the production tarball for every command but {@code lab}.
   */
  private static final String PRELUDE =
      """
      set -euo pipefail
      tar -C "$ROOT" -c --exclude=target --exclude=node_modules --exclude=build \
        .mvn pom.xml LICENSE examples verifier $(cd "$ROOT" && echo tierlog-*) | tar -x
      cat >tierlog <<END
      #!/bin/sh
      [ "\\$1" = lab ] || exec "$TARBALL/bin/tierlog" "\\$@"
      export TIERLOG_JAVA_HOME="$JAVA_HOME" TIERLOG_CLASS_PATH="$TEST_CLASS_PATH"
      exec "$ROOT/packaging/bin/tierlog" "\\$@"
      END
      chmod +x tierlog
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
      guide = guide.replaceFirst("(?s)## The Java SDK.*(?=## Store a feed)", "");
    }

    checkGuide(guide);
  }

  @Test
  void theCommandsOfTheKeyGuidePrintWhatItShows() throws Exception {
    String guide = readGuide("keys.md");

    checkGuide(guide);
  }

  @Test
  void aSettlementDayConservesEachCurrencyThroughFaults() throws Exception {
    checkGuide(readGuide("settlement-day.md"));
  }

  private static String readGuide(String name) throws Exception {
    String guide = Files.readString(Tarball.getHome().resolve("docs/guides").resolve(name));
    for (int port = 7480; port <= 7485; port++) {
      guide = guide.replace(":" + port, ":" + findFreePort());
    }
    return guide;
  }

  private void checkGuide(String guide) throws Exception {
    assertThat(
            GuideScript.runScript(
                directory,
                GuideScript.MAVEN_PRELUDE + PRELUDE + GuideScript.extractBlocks(guide, "sh")))
        .isEqualTo(GuideScript.extractBlocks(guide, "text"));
  }

  private static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
