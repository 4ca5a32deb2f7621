package org.zinnia.tierlog.cli.guide;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.json.Json;
import org.zinnia.tierlog.server.config.StagedBuild;

/** One bank's operator: a directory of its own, the guide's variables, and a replica process. */
final class Bank implements AutoCloseable {
  private static final int EXIT_SIGTERM = 143;

  private final OperatorGuide guide;
  private final int member;
  private final Path directory;
  private final Map<String, String> variables;
  private final String shellPrelude;
  private Process replica;

  /** The member with the lowest name gets id 0, so the name follows {@code member}. */
  Bank(
      OperatorGuide guide,
      Path parentDirectory,
      int member,
      String host,
      Map<String, String> environment,
      String shellPrelude)
      throws IOException {
    this.guide = guide;
    this.shellPrelude = shellPrelude;
    this.member = member;
    String name = "bank-%03d".formatted(member);
    directory = Files.createDirectory(parentDirectory.resolve(name));
    variables = new HashMap<>(environment);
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
    try {
      Process shell = createShell(shellPrelude + guide.useBlock(heading)).start();
      String output = CommandInterceptor.readOutput(shell, directory);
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
    replica =
        createShell("exec " + guide.useBlock("Start"))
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

  /** Stages a build that records its process id and arguments instead of running a replica. */
  void stageRecordingBuild() throws IOException {
    Path launcher =
        Files.createDirectories(resolveFile("builds/" + StagedBuild.PROTOCOL_VERSION + "/bin"))
            .resolve("tierlog");
    Files.writeString(
        launcher,
        "#!/bin/sh\necho $$ \"$@\" >invocation\necho '"
            + StagedBuild.formatProtocolVersion(StagedBuild.PROTOCOL_VERSION)
            + "'");
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
  }

  void assertReplicaExecutesStagedBuild() throws IOException, InterruptedException {
    assertThat(replica.waitFor()).as(Files.readString(resolveFile("replica.log"))).isZero();
    assertThat(resolveFile("invocation"))
        .hasContent(replica.pid() + " start --config replica.toml");
  }

  @Override
  public void close() {
    if (replica != null) {
      replica.destroyForcibly().onExit().join();
    }
  }

  private List<String> readSecrets() throws IOException {
    List<String> secrets = new ArrayList<>();
    for (KeyFile.Kind kind : KeyFile.Kind.values()) {
      Path keyDirectory = resolveFile(kind == KeyFile.Kind.GOVERNANCE ? "offline" : "keys");
      secrets.add(KeyFile.read(kind.resolveFile(keyDirectory), kind).toHex());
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
