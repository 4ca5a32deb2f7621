package org.zinnia.tierlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.gateway.v1.FollowIncomingPaymentsRequest;
import org.zinnia.tierlog.gateway.v1.FollowLogRequest;
import org.zinnia.tierlog.gateway.v1.GatewayGrpc;
import org.zinnia.tierlog.protocol.json.Json;

/** Bug 1022: a plan has kept the log below index 11, and a new writer has taken that index. */
// A feed that is not refused never ends, and HttpCaller ignores interrupts.
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DiscardedCursorApiTest {
  private static GatewayFixture fixture;
  private static HttpCaller caller;

  @BeforeAll
  @Timeout(120)
  static void payAcrossPlan(@TempDir Path directory) throws Exception {
    fixture = new GatewayFixture(directory, Duration.ofMinutes(1), null);
    caller = new HttpCaller(fixture.gateway);
    assertThat(caller.postPayment("kept", 1).join().body()).contains("\"index\":10");
    fixture.cluster.startTerm(7);
    GatewayFixture.waitUntil(() -> caller.postPayment("later", 1).join().statusCode() < 300);
  }

  @AfterAll
  static void stopGateway() {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "log?end_index=13&",
        "members/1/payments?end_index=13&",
        "members/1/incoming-payments?end_index=13&",
        "members/1/statement-lines?end_index=13&",
        "members/1/feed-page?"
      })
  void everyHttpFeedChecksAndReturnsTheTerm(String path) {
    assertThat(caller.sendGet("/v1/" + path + "cursor=12").body())
        .contains("\"status\":409", "resume at the cursor 11@7");
    for (String cursor : List.of("11", "12@7", "12@current")) {
      String body = caller.sendGet("/v1/" + path + "cursor=" + cursor).body();
      assertThat(
              Json.MAPPER.readerFor(Object.class).readValues(body).readAll().getLast().toString())
          .containsPattern("next_cursor=[0-9:]+@7");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "log?first_index=12",
        "members/1/payments?first_index=18&end_index=13",
        "members/1/events?cursor=12",
        "members/1/statement?since=12"
      })
  void aBareIndexAboveTheKeptLogIsRefused(String path) {
    assertThat(caller.sendGet("/v1/" + path).statusCode()).isEqualTo(409);
  }

  @Test
  void everyGrpcFeedChecksAndReturnsTheTerm() {
    ManagedChannel channel =
        Grpc.newChannelBuilderForAddress(
                "127.0.0.1", fixture.gateway.getGrpcPort(), InsecureChannelCredentials.create())
            .build();
    try {
      var stub = GatewayGrpc.newBlockingStub(channel);
      var log = FollowLogRequest.newBuilder().setEndIndex(13);
      var feed = FollowIncomingPaymentsRequest.newBuilder().setMember(1).setEndIndex(13);
      List<Function<String, String>> readers =
          List.of(
              cursor -> stub.followLog(log.setCursor(cursor).build()).next().getNextCursor(),
              cursor -> stub.followPayments(feed.setCursor(cursor).build()).next().getNextCursor(),
              cursor ->
                  stub.followStatementLines(feed.setCursor(cursor).build()).next().getNextCursor());
      for (Function<String, String> reader : readers) {
        assertThatThrownBy(() -> reader.apply("12")).hasMessageContaining("FAILED_PRECONDITION");
        assertThat(reader.apply("12@current")).isEqualTo("13:0:0@7");
      }
    } finally {
      channel.shutdownNow();
    }
  }
}
