package org.zinnia.tierlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A plain transfer is never taken for one in another currency than the ledger's default. */
@Timeout(600)
class DefaultCurrencyTest {
  @TempDir Path directory;
  private GovernanceCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new GovernanceCluster(directory);
    cluster.applyChanges("--app-setting default_currency=CHF");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  /** Bug 753. */
  @Test
  void aReturnFromAJarMustKeepTheDefaultCurrency() throws IOException {
    cluster.applyChanges(
        "--app-setting default_currency=EUR --application "
            + RecordingApplication.writeJar(directory));

    for (String options :
        List.of("--built-in-ledger", "--built-in-ledger --app-setting default_currency=")) {
      assertThatThrownBy(() -> cluster.applyChanges(options))
          .hasMessageContaining("default_currency is CHF, which cannot change");
    }
    cluster.applyChanges("--built-in-ledger --app-setting default_currency=CHF");
  }

  /** Bug 753. The gateway's participants file has EUR as its first currency. */
  @Test
  void aMessageInAnotherCurrencyDisagreesWithAPlainTransfer() throws Exception {
    String attachment =
        Base64.getEncoder()
            .encodeToString(TestGateway.createMessage("key", "1", "EUR").getBytes(UTF_8));
    try (TestGateway gateway = new TestGateway(cluster, 0, directory.resolve("gateway"))) {
      long index =
          TestGateway.parseJson(
                  gateway.postJson(
                      "payments",
                      "key",
                      "{'from':'0:0','to':'1:0','amount':100,'attachment':'" + attachment + "'}"))
              .get("index")
              .asLong();

      assertThat(gateway.sendGet("members/1/incoming-payments?end_index=" + (index + 1)).body())
          .contains("\"message_check\":\"disagrees\"");
    }
  }
}
