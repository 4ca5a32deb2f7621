package org.zinnia.tierlog.lab.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.cli.ExitCodes;
import org.zinnia.tierlog.cli.Tierlog;
import org.zinnia.tierlog.client.Receipt;
import org.zinnia.tierlog.lab.cluster.FaultStateFile;
import org.zinnia.tierlog.lab.cluster.LabClients;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import org.zinnia.tierlog.lab.cluster.Polling;
import org.zinnia.tierlog.lab.cluster.ProcessId;
import org.zinnia.tierlog.lab.cluster.ReplicaProcesses;
import org.zinnia.tierlog.lab.fault.FaultRunner;
import org.zinnia.tierlog.lab.fault.FaultSchedule;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.json.Json;
import tools.jackson.databind.JsonNode;

/** Runs real replica processes. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class LabCommandTest {
  private static final int MEMBER_COUNT = 4;

  private record Result(int exitCode, String out, String err) {}

  @TempDir Path directory;
  private final StringBuilder expectedDump =
      new StringBuilder("index,member,stream,sequence,payload_sha256\n");

  @AfterEach
  void stopLab() {
    runCommand("lab down");
  }

  @Test
  void keepsEveryReceiptedInstructionThroughFaultsAndRestarts() throws Exception {
    runSuccessfully("lab up --members 4 --network ../networks/continental.json");
    assertThat(readStatus().findValuesAsString("state"))
        .hasSize(MEMBER_COUNT)
        .containsOnly("active");
    saveInstruction("before the faults");

    // On two cores, the first leader can still time out just after the start.
    JsonNode leader = readStatus().get("top_layer_leader");
    assertThat(runSuccessfully("lab fault crash leader:top_layer --duration-s 0.5"))
        .contains("members [" + leader + "]");
    runSuccessfully("lab fault isolate members:1 --duration-s 0.5");
    saveInstruction("after a crash and a partition");

    runSuccessfully("lab fault cut_power all --duration-s 0");
    List<JsonNode> pids = readStatus().findValues("pid");
    assertThat(runCommand("lab up").err()).contains("started 0 of 4 replicas");
    assertThat(readStatus().findValues("pid")).isEqualTo(pids);
    saveInstruction("after a power cut");

    assertThat(
            Polling.waitUntil(
                Duration.ofMinutes(2),
                () ->
                    readStatus().findValues("log_size").stream()
                        .allMatch(size -> size.asInt() == 3)))
        .isTrue();
    runSuccessfully("lab fault flood members:3 --duration-s 4");
    assertThat(LabDirectory.open(directory).getReplica(3).getLogFile())
        .content()
        .contains("EXTREME_MESSAGE");
    assertThat(readStatus().findValuesAsString("state")).doesNotContain("stopped");
    runSuccessfully("lab down");
    assertThat(readStatus().findValuesAsString("state")).containsOnly("stopped");
    for (int member = 0; member < MEMBER_COUNT; member++) {
      // Only the flooding member's own instructions may follow.
      assertThat(runSuccessfully("log dump --member " + member))
          .matches(Pattern.quote(expectedDump.toString()) + "(?:\\d+,3,.*\\n)*+");
    }
  }

  @Test
  void aBusyHostPausesItsReplicaRepeatedlyButNeverResumesAPausedOne(@TempDir Path inputDirectory)
      throws Exception {
    runSuccessfully("lab up --members 4");
    LabDirectory lab = LabDirectory.open(directory);
    List<ProcessId> processes = new ReplicaProcesses(lab).findProcesses(List.of(0, 1));
    FaultSchedule schedule =
        FaultSchedule.readFile(
            Files.writeString(
                inputDirectory.resolve("faults.json"),
                """
        [{"at_s": 0, "action": "pause", "selector": "members:0", "duration_s": null},
         {"at_s": 0, "action": "throttle_cpu", "selector": "members:0,1", "duration_s": null}]
        """));

    try (FaultRunner runner = FaultRunner.create(lab, schedule, 1, _ -> {})) {
      runner.start(System.nanoTime());
      assertThat(
              Polling.waitUntil(
                  Duration.ofMinutes(1),
                  () -> new FaultStateFile(directory).readFaults().entries().size() == 2))
          .isTrue();
      for (int cycle = 0; cycle < 10; cycle++) {
        waitForState(processes.get(1), ProcessId.State.PAUSED);
        waitForState(processes.get(1), ProcessId.State.RUNNING);
        if (cycle == 0) {
          waitForState(processes.get(0), ProcessId.State.PAUSED);
        }
        assertThat(processes.get(0).readState()).isEqualTo(ProcessId.State.PAUSED);
      }
    }

    assertThat(processes).map(ProcessId::readState).containsOnly(ProcessId.State.RUNNING);
    saveInstruction("after the faults");
  }

  @Test
  void reportsWhyAReplicaCannotStart() {
    Result result = runCommand("lab up --members 4 --jvm-option=-XX:+NoSuchOption");

    assertThat(result.exitCode()).isEqualTo(ExitCodes.FAILURE);
    assertThat(result.err()).contains("Unrecognized VM option 'NoSuchOption'");
  }

  @Test
  void rejectsOptionsThatContradictTheLab(@TempDir Path inputDirectory) throws IOException {
    runSuccessfully(
        "lab init --members 4 --hosts "
            + Files.writeString(inputDirectory.resolve("hosts"), "localhost"));

    assertInvalid("lab up --host localhost --members 8", "--members is 8, but the lab");
    assertInvalid("lab up --host localhost --network ../networks/global.json", "--network differs");
    assertInvalid("lab status --no-such-option", "Unknown option");
    assertInvalid("lab up", "--host is required");
    assertInvalid("log dump --member 4", "member is 4, expected 0 to 3");
  }

  @Test
  void leavesAnUnrelatedDirectoryAlone() throws IOException {
    Path file = Files.createFile(directory.resolve("notes.txt"));

    assertInvalid("lab up --members 4", "is not empty");
    assertInvalid("lab status", "is not a lab");
    assertThat(directory.toFile().listFiles()).containsExactly(file.toFile());
  }

  private void saveInstruction(String text) throws IOException {
    Bytes instruction = Bytes.encodeUtf8(text);
    try (LabClients clients = LabClients.open(LabDirectory.open(directory))) {
      Receipt receipt = clients.createClient(2).submit(instruction).receipt().join();
      expectedDump.append(
          "%d,2,%d,%d,%s\n"
              .formatted(
                  receipt.getIndex(),
                  receipt.getId().stream(),
                  receipt.getId().sequence(),
                  Hash.compute(instruction).toHex()));
    }
  }

  private static void waitForState(ProcessId process, ProcessId.State state)
      throws InterruptedException {
    while (process.readState() != state) {
      Thread.sleep(1);
    }
  }

  private JsonNode readStatus() {
    return Json.MAPPER.readTree(runSuccessfully("lab status --json"));
  }

  private void assertInvalid(String command, String expectedMessage) {
    Result result = runCommand(command);
    assertThat(result.err()).contains(expectedMessage);
    assertThat(result.exitCode()).isEqualTo(ExitCodes.INVALID_INPUT);
  }

  private String runSuccessfully(String command) {
    Result result = runCommand(command);
    assertThat(result.exitCode()).as("%s: %s", command, result.err()).isEqualTo(ExitCodes.SUCCESS);
    return result.out();
  }

  private Result runCommand(String command) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int exitCode =
        Tierlog.createCommandLine()
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute((command + " --dir " + directory).split(" ", -1));
    return new Result(exitCode, out.toString(), err.toString());
  }
}
