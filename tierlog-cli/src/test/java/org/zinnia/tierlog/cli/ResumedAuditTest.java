package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.protocol.json.Json;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.storage.ArchiveLocation;
import tools.jackson.databind.node.ObjectNode;

/** Audits member 0's archive, and then its whole log from the state that this has left. */
class ResumedAuditTest {
  @TempDir Path directory;
  @AutoClose private ReleasedCluster cluster;
  private Path stateFile;

  @BeforeEach
  void auditArchive() throws IOException {
    cluster = new ReleasedCluster(directory);
    stateFile = directory.resolve("audit.state");
    runAudit("").assertSuccess();
  }

  @Test
  void reachesTheResultOfAWholeAuditWithoutTheEarlierSegments() throws IOException {
    ReplicaConfig config = cluster.readConfig(0);
    ArchiveLocation location = config.archive().location();
    location.openArchive(location.selectLogId(null)).deleteFile("00000000.log");

    ObjectNode report = runAudit("--json --data " + config.dataDirectory()).parseJson().asObject();
    assertThat(report.remove("first_height").longValue()).isGreaterThan(1);
    assertThat(report.remove("end_confirmed").booleanValue()).isFalse();
    assertThat(report.remove("uncertified_block_count").longValue()).isZero();
    assertThat(report.remove("unverified_record_count").longValue()).isZero();
    assertThat(report).isEqualTo(Json.MAPPER.readTree(directory.resolve("expected/audit-0.json")));

    assertThat(runAudit("").out())
        .contains("FAILED", "does not have the block that the earlier audit ended at");
  }

  @Test
  void refusesADamagedState() throws IOException {
    byte[] bytes = Files.readAllBytes(stateFile);
    bytes[bytes.length / 2] ^= 1;
    Files.write(stateFile, bytes);

    runAudit("").assertInvalidInput("it is damaged");
  }

  private CommandResult runAudit(String options) {
    return runCommand(
        "audit --genesis %s/genesis.json --archive %s/bank-0/archive --state %s %s",
        directory, directory, stateFile, options);
  }
}
