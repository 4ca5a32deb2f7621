package org.zinnia.tierlog.server.config;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.zinnia.tierlog.protocol.crypto.Hash;

/** Where a replica's clock reference is stored, and where an earlier process may have stored it. */
public final class ClockReferencePaths {
  /** The name in the data directory up to release 0.4.0, which is read after an upgrade. */
  public static final String LEGACY_NAME = "clock-reference";

  private ClockReferencePaths() {}

  /** Several replicas, also of different clusters, may share the mark's directory. */
  public static Path resolveFile(ReplicaConfig config, Hash clusterId) throws IOException {
    return MarkDirectories.selectDirectory(config)
        .resolve(getNamePrefix(config) + clusterId.toHex());
  }

  /** Returns the current file, those in the mark's other directories, and the legacy file. */
  public static List<Path> listFiles(ReplicaConfig config, Hash clusterId) throws IOException {
    Path current = resolveFile(config, clusterId);
    return Stream.of(
            List.of(current),
            MarkDirectories.listLocations(config, current.getFileName().toString()),
            List.of(config.dataDirectory().resolve(LEGACY_NAME)))
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  public static String getNamePrefix(ReplicaConfig config) {
    return "clock-reference-" + config.member() + "-";
  }
}
