package org.zinnia.tierlog.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.zinnia.tierlog.protocol.Checks;

/**
 * Where a replica keeps its high-water mark and the files beside it: in the directory that its
 * config names, or else beside the key directory, beside the data directory or inside that. A lost
 * mark makes the disk untrusted, so the directory must last as long as the data do.
 */
public final class MarkDirectories {
  /** A reboot, or the replacement of a container, empties these file systems. */
  private static final Set<String> VOLATILE_TYPES = Set.of("tmpfs", "ramfs", "devtmpfs", "overlay");

  private MarkDirectories() {}

  /**
   * Returns the directory that a replica writes its mark to.
   *
   * @throws IllegalArgumentException if the config names an unsuitable one
   */
  public static Path selectDirectory(ReplicaConfig config) throws IOException {
    return selectDirectory(config, Files::isWritable);
  }

  static Path selectDirectory(ReplicaConfig config, Predicate<Path> isWritable) throws IOException {
    Path data = normalizePath(config.dataDirectory());
    if (config.markDirectory() != null) {
      return checkNamedDirectory(normalizePath(config.markDirectory()), config);
    }
    for (Path directory : List.of(normalizePath(config.keyDirectory()), data)) {
      Path parent = directory.getParent();
      // The parent of a mount point may be a container's root, which does not outlive the process.
      if (parent != null
          && isWritable.test(parent)
          && shareFileSystem(directory, parent)
          && !isVolatile(parent, config)) {
        return parent;
      }
    }
    return data;
  }

  /** Returns the file {@code name} in each directory that {@link #selectDirectory} can return. */
  static List<Path> listLocations(ReplicaConfig config, String name) {
    Path data = normalizePath(config.dataDirectory());
    return Stream.concat(
            Stream.ofNullable(config.markDirectory())
                .map(directory -> normalizePath(directory).resolve(name)),
            Stream.of(
                normalizePath(config.keyDirectory()).resolveSibling(name),
                data.resolveSibling(name),
                data.resolve(name)))
        .toList();
  }

  /** Returns whether {@code path} can vanish with its file system while the data stay. */
  static boolean isVolatile(Path path, ReplicaConfig config) throws IOException {
    return VOLATILE_TYPES.contains(Files.getFileStore(findExistingAncestor(path)).type())
        && !shareFileSystem(path, config.dataDirectory());
  }

  private static Path checkNamedDirectory(Path directory, ReplicaConfig config) throws IOException {
    Checks.checkArgument(
        Files.isDirectory(directory),
        "%s %s is missing, expected an existing directory",
        ReplicaConfig.MARK_DIRECTORY,
        directory);
    Checks.checkArgument(
        !isVolatile(directory, config),
        "%s %s is on a file system of type %s, expected one that outlasts a restart",
        ReplicaConfig.MARK_DIRECTORY,
        directory,
        Files.getFileStore(directory).type());
    // A key rotation deletes the one, and the replacement of a disk the other.
    for (Path replaced : List.of(config.keyDirectory(), config.dataDirectory())) {
      Checks.checkArgument(
          !directory.startsWith(normalizePath(replaced)),
          "%s %s is inside %s, expected a separate directory",
          ReplicaConfig.MARK_DIRECTORY,
          directory,
          replaced);
    }
    return directory;
  }

  private static boolean shareFileSystem(Path first, Path second) throws IOException {
    return Files.getAttribute(findExistingAncestor(first), "unix:dev")
        .equals(Files.getAttribute(findExistingAncestor(second), "unix:dev"));
  }

  private static Path findExistingAncestor(Path path) {
    Path ancestor = normalizePath(path);
    while (Files.notExists(ancestor)) {
      ancestor = Objects.requireNonNull(ancestor.getParent());
    }
    return ancestor;
  }

  private static Path normalizePath(Path path) {
    return path.toAbsolutePath().normalize();
  }
}
