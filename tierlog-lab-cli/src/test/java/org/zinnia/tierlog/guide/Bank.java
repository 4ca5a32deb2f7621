package org.zinnia.tierlog.guide;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.zinnia.tierlog.lab.cluster.Polling;
import org.zinnia.tierlog.lab.cluster.ProcessId;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.Passphrase;
import org.zinnia.tierlog.protocol.json.Json;
import org.zinnia.tierlog.storage.FileDisk;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.StoreOptions;

/** One bank's operator: a directory of its own, the guide's variables, and a replica process. */
final class Bank implements AutoCloseable {
  private static final int EXIT_SIGTERM = 143;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final OperatorGuide guide;
  private final int member;
  private final Path directory;
  private final Path passphraseFile;
  private final Map<String, String> variables;
  private Process replica;

  /** The member with the lowest name gets id 0, so the name follows {@code member}. */
  Bank(
      OperatorGuide guide,
      Path parentDirectory,
      int member,
      String host,
      Map<String, String> environment)
      throws IOException {
    this.guide = guide;
    this.member = member;
    String name = "bank-%03d".formatted(member);
    directory = Files.createDirectory(parentDirectory.resolve(name));
    // All hosts share it, since some tests copy a key from one to another.
    passphraseFile = parentDirectory.resolve("passphrase");
    variables = new HashMap<>(environment);
    variables.put(Passphrase.FILE_VARIABLE, passphraseFile.toString());
    variables.putAll(
        Map.of(
            "NAME",
            name,
            "REGION",
            "local",
            "HOST",
            host,
            "MONITORING_HOST",
            host,
            "DATA",
            resolveFile("data").toString(),
            "MEMBER",
            Integer.toString(member)));
    if (Files.notExists(passphraseFile)) {
      runBlock("Create a passphrase");
    }
  }

  int getMember() {
    return member;
  }

  Path resolveFile(String name) {
    return directory.resolve(name);
  }

  void setVariable(String name, String value) {
    variables.put(name, value);
  }

  /** Runs the block under {@code heading}, expects success, and returns its output. */
  String runBlock(String heading) {
    // The first use of each block runs the tarball's launcher.
    String prelude = guide.markUsed(heading) ? "" : CommandInterceptor.SHELL_FUNCTION;
    try {
      Process shell = createShell(prelude + guide.getBlock(heading)).start();
      String output = CommandInterceptor.readOutput(shell, directory, passphraseFile);
      assertThat(shell.onExit().join().exitValue())
          .as("'%s' at member %d:%n%s", heading, member, output)
          .isZero();
      return output;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The only way for a file to pass between banks. */
  void sendFile(String name, Bank recipient, String recipientName) throws IOException {
    assertThat(Files.readString(resolveFile(name))).doesNotContain(readSecrets());
    Path target = recipient.resolveFile(recipientName);
    Files.createDirectories(target.getParent());
    Files.copy(resolveFile(name), target, StandardCopyOption.REPLACE_EXISTING);
  }

  /** A replica is always its own process, since {@code exec} ignores shell functions. */
  void startReplica() throws IOException {
    guide.markUsed("Start");
    replica =
        createShell("exec " + guide.getBlock("Start"))
            .redirectErrorStream(false)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.appendTo(resolveFile("replica.log").toFile()))
            .start();
  }

  /** Sends SIGTERM, and expects a clean stop and a log of JSON lines without a private key. */
  void stopReplica() throws IOException, InterruptedException {
    replica.destroy();
    int exitCode = replica.waitFor();
    String log = Files.readString(resolveFile("replica.log"));
    assertThat(exitCode).as(log).isEqualTo(EXIT_SIGTERM);
    assertThat(log).doesNotContain(readSecrets());
    assertThat(
            log.lines()
                .map(line -> Json.MAPPER.readTree(line).path("event").asString(""))
                .filter(event -> !event.isEmpty()))
        .as(log)
        .startsWith("started")
        .endsWith("stopped");
  }

  /** Runs a command that is not in the guide, and returns its output. */
  String runCommand(String command, int expectedExitCode) throws IOException {
    Process shell = createShell(command).start();
    String output = CommandInterceptor.readOutput(shell, directory, passphraseFile);
    assertThat(shell.onExit().join().exitValue()).as(output).isEqualTo(expectedExitCode);
    return output;
  }

  /** Starts a command that is not in the guide. The caller ends it. */
  Process startCommand(String command, String logName) throws IOException {
    return createShell("exec " + command).redirectOutput(resolveFile(logName).toFile()).start();
  }

  int waitForExit() throws IOException, InterruptedException {
    waitUntil(() -> !replica.isAlive());
    return replica.exitValue();
  }

  void sendSignal(ProcessId.Signal signal) throws IOException {
    ProcessId.findProcess(replica.pid()).orElseThrow().sendSignal(signal);
  }

  void waitForEvent(String event) throws IOException, InterruptedException {
    waitUntil(
        () -> Files.readString(resolveFile("replica.log")).contains("\"event\":\"" + event + '"'));
  }

  /** Expects the process that {@link #startReplica} created to execute the JVM of {@code home}. */
  void waitForInstallation(Path home) throws IOException, InterruptedException {
    waitUntil(() -> replica.info().command().orElse("").startsWith(home + "/"));
  }

  void waitUntil(Polling.Condition condition) throws IOException, InterruptedException {
    assertThat(Polling.waitUntil(TIMEOUT, condition))
        .as(Files.readString(resolveFile("replica.log")))
        .isTrue();
  }

  /** Stands in for 1 GiB of payments. With a limit of 1 byte, closing the store seals a segment. */
  void sealSegment(Hash clusterId) {
    StoreOptions options = new StoreOptions(1, 1 << 20, 1 << 16, 1 << 20, 8192, 16);
    SegmentStore.open(new FileDisk(resolveFile("data")), clusterId, member, options).close();
  }

  @Override
  public void close() {
    if (replica != null) {
      replica.destroyForcibly().onExit().join();
    }
  }

  Bytes readKey(KeyFile.Kind kind) throws IOException {
    return ScopedValue.where(Passphrase.FILE, passphraseFile.toString())
        .call(() -> KeyFile.read(kind.resolveFile(resolveKeyDirectory(kind)), kind));
  }

  private Path resolveKeyDirectory(KeyFile.Kind kind) {
    return resolveFile(kind == KeyFile.Kind.GOVERNANCE ? "offline" : "keys");
  }

  private List<String> readSecrets() throws IOException {
    List<String> secrets = new ArrayList<>();
    for (KeyFile.Kind kind : KeyFile.Kind.values()) {
      if (Files.isDirectory(resolveKeyDirectory(kind))) {
        secrets.add(readKey(kind).toHex());
      }
    }
    return secrets;
  }

  private ProcessBuilder createShell(String script) {
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-euo", "pipefail", "-c", script)
            .directory(directory.toFile())
            .redirectErrorStream(true);
    builder.environment().clear();
    builder.environment().putAll(variables);
    return builder;
  }
}
