package org.zinnia.tierlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.gateway.GatewayFixture.waitUntil;

import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.gateway.v1.GatewayGrpc;
import org.zinnia.tierlog.gateway.v1.GetBalanceRequest;

/** What proxies, load balancers and long-lived clients do with their connections. */
@Timeout(180)
class ConnectionTest {
  private static final int IPPROTO_IP = 0;
  private static final int IP_MINTTL = 21;
  private static final int PING_FRAME = 6;
  private static final int GOAWAY_FRAME = 7;

  @TempDir Path directory;
  private GatewayFixture fixture;

  @BeforeEach
  void startGateway() throws Exception {
    fixture = new GatewayFixture(directory.resolve("data"), Duration.ofMinutes(1), null);
  }

  @AfterEach
  void stopGateway() {
    fixture.close();
  }

  /** Bug 340. */
  @Test
  void endsTheFeedsOfReadersThatAcknowledgeNothing() throws Exception {
    HttpCaller caller = new HttpCaller(fixture.gateway);
    List<io.netty.channel.unix.Socket> readers = new ArrayList<>();
    try {
      for (int i = 0; i < 8; i++) {
        readers.add(openFeedAndDropPackets());
      }
      assertThat(caller.sendGet("/v1/log?end_index=1").statusCode()).isEqualTo(429);

      for (int i = 0; caller.sendGet("/v1/log?end_index=1").statusCode() != 200; i++) {
        assertThat(caller.postPayment("key-" + i, 1).join().statusCode()).isEqualTo(201);
        Thread.sleep(Duration.ofSeconds(2));
      }
    } finally {
      for (var reader : readers) {
        reader.close();
      }
    }
  }

  /** Bug 390. */
  @Test
  void answersFrequentPingsOnAnIdleGrpcConnection() throws Exception {
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), fixture.gateway.getGrpcPort())) {
      byte[] emptySettings = HexFormat.of().parseHex("000000040000000000");
      byte[] ping = HexFormat.of().parseHex("000008060000000000" + "00".repeat(8));
      socket.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(UTF_8));
      socket.getOutputStream().write(emptySettings);
      DataInputStream frames = new DataInputStream(socket.getInputStream());

      for (int i = 0; i < 6; i++) {
        Thread.sleep(200);
        socket.getOutputStream().write(ping);
        for (int type = readFrameType(frames); type != PING_FRAME; type = readFrameType(frames)) {
          assertThat(type).isNotEqualTo(GOAWAY_FRAME);
        }
      }
    }
  }

  /** Bug 390. */
  @Test
  void acceptsTheHeadersThatAProxyAdds() throws Exception {
    String certificateChain = "a".repeat(24 << 10);
    Metadata headers = new Metadata();
    headers.put(
        Metadata.Key.of("x-forwarded-client-cert", Metadata.ASCII_STRING_MARSHALLER),
        certificateChain);
    ManagedChannel channel =
        NettyChannelBuilder.forAddress("127.0.0.1", fixture.gateway.getGrpcPort())
            .usePlaintext()
            .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
            .build();
    try {
      assertThat(
              GatewayGrpc.newBlockingStub(channel)
                  .getBalance(GetBalanceRequest.newBuilder().setAccount("0:0").build())
                  .getAccount())
          .isEqualTo("0:0");
    } finally {
      channel.shutdownNow();
    }
    assertThat(sendRequest("GET /v1/status", "X-Forwarded-Client-Cert: " + certificateChain))
        .startsWith("HTTP/1.1 200");
  }

  /** Bug 390. */
  @Test
  void tellsAProxyNeitherToCacheNorToBuffer() throws Exception {
    assertThat(sendRequest("HEAD /v1/status")).startsWith("HTTP/1.1 200").endsWith("\r\n\r\n");
    assertThat(sendRequest("GET /v1/payments/unknown"))
        .contains(" 404 ", "Cache-Control: no-store");
    assertThat(sendRequest("GET /v1/log?end_index=1"))
        .contains("X-Accel-Buffering: no", "next_index");
  }

  /** Bug 390. */
  @Test
  void doesNotCallACompressedFileInvalid() throws Exception {
    assertThat(sendRequest("POST /v1/iso20022", "Content-Type: text/xml", "Content-Encoding: gzip"))
        .contains(" 415 ", "expected an uncompressed body");
  }

  /** Bug 442: HTTP/1.0 has no last chunk, so nginx passed a truncated feed on as complete. */
  @ParameterizedTest
  @CsvSource({
    "/v1/log?end_index=999, 505",
    "/v1/members/0/payments?end_index=999, 505",
    "/v1/members/0/incoming-payments?end_index=999, 505",
    "/v1/log, 200",
    "/v1/status, 200"
  })
  void refusesOnlyAFeedWithAnEndOverHttp10(String path, String expectedStatus) throws Exception {
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), fixture.gateway.getHttpPort())) {
      socket.getOutputStream().write(("GET " + path + " HTTP/1.0\r\n\r\n").getBytes(UTF_8));

      assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).endsWith(expectedStatus);
    }
  }

  /** Bug 442. */
  @Test
  void marksTheEndOfAFeedWithALastChunkDespiteConnectionClose() throws Exception {
    assertThat(sendRequest("GET /v1/log?end_index=1"))
        .contains("Transfer-Encoding: chunked")
        .endsWith("\r\n0\r\n\r\n");
  }

  /** Bug 343. */
  @Test
  void doesNotConnectToItselfAfterARestartOnTheSamePeerAddress() throws Exception {
    try (ServerSocket unused = new ServerSocket(0)) {
      fixture.peerPort = unused.getLocalPort();
    }
    fixture.startGateway(1, directory.resolve("restarted")).close();

    try (CapturedLog log = new CapturedLog();
        Gateway _ = fixture.startGateway(1, directory.resolve("restarted"))) {
      assertThat(log.getLines())
          .filteredOn(line -> line.contains(":" + fixture.peerPort))
          .isNotEmpty()
          .noneMatch(line -> line.startsWith("WARNING"));
    }
  }

  /** With the highest minimum TTL, the kernel silently drops every packet for the socket. */
  private io.netty.channel.unix.Socket openFeedAndDropPackets() throws Exception {
    var reader = io.netty.channel.unix.Socket.newSocketStream();
    if (!reader.connect(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), fixture.gateway.getHttpPort()))) {
      waitUntil(reader::finishConnect);
    }
    ByteBuffer buffer =
        ByteBuffer.allocateDirect(100)
            .put("GET /v1/log HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
    reader.write(buffer, 0, buffer.position());
    waitUntil(() -> reader.read(buffer, 0, 1) > 0);
    reader.setIntOpt(IPPROTO_IP, IP_MINTTL, 255);
    return reader;
  }

  private String sendRequest(String methodAndPath, String... headers) throws IOException {
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), fixture.gateway.getHttpPort())) {
      String fields =
          Arrays.stream(headers).map(header -> header + "\r\n").collect(Collectors.joining());
      socket
          .getOutputStream()
          .write(
              (methodAndPath
                      + " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n"
                      + fields
                      + "\r\n")
                  .getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static int readFrameType(DataInputStream frames) throws IOException {
    int lengthAndType = frames.readInt();
    frames.skipNBytes(Byte.BYTES + Integer.BYTES + (lengthAndType >>> 8));
    return lengthAndType & 0xff;
  }
}
