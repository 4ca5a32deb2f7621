package org.zinnia.tierlog.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.json.Json;

/** An existing lab: its settings, its genesis and the paths of its files. Immutable. */
public final class LabDirectory {
  static final String SETTINGS_FILE = "lab.json";
  public static final String GENESIS_FILE = "genesis.json";

  private final Path root;
  private final LabSettings settings;
  private final Genesis genesis;
  private final Hash clusterId;

  private LabDirectory(Path root, LabSettings settings, Genesis genesis) {
    this.root = root;
    this.settings = settings;
    this.genesis = genesis;
    this.clusterId = genesis.computeClusterId();
  }

  public static boolean isLab(Path directory) {
    return Files.exists(directory.resolve(SETTINGS_FILE));
  }

  public static LabDirectory open(Path directory) throws IOException {
    Path root = directory.toAbsolutePath().normalize();
    return new LabDirectory(root, readSettings(root), GenesisFile.read(root.resolve(GENESIS_FILE)));
  }

  public static void checkLab(Path root) {
    Checks.checkArgument(
        isLab(root),
        "%s is not a lab: it has no %s; create one with 'tierlog lab up'",
        root,
        SETTINGS_FILE);
  }

  /** Reads the settings alone, for a process that does not need a second copy of the genesis. */
  public static LabSettings readSettings(Path root) throws IOException {
    checkLab(root);
    return Json.readFile(root.resolve(SETTINGS_FILE), LabSettings.class);
  }

  public static ReplicaDirectory resolveReplica(Path root, int member) {
    return new ReplicaDirectory(member, root.resolve("replicas").resolve(Integer.toString(member)));
  }

  public Path getRoot() {
    return root;
  }

  public LabSettings getSettings() {
    return settings;
  }

  public Genesis getGenesis() {
    return genesis;
  }

  public Hash getClusterId() {
    return clusterId;
  }

  public Path getGenesisFile() {
    return root.resolve(GENESIS_FILE);
  }

  public int getMemberCount() {
    return genesis.members().size();
  }

  public boolean hasSeveralHosts() {
    return !settings.hosts().isEmpty();
  }

  public ReplicaDirectory getReplica(int member) {
    ReplicaDirectory replica = resolveReplica(root, member);
    if (!NodeIds.isObserver(member) || !replica.isLocal()) {
      Checks.checkRange("member", member, 0, getMemberCount() - 1);
    }
    return replica;
  }

  /** Returns the ids of the lab's secondary sites and observers, in ascending order. */
  public List<Integer> listObservers() throws IOException {
    try (Stream<Path> directories = Files.list(root.resolve("replicas"))) {
      return directories
          .map(directory -> directory.getFileName().toString())
          .filter(name -> name.matches("[0-9]{4}"))
          .map(Integer::valueOf)
          .filter(id -> NodeIds.isObserver(id) && resolveReplica(root, id).isLocal())
          .sorted()
          .toList();
    }
  }

  public List<Integer> getMembers() {
    return IntStream.range(0, getMemberCount()).boxed().toList();
  }

  /** Returns the members whose data is on this machine. */
  public List<Integer> getLocalMembers() {
    return getMembers().stream().filter(member -> getReplica(member).isLocal()).toList();
  }

  /** Returns the members that run on {@code host}, which is null for a lab on one machine. */
  public List<Integer> getHostMembers(@Nullable String host) {
    if (host == null) {
      Checks.checkArgument(
          !hasSeveralHosts(), "the lab in %s has a hosts file, so --host is required", root);
      return getMembers();
    }
    List<String> hosts = settings.hosts();
    int index = hosts.indexOf(host.toLowerCase(Locale.ROOT));
    Checks.checkArgument(
        index >= 0, "--host is %s, expected one of the lab's hosts: %.200s", host, hosts);
    return getMembers().stream().filter(member -> member % hosts.size() == index).toList();
  }
}
