package org.zinnia.tierlog.guide;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Runs the commands of a guide as one script. */
final class GuideScript {
  /**
   * Gives Maven a local repository of its own, which takes artifacts from the real one where it
   * can.
   */
  static final String MAVEN_PRELUDE =
      """
      repository="<id>real</id><url>file://$LOCAL_REPOSITORY</url>
        <releases><checksumPolicy>ignore</checksumPolicy></releases>
        <snapshots><enabled>false</enabled></snapshots>"
      echo "<settings><localRepository>$PWD/repository</localRepository><profiles><profile>
        <id>real</id><repositories><repository>$repository</repository></repositories>
        <pluginRepositories><pluginRepository>$repository</pluginRepository></pluginRepositories>
        </profile></profiles><activeProfiles><activeProfile>real</activeProfile></activeProfiles>
        </settings>" >settings.xml
      mvn() { command mvn --settings settings.xml "$@"; }
      """;

  private static final int TIMEOUT_MINUTES = 10;

  private GuideScript() {}

  static String runScript(Path directory, String script) throws IOException, InterruptedException {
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
                findLocalRepository(),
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

  /** Returns the Maven repository that holds this JVM's copy of JUnit. */
  private static String findLocalRepository() {
    String jar = Test.class.getProtectionDomain().getCodeSource().getLocation().getPath();
    return jar.substring(0, jar.lastIndexOf("/org/junit/"));
  }

  static String extractBlocks(String markdown, String language) {
    return Pattern.compile("(?s)```" + language + "\n(.*?)```")
        .matcher(markdown)
        .results()
        .map(match -> match.group(1))
        .collect(Collectors.joining());
  }
}
