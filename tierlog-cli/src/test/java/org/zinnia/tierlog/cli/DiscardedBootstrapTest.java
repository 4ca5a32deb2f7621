package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.lab.cluster.FileTrees;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.server.config.DataDirectory;

/** Bug 1412: the first peer that a new disk asks has the boundaries of a discarded log. */
@Timeout(180)
@Execution(ExecutionMode.CONCURRENT)
class DiscardedBootstrapTest {
  private static final List<Integer> MEMBERS = List.of(0, 1, 2, 3);
  private static final int LIAR = 3;

  @TempDir Path directory;

  @Test
  void aNewDiskFindsTheRotationOfItsKeysInTheResumedLog() throws Exception {
    assertReplicaStarts(/* hasStoredBoundary= */ false);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1412: a chain with a stored boundary only grows",
      withExceptions = AssertionError.class)
  void aBackupFindsTheRotationOfItsKeysInTheResumedLog() throws Exception {
    assertReplicaStarts(/* hasStoredBoundary= */ true);
  }

  private void assertReplicaStarts(boolean hasStoredBoundary) throws Exception {
    try (GovernanceCluster cluster = new GovernanceCluster(directory)) {
      if (hasStoredBoundary) {
        cluster.applyChanges("--parameter bundle_linger_ms=49");
        for (int member : MEMBERS) {
          cluster.waitUntilActive(member);
        }
        MEMBERS.forEach(cluster::stopReplica);
        for (int member : MEMBERS) {
          copyTree(cluster.getDataDirectory(member), directory.resolve("backup-" + member));
          cluster.startReplica(member);
        }
      }
      cluster.applyChanges("--parameter bundle_linger_ms=51");
      cluster.applyChanges("--parameter bundle_linger_ms=52");
      for (int member : MEMBERS) {
        cluster.waitUntilActive(member);
      }
      MEMBERS.forEach(cluster::stopReplica);
      for (int member : MEMBERS) {
        Files.move(cluster.getDataDirectory(member), directory.resolve("discarded-" + member));
        if (hasStoredBoundary) {
          copyTree(directory.resolve("backup-" + member), cluster.getDataDirectory(member));
        } else {
          DataDirectory.format(cluster.getDataDirectory(member), cluster.getGenesis(), member);
        }
        cluster.startReplica(member);
      }
      carryOutPlan(cluster);
      cluster.updateMember(0, "--rotate replica");
      for (int member : MEMBERS) {
        cluster.waitUntilActive(member);
      }
      for (int member : List.of(0, LIAR)) {
        cluster.stopReplica(member);
        FileTrees.deleteTree(cluster.getDataDirectory(member));
      }
      Files.move(directory.resolve("discarded-" + LIAR), cluster.getDataDirectory(LIAR));
      if (hasStoredBoundary) {
        Files.move(directory.resolve("backup-0"), cluster.getDataDirectory(0));
      }
      cluster.isolateReplica(LIAR);
      cluster.startReplica(LIAR);
      Address bootstrap = cluster.getGenesis().members().get(LIAR).clientAddress();

      assertThatNoException().isThrownBy(() -> cluster.startReplica(0, bootstrap));
    }
  }

  private static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  private void carryOutPlan(GovernanceCluster cluster) {
    Path plan = directory.resolve("plan");
    runRecovery(cluster, "propose", 0, "client", "--out " + plan);
    String files = plan.toString();
    for (int member = 0; member < 3; member++) {
      Path signature = directory.resolve("plan-signature-" + member);
      runRecovery(cluster, "sign", member, "vote", "--out " + signature + " " + plan);
      files += " " + signature;
    }
    runRecovery(cluster, "submit", 0, "client", files);
  }

  private static void runRecovery(
      GovernanceCluster cluster, String command, int member, String keyKind, String arguments) {
    CommandResult.runCommand(
            "recovery %s --genesis %s --member %d --key %s/%s.key --give-up-from-index 0 %s",
            command,
            cluster.getGenesisFile(),
            member,
            cluster.getKeyDirectory(member),
            keyKind,
            arguments)
        .assertSuccess();
  }
}
