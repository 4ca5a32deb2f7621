package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.lab.cluster.Polling;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.server.ReplicaServer;
import org.zinnia.tierlog.server.ServerHooks;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.StoreOptions;

/** The first start of a replica whose import has moved unexecuted blocks to its archive. */
@Timeout(180)
class ImportedReplicaTest {
  private static final int MEMBER = 1;
  private static final int SEGMENT_COUNT = 4;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;

  @Test
  void executesAndVotesWithItsArchive() throws Exception {
    try (GovernanceCluster cluster = new GovernanceCluster(directory)) {
      checkExecutesAndVotes(cluster, importLog(cluster), TIMEOUT);
    }
  }

  @Test
  void executesAndVotesWhileItsArchiveIsUnmounted() throws Exception {
    try (GovernanceCluster cluster = new GovernanceCluster(directory)) {
      ReplicaConfig config = importLog(cluster);
      Files.move(directory.resolve("archive"), directory.resolve("unmounted"));

      checkExecutesAndVotes(cluster, config, Duration.ofSeconds(20));
    }
  }

  /**
   * Replaces the data directory of {@link #MEMBER} by an import whose first segment is archived.
   */
  private ReplicaConfig importLog(GovernanceCluster cluster)
      throws IOException, InterruptedException {
    waitForHeight(cluster.getServer(MEMBER), 2 * SEGMENT_COUNT);
    cluster.stopReplica(MEMBER);
    Path source = Files.move(cluster.getDataDirectory(MEMBER), directory.resolve("source"));
    Files.createDirectory(directory.resolve("archive"));
    Path configFile =
        Files.writeString(
            directory.resolve("replica.toml"),
            """
            member = %d
            genesis_file = "%s"
            key_directory = "%s"
            data_directory = "%s"
            archive_directory = "archive"
            local_segments = 2
            """
                .formatted(
                    MEMBER,
                    cluster.getGenesisFile(),
                    cluster.getKeyDirectory(MEMBER),
                    cluster.getDataDirectory(MEMBER)));
    ReplicaConfig config = ReplicaConfig.read(configFile);
    String command = "archive import --config %s --archive %s".formatted(configFile, source);
    // With a segment limit of 1 byte, closing the store seals the open segment.
    StoreOptions options = new StoreOptions(1, 1 << 20, 1 << 16, 1 << 20, 8192, 16);
    for (int height = 1; height < SEGMENT_COUNT; height++) {
      runCommand("%s --end-height %d", command, height).assertSuccess();
      SegmentStore.open(config.openDisk(), cluster.getGenesis().computeClusterId(), MEMBER, options)
          .close();
    }
    runCommand("%s", command).assertSuccess();
    Checks.checkState(config.openDisk().needsArchive(), "the import has archived no segment");
    return config;
  }

  private static void checkExecutesAndVotes(
      GovernanceCluster cluster, ReplicaConfig config, Duration timeout)
      throws IOException, InterruptedException {
    long height = cluster.getServer(0).getStatus().checkpoint().height();
    // After a slow import, the commit lag alone would make the replica install a snapshot.
    AtomicBoolean hasCaughtUp = new AtomicBoolean();
    ServerHooks hooks =
        new ServerHooks() {
          @Override
          public boolean acceptMessage(int sender, InboundMessage message) {
            return hasCaughtUp.get()
                || !(message.getMessage() instanceof PeerMessage.Sync(SyncMessage.SnapshotOffer _));
          }
        };
    try (ReplicaServer server = ReplicaServer.start(config, hooks)) {
      waitForHeight(server, height + 2);
      hasCaughtUp.set(true);

      assertThat(
              Polling.waitUntil(
                  timeout,
                  () ->
                      server.getStatus().executedHeight() >= height
                          && server.getStatus().isActive()))
          .as("the replica has executed block %d, and votes", height)
          .isTrue();
    }
  }

  private static void waitForHeight(ReplicaServer server, long height)
      throws IOException, InterruptedException {
    Checks.checkState(
        Polling.waitUntil(TIMEOUT, () -> server.getStatus().checkpoint().height() >= height),
        "block %s is not committed",
        height);
  }
}
