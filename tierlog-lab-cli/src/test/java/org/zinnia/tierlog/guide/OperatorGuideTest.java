package org.zinnia.tierlog.guide;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.cli.SeaweedServer;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.server.config.StagedBuild;
import org.zinnia.tierlog.server.s3.S3Location;
import org.zinnia.tierlog.storage.ArchiveLocation;

/**
 * Follows docs/guides/operations.md and docs/reference/archive.md with the production tarball,
 * under load. It prints the longest commit gap of each step, and asserts no time. System properties
 * make it a larger run:
 *
 * <ul>
 *   <li>{@code guide.rehearsal}: the default JVM options, and a tarball of the next build
 *   <li>{@code guide.founders}, {@code guide.rate}: the first members, and payments per second
 * </ul>
 */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OperatorGuideTest {
  private static final int FOUNDER_COUNT = Integer.getInteger("guide.founders", 4);
  private static final int RATE_PER_S = Integer.getInteger("guide.rate", 10);

  /** The guide's ports are fixed, so each run takes its own loopback addresses. */
  private final String hostPrefix =
      "127.%d.%d.".formatted(new SecureRandom().nextInt(1, 255), new SecureRandom().nextInt(256));

  private final List<Bank> banks = new ArrayList<>();
  private OperatorGuide guide;
  private String clusterId;

  @TempDir Path directory;

  @AfterEach
  void killReplicas() {
    banks.forEach(Bank::close);
  }

  @Test
  void banksFoundChangeAndRestartAClusterWithoutLosingAPayment() throws Exception {
    guide =
        new OperatorGuide(
            Tarball.getHome().resolve("docs/guides/operations.md"),
            Tarball.getHome().resolve("docs/reference/archive.md"));
    Path nextHome = Tarball.createNextBuild();
    foundCluster();
    Bank leaver = banks.getLast();
    try (PaymentLoad load = new PaymentLoad(banks.subList(0, FOUNDER_COUNT - 1), RATE_PER_S)) {
      Bank joiner = addMember();
      printCommitGap(load, "adding a member");
      rotateKeys(banks.get(1));
      printCommitGap(load, "rotating a key");
      removeMember(leaver);
      printCommitGap(load, "removing a member");
      for (Bank bank : banks) {
        restartReplica(bank, bank.getMember() == 2);
      }
      assertThat(joiner.runBlock("Check the cluster"))
          .contains(
              FOUNDER_COUNT + " of " + FOUNDER_COUNT + " active",
              "bank-%03d".formatted(joiner.getMember()));
      assertThat(joiner.runBlock("Make a payment")).isNotEmpty();
      printCommitGap(load, "restarting each replica, one with an empty disk");
      upgradeCluster(nextHome);
      printCommitGap(load, "upgrading");

      int paymentCount = load.awaitReceipts();
      for (Bank bank : banks) {
        load.assertLogHasEveryPayment(bank.getMember());
      }
      System.out.printf("%d replicas hold all %d payments%n", banks.size(), paymentCount);
    }
    archiveAndImportHistory(banks.get(1), nextHome);
    assertThat(guide.getUnusedHeadings()).isEmpty();
  }

  @Test
  void theTarballHasNeitherTheLabNorTheSimulatedDisk() throws IOException {
    try (DirectoryStream<Path> jars =
        Files.newDirectoryStream(Tarball.getHome().resolve("lib"), "tierlog-*")) {
      List<String> names = new ArrayList<>();
      for (Path jar : jars) {
        try (ZipFile file = new ZipFile(jar.toFile())) {
          file.stream().map(ZipEntry::getName).forEach(names::add);
        }
      }
      assertThat(names)
          .contains("org/zinnia/tierlog/cli/Tierlog.class")
          .noneMatch(name -> name.matches(".*(/lab/|/memory/|Fake).*"));
    }
  }

  private void foundCluster() throws IOException {
    for (int member = 0; member < FOUNDER_COUNT; member++) {
      addBank();
    }
    runEverywhere(banks, "Create keys");
    for (Bank sender : banks) {
      for (Bank recipient : banks) {
        // Each bank's file names sort in another order.
        int fileNumber = (sender.getMember() + recipient.getMember()) % FOUNDER_COUNT;
        sender.sendFile("keys/member.json", recipient, "descriptors/" + fileNumber + ".json");
      }
    }
    Set<String> outputs = Set.copyOf(runEverywhere(banks, "Build the genesis"));
    assertThat(outputs).hasSize(1);
    clusterId = outputs.iterator().next().replaceFirst("(?s).*cluster id +", "").strip();
    startNewReplicas(banks);
  }

  private Bank addMember() throws IOException {
    List<Bank> members = List.copyOf(banks);
    Bank sponsor = banks.getFirst();
    Bank joiner = addBank();
    joiner.runBlock("Create keys");
    joiner.sendFile("keys/member.json", sponsor, "joiner.json");
    sponsor.runBlock("Add a member");
    adoptProposal(sponsor, members);
    sponsor.sendFile("genesis.json", joiner, "genesis.json");
    startNewReplicas(List.of(joiner));
    return joiner;
  }

  private void rotateKeys(Bank bank) throws IOException {
    bank.runBlock("Rotate the replica keys");
    adoptProposal(bank, banks);
    bank.runBlock("Finish a rotation");
    bank.runBlock("Wait until ready");
  }

  private void removeMember(Bank leaver) throws IOException, InterruptedException {
    Bank proposer = banks.getFirst();
    proposer.setVariable("LEAVER", Integer.toString(leaver.getMember()));
    proposer.runBlock("Remove a member");
    adoptProposal(proposer, banks);
    leaver.waitForEvent("removed");
    leaver.stopReplica();
    banks.remove(leaver);
  }

  /** The proposer stages its build only after the boundary. */
  private void upgradeCluster(Path nextHome) throws IOException, InterruptedException {
    for (Bank bank : banks) {
      bank.setVariable("VERSION", Integer.toString(StagedBuild.PROTOCOL_VERSION));
      bank.setVariable("NEXT_BUILD", nextHome.toString());
    }
    Bank proposer = banks.getFirst();
    List<Bank> others = banks.subList(1, banks.size());
    runEverywhere(others, "Stage the next build");
    for (Bank bank : others) {
      bank.waitForEvent("build_staged");
    }
    proposer.runBlock("Propose the next protocol version");
    adoptProposal(proposer, banks);
    for (Bank bank : others) {
      bank.waitForInstallation(nextHome);
    }
    runEverywhere(others, "Wait until ready");

    proposer.runBlock("Stage the next build");
    proposer.waitForInstallation(nextHome);
    proposer.runBlock("Wait until ready");
  }

  private void archiveAndImportHistory(Bank bank, Path nextHome)
      throws IOException, InterruptedException {
    try (SeaweedServer server = new SeaweedServer(Files.createDirectory(directory.resolve("s3")))) {
      Files.copy(
          server.getS3File(), bank.resolveFile("s3.toml"), StandardCopyOption.COPY_ATTRIBUTES);
      bank.stopReplica();
      bank.sealSegment(Hash.parseHex(clusterId));
      bank.runBlock("S3-compatible storage");
      // The bank's tierlog is still the old installation, which must execute the new one.
      bank.startReplica();
      bank.waitForInstallation(nextHome);
      bank.setVariable("PATH", formatSearchPath(nextHome));
      bank.runBlock("Wait until ready");
      ArchiveLocation archive = new S3Location(server.getS3File());
      bank.waitUntil(
          () ->
              !archive.listLogIds().isEmpty()
                  && archive.openArchive(archive.selectLogId(null)).hasFile("00000000.log"));
      bank.stopReplica();
      Files.move(bank.resolveFile("data"), bank.resolveFile("lost-disk"));

      assertThat(bank.runBlock("Import an archive")).containsPattern("imported [1-9][0-9]+ blocks");
      bank.startReplica();
      bank.runBlock("Wait until ready");
      assertThat(bank.runBlock("Audit the new copy"))
          .containsPattern("verified [1-9][0-9]+ instructions");
      bank.stopReplica();
    }
  }

  private static void restartReplica(Bank bank, boolean losesDisk)
      throws IOException, InterruptedException {
    bank.stopReplica();
    if (losesDisk) {
      Files.move(bank.resolveFile("data"), bank.resolveFile("lost-disk"));
    }
    bank.startReplica();
    bank.runBlock("Wait until ready");
  }

  /** The last members sign, so that a new member and a rotated key do. */
  private static void adoptProposal(Bank proposer, List<Bank> members) throws IOException {
    List<Bank> signers = members.reversed().subList(0, Quorums.getQuorum(members.size()));
    List<Bank> otherSigners = signers.stream().filter(signer -> !signer.equals(proposer)).toList();
    for (Bank signer : otherSigners) {
      proposer.sendFile("proposal.json", signer, "proposal.json");
    }
    runEverywhere(signers, "Sign a proposal");
    for (Bank signer : otherSigners) {
      String signature = "signature-" + signer.getMember() + ".json";
      signer.sendFile(signature, proposer, signature);
      Files.delete(signer.resolveFile(signature));
      Files.delete(signer.resolveFile("proposal.json"));
    }
    proposer.runBlock("Submit a proposal");
  }

  private void startNewReplicas(List<Bank> newBanks) throws IOException {
    newBanks.forEach(bank -> bank.setVariable("CLUSTER_ID", clusterId));
    runEverywhere(newBanks, "Write the config");
    runEverywhere(newBanks, "Format");
    for (Bank bank : newBanks) {
      bank.startReplica();
    }
    runEverywhere(newBanks, "Wait until ready");
  }

  private static List<String> runEverywhere(List<Bank> operators, String heading) {
    return operators.parallelStream().map(bank -> bank.runBlock(heading)).toList();
  }

  private Bank addBank() throws IOException {
    Map<String, String> environment =
        Map.of(
            "PATH",
            formatSearchPath(Tarball.getHome()),
            "SEED",
            "8412.57",
            "TIERLOG_JAVA_OPTIONS",
            Tarball.IS_REHEARSAL ? "" : Tarball.FAST_START_OPTIONS + " -Xmx512m");
    banks.add(
        new Bank(guide, directory, banks.size(), hostPrefix + (banks.size() + 1), environment));
    return banks.getLast();
  }

  private static String formatSearchPath(Path home) {
    return home.resolve("bin") + ":" + System.getenv("PATH");
  }

  private static void printCommitGap(PaymentLoad load, String step) {
    System.out.printf("longest commit gap while %s: %d ms%n", step, load.takeMaxGapMs());
  }
}
