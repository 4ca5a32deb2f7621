package org.zinnia.tierlog.server.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;

/** Bug 341: variables that a host sets for other programs do not affect the archive's client. */
@Timeout(120)
class S3EnvironmentTest {
  private static final Map<String, String> VARIABLES =
      Map.of(
          "AWS_USE_FIPS_ENDPOINT", "true",
          "AWS_USE_DUALSTACK_ENDPOINT", "true",
          "AWS_MAX_ATTEMPTS", "1",
          "AWS_RETRY_MODE", "adaptive",
          "AWS_AUTH_SCHEME_PREFERENCE", "sigv4a",
          "AWS_REGION", "other-region",
          "AWS_ACCESS_KEY_ID", "other-id",
          "AWS_SECRET_ACCESS_KEY", "other-secret",
          "AWS_PROFILE", "missing",
          "AWS_EC2_METADATA_DISABLED", "true");

  /** Runs in a process with {@link #VARIABLES}. The argument is the endpoint. */
  public static void main(String[] arguments) {
    S3Settings settings =
        new S3Settings(
            URI.create(arguments[0]),
            "own-region",
            "bucket",
            "",
            AwsBasicCredentials.create("own-id", "secret"));
    new S3Archive(settings.connect(), Duration.ofSeconds(1)).deleteFile("segment");
  }

  @Test
  void signsAndRetriesByTheFileAlone() throws Exception {
    List<String> headers = new CopyOnWriteArrayList<>();
    try (ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> serveRequests(server, headers));
      ProcessBuilder builder =
          new ProcessBuilder(
                  ProcessHandle.current().info().command().orElseThrow(),
                  "-XX:TieredStopAtLevel=1",
                  "--class-path",
                  System.getProperty("java.class.path"),
                  S3EnvironmentTest.class.getName(),
                  "http://localhost:" + server.getLocalPort())
              .redirectErrorStream(true);
      builder.environment().putAll(VARIABLES);

      Process client = builder.start();

      String output = client.inputReader().readAllAsString();
      assertThat(client.waitFor()).as(output).isZero();
      assertThat(headers)
          .filteredOn(
              line ->
                  line.matches(
                      "Authorization: AWS4-HMAC-SHA256 Credential=own-id/[0-9]+/own-region/.*"))
          .hasSize(2);
    }
  }

  private static void serveRequests(ServerSocket server, List<String> headers) {
    for (String status : List.of("503 Service Unavailable", "200 OK")) {
      try (Socket socket = server.accept()) {
        new BufferedReader(
                new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII))
            .lines()
            .takeWhile(line -> !line.isEmpty())
            .forEach(headers::add);
        String answer = "HTTP/1.1 " + status + "\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";
        socket.getOutputStream().write(answer.getBytes(StandardCharsets.US_ASCII));
      } catch (IOException _) {
        // The client has failed, and the test has closed the server.
        return;
      }
    }
  }
}
