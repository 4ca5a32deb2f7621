package org.zinnia.tierlog.lab.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.lab.cluster.LabCreator;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import org.zinnia.tierlog.lab.cluster.LabOptions;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.server.config.ClockReferencePaths;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.server.runtime.BootClock;

@Timeout(value = 10, unit = TimeUnit.MINUTES)
class LabUpgradeTest {
  @TempDir Path directory;

  @AfterEach
  void stopLab() {
    runCommand("lab down --dir %s", directory);
  }

  @Test
  void labUpActivatesEachMissingProtocolVersionOnce() throws IOException {
    LabDirectory lab =
        LabCreator.createLab(directory, LabOptions.createLocal(4, 1, NetworkProfile.LOCAL));
    Genesis genesis = lab.getGenesis();
    Files.delete(lab.getGenesisFile());
    GenesisFile.write(
        lab.getGenesisFile(),
        new Genesis(
            genesis.name(),
            genesis.seed(),
            1,
            genesis.parameters(),
            genesis.members().stream().map(LabUpgradeTest::removeEncryptionKey).toList(),
            ProtocolVersion.FIRST));

    assertThat(runCommand("lab up --dir %s", directory).assertSuccess().err())
        .containsSubsequence(
            "activated protocol version 2", "activated protocol version " + ProtocolVersion.LATEST);

    assertThat(runCommand("lab up --dir %s", directory).assertSuccess().err())
        .doesNotContain("activated");
    assertThat(
            LocalDate.parse(
                Files.readString(lab.getReplica(0).findDataDirectory().resolve("confirmed-date"))
                    .strip()))
        .as("bug 1351: a later start confirms the date")
        .isAfterOrEqualTo(LocalDate.now(ZoneOffset.UTC).minusDays(1));
    runCommand(
            "submit --lab %s --member 0 --from 0:0 --to 1:0 --amount 5 --wait-outcome --receipts %s",
            directory, directory.resolve("receipts"))
        .assertSuccess();
  }

  /** Bugs 1370 and 1144. The reference is that of a host whose clock has since gained a day. */
  @Test
  void labUpConfirmsTheClockWithoutAReplicaLog() throws IOException {
    LabDirectory lab =
        LabCreator.createLab(directory, LabOptions.createLocal(4, 1, NetworkProfile.LOCAL));
    runCommand("lab up --dir %s", directory).assertSuccess();
    runCommand("lab down --dir %s", directory).assertSuccess();
    String bootId = Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    long offsetMs =
        System.currentTimeMillis() - BootClock.getTimeMs() - Duration.ofDays(1).toMillis();
    for (int member = 0; member < 4; member++) {
      Path dataDirectory = lab.getReplica(member).findDataDirectory();
      Files.delete(lab.getReplica(member).getLogFile());
      Files.deleteIfExists(dataDirectory.resolve("confirmed-date"));
      Files.writeString(dataDirectory.resolve("clock-reference"), bootId + " " + offsetMs + "\n");
      Files.writeString(
          ClockReferencePaths.resolveFile(
              ReplicaConfig.read(lab.getReplica(member).getConfigFile()),
              lab.getGenesis().computeClusterId()),
          bootId + " " + offsetMs + "\n");
    }

    runCommand("lab up --dir %s", directory).assertSuccess();

    assertThat(lab.getReplica(0).findDataDirectory().resolve("confirmed-date")).exists();
  }

  private static Member removeEncryptionKey(Member member) {
    return new Member(
        member.name(),
        member.region(),
        member.peerAddress(),
        member.clientAddress(),
        member.voteKey(),
        member.possessionProof(),
        member.replyKey(),
        member.tlsCertificate(),
        member.clientKeys(),
        member.accountCount(),
        member.openingBalance());
  }
}
