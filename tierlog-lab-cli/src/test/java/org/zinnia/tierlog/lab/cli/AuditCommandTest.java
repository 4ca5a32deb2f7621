package org.zinnia.tierlog.lab.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.cli.CommandResult;
import org.zinnia.tierlog.cli.ExitCodes;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.lab.cluster.LabClients;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import org.zinnia.tierlog.protocol.codec.Bytes;
import tools.jackson.databind.JsonNode;

/** Audits real replica processes and their disks. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class AuditCommandTest {
  /** Together they exceed one response of a replica. */
  private static final int INSTRUCTION_COUNT = 8;

  private static final int INSTRUCTION_BYTES = 900_000;

  @TempDir Path lab;

  @AfterEach
  void stopLab() {
    runCommand("lab down --dir %s", lab);
  }

  @Test
  void passesFromEverySourceAndNamesTheIndexOfAChangedByte(@TempDir Path archive)
      throws IOException {
    runCommand("lab up --members 4 --dir %s", lab).assertSuccess();
    long lastIndex = saveInstructions();
    Path data = LabDirectory.open(lab).getReplica(2).findDataDirectory();

    JsonNode downloaded =
        runCommand("audit --lab %s --replica 2 --member 1 --json", lab).parseJson();
    JsonNode running = runCommand("audit --lab %s --data %s --json", lab, data).parseJson();
    stopLab();
    // A real archive needs a gigabyte. This segment is not sealed, so its synced position ends it.
    Path archivedLog = Files.createDirectory(archive.resolve("0123456789abcdef"));
    Files.copy(data.resolve("synced"), archivedLog.resolve("synced"));
    Path segment = Files.copy(data.resolve("00000000.log"), archivedLog.resolve("00000000.log"));

    assertThat(downloaded.get("log_size").asInt()).isEqualTo(INSTRUCTION_COUNT + 1);
    assertThat(running.get("log_root")).isEqualTo(downloaded.get("log_root"));
    assertThat(runCommand("audit --lab %s --archive %s", lab, archive).assertSuccess().out())
        .contains("PASSED");

    String content = Files.readString(segment, StandardCharsets.ISO_8859_1);
    Files.writeString(segment, content.replace("pay 100", "pay 900"), StandardCharsets.ISO_8859_1);
    CommandResult changed = runCommand("audit --lab %s --archive %s", lab, archive);

    assertThat(changed.exitCode()).isEqualTo(ExitCodes.FAILURE);
    assertThat(changed.out())
        .contains("FAILED at index " + lastIndex + ",", "signature does not match");
    runCommand("audit --lab %s", lab).assertInvalidInput("expected either --replica");
    runCommand("audit --lab %s --data %s", lab, archive).assertInvalidInput("holds no log");
  }

  /** Returns the index of the last one, which is text. */
  private long saveInstructions() throws IOException {
    try (LabClients clients = LabClients.open(LabDirectory.open(lab))) {
      TierlogClient client = clients.createClient(2);
      IntStream.range(0, INSTRUCTION_COUNT)
          .mapToObj(_ -> client.submit(Bytes.wrap(new byte[INSTRUCTION_BYTES])).receipt())
          .toList()
          .forEach(CompletableFuture::join);
      return client.submit(Bytes.encodeUtf8("pay 100")).receipt().join().getIndex();
    }
  }
}
