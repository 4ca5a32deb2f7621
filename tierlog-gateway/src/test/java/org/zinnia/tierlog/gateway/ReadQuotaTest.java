package org.zinnia.tierlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;

/** No number of reads keeps a gateway from paying. */
@Timeout(120)
class ReadQuotaTest {
  /** Bug 1157. */
  @Test
  void readsAtTheirLimitLeaveRoomForPayments(@TempDir Path directory) throws Exception {
    List<Socket> uploads = new ArrayList<>();
    try (GatewayFixture fixture = new GatewayFixture(directory, Duration.ofMinutes(1), null)) {
      HttpCaller caller = new HttpCaller(fixture.gateway);
      int port = fixture.gateway.getHttpPort();
      for (int i = 0; i < 63; i++) {
        uploads.add(startUpload(port, 1 << 20));
      }
      while (caller.sendGet("/v1/accounts/invalid/balance").statusCode() != 429) {
        uploads.add(startUpload(port, 1));
      }

      assertThat(caller.postPayment("key", 1).join().statusCode()).isEqualTo(201);
      assertThat(caller.sendGet("/v1/status").statusCode()).isEqualTo(200);
    } finally {
      for (Socket upload : uploads) {
        upload.close();
      }
    }
  }

  /** Bug 1127. The log commits no nonce, so each admitted statement waits for its bound. */
  @Test
  void countsAStatementWhileItsTimeIsResolved(@TempDir Path directory) throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(directory, Duration.ofSeconds(10), null)) {
      fixture.cluster.stopLog();

      assertThat(getFirstStatus(fixture, 5, "/v1/members/0/statement?as_of=1970-01-01T00:00:00Z"))
          .isEqualTo(429);
    }
  }

  /** Bug 1128. The boundaries have over 1 MiB, and the instruction under 100 bytes. */
  @Test
  void countsTheBoundariesOfAReceipt(@TempDir Path directory) throws Exception {
    try (GatewayFixture fixture = new GatewayFixture(directory, Duration.ofSeconds(20), null)) {
      HttpCaller caller = new HttpCaller(fixture.gateway);
      assertThat(caller.postPayment("key", 1).join().statusCode()).isEqualTo(201);
      for (int number = 0; number < 40; number++) {
        Map<String, String> settings = new HashMap<>();
        for (int i = 0; i < 30; i++) {
          settings.put("setting-" + number + "-" + i, "x".repeat(1000));
        }
        fixture.cluster.changeApplication(new ApplicationSpec(settings));
      }
      assertThat(caller.sendGet("/v1/payments/key/receipt").body().length()).isGreaterThan(1 << 20);
      CompletableFuture<Void> release = new CompletableFuture<>();
      fixture.cluster.runBeforeOutcomeReads(release::join);

      try {
        assertThat(getFirstStatus(fixture, 34, "/v1/payments/key/receipt?prove=outcome"))
            .isEqualTo(429);
      } finally {
        release.complete(null);
      }
    }
  }

  private static Object getFirstStatus(GatewayFixture fixture, int requestCount, String path) {
    HttpCaller caller = new HttpCaller(fixture.gateway);
    return CompletableFuture.anyOf(
            Stream.generate(
                    () ->
                        CompletableFuture.supplyAsync(
                            () -> caller.sendGet(path).statusCode(), Thread::startVirtualThread))
                .limit(requestCount)
                .toArray(CompletableFuture[]::new))
        .join();
  }

  private static Socket startUpload(int port, int sentBytes) throws Exception {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    String start =
        """
        POST /v1/payment-states HTTP/1.1\r
        Host: localhost\r
        Content-Type: application/json\r
        Content-Length: 4000000\r
        \r
        """;
    socket.getOutputStream().write((start + " ".repeat(sentBytes)).getBytes(UTF_8));
    return socket;
  }
}
