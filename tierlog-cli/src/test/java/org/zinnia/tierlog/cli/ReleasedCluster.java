package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.lab.cluster.Polling;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.server.ReplicaServer;
import org.zinnia.tierlog.server.ServerHooks;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.StoreOptions;
import tools.jackson.databind.JsonNode;

/**
 * The files of a cluster that release 0.1.0 has run. The log has 17 epochs and a governance record.
 * Member 0 has an archive and a gateway, member 1 has rotated its keys, member 2 has installed a
 * snapshot, and member 3 was killed. The script beside the zip file wrote it.
 */
final class ReleasedCluster implements AutoCloseable {
  static final int MEMBER_COUNT = 4;
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** The resource that a test locks if it starts the replicas. */
  static final String PORTS = "released-ports";

  private final Path directory;
  private final List<ReplicaServer> servers = new ArrayList<>();

  /** The genesis fixes the ports, so concurrent builds on one host take turns. */
  private final FileChannel portLock =
      FileChannel.open(
          Path.of(System.getProperty("java.io.tmpdir"), "tierlog-released-data.lock"),
          StandardOpenOption.CREATE,
          StandardOpenOption.WRITE);

  ReleasedCluster(Path directory) throws IOException {
    this.directory = directory;
    try (FileSystem zip =
            FileSystems.newFileSystem(Path.of("src/test/resources/release-0.1.0/cluster.zip"));
        Stream<Path> entries = Files.walk(zip.getPath(""))) {
      for (Path entry : entries.filter(Files::isRegularFile).toList()) {
        Path file = directory.resolve(entry.toString());
        Files.createDirectories(file.getParent());
        Files.createFile(
            file,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.write(file, Files.readAllBytes(entry));
      }
    }
  }

  ReplicaConfig readConfig(int member) throws IOException {
    return ReplicaConfig.read(directory.resolve("bank-" + member + "/replica.toml"));
  }

  /** Returns once every replica votes and has the whole log. */
  void startReplicas() throws IOException, InterruptedException {
    portLock.lock();
    for (int member = 0; member < MEMBER_COUNT; member++) {
      migrateDirectory(member, " --latest");
      // The last block is as old as the zip file.
      Files.writeString(
          readConfig(member).dataDirectory().resolve("confirmed-date"),
          LocalDate.now(ZoneOffset.UTC).toString());
      servers.add(ReplicaServer.start(readConfig(member), ServerHooks.NONE));
    }
    assertThat(
            Polling.waitUntil(
                TIMEOUT,
                () ->
                    servers.stream()
                        .map(ReplicaServer::getStatus)
                        .allMatch(
                            status ->
                                status.isActive()
                                    && status.isLaneActive()
                                    && status.missingBlockCount() == 0)))
        .as("every replica is ready")
        .isTrue();
  }

  /** Runs {@code tierlog migrate}, and returns whether the directory needed it. */
  boolean migrateDirectory(int member, String options) {
    return runCommand(
            "migrate --json --config %s/bank-%d/replica.toml%s", directory, member, options)
        .parseJson()
        .get("migrated")
        .asBoolean();
  }

  /** Starts and stops one replica on its unpacked files, and returns the marker that it stored. */
  RecoveryMarker startAndStopReplica(int member) throws IOException {
    try (var _ = portLock.lock()) {
      ReplicaServer.start(readConfig(member), ServerHooks.NONE).close();
    }
    try (SegmentStore store = openStore(readConfig(member))) {
      return store.getRecoveredState().marker();
    }
  }

  private static SegmentStore openStore(ReplicaConfig config) throws IOException {
    return SegmentStore.open(
        config.openDisk(), readClusterId(config), config.member(), StoreOptions.DEFAULT);
  }

  private static Hash readClusterId(ReplicaConfig config) throws IOException {
    return GenesisFile.read(config.genesisFile()).computeClusterId();
  }

  /** Activates the next protocol version by governance. */
  void activateVersion(int version) {
    Path proposal = directory.resolve("upgrade-" + version + ".json");
    runJsonCommand(
        "governance propose --protocol-version %d --out %s".formatted(version, proposal));
    StringBuilder submit = new StringBuilder("governance submit " + proposal);
    for (int member = 0; member < MEMBER_COUNT; member++) {
      String signature = proposal + "." + member;
      runJsonCommand(
          "governance sign --member %d --key %s/bank-%d/keys/vote.key --out %s %s"
              .formatted(member, directory, member, signature, proposal));
      submit.append(' ').append(signature);
    }
    runClient(submit.toString());
  }

  JsonNode runClient(String command) {
    return runJsonCommand(
        command + " --member 0 --key " + directory.resolve("bank-0/keys/client.key"));
  }

  JsonNode runJsonCommand(String command) {
    return runCommand("%s --json --genesis %s/genesis.json", command, directory).parseJson();
  }

  @Override
  public void close() throws IOException {
    try (portLock) {
      servers.forEach(ReplicaServer::close);
    }
  }
}
