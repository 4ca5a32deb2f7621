package org.zinnia.tierlog.lab.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.cluster.LabApplication;
import org.zinnia.tierlog.runtime.jar.ApplicationJar;
import picocli.CommandLine.Option;

/** A mixin that selects the application of a lab or a simulation. */
final class ApplicationOptions {
  @Option(
      names = "--application",
      paramLabel = "JAR",
      description = "Run this application instead of the built-in ledger.")
  @Nullable Path jarFile;

  @Option(
      names = "--app-setting",
      paramLabel = "NAME=VALUE",
      description = "A setting of the application, such as default_currency=EUR. Repeatable.")
  Map<String, String> settings = new TreeMap<>();

  /** Returns null if neither option is given. */
  @Nullable LabApplication readApplication() throws IOException {
    return jarFile == null && settings.isEmpty()
        ? null
        : new LabApplication(
            jarFile == null ? null : ApplicationJar.readProposedFile(jarFile), settings);
  }

  /** Returns the options as given, each after a space. */
  String formatOptions() {
    return (jarFile == null ? "" : " --application " + jarFile)
        + settings.entrySet().stream()
            .map(setting -> " --app-setting '" + setting + "'")
            .collect(Collectors.joining());
  }
}
