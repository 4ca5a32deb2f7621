package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;

class StatementReaderTest extends ClientTestBase {
  private static final String REFUSAL = "an application jar ran until index 1";

  /** Bug 663. The jar executes no instruction, but its hooks can change every balance. */
  @Test
  void refusesAPeriodBeforeAJarThatTheLedgerHasReplaced() throws Exception {
    cluster.commitBundle("1:0:0", "a");
    String timeBeforeJar =
        Instant.ofEpochMilli(cluster.getLog().getLatest().order.checkpoint().timestampMs())
            .toString();
    cluster.changeApplication(new ApplicationSpec(Map.of(), FakeCluster.createHash("jar"), false));
    cluster.changeApplication(ApplicationSpec.DEFAULT);
    cluster.commitBundle("1:0:1", "b");
    TierlogClient client = connectFifoClient();

    assertThatThrownBy(() -> StatementReader.readStatement(client, 0, 0, 2, _ -> {}))
        .hasMessageContaining(REFUSAL);
    assertThatThrownBy(() -> StatementReader.readStatement(client, 0, 1, 1, _ -> {}))
        .hasMessageContaining(REFUSAL);
    assertThatThrownBy(() -> StatementReader.resolveIndex(client, 0, "since", timeBeforeJar))
        .hasMessageContaining(REFUSAL);
    assertThat(StatementReader.readStatement(client, 0, 1, 2, _ -> {})).hasSize(1);
  }
}
