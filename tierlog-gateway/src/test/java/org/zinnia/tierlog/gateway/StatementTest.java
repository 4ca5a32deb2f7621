package org.zinnia.tierlog.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class StatementTest {
  /** Bug 111: a statement kept one of the four slots, and read on, after its caller had left. */
  @Test
  void readsBeyondTheTimeoutOnlyForACallerThatWaits(@TempDir Path directory) throws Exception {
    String path = "/v1/members/0/statement?since=0&as_of=1";
    try (GatewayFixture fixture = new GatewayFixture(directory, Duration.ZERO, null)) {
      assertThat(new HttpCaller(fixture.gateway).sendGet(path).statusCode()).isEqualTo(200);

      String statusLine;
      // A statement can be complete before the end of its connection arrives.
      do {
        try (Socket socket =
            new Socket(InetAddress.getLoopbackAddress(), fixture.gateway.getHttpPort())) {
          socket
              .getOutputStream()
              .write(("GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n").getBytes(US_ASCII));
          socket.shutdownOutput();
          statusLine = new String(socket.getInputStream().readNBytes(12), US_ASCII);
        }
      } while (statusLine.endsWith("200") && !Thread.currentThread().isInterrupted());

      assertThat(statusLine).isEqualTo("HTTP/1.1 504");
    }
  }
}
