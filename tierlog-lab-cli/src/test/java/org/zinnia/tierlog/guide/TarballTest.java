package org.zinnia.tierlog.guide;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.server.runtime.BuildInfo;

/** Bug 71. */
class TarballTest {
  private static final Pattern LOADED_LIBRARY = Pattern.compile("calling init: (/(usr/)?lib\\S+)");

  @Test
  void hasAVersionThatNoReleaseHas() {
    assertThat(BuildInfo.getVersion()).isNotEqualTo("0.1.0-SNAPSHOT");
    assertThat(Tarball.ROOT.resolve("CHANGELOG.md"))
        .content()
        .startsWith("# Changelog\n\n## " + BuildInfo.getVersion());
  }

  @Test
  void loadsNoLibraryOfTheSystemButThoseOfGlibcAndBash(@TempDir Path directory) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
                Tarball.getHome() + "/bin/tierlog",
                "governance",
                "keygen",
                "--plain",
                "--dir",
                directory.toString())
            .redirectErrorStream(true);
    builder.environment().put("LD_DEBUG", "files");
    Process keygen = builder.start();
    String output = keygen.inputReader().readAllAsString();

    assertThat(keygen.waitFor()).as(output).isZero();
    assertThat(LOADED_LIBRARY.matcher(output).results().map(match -> match.group(1)))
        .isNotEmpty()
        .allMatch(
            path -> path.matches(".*/(ld-linux.*|lib(c|m|dl|rt|pthread|nss_.*|tinfo)[.]so.*)"));
  }
}
