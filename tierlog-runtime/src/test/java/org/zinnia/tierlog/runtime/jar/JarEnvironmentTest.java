package org.zinnia.tierlog.runtime.jar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UnsupportedEncodingException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.NumberFormat;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.ApplicationFactory;
import org.zinnia.tierlog.application.MemberInfo;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.runtime.ApplicationRuntime;
import org.zinnia.tierlog.runtime.state.StateSnapshot;
import org.zinnia.tierlog.runtime.testkit.DeterminismScanner;

/** A jar must see the same classes and resources in the test kit, a replica and an audit. */
class JarEnvironmentTest {
  private static final int FOUND = 0;
  private static final int ABSENT = 1;
  private static final Map<String, String> ENTRIES =
      Map.of(
          "META-INF/services/" + ApplicationFactory.class.getName(),
          LoaderProbe.class.getName(),
          "META-INF/MANIFEST.MF",
          "Manifest-Version: 1.0\nMulti-Release: true\n",
          "texts.properties",
          "key=value",
          "a 100%#.txt",
          "1",
          "versioned.txt",
          "0",
          "META-INF/versions/21/versioned.txt",
          "1",
          "META-INF/versions/26/versioned.txt",
          "0");

  @TempDir private Path directory;

  private Path writeJar(Class<?> type) throws IOException {
    Path file = directory.resolve("probe.jar");
    String entryName = type.getName().replace('.', '/') + ".class";
    try (ZipOutputStream jar = new ZipOutputStream(Files.newOutputStream(file));
        InputStream classFile = type.getResourceAsStream("/" + entryName)) {
      jar.putNextEntry(new ZipEntry(entryName));
      classFile.transferTo(jar);
      for (var entry : ENTRIES.entrySet()) {
        jar.putNextEntry(new ZipEntry(entry.getKey()));
        jar.write(entry.getValue().getBytes(StandardCharsets.UTF_8));
      }
    }
    return file;
  }

  private static ApplicationRuntime startRuntime(ApplicationJar jar, int protocolVersion) {
    return new ApplicationRuntime(
        jar.loadFactory(protocolVersion),
        new ApplicationConfiguration(
            List.of(new MemberInfo("bank", true, List.of(), Map.of())), Map.of()),
        StateSnapshot.EMPTY,
        (_, _) -> {});
  }

  private int runProbe(int protocolVersion, String instruction) throws IOException {
    return startRuntime(ApplicationJar.readFile(writeJar(LoaderProbe.class)), protocolVersion)
        .executeRun(0, 0, List.of(Bytes.encodeUtf8(instruction)))[0];
  }

