package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.lab.cluster.FileTrees;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** Bug 1189: the backups are from the stop of execution that a retroactive upgrade has ended. */
@Timeout(180)
class RetroactiveBackupTest {
  private static final List<Integer> MEMBERS = List.of(0, 1, 2, 3);

  @TempDir Path directory;

  /** Without its boundary, only {@code --record} names the upgrade, and nothing shows its range. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUpgradeThatHasExecutedKeptBlocksIsNotCarried(boolean keepsBoundaries) throws Exception {
    try (GovernanceCluster cluster = new GovernanceCluster(directory)) {
      cluster.applyChanges("--application " + RecordingApplication.writeJar(directory));
      stopExecution(cluster);
      MEMBERS.forEach(cluster::stopReplica);
      for (int member : MEMBERS) {
        copyTree(cluster.getDataDirectory(member), directory.resolve("backup-" + member));
        cluster.startReplica(member);
      }
      waitUntilAllActive(cluster);
      cluster.applyChanges(
          "--retroactive --application " + RecordingApplication.writeJar(directory, "second"));
      waitUntilAllActive(cluster);
      MEMBERS.forEach(cluster::stopReplica);
      for (int member : MEMBERS) {
        FileTrees.deleteTree(cluster.getDataDirectory(member));
        Files.move(directory.resolve("backup-" + member), cluster.getDataDirectory(member));
        if (!keepsBoundaries) {
          Files.delete(
              directory.resolve(
                  "boundaries-" + member + "-" + cluster.getGenesis().computeClusterId().toHex()));
        }
        cluster.startReplica(member);
      }
      String record =
          keepsBoundaries
              ? ""
              : " --record %1$s,%1$s-signature-0,%1$s-signature-1,%1$s-signature-2"
                  .formatted(directory.resolve("proposal-1"));

      assertThat(proposeAndSign(cluster, "carrying", record).err())
          .contains("decided outcomes of blocks that the recovery plan keeps");
      proposeAndSign(cluster, "dropping", record + " --give-up-changes 1").assertSuccess();
    }
  }

  private static void stopExecution(GovernanceCluster cluster) throws IOException {
    try (ClientContext context =
        new ClientContext(cluster.getGenesis(), GovernanceCluster.CRYPTO, 1)) {
      TierlogClient client = context.newClient(0, cluster.readClientKey(0)).connect().join();
      client.getSchema().join();
      client.submit(Bytes.wrap(new byte[] {RecordingApplication.STOPPING_BYTE})).receipt().join();
      client.refreshFloor().join();
    }
  }

  private static void waitUntilAllActive(GovernanceCluster cluster) throws Exception {
    for (int member : MEMBERS) {
      cluster.waitUntilActive(member);
    }
  }

  /** Returns the result of the first command that fails, or else that of signing. */
  private CommandResult proposeAndSign(GovernanceCluster cluster, String name, String options) {
    String common =
        "--genesis %s --member 0 --give-up-from-index 0%s --key %s"
            .formatted(cluster.getGenesisFile(), options, cluster.getKeyDirectory(0));
    Path plan = directory.resolve(name);
    CommandResult proposal =
        CommandResult.runCommand("recovery propose %s/client.key --out %s", common, plan);
    return proposal.exitCode() != 0
        ? proposal
        : CommandResult.runCommand(
            "recovery sign %s/vote.key --out %s-signature %s", common, plan, plan);
  }

  private static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
