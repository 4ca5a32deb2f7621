package org.zinnia.tierlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.gateway.HttpCaller.parseJson;

import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two gateways of one member, as behind a load balancer. */
@Timeout(120)
class SharedKeysTest {
  @TempDir Path directory;

  @Test
  void savesAKeyOnceThroughTwoGatewaysAndAfterTheWriterStops() throws Exception {
    try (GatewayFixture fixture =
            new GatewayFixture(directory.resolve("first"), Duration.ofMinutes(1), null);
        Gateway standby = fixture.startGateway(0, directory.resolve("second"))) {
      HttpCaller first = new HttpCaller(fixture.gateway);
      HttpCaller second = new HttpCaller(standby);
      var pairs =
          IntStream.range(0, 20)
              .mapToObj(i -> List.of(first.postPayment("k" + i, 5), second.postPayment("k" + i, 5)))
              .toList();
      for (var pair : pairs) {
        assertThat(pair)
            .extracting(response -> response.join().statusCode())
            .containsExactlyInAnyOrder(201, 200);
        assertThat(getIndex(pair.getFirst().join())).isEqualTo(getIndex(pair.getLast().join()));
      }
      long index = getIndex(pairs.getFirst().getFirst().join());
      assertThat(second.postPayment("k0", 6).join().statusCode()).isEqualTo(409);
      assertThat(getIndex(second.sendGet("/v1/payments/k0"))).isEqualTo(index);
      assertThat(second.sendGet("/v1/payments/unknown").statusCode()).isEqualTo(404);
      assertThat(second.sendGet("/metrics").body())
          .contains(
              "tierlog_gateway_ready 1",
              "tierlog_gateway_writer 0",
              "tierlog_gateway_payments_total{status=\"conflict\"} 1");

      fixture.gateway.close();

      assertThat(getIndex(second.postPayment("k0", 5).join())).isEqualTo(index);
      assertThat(second.postPayment("new", 5).join().statusCode()).isEqualTo(201);
      assertThat(second.sendGet("/metrics").body()).contains("tierlog_gateway_writer 1");
    }
  }

  private static long getIndex(HttpResponse<String> response) {
    return parseJson(response).required("index").longValue();
  }
}
