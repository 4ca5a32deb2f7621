package org.zinnia.tierlog.server.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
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
  private ServerSocket server;
  private S3Archive archive;

  @BeforeEach
  void startServer() throws IOException {
    // The JDK's HttpServer would share the monitoring server's time limits, which are global.
    server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    Thread.startVirtualThread(this::serveConnection);
    URI endpoint = URI.create("http://localhost:" + server.getLocalPort());
    S3Settings settings =
        new S3Settings(
            endpoint, "region", "bucket", "", AwsBasicCredentials.create("id", "secret"));
    archive = new S3Archive(settings.connect(), Duration.ofMillis(200));
  }

  @AfterEach
  void stopServer() throws IOException {
    uploadPermit.release(100);
    server.close();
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

  private void serveConnection() {
    try (Socket socket = server.accept()) {
      Thread.startVirtualThread(this::serveConnection);
      List<String> headers =
          new BufferedReader(
                  new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII))
              .lines()
              .takeWhile(line -> !line.isEmpty())
              .toList();
      String method = headers.getFirst().substring(0, headers.getFirst().indexOf(' '));
      methods.add(method);
      String body =
          "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>";
      if (headers.stream().anyMatch(line -> line.startsWith("x-amz-copy-source"))) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(11));
        body = "<CopyObjectResult><ETag>1</ETag></CopyObjectResult>";
      } else if (method.equals("PUT")) {
        socket
            .getOutputStream()
            .write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
        uploadPermit.acquireUninterruptibly();
      }
      String answer =
          "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: "
              + body.length()
              + "\r\n\r\n"
              + body;
      socket.getOutputStream().write(answer.getBytes(StandardCharsets.US_ASCII));
    } catch (IOException _) {
      // The client has given up, or the test has ended.
    }
  }
}
