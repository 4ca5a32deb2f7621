package org.zinnia.tierlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LargestRequestTest {
  /** Bug 1051. */
  @Test
  void refusesMoreLargeReceiptsThanItsLimitAndGoesOnPaying(@TempDir Path directory)
      throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(directory, Duration.ofMinutes(1), null)) {
      HttpCaller caller = new HttpCaller(fixture.gateway);
      String payment =
          "{'payments':[{'idempotency_key':'large','from':'0:0','to':'1:0','amount':1,'attachment':'%s'}]}"
              .formatted(Base64.getEncoder().encodeToString(new byte[1_000_000]));
      assertThat(caller.postJson("/v1/payment-batches", payment.replace('\'', '"')).statusCode())
          .isEqualTo(200);
      CompletableFuture<Void> release = new CompletableFuture<>();
      fixture.cluster.runBeforeOutcomeReads(release::join);
      List<CompletableFuture<Integer>> statuses =
          Stream.generate(
                  () ->
                      CompletableFuture.supplyAsync(
                          () ->
                              caller
                                  .sendGet("/v1/payments/large/receipt?prove=outcome")
                                  .statusCode(),
                          Thread::startVirtualThread))
              .limit(34)
              .toList();

      try {
        assertThat(CompletableFuture.anyOf(statuses.toArray(CompletableFuture[]::new)).get())
            .isEqualTo(429);
        assertThat(caller.postPayment("small", 1).get().statusCode()).isEqualTo(201);
      } finally {
        release.complete(null);
      }

      statuses.forEach(CompletableFuture::join);
      assertThat(caller.sendGet("/v1/payments/large/receipt").statusCode()).isEqualTo(200);
    }
  }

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