  /** Bug 1004. Version 4 is frozen, so its history must still find none of these. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "own-service org.zinnia.tierlog.application.ApplicationFactory",
        "service org.zinnia.tierlog.application.ApplicationFactory",
        "bundle texts",
        "resource /a 100%#.txt",
        "resource /versioned.txt"
      })
  void jarFindsItsOwnResourcesFromVersion5On(String instruction) throws IOException {
    assertThat(runProbe(ProtocolVersion.JAR_ENVIRONMENT, instruction)).isEqualTo(FOUND);
    assertThat(runProbe(ProtocolVersion.APPLICATIONS, instruction)).isNotEqualTo(FOUND);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "context-resource org/junit/jupiter/api/Test.class",
        "class com.sun.source.tree.Tree",
        "service java.util.spi.ToolProvider",
        "class javax.smartcardio.Card"
      })
  void jarSeesNeitherTheHostsLibrariesNorOptionalModulesFromVersion5On(String instruction)
      throws IOException {
    assertThat(runProbe(ProtocolVersion.JAR_ENVIRONMENT, instruction)).isEqualTo(ABSENT);
    assertThat(runProbe(ProtocolVersion.APPLICATIONS, instruction)).isEqualTo(FOUND);
  }

  @ParameterizedTest
  @ValueSource(ints = {ProtocolVersion.APPLICATIONS, ProtocolVersion.JAR_ENVIRONMENT})
  void serviceLookUpsDoNotDependOnTheCallingThread(int protocolVersion) throws IOException {
    Files.createFile(directory.resolve("host.txt"));
    Thread thread = Thread.currentThread();
    ClassLoader previous = thread.getContextClassLoader();
    try (URLClassLoader host = new URLClassLoader(new URL[] {directory.toUri().toURL()})) {
      thread.setContextClassLoader(host);

      assertThat(runProbe(protocolVersion, "context-resource host.txt")).isEqualTo(ABSENT);
      assertThat(thread.getContextClassLoader()).isSameAs(host);
    } finally {
      thread.setContextClassLoader(previous);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "/opt/lib/woodstox-core-7.3.0.jar, true",
    "jar:file:/opt/lib/woodstox-core-7.3.0.jar!/META-INF/services/javax.xml.stream.XMLInputFactory, true",
    "/opt/jetty-home/lib/gson-2.14.0.jar, false"
  })
  void version4HidesOnlyTheGatewaysLibraries(String location, boolean isHidden) {
    assertThat(ReplicaLibraries.isInGatewayLibrary(location)).isEqualTo(isHidden);
  }

  @Test
  void tarballHasEveryModuleThatAJarSees() throws IOException {
    assertThat(readTarballModules()).contains("java.se").containsAll(JarClassLoader.JDK_MODULES);
  }

  private static List<String> readTarballModules() throws IOException {
    return List.of(readTarballConstant("MODULES").split(",", -1));
  }

  private static String readTarballConstant(String name) throws IOException {
    String prefix = "readonly " + name + "=";
    return Files.readAllLines(Path.of("../packaging/build-tarball.sh")).stream()
        .filter(line -> line.startsWith(prefix))
        .map(line -> line.substring(prefix.length()).replace("\"", ""))
        .findFirst()
        .orElseThrow();
  }

  static final class LocaleField {
    Object createFormat() {
      return NumberFormat.getInstance(Locale.GERMANY);
    }
  }

  static final class LocaleByName {
    Object createLocale() {
      return Locale.of("en", "IN");
    }
  }

  static final class LocaleByRegion {
    Object createLocale() {
      return new Locale.Builder().setLanguage("en").setRegion("DE").build();
    }
  }

  static final class ReferencedLookup {
    Object createLocale() {
      return Optional.of("de-DE").map(Locale::forLanguageTag);
    }
  }

  static final class CharsetByName {
    @SuppressWarnings("JdkObsolete")
    String decodeText(byte[] bytes) throws UnsupportedEncodingException {
      return new String(bytes, "IBM1141");
    }
  }

  static final class PortableNames {
    Object listValues() {
      return List.of(
          Locale.ROOT, Locale.US, Locale.forLanguageTag("en"), Charset.forName("utf-16"));
    }
  }

  static final class ComputedName {
    Object findCharset(String name) {
      return Charset.forName(name);
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {LocaleField.class, LocaleByName.class, LocaleByRegion.class, CharsetByName.class})
  void optionalLocalesAndCharsetsAreRefusedBeforeSigning(Class<?> type) throws IOException {
    Path jar = writeJar(type);

    assertThat(DeterminismScanner.scanClasses(jar)).singleElement().asString().contains("runtime");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ApplicationJar.readProposedFile(jar))
        .withMessageContainingAll(type.getSimpleName(), "not every Java runtime has");
  }

  @Test
  void standardLocalesAndCharsetsAreAccepted() throws IOException {
    Path jar = writeJar(PortableNames.class);

    assertThat(DeterminismScanner.scanClasses(jar)).isEmpty();
    assertThat(ApplicationJar.readProposedFile(jar).getHash())
        .isEqualTo(ApplicationJar.readFile(jar).getHash());
  }

  @ParameterizedTest
  @ValueSource(classes = {ComputedName.class, ReferencedLookup.class})
  void scannerReportsAComputedName(Class<?> type) throws IOException {
    assertThat(DeterminismScanner.scanClasses(writeJar(type)))
        .singleElement()
        .asString()
        .contains("computed name");
  }

  @ParameterizedTest
  @ValueSource(strings = {"of", "tag", "new", "builder", "reference", "constructor", "field"})
  void onlyPortableLocalesCanBeCreatedFromVersion5On(String source) throws IOException {
    assertThat(runProbe(ProtocolVersion.JAR_ENVIRONMENT, "locale-" + source + " en"))
        .isEqualTo(FOUND);
    assertThat(runProbe(ProtocolVersion.JAR_ENVIRONMENT, "locale-" + source + " de"))
        .isEqualTo((byte) OutcomeCode.APPLICATION_ERROR.code());
    assertThat(runProbe(ProtocolVersion.APPLICATIONS, "locale-" + source + " de")).isEqualTo(FOUND);
  }

  @Test
  void onlyPortableLocalesAreListedFromVersion5On() throws IOException {
    assertThat(runProbe(ProtocolVersion.JAR_ENVIRONMENT, "locale-count 3")).isEqualTo(FOUND);
    assertThat(runProbe(ProtocolVersion.APPLICATIONS, "locale-count 3")).isEqualTo(ABSENT);
  }

  @Test
  void stylesheetThatSortsByALocaleIsRefused() {
    RuntimeDataScanner.checkStylesheets(Bytes.encodeUtf8("<xsl:sort lang='en'/>").toArray());

    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                RuntimeDataScanner.checkStylesheets(
                    Bytes.encodeUtf8("<xsl:sort select='a'\n lang=\"{$l}\"/>").toArray()));
  }

  /** Prints the outcome of each argument {@code VERSION KIND NAME}, with one jar for a version. */
  static final class ProbeProcess {
    private ProbeProcess() {}

