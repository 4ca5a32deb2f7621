package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.json.Json;
import tools.jackson.databind.JsonNode;

/** Gives each test in-process replicas, and runs commands as their member 0. */
@Timeout(60)
abstract class ClientCommandsTestBase {
  record Execution(int exitCode, String out, String err) {
    JsonNode parseJson() {
      return Json.MAPPER.readTree(out);
    }
  }

  static final String TRANSFER = "--from 0:0 --to 1:0 --amount 5";

  @TempDir Path directory;
  FakeCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = createCluster();
    GenesisFile.write(directory.resolve("genesis.json"), cluster.getGenesis());
    KeyFile.write(
        directory.resolve("client.key"), KeyFile.Kind.CLIENT, FakeCluster.getClientSecret(0));
    Files.writeString(directory.resolve("a"), "a");
    Files.writeString(directory.resolve("b"), "b");
  }

  FakeCluster createCluster() throws Exception {
    return new FakeCluster();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  static void assertExit(Execution execution, int exitCode, String text) {
    assertThat(execution.out() + execution.err()).contains(text);
    assertThat(execution.exitCode()).isEqualTo(exitCode);
  }

  Execution submit(String arguments) {
    return execute(formatSubmit("client.key", arguments));
  }

  static String formatSubmit(String keyFile, String arguments) {
    return "submit --genesis @genesis.json --member 0 --receipts @receipts --key @%s %s"
        .formatted(keyFile, arguments);
  }

  /** Starts a run on its own thread, and returns once it has assigned its identifiers. */
  Future<Execution> startSubmit(String keyFile, String arguments) throws InterruptedException {
    return startCommand(formatSubmit(keyFile, arguments));
  }

  Future<Execution> startCommand(String command) throws InterruptedException {
    StringWriter err = new StringWriter();
    FutureTask<Execution> run = new FutureTask<>(() -> execute(command, err));
    Thread.ofPlatform().daemon().start(run);
    while (!run.isDone() && !err.toString().contains("Submitted.")) {
      Thread.sleep(10);
    }
    return run;
  }

  Execution read(String arguments) {
    return execute("read --genesis @genesis.json --member 0 --key @client.key " + arguments);
  }

  Execution execute(String commandLine) {
    return execute(commandLine, new StringWriter());
  }

  Execution execute(String commandLine, StringWriter err) {
    return execute(commandLine, new StringWriter(), err);
  }

  /** An argument that starts with @ names a file in the test's directory. */
  Execution execute(String commandLine, Writer out, StringWriter err) {
    String[] arguments =
        Stream.of(commandLine.split(" ", -1))
            .map(
                argument ->
                    argument.startsWith("@")
                        ? directory.resolve(argument.substring(1)).toString()
                        : argument)
            .toArray(String[]::new);
    int exitCode =
        Tierlog.createCommandLine()
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(arguments);
    return new Execution(exitCode, out.toString(), err.toString());
  }
}
