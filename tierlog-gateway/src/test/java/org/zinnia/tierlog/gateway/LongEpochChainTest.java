package org.zinnia.tierlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.client.EpochChainFile;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.client.ReceiptFile;
import org.zinnia.tierlog.gateway.v1.GatewayGrpc;
import org.zinnia.tierlog.gateway.v1.GetReceiptRequest;
import org.zinnia.tierlog.gateway.v1.StreamEpochChainRequest;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.ledger.Outcome;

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
        checkReceiptWithoutChain(fixture, stub, directory.resolve("epochs.chain"));
      } finally {
        channel.shutdownNow();
      }

      ReceiptFile file = ReceiptFile.parseJson(json.toString().getBytes(UTF_8));
      assertThat(fixture.context.getVerifier().verifyReceipt(file).getCheckpoint().epoch())
          .isEqualTo(80);
    }
  }

  /** Bug 1523. */
  private static void checkReceiptWithoutChain(
      GatewayFixture fixture, GatewayGrpc.GatewayBlockingStub stub, Path chainPath)
      throws IOException {
    HttpCaller caller = new HttpCaller(fixture.gateway);
    String json = caller.sendGet("/v1/payments/key/receipt?prove=outcome&omit_chain=true").body();
    String chain = caller.sendGet("/v1/epoch-chain").body();
    StringBuilder streamed = new StringBuilder();
    stub.streamEpochChain(StreamEpochChainRequest.getDefaultInstance())
        .forEachRemaining(part -> streamed.append(part.getText()));

    assertThat(json).hasSizeLessThan(8 << 10);
    assertThat(
            stub.getReceipt(
                    GetReceiptRequest.newBuilder()
                        .setIdempotencyKey("key")
                        .setOmitChain(true)
                        .build())
                .getReceiptJson())
        .hasSizeLessThan(8 << 10);
    assertThat(streamed.toString().equals(chain)).isTrue();
    assertThat(caller.sendGet("/v1/epoch-chain?first_epoch=79").body())
        .isEqualTo(chain.lines().toList().getLast() + "\n");
    assertThat(caller.sendGet("/v1/epoch-chain?first_epoch=80").body()).isEmpty();
    assertThat(caller.sendGet("/v1/epoch-chain?first_epoch=81").statusCode()).isEqualTo(400);
    ReceiptFile file =
        new EpochChainFile(Files.writeString(chainPath, chain))
            .expandReceipt(ReceiptFile.parseJson(json.getBytes(UTF_8)));
    assertThat(fixture.context.getVerifier().verifyReceipt(file).getOutcome())
        .hasValue(Outcome.SETTLED);
  }
}
