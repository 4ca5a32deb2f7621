package org.zinnia.tierlog.server.config;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.zinnia.tierlog.protocol.SmallFiles;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;

/** The installation that takes a replica over at the protocol version after this build's. */
public final class StagedBuild {
  public static final int PROTOCOL_VERSION = ProtocolVersion.LATEST + 1;

  private static final Duration VERSION_TIMEOUT = Duration.ofSeconds(30);

  private final Path launcher;
  private final Path activationMarker;

  public StagedBuild(ReplicaConfig config) {
    launcher =
        config
            .keyDirectory()
            .toAbsolutePath()
            .normalize()
            .resolveSibling("builds/" + PROTOCOL_VERSION + "/bin/tierlog");
    activationMarker = config.dataDirectory().resolve("protocol-version-" + PROTOCOL_VERSION);
  }

  /** Returns the part of {@code tierlog --version} by which one build identifies another. */
  public static String formatProtocolVersion(int version) {
    return "(protocol version " + version + ")";
  }

  public Path getLauncher() {
    return launcher;
  }

  /**
   * Runs the launcher with {@code --version}.
   *
   * @throws IOException if it does not start, or is not of {@link #PROTOCOL_VERSION}
   */
  public void verifyVersion() throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(launcher.toString(), "--version").redirectErrorStream(true).start();
    try (BufferedReader reader = process.inputReader()) {
      String output = process.waitFor(VERSION_TIMEOUT) ? reader.readAllAsString().strip() : "";
      String expected = formatProtocolVersion(PROTOCOL_VERSION);
      if (!output.contains(expected)) {
        throw new IOException(
            "%s --version printed \"%s\", expected \"%s\"".formatted(launcher, output, expected));
      }
    } finally {
      process.destroyForcibly();
    }
  }

  /** Returns whether the data directory belongs to the staged build, which may have migrated it. */
  public boolean isActivated() {
    return Files.exists(activationMarker);
  }

  /**
   * Gives the data directory to the staged build. The store must be closed, so that the boundary is
   * durable first.
   */
  public void recordActivation() throws IOException {
    SmallFiles.createFile(activationMarker, "");
    SmallFiles.syncParentDirectory(activationMarker);
  }
}
