package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** Bug 1137: real replicas refuse the calls of a retired key, and not only its bundles. */
class RetiredKeyTest {
  @Test
  void eachSubmissionWithARetiredKeyFailsWithItsCause(@TempDir Path directory) throws Exception {
    try (GovernanceCluster cluster = new GovernanceCluster(directory);
        ClientContext context =
            new ClientContext(cluster.getGenesis(), GovernanceCluster.CRYPTO, 1)) {
      TierlogClient client = context.newClient(0, cluster.readClientKey(0)).connect().join();
      client.submit(Bytes.EMPTY).receipt().join();

      cluster.updateMember(0, "--rotate client");
      cluster.updateMember(0, "--retire-client-keys");
      cluster.waitUntilActive(0);

      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(() -> client.submit(Bytes.EMPTY).receipt().get(60, TimeUnit.SECONDS))
            .hasMessageContaining("no longer a client key");
      }
    }
  }
}
