package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GatewayOptionsTest {
  /** Bug 1152. With the option, the command gets as far as its missing genesis file. */
  @Test
  void refusesCheckpointsOnTheDiskOfItsData(@TempDir Path directory) {
    assertThat(runGateway(directory, "")).contains("is on the file system of --data");
    assertThat(runGateway(directory, " --allow-shared-disk"))
        .contains("genesis.json")
        .doesNotContain("file system");
  }

  private static String runGateway(Path directory, String options) {
    return CommandResult.runCommand(
            "gateway --genesis %1$s/genesis.json --member 0 --key %1$s/client.key --data %1$s/data --checkpoints %1$s/copies%2$s",
            directory, options)
        .toString();
  }
}
