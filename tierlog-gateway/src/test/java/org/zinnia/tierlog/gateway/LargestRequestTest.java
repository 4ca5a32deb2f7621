package org.zinnia.tierlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LargestRequestTest {
  /** Bug 1083. */
  @Test
  void acceptsTheMostInstructionsWithTheMostLegs(@TempDir Path directory) throws Exception {
    String legs =
        String.join(
            ",", Collections.nCopies(64, "{'from':'0:0','to':'1:0','amount':1,'currency':'EUR'}"));
    String instructions =
        IntStream.range(0, 1000)
            .mapToObj(
                key ->
                    "{'idempotency_key':'%d','linked_transfers':{'legs':[%s]}}"
                        .formatted(key, legs))
            .collect(Collectors.joining(",", "{'instructions':[", "]}"));
    try (GatewayFixture fixture = new GatewayFixture(directory, Duration.ofMinutes(1), null)) {
      var response =
          new HttpCaller(fixture.gateway)
              .postJson("/v1/instruction-batches", instructions.replace('\'', '"'));

      assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
      assertThat(HttpCaller.parseJson(response).findValuesAsString("status"))
          .hasSize(1000)
          .containsOnly("saved");
    }
  }
}
