package org.zinnia.tierlog.lab.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.cli.CommandResult.runCommand;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.cli.CommandResult;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.key.ClientKeys;
import org.zinnia.tierlog.lab.cluster.FileTrees;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import org.zinnia.tierlog.lab.cluster.Polling;
import org.zinnia.tierlog.lab.cluster.ReplicaDirectory;
import org.zinnia.tierlog.lab.cluster.ReplicaProcesses;
import org.zinnia.tierlog.protocol.api.GetStatusResponse;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.proof.WireBytes;
import org.zinnia.tierlog.runtime.jar.ApplicationDirectory;
import org.zinnia.tierlog.runtime.jar.ApplicationJar;

/** Runs {@link CounterApplication} on real processes. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class ApplicationLabTest {
  private static final int MEMBER_COUNT = 4;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  @TempDir Path directory;

  private Path getLab() {
    return directory.resolve("lab");
  }

  @AfterEach
  void stopLab() {
    runCommand("lab down --dir %s", getLab());
  }

  private CommandResult startLab(String options) {
    return runCommand(
        "lab up --dir %s --jvm-option=-Xms64m --jvm-option=-Xmn32m --jvm-option=-Xmx256m %s",
        getLab(), options);
  }

  private void foundLab(String fault) throws IOException {
    startLab(
            "--members "
                + MEMBER_COUNT
                + " --application "
                + CounterApplication.writeJar(directory, fault))
        .assertSuccess();
    assertThat(submitHex("01", "--wait-outcome")).contains("at index 0, counted");
  }

  private String submitHex(String hex, String options) {
    return runClient(
            "submit", "--hex " + hex + " --stream 0 --receipts " + directory + " " + options)
        .assertSuccess()
        .out();
  }

  private CommandResult runClient(String command, String options) {
    return runCommand("%s --lab %s --member 0 %s", command, getLab(), options);
  }

  private CommandResult proposeJar(String fault, String options) throws IOException {
    return runCommand(
        "governance propose --lab %s --out %s --application %s %s",
        getLab(), directory.resolve(fault), CounterApplication.writeJar(directory, fault), options);
  }

  /** Returns the arguments of {@code governance submit}. */
  private String signProposal(String fault) {
    Path proposal = directory.resolve(fault);
    List<String> files = new ArrayList<>(List.of(proposal.toString()));
    for (int member = 0; member < MEMBER_COUNT; member++) {
      files.add(proposal + "-" + member);
      runCommand(
              "governance sign --lab %s --member %d --out %s %s",
              getLab(), member, files.getLast(), proposal)
          .assertSuccess();
    }
    return String.join(" ", files);
  }

  /** Replicas refuse a record while too few of them have recovered or have seen the jar. */
  private void submitProposal(String files) throws Exception {
    assertThat(
            Polling.waitUntil(TIMEOUT, () -> runClient("governance submit", files).exitCode() == 0))
        .isTrue();
  }

  private boolean hasLogged(int member, String text) {
    try {
      return Files.readString(LabDirectory.resolveReplica(getLab(), member).getLogFile())
          .contains(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Gives one replica a genesis file, and thus a directory of jars, of its own. */
  private ApplicationDirectory separateJars(int member) throws IOException {
    ReplicaDirectory replica = LabDirectory.resolveReplica(getLab(), member);
    Path genesisFile =
        Files.copy(getLab().resolve("genesis.json"), replica.root().resolve("genesis.json"));
    Files.writeString(
        replica.getConfigFile(),
        Files.readString(replica.getConfigFile()).replace("../../genesis", "genesis"));
    return ApplicationDirectory.resolveBeside(genesisFile);
  }

  private boolean hasExecutedCertifiedState(int member) throws IOException {
    LabDirectory lab = LabDirectory.open(getLab());
    try (ClientContext context = new ClientContext(lab.getGenesis(), Crypto.createNative(), 1)) {
      Signer key =
          ClientKeys.openSigner(
              KeyFile.Kind.CLIENT.resolveFile(lab.getReplica(0).getKeyDirectory()));
      GetStatusResponse status =
          context
              .newClient(0, key, TIMEOUT.toMillis())
              .createStatusClient()
              .fetchReplicaStatus(member, TIMEOUT.toMillis())
              .join();
      return status.getExecutedHeight()
          >= WireBytes.decodeField(status.getCheckpoint(), Checkpoint::decode).executedHeight();
    }
  }

  private List<String> readTotals(int replica) {
    return runClient("events", "--json --replica " + replica)
        .parseJson()
        .findValuesAsString("payload_hex");
  }

  private CommandResult auditReplica(int member) throws IOException {
    return runCommand(
        "audit --lab %s --data %s",
        getLab(), LabDirectory.resolveReplica(getLab(), member).findDataDirectory());
  }

  @ParameterizedTest
  @CsvSource({
    "loop, has not returned within",
    "heap, the previous process ended",
    "hook, CounterApplication.endBlock",
    "migration, the migration is faulty"
  })
  void governanceReplacesAJarThatHasStoppedExecution(String fault, String expectedCause)
      throws Exception {
    foundLab(fault.equals("migration") ? "first" : fault);
    String poisonHex = HexFormat.of().toHexDigits((byte) (CounterApplication.POISON - 1));
    submitHex(poisonHex, fault.equals("migration") ? "--wait-outcome" : "");
    if (fault.equals("migration")) {
      proposeJar(fault, "").assertSuccess();
      submitProposal(signProposal(fault));
    }
    // Like a service manager, this restarts the processes that have ended.
    ReplicaProcesses processes = new ReplicaProcesses(LabDirectory.open(getLab()));
    List<Integer> members = IntStream.range(0, MEMBER_COUNT).boxed().toList();
    assertThat(
            Polling.waitUntil(
                TIMEOUT,
                () -> {
                  processes.startReplicas(members);
                  return members.stream().allMatch(member -> hasLogged(member, expectedCause));
                }))
        .isTrue();
    startLab("").assertSuccess();
    assertThat(runClient("query", "--table counter --timeout-s 3").exitCode()).isNotZero();
    auditReplica(0).assertSuccess();

    assertThat(proposeJar("none", "--retroactive").assertSuccess().out()).contains("retroactive");
    submitProposal(signProposal("none"));

    assertThat(submitHex("02", "--wait-outcome")).contains("at index 2, recounted");
    assertThat(runClient("read", "--outcome 0").out()).isEqualTo("counted\n");
    assertThat(runClient("read", "--outcome 1").out())
        .isEqualTo(fault.equals("migration") ? "counted\n" : "recounted\n");
    stopLab();
    startLab("").assertSuccess();
    assertThat(runClient("query", "--table counter --long-values").out()).contains(",102,");
    assertThat(readTotals(1)).containsExactly("01", "64", "66");
    auditReplica(1).assertSuccess();
  }

  @Test
  void anUpgradeNeedsItsJarAndHistoryKeepsTheOldOne() throws Exception {
    foundLab("first");
    runClient("read", "--balance 0:0").assertInvalidInput("needs the built-in ledger");
    Path newcomer = directory.resolve("newcomer");
    runCommand(
            "keygen --plain --dir %s --name %s --region local --peer-address 127.0.0.2:1 --client-address 127.0.0.2:2",
            newcomer, CounterApplication.REFUSED_MEMBER)
        .assertSuccess();
    runCommand(
            "governance propose --lab %s --out %s/proposal --add-member %s/member.json",
            getLab(), newcomer, newcomer)
        .assertInvalidInput("the jar refuses that member");
    proposeJar("schema", "").assertInvalidInput("an earlier version declared");
    proposeJar("schema", "--retroactive").assertInvalidInput("an earlier version declared");
    proposeJar("none", "").assertSuccess();
    String files = signProposal("none");
    ApplicationDirectory jars =
        ApplicationDirectory.resolveBeside(getLab().resolve("genesis.json"));
    ApplicationJar first = ApplicationJar.readFile(directory.resolve("first.jar"));
    ApplicationJar second = ApplicationJar.readFile(directory.resolve("none.jar"));
    stopLab();
    Files.delete(jars.findJar(second.getHash()));
    ApplicationDirectory lateJars = separateJars(2);
    lateJars.installJar(first);
    startLab("").assertSuccess();
    assertThat(runClient("governance submit", "--timeout-s 20 " + files).err())
        .contains("have not installed the jar with SHA-256 " + second.getHash().toHex());

    jars.installJar(second);
    submitProposal(files);
    assertThat(submitHex("02", "--wait-outcome")).contains("at index 1, recounted");
    assertThat(Polling.waitUntil(TIMEOUT, () -> hasLogged(2, "execution has stopped"))).isTrue();
    lateJars.installJar(second);
    assertThat(Polling.waitUntil(TIMEOUT, () -> hasExecutedCertifiedState(2))).isTrue();
    Path receipt = directory.resolve("0-0-0.json");
    assertThat(runCommand("verify --lab %s %s", getLab(), receipt).assertSuccess().out())
        .contains("outcome counted");
    Files.writeString(
        receipt,
        Files.readString(receipt)
            .replace("counted", "settled")
            .replaceAll("\"schema_proof\".*", ""));
    assertThat(runCommand("verify --lab %s %s", getLab(), receipt).out())
        .contains("INVALID", "has no schema proof");

    stopLab();
    Files.delete(jars.findJar(first.getHash()));
    String expectedCause =
        "the cluster pins the application jar with SHA-256 " + first.getHash().toHex();
    auditReplica(0).assertInvalidInput(expectedCause);
    assertThat(startLab("").err()).contains(expectedCause, second.getHash().toHex());

    stopLab();
    jars.installJar(first);
    FileTrees.deleteTree(LabDirectory.resolveReplica(getLab(), 3).findDataDirectory());
    startLab("").assertSuccess();
    assertThat(readTotals(3)).containsExactly("01", "03");
    auditReplica(0).assertSuccess();
  }
}
