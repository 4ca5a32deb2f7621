package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.client.FakeLog;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.server.config.RetainedBoundaries;
import org.zinnia.tierlog.server.runtime.LogFormat;

/** The file from which the recovery commands learn of the changes that a plan must carry. */
class RetainedBoundariesTest extends ClientCommandsTestBase {
  /** Bug 1367: the mixed chain has a later term than the stored one. */
  @Test
  void aChainOfTwoLogsDoesNotReplaceTheStoredOne() throws IOException {
    FakeLog backup = cluster.copyLog();
    cluster.replaceClientKey(1, FakeCluster.getClientSecret(9));
    OrderCertificate discarded = cluster.copyLog().getBoundaries().getFirst();
    cluster.resumeLog(backup, 7, 0);
    cluster.endEpoch();
    List<OrderCertificate> mixed = List.of(discarded, cluster.copyLog().getBoundaries().get(1));
    cluster.replaceClientKey(2, FakeCluster.getClientSecret(10));
    List<OrderCertificate> resumed = cluster.copyLog().getBoundaries();
    assertThat(saveAndReadBoundaries(List.of(discarded))).containsExactly(discarded);

    assertThat(saveAndReadBoundaries(mixed)).containsExactly(discarded);

    assertThat(saveAndReadBoundaries(resumed)).isEqualTo(resumed);
  }

  /** Returns the file's content after a replica has known {@code boundaries}. */
  private List<OrderCertificate> saveAndReadBoundaries(List<OrderCertificate> boundaries)
      throws IOException {
    ReplicaConfig config =
        new ReplicaConfig(
            0,
            directory.resolve("genesis.json"),
            Files.createDirectories(directory.resolve("keys")),
            Files.createDirectories(directory.resolve("data")),
            null,
            null,
            null,
            LogFormat.TEXT,
            null,
            null,
            ReplicaConfig.MAX_SEGMENT_MIB,
            List.of(),
            null);
    EpochChain epochs = EpochOptions.createChain(cluster.getGenesis()).copy();
    epochs.addVerifiedBoundaries(boundaries);
    RetainedBoundaries.open(config, epochs).close();
    return new RetainedBoundaries(config, epochs).getBoundaries();
  }
}
