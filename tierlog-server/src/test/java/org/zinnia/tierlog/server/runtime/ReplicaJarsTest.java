package org.zinnia.tierlog.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaJarsTest {
  @TempDir Path directory;

  @Test
  void preparedProviderIsUnsignedAndHasItsNativeLibraryExtracted() throws IOException {
    Path source =
        ReplicaJars.listClassPath().stream()
            .filter(entry -> entry.getFileName().toString().startsWith("AmazonCorretto"))
            .findFirst()
            .orElseThrow();
    Path jar = Files.copy(source, directory.resolve("provider.jar"));
    assertThat(isSigned(jar)).isTrue();
    assertThat(ReplicaJars.createOptions(List.of(jar))).containsExactly("--class-path=" + jar);

    ReplicaJars.prepareJar(jar);

    assertThat(isSigned(jar)).isFalse();
    assertThat(ReplicaJars.createOptions(List.of(jar)))
        .contains("-Djava.library.path=" + directory);
  }

  private static boolean isSigned(Path jar) throws IOException {
    try (JarFile contents = new JarFile(jar.toFile())) {
      JarEntry entry = contents.getJarEntry("com/amazon/corretto/crypto/provider/Loader.class");
      contents.getInputStream(entry).readAllBytes();
      return entry.getCodeSigners() != null;
    }
  }
}
