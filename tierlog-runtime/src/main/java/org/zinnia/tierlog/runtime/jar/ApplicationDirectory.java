package org.zinnia.tierlog.runtime.jar;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.ApplicationFactory;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.RetroactiveUpgrade;

/** The installed jars, which are found by their hashes and may have any names. Thread-safe. */
public final class ApplicationDirectory implements ApplicationLoader {
  private record FileVersion(Path file, long byteCount, FileTime modificationTime) {}

  private final Path directory;
  private final Map<Hash, ApplicationJar> loadedJars = new ConcurrentHashMap<>();
  private Map<FileVersion, Hash> hashes = Map.of();

  private ApplicationDirectory(Path directory) {
    this.directory = directory;
  }

  /** Returns the directory {@code applications} beside {@code genesisFile}. It need not exist. */
  public static ApplicationDirectory resolveBeside(Path genesisFile) {
    return new ApplicationDirectory(
        genesisFile.toAbsolutePath().normalize().resolveSibling("applications"));
  }

  public Path getPath() {
    return directory;
  }

  /**
   * Returns the readable jars by hash. It hashes only files that have changed since the last call.
   */
  public synchronized Map<Hash, Path> listJars() {
    Map<FileVersion, Hash> current = new HashMap<>();
    for (Path file : listFiles()) {
      try {
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        FileVersion version =
            new FileVersion(file, attributes.size(), attributes.lastModifiedTime());
        Hash known = hashes.get(version);
        current.put(version, known == null ? ApplicationJar.readFile(file).getHash() : known);
      } catch (IOException | IllegalArgumentException _) {
        // The message of findJar names an unreadable file.
      }
    }
    hashes = current;
    Map<Hash, Path> jars = new HashMap<>();
    current.forEach((version, hash) -> jars.put(hash, version.file()));
    return jars;
  }

  private List<Path> listFiles() {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    List<Path> files = new ArrayList<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory, "*.jar")) {
      entries.forEach(files::add);
    } catch (IOException _) {
      // An unreadable directory provides no jar.
    }
    return files.stream().filter(Files::isRegularFile).sorted().toList();
  }

  /** Throws {@link MissingJarException}, which lists what is installed, if the jar is not. */
  public Path findJar(Hash jarSha256) {
    Path file = listJars().get(jarSha256);
    if (file == null) {
      throw new MissingJarException(
          jarSha256,
          directory,
          listFiles().stream().map(ApplicationDirectory::describeFile).toList());
    }
    return file;
  }

  private static String describeFile(Path file) {
    try {
      return file.getFileName()
          + " with SHA-256 "
          + ApplicationJar.readFile(file).getHash().toHex();
    } catch (IOException | IllegalArgumentException e) {
      return file.getFileName() + " (unreadable: " + e + ")";
    }
  }

  /** No lock is held while the application's code runs, since that may never return. */
  @Override
  public ApplicationFactory loadFactory(Hash jarSha256, int protocolVersion) {
    return loadedJars.computeIfAbsent(jarSha256, this::readJar).loadFactory(protocolVersion);
  }

  private ApplicationJar readJar(Hash jarSha256) {
    Path file = findJar(jarSha256);
    try {
      ApplicationJar jar = ApplicationJar.readFile(file);
      Checks.checkArgument(
          jar.getHash().equals(jarSha256), "application jar %s changed while it was read", file);
      return jar;
    } catch (IOException e) {
      throw new IllegalArgumentException("application jar " + file + " is unreadable: " + e, e);
    }
  }

  /** Copies {@code jar} here, unless it is installed under any name. */
  public void installJar(ApplicationJar jar) throws IOException {
    if (!listJars().containsKey(jar.getHash())) {
      jar.copyTo(directory);
    }
  }

  /** Requires every jar that executing the log from the genesis through {@code boundaries} runs. */
  public void checkHistory(Genesis genesis, List<OrderCertificate> boundaries) {
    List<RetroactiveUpgrade> upgrades = RetroactiveUpgrade.listUpgrades(boundaries);
    checkApplication(genesis.application(), RetroactiveUpgrade.findApplication(upgrades, 1));
    for (OrderCertificate boundary : boundaries) {
      for (GovernanceProposal proposal : boundary.checkpoint().listProposals()) {
        checkApplication(
            proposal.application(),
            RetroactiveUpgrade.findApplication(upgrades, boundary.checkpoint().height()));
      }
    }
  }

  private void checkApplication(
      @Nullable ApplicationSpec recorded, @Nullable ApplicationSpec override) {
    Optional.ofNullable(override == null ? recorded : override)
        .map(ApplicationSpec::jarSha256)
        .ifPresent(this::findJar);
  }
}
