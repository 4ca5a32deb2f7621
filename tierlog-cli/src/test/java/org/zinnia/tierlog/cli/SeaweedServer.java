package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.zinnia.tierlog.lab.cluster.Polling;
import org.zinnia.tierlog.server.runtime.LoopbackHosts;

/** A SeaweedFS process on loopback with one bucket. The first use installs it from conda-forge. */
public final class SeaweedServer implements AutoCloseable {
  static final String SECRET_KEY = "test-secret";

  private static final String VERSION = "4.18";

  private static final String HOST = LoopbackHosts.chooseHost();

  private final Process process;
  private final Path s3File;

  public SeaweedServer(Path directory) throws IOException, InterruptedException {
    Files.writeString(
        directory.resolve("identities.json"),
        """
        {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
          "credentials": [{"accessKey": "test", "secretKey": "%s"}]}]}
        """
            .formatted(SECRET_KEY));
    List<String> command =
        new ArrayList<>(
            List.of(
                installProgram().toString(),
                "server",
                "-dir=.",
                "-ip=" + HOST,
                "-ip.bind=" + HOST,
                "-master.telemetry=false",
                "-master.peers=none",
                "-volume.max=64",
                "-s3",
                "-s3.config=identities.json",
                "-s3.port.iceberg=0",
                "-s3.localSocket=s3.sock",
                "-filer.localSocket=filer.sock"));
    Deque<Integer> ports = findFreePorts(8);
    String endpoint = "http://" + HOST + ":" + ports.getFirst();
    for (String service : List.of("s3", "master", "volume", "filer")) {
      command.add("-" + service + ".port=" + ports.remove());
      command.add("-" + service + ".port.grpc=" + ports.remove());
    }
    s3File =
        Files.writeString(
            directory.resolve("s3.toml"),
            """
        endpoint = "%s"
        region = "us-east-1"
        bucket = "history"
        prefix = "clearing/"
        access_key_id = "test"
        secret_access_key = "%s"
        """
                .formatted(endpoint, SECRET_KEY));
    Files.setPosixFilePermissions(s3File, PosixFilePermissions.fromString("rw-------"));
    Path log = directory.resolve("weed.log");
    process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    if (!Polling.waitUntil(
            ReleasedCluster.TIMEOUT, () -> !process.isAlive() || tryCreateBucket(endpoint))
        || !process.isAlive()) {
      close();
      throw new IllegalStateException("SeaweedFS did not start: " + Files.readString(log));
    }
  }

  public Path getS3File() {
    return s3File;
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private static boolean tryCreateBucket(String endpoint) throws IOException {
    return new ProcessBuilder(
                "curl",
                "--silent",
                "--fail",
                "--noproxy",
                "*",
                "--request",
                "PUT",
                "--aws-sigv4",
                "aws:amz:us-east-1:s3",
                "--user",
                "test:" + SECRET_KEY,
                endpoint + "/history")
            .start()
            .onExit()
            .join()
            .exitValue()
        == 0;
  }

  private static Path installProgram() throws IOException, InterruptedException {
    Path cache =
        Files.createDirectories(Path.of(System.getProperty("user.home"), ".cache", "tierlog"));
    Path prefix = cache.resolve("seaweedfs-" + VERSION);
    Path program = prefix.resolve("bin/weed");
    try (FileChannel lock =
        FileChannel.open(
            cache.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      lock.lock();
      if (!Files.exists(program)) {
        runMicromamba(prefix);
      }
    }
    return program;
  }

  private static void runMicromamba(Path prefix) throws InterruptedException {
    try {
      Process installer =
          new ProcessBuilder(
                  "micromamba",
                  "create",
                  "--yes",
                  "--quiet",
                  "--prefix",
                  prefix.toString(),
                  "--channel",
                  "conda-forge",
                  "seaweedfs=" + VERSION)
              .redirectErrorStream(true)
              .start();
      String output = installer.inputReader().readAllAsString();
      assertThat(installer.waitFor()).as(output).isZero();
    } catch (IOException e) {
      abort("installing SeaweedFS needs micromamba on PATH: " + e.getMessage());
    }
  }

  private static Deque<Integer> findFreePorts(int count) throws IOException {
    Set<Integer> ports = new HashSet<>();
    while (ports.size() < count) {
      try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getByName(HOST))) {
        ports.add(socket.getLocalPort());
      }
    }
    return new ArrayDeque<>(ports);
  }
}
