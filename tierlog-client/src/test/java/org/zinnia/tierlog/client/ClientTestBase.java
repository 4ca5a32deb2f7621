package org.zinnia.tierlog.client;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** Gives each test its own cluster and context. The client under test is member 0's. */
@Timeout(60)
abstract class ClientTestBase {
  /** For tests in which the client must notice a stall. No assertion depends on its being met. */
  static final int SHORT_RESEND_TIMEOUT_MS = 300;

  FakeCluster cluster;
  ClientContext context;

  @BeforeEach
  void startCluster() throws Exception {
    useCluster(new FakeCluster());
  }

  @AfterEach
  void stopCluster() {
    context.close();
    cluster.close();
  }

  void restartWithShortTimeouts() throws Exception {
    stopCluster();
    useCluster(new FakeCluster(SHORT_RESEND_TIMEOUT_MS));
  }

  void restartWithVersion(int protocolVersion) throws Exception {
    stopCluster();
    useCluster(FakeCluster.createWithVersion(protocolVersion));
  }

  void restartWithRetention(long retentionS) throws Exception {
    stopCluster();
    useCluster(FakeCluster.createWithRetention(retentionS));
  }

  ClientBuilder newClient() {
    return context.newClient(0, FakeCluster.getKeys(0).client());
  }

  TierlogClient connectFifoClient() {
    return newClient().setStreams(0, 1).connect().join();
  }

  FakeReplica getOwnReplica() {
    return cluster.getReplica(0);
  }

  static Receipt saveText(TierlogClient client, String text) throws Exception {
    return client.submit(Bytes.encodeUtf8(text)).receipt().get();
  }

  static List<String> getTexts(List<LogEntry> entries) {
    return entries.stream()
        .map(entry -> new String(entry.instruction().toArray(), StandardCharsets.UTF_8))
        .toList();
  }

  private void useCluster(FakeCluster started) {
    cluster = started;
    context = new ClientContext(cluster.getGenesis(), FakeCluster.CRYPTO, 1);
  }
}
