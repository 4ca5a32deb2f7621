package org.zinnia.tierlog.runtime.jar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.ApplicationFactory;
import org.zinnia.tierlog.application.MemberInfo;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.runtime.ApplicationRuntime;
import org.zinnia.tierlog.runtime.state.StateSnapshot;

/** A jar must see the same classes and resources in the test kit, a replica and an audit. */
class JarEnvironmentTest {
  private ApplicationFactory factory;

  @BeforeEach
  void loadJar(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("probe.jar");
    String className = LoaderProbe.class.getName();
    try (ZipOutputStream jar = new ZipOutputStream(Files.newOutputStream(file));
        InputStream classFile = LoaderProbe.class.getResourceAsStream("LoaderProbe.class")) {
      jar.putNextEntry(new ZipEntry(className.replace('.', '/') + ".class"));
      classFile.transferTo(jar);
      jar.putNextEntry(new ZipEntry("META-INF/services/" + ApplicationFactory.class.getName()));
      jar.write(className.getBytes(StandardCharsets.UTF_8));
    }
    factory = ApplicationJar.readFile(file).loadFactory();
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1004: the jar's class loader finds no resource by URL",
      withExceptions = AssertionError.class)
  void jarFindsItsOwnServiceProviders() {
    assertThat(ServiceLoader.load(ApplicationFactory.class, factory.getClass().getClassLoader()))
        .hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1004: the context class loader is the host's",
      withExceptions = AssertionError.class)
  void serviceLookUpsOfTheJdkDoNotSeeTheHostsLibraries() {
    ApplicationConfiguration configuration =
        new ApplicationConfiguration(
            List.of(new MemberInfo("bank", true, List.of(), Map.of())), Map.of());
    ApplicationRuntime runtime =
        new ApplicationRuntime(factory, configuration, StateSnapshot.EMPTY, (_, _) -> {});

    assertThat(runtime.executeRun(0, 0, List.of(Bytes.parseHex("00")))).containsExactly(0);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1004: the tarball's runtime lacks modules that the test kit has",
      withExceptions = AssertionError.class)
  void tarballHasTheLocalesAndCharsetsOfTheTestKit() throws IOException {
    String modules =
        Files.readAllLines(Path.of("../packaging/build-tarball.sh")).stream()
            .filter(line -> line.startsWith("readonly MODULES="))
            .findAny()
            .orElseThrow();

    assertThat(modules).contains("jdk.localedata", "jdk.charsets");
  }
}
