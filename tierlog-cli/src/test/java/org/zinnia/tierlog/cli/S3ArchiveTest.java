package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.cli.CommandResult.runCommand;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.server.s3.S3Location;
import org.zinnia.tierlog.storage.Archive;
import org.zinnia.tierlog.storage.ArchiveLocation;
import org.zinnia.tierlog.storage.Archiver;
import org.zinnia.tierlog.storage.Disk;
import org.zinnia.tierlog.storage.FileDisk;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.StoreOptions;
import org.zinnia.tierlog.storage.TieredDisk;
import tools.jackson.databind.JsonNode;

/** Archives to a real S3 server, and audits and imports what is there. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
@ResourceLock(ReleasedCluster.PORTS)
class S3ArchiveTest {
  private static final String LOG_ID = "0123456789abcdef";

  @AutoClose private static SeaweedServer server;

  @TempDir Path directory;

  @BeforeAll
  static void startServer(@TempDir Path serverDirectory) throws Exception {
    server = new SeaweedServer(serverDirectory);
  }

  @Test
  void movesASegmentOfSeveralPartsAndReadsAnyRangeOfIt() throws IOException {
    RandomGenerator random = new SplittableRandom(1);
    byte[] content = new byte[(17 << 20) + 5];
    random.nextBytes(content);
    Path segment = Files.write(directory.resolve("00000000.log"), content);
    Files.write(directory.resolve("00000001.log"), new byte[1]);
    Files.write(directory.resolve("00000002.log"), new byte[1]);
    ArchiveLocation location = new S3Location(server.getS3File());
    Archiver archiver =
        new Archiver(TieredDisk.open(new FileDisk(directory), location), 2, 1 << 20);

    while (archiver.runStep()) {}

    assertThat(segment).doesNotExist();
    Disk disk = TieredDisk.open(new FileDisk(directory), location);
    assertThat(disk.getSize("00000000.log")).isEqualTo(content.length);
    for (int offset : List.of(0, (2 << 20) - 1, 9_999_999, content.length - 7, content.length)) {
      int length = Math.min(3 << 20, content.length - offset);
      assertThat(disk.read("00000000.log", offset, 3 << 20))
          .isEqualTo(Bytes.wrap(content, offset, length));
    }
    assertThat(disk.read("00000000.log", 40 << 20, 1)).isEqualTo(Bytes.EMPTY);
  }

  @Test
  void tellsAMissingObjectFromARefusedRequest() throws IOException {
    Archive archive = new S3Location(server.getS3File()).openArchive("f".repeat(16));
    uploadFile(archive, "old", Bytes.encodeUtf8("content"));
    archive.renameFile("old", "new");
    assertThat(archive.listFiles()).containsExactly("new");
    assertThat(archive.hasFile("old")).isFalse();
    assertThat(archive.read("old", 0, 9)).isEqualTo(Bytes.EMPTY);
    assertThat(archive.read("new", 0, 9)).isEqualTo(Bytes.encodeUtf8("content"));

    Archive refused = changeSettings(SeaweedServer.SECRET_KEY, "wrong").openArchive("f".repeat(16));
    assertThatThrownBy(() -> refused.hasFile("new")).isInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(() -> refused.read("new", 0, 9))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageStartingWith("cannot read s3://history/clearing/ffffffffffffffff/new");
  }

  @ParameterizedTest
  @CsvSource({
    "endpoint, '#', expected a non-empty string for endpoint",
    "access_key_id, '#', expected a non-empty string for access_key_id",
    "http://, '', endpoint is malformed",
    "region, zone, unknown key zone",
    "'\"test-secret\"', test-secret, is not valid TOML at line 6"
  })
  void refusesInvalidSettingsWithoutShowingTheSecret(
      String text, String replacement, String message) throws IOException {
    assertThatThrownBy(changeSettings(text, replacement)::checkSettings)
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(message)
        .hasMessageNotContaining(SeaweedServer.SECRET_KEY);
  }

  @Test
  void aMemberAuditsAndImportsACopyOfAnotherMembersArchive() throws Exception {
    try (ReleasedCluster cluster = new ReleasedCluster(directory)) {
      ArchiveLocation source = cluster.readConfig(0).archive().location();
      Archive original = source.openArchive(source.selectLogId(null));
      Archive copy = new S3Location(server.getS3File()).openArchive(LOG_ID);
      original.listFiles().stream()
          .filter(name -> name.endsWith(".log"))
          .forEach(name -> uploadFile(copy, name, original.read(name, 0, 1 << 20)));
      Path config =
          Files.writeString(
              directory.resolve("bank-3/replica.toml"),
              "archive_s3_file = '" + server.getS3File() + "'",
              StandardOpenOption.APPEND);
      Path data = directory.resolve("bank-3/data");
      Files.move(data, directory.resolve("lost"));
      String audit = "audit --archive-s3 " + server.getS3File();
      String resumedAudit = audit + " --state " + directory.resolve("audit.state");
      String importCommand =
          "archive import --json --config %s --archive-s3 %s --log %s"
              .formatted(config, server.getS3File(), LOG_ID);

      JsonNode audited = cluster.runJsonCommand(resumedAudit + " --log " + LOG_ID);
      JsonNode imported = runCommand("%s", importCommand).parseJson();

      assertThat(imported.get("height")).isEqualTo(audited.get("height"));
      assertThat(runCommand("%s", importCommand).parseJson().get("imported_block_count").asInt())
          .isZero();
      // The replica has its own copy.
      copy.listFiles().forEach(copy::deleteFile);
      Hash clusterId = GenesisFile.read(directory.resolve("genesis.json")).computeClusterId();
      try (SegmentStore store =
          SegmentStore.open(cluster.readConfig(3).openDisk(), clusterId, 3, StoreOptions.DEFAULT)) {
        assertThat(store.getRecoveredState().marker()).isEqualTo(RecoveryMarker.BOTH);
        assertThat(store.getRecoveredState().engineStates()).isEmpty();
      }
      cluster.startReplicas();
      assertThat(cluster.runClient("audit --replica 3").get("log_size").asInt()).isEqualTo(31);
      assertThat(cluster.runJsonCommand(resumedAudit + " --data " + data).get("log_size").asInt())
          .isEqualTo(31);
    }
  }

  private S3Location changeSettings(String text, String replacement) throws IOException {
    Path file =
        Files.copy(
            server.getS3File(), directory.resolve("s3.toml"), StandardCopyOption.COPY_ATTRIBUTES);
    return new S3Location(
        Files.writeString(file, Files.readString(file).replace(text, replacement)));
  }

  private static void uploadFile(Archive archive, String name, Bytes content) {
    Archive.Upload upload = archive.startUpload(name);
    upload.appendBytes(content);
    upload.complete();
  }
}
