package org.zinnia.tierlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;

@Timeout(120)
class IsoCurrencyTest {
  @Test
  void refusesFilesOnceGovernanceHasNamedAnotherDefaultCurrency(@TempDir Path directory)
      throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(directory, Duration.ofMinutes(1), null)) {
      HttpCaller caller = new HttpCaller(fixture.gateway);
      fixture.cluster.changeApplication(new ApplicationSpec(Map.of("default_currency", "USD")));
      String file = IsoFiles.createFile("file", IsoFiles.createTransaction("<TxId>euros</TxId>"));

      HttpResponse<String> response = caller.postXml(file.getBytes(StandardCharsets.UTF_8));

      assertThat(response.statusCode()).isEqualTo(503);
      assertThat(response.body())
          .contains("currency EUR, expected the ledger's default_currency USD");
      assertThat(caller.sendGet("/v1/payments/euros").statusCode()).isEqualTo(404);
    }
  }
}