    public static void main(String[] arguments) throws IOException {
      ApplicationJar jar = ApplicationJar.readFile(Path.of(arguments[0]));
      Map<Integer, ApplicationRuntime> runtimes = new HashMap<>();
      for (String step : List.of(arguments).subList(1, arguments.length)) {
        ApplicationRuntime runtime =
            runtimes.computeIfAbsent(
                Integer.parseInt(step.substring(0, 1)), version -> startRuntime(jar, version));
        byte code = runtime.executeRun(0, 0, List.of(Bytes.encodeUtf8(step.substring(2))))[0];
        System.out.println(step + ": " + code);
      }
    }
  }

  private List<String> runProcess(List<String> options, List<String> steps)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(options);
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(ProbeProcess.class.getName(), writeJar(LoaderProbe.class).toString()));
    command.addAll(steps);
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try (BufferedReader output = process.inputReader()) {
      List<String> lines = output.lines().toList();
      process.waitFor();
      return lines;
    }
  }

  private static List<String> readTarballOptions() throws IOException {
    List<String> options = new ArrayList<>();
    options.add("--limit-modules=" + String.join(",", readTarballModules()));
    options.addAll(List.of(readTarballConstant("RUNTIME_OPTIONS").split(" ", -1)));
    return options;
  }

  /** The JDK caches look-ups, so the versions alternate in one process, as during a backfill. */
  @ParameterizedTest
  @ValueSource(strings = {"4545", "5454"})
  void tarballEqualsAWholeJdkUnderVersion5AndItsPreviousReleaseUnderVersion4(String versions)
      throws IOException, InterruptedException {
    List<String> steps = new ArrayList<>();
    for (String probe :
        List.of(
            "charset IBM1141",
            "xml-input ISO-2022-KR",
            "xml-output x-IBM874",
            "xml-output x-MacThai",
            "xml-output ISO-2022-JP",
            "xml-output EBCDIC-CP-US")) {
      versions.chars().forEach(version -> steps.add((char) version + " " + probe));
    }
    List<String> jdk = runProcess(List.of(), steps);
    List<String> previous =
        runProcess(
            List.of("--limit-modules=java.se"),
            steps.stream().filter(step -> step.startsWith("4")).toList());

    List<String> tarball = runProcess(readTarballOptions(), steps);

    assertThat(jdk).contains("4 xml-input ISO-2022-KR: " + FOUND, "5 charset IBM1141: " + FOUND);
    assertThat(previous).contains("4 xml-input ISO-2022-KR: " + ABSENT);
    assertThat(tarball)
        .filteredOn(line -> line.startsWith("5"))
        .isEqualTo(jdk.stream().filter(line -> line.startsWith("5")).toList());
    assertThat(tarball)
        .filteredOn(line -> line.startsWith("4"))
        .isEqualTo(previous.stream().filter(line -> line.startsWith("4")).toList());
  }

  @Test
  void runtimeWithoutTheCharsetsLoadsNoJarUnderVersion5() throws IOException, InterruptedException {
    assertThat(runProcess(List.of("--limit-modules=java.se"), List.of("5 charset IBM1141")))
        .anyMatch(line -> line.contains("lacks the module jdk.charsets"));
  }
}
