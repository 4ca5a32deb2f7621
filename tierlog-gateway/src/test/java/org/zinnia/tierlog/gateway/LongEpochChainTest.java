package org.zinnia.tierlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.client.ReceiptFile;
import org.zinnia.tierlog.gateway.v1.GatewayGrpc;
import org.zinnia.tierlog.gateway.v1.GetReceiptRequest;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;

/** Bug 1263: a proof file has every epoch boundary, so it outgrows a gRPC client's limit. */
@Timeout(120)
class LongEpochChainTest {
  @Test
  void aClientWithTheDefaultLimitGetsItsReceipt(@TempDir Path directory) throws Exception {
    FakeCluster cluster = new FakeCluster();
    // Each of these boundaries stands for dozens of plain ones.
    for (int epoch = 0; epoch < 80; epoch++) {
      Map<String, String> settings = new HashMap<>();
      for (int number = 0; number < 28; number++) {
        settings.put("setting_" + epoch + "_" + number, "x".repeat(1000));
      }
      cluster.changeApplication(new ApplicationSpec(settings));
    }
    try (GatewayFixture fixture =
        new GatewayFixture(cluster, directory, Duration.ofMinutes(1), null)) {
      new HttpCaller(fixture.gateway).postPayment("key", 1).join();
      ManagedChannel channel =
          NettyChannelBuilder.forAddress("127.0.0.1", fixture.gateway.getGrpcPort())
              .usePlaintext()
              .build();
      var stub = GatewayGrpc.newBlockingStub(channel);
      GetReceiptRequest request = GetReceiptRequest.newBuilder().setIdempotencyKey("key").build();
      StringBuilder json = new StringBuilder();
      try {
        assertThatThrownBy(() -> stub.getReceipt(request))
            .hasMessageContainingAll("INVALID_ARGUMENT", "StreamReceipt");
        stub.streamReceipt(request).forEachRemaining(part -> json.append(part.getReceiptJson()));
      } finally {
        channel.shutdownNow();
      }

      ReceiptFile file = ReceiptFile.parseJson(json.toString().getBytes(UTF_8));
      assertThat(fixture.context.getVerifier().verifyReceipt(file).getCheckpoint().epoch())
          .isEqualTo(80);
    }
  }
}
