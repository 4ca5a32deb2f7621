package org.zinnia.tierlog.guide;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Supplier;
import com.google.common.base.Suppliers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import org.zinnia.tierlog.server.runtime.BuildInfo;

/** The production tarball of the classes under test, built and unpacked once for all tests. */
final class Tarball {
  static final Path ROOT = Path.of("..").toAbsolutePath().normalize();

  /** A rehearsal measures the package as it is shipped, instead of saving CPU time. */
  static final boolean IS_REHEARSAL = Boolean.getBoolean("guide.rehearsal");

  /** Most of a guide's CPU time is the start of JVMs. */
  static final String FAST_START_OPTIONS =
      "-XX:TieredStopAtLevel=1 -XX:-UseZGC -XX:+UseParallelGC -XX:-AlwaysPreTouch -Xms64m -Xmn32m";

  private static final Path WORK_DIRECTORY = Path.of("target/tarball").toAbsolutePath();

  /** javac inlines the version, and the constants that are derived from it. */
  private static final String NEXT_BUILD_SCRIPT =
      """
      mkdir next next-classes
      sed -E 's/(int LATEST = [0-9]+)/\\1 + 1/' \\
        "$(find "$ROOT/tierlog-protocol/src" -name ProtocolVersion.java)" >ProtocolVersion.java
      grep -rlE 'ProtocolVersion.LATEST|(PROTOCOL|WIRE)_VERSION' \\
        "$ROOT"/tierlog-{protocol,core,replica,server,cli}/src/main/java |
        xargs -d '\\n' "$JDK/bin/javac" -J-XX:TieredStopAtLevel=1 -J-XX:+UseSerialGC -nowarn \\
          -d next-classes -cp 'current/lib/*' ProtocolVersion.java
      cp --archive --link current/* next
      rm next/lib/replica.aot
      # The launcher sorts the class path by name.
      "$JDK/bin/jar" --create --file next/lib/0-next-version.jar -C next-classes .
      """;

  private static final Supplier<Path> HOME = Suppliers.memoize(Tarball::installCurrentBuild);

  private Tarball() {}

  static Path getHome() {
    return HOME.get();
  }

  /** Returns the next protocol version. Only in a rehearsal has it an ahead-of-time cache. */
  static Path createNextBuild() {
    Path nextHome = getHome().resolveSibling("next");
    runScript(WORK_DIRECTORY, NEXT_BUILD_SCRIPT);
    if (IS_REHEARSAL) {
      runScript(WORK_DIRECTORY, "mv next/lib/0-next-version.jar lib && rm -r next");
      packageAndUnpack("next");
    }
    return nextHome;
  }

  /** Maven has packaged the modules and listed their class path, so nothing is compiled again. */
  private static Path installCurrentBuild() {
    runScript(
        WORK_DIRECTORY.getParent(),
        """
        rm -rf tarball
        mkdir -p tarball/lib
        cd tarball
        xargs -d : -a "$ROOT/tierlog-cli/target/runtime-class-path" cp -t lib
        cp "$ROOT/tierlog-cli/target/tierlog-cli-$VERSION.jar" lib
        """);
    return packageAndUnpack("current");
  }

  private static Path packageAndUnpack(String name) {
    runScript(
        WORK_DIRECTORY,
        """
        tarball=$("$ROOT/packaging/build-tarball.sh" "$JDK" tierlog "$PWD/lib" "$PWD")
        tar --extract --file "$tarball" --strip-components 1 --one-top-level=%s
        """
            .formatted(name));
    return WORK_DIRECTORY.resolve(name);
  }

  private static void runScript(Path directory, String script) {
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-euo", "pipefail", "-c", script)
            .directory(directory.toFile())
            .redirectErrorStream(true);
    builder
        .environment()
        .putAll(
            Map.of(
                "ROOT",
                ROOT.toString(),
                "JDK",
                System.getProperty("java.home"),
                "VERSION",
                BuildInfo.getVersion()));
    if (!IS_REHEARSAL) {
      builder
          .environment()
          .put("JAVA_TOOL_OPTIONS", "-XX:TieredStopAtLevel=1 -Dtierlog.training.transfers=100");
    }
    try {
      Process shell = builder.start();
      String output = shell.inputReader().readAllAsString();
      assertThat(shell.onExit().join().exitValue()).as(output).isZero();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
