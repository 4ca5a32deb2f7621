package org.zinnia.tierlog.server.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.storage.Archive;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;

/** Bug 43: a server that stops reading one upload, or that copies slowly. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlowS3ServerTest {
  private final Semaphore uploadPermit = new Semaphore(0);
  private final List<String> methods = new CopyOnWriteArrayList<>();
  private HttpServer server;
  private S3Archive archive;

  @BeforeEach
  void startServer() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            this::answerRequest);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
    URI endpoint = URI.create("http://localhost:" + server.getAddress().getPort());
    S3Settings settings =
        new S3Settings(
            endpoint, "region", "bucket", "", AwsBasicCredentials.create("id", "secret"));
    archive = new S3Archive(settings.connect(), Duration.ofMillis(200));
  }

  @AfterEach
  void stopServer() {
    uploadPermit.release(100);
    server.stop(0);
  }

  @Test
  void aStalledPartFailsItsUploadAndTheNextGetsTwiceTheTime() {
    for (int timeoutMs : List.of(200, 400)) {
      Archive.Upload upload = archive.startUpload("segment");
      upload.appendBytes(Bytes.wrap(new byte[32 << 20]));

      assertThatThrownBy(upload::complete)
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining("a part took over " + timeoutMs + " ms");
    }
  }

  @Test
  void aCopyMayTakeLongerThanARead() {
    archive.renameFile("old", "new");

    assertThat(methods).containsExactly("PUT", "DELETE");
  }

  private void answerRequest(HttpExchange exchange) throws IOException {
    methods.add(exchange.getRequestMethod());
    String answer =
        "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>";
    if (exchange.getRequestHeaders().containsKey("x-amz-copy-source")) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(11));
      answer = "<CopyObjectResult><ETag>1</ETag></CopyObjectResult>";
    } else if (exchange.getRequestMethod().equals("PUT")) {
      uploadPermit.acquireUninterruptibly();
    }
    try (exchange) {
      exchange.sendResponseHeaders(200, answer.length());
      exchange.getResponseBody().write(answer.getBytes(StandardCharsets.US_ASCII));
    }
  }
}
