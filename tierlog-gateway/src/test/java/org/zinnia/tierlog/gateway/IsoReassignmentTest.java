package org.zinnia.tierlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.gateway.IsoFiles.createFile;
import static org.zinnia.tierlog.gateway.IsoFiles.createKeyedTransaction;
import static org.zinnia.tierlog.gateway.IsoFiles.postFile;

import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;

/** Bug 1690: a message went to the member that held its agent when the upload began. */
@Timeout(120)
class IsoReassignmentTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {ProtocolVersion.AGENT_DIRECTORY - 1, ProtocolVersion.LATEST})
  void submitsNothingToAMemberThatLosesTheAgentDuringTheUpload(int version) throws Exception {
    String file = createFile("run", createKeyedTransaction("key", ""));
    byte[] body = file.getBytes(UTF_8);
    try (GatewayFixture fixture =
            new GatewayFixture(
                FakeCluster.createWithApplication(version, GatewayFixture.AGENTS),
                directory,
                Duration.ofMinutes(1),
                null);
        Socket socket =
            new Socket(InetAddress.getLoopbackAddress(), fixture.gateway.getHttpPort())) {
      String headers =
          "POST /v1/iso20022 HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/xml\r\n"
              + "Connection: close\r\nExpect: 100-continue\r\nContent-Length: "
              + body.length
              + "\r\n\r\n";
      socket.getOutputStream().write(headers.getBytes(UTF_8));
      // The gateway asks for the body only after it has fetched the directory.
      assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 100");

      fixture.cluster.changeApplication(
          GatewayFixture.createAgents("AAAADEFF", "CCCCFRPP", "BBBBFRPP"));
      assertThat(new HttpCaller(fixture.gateway).sendGet("/v1/agents").body()).contains("CCCCFRPP");
      socket.getOutputStream().write(body);

      assertThat(socket.getInputStream())
          .asString(UTF_8)
          .contains("HTTP/1.1 503", "member 1 has lost agent");
      assertThat(postFile(fixture.gateway, file).getFirst().getTxSts()).isEqualTo("ACSC");
      assertThat(new HttpCaller(fixture.gateway).sendGet("/metrics").body())
          .contains("tierlog_gateway_payments_total{status=\"saved\"} 1");
    }
  }
}
