package org.zinnia.tierlog.gateway.api;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.zinnia.tierlog.gateway.access.AccessControl;
import org.zinnia.tierlog.gateway.grpc.GrpcListener;
import org.zinnia.tierlog.gateway.v1.GatewayGrpc;
import org.zinnia.tierlog.gateway.v1.GetPaymentRequest;
import org.zinnia.tierlog.gateway.v1.Payment;
import org.zinnia.tierlog.gateway.v1.SubmitPaymentsRequest;

@Timeout(60)
class SubmissionLimiterTest {
  /** Bug 610. The gateway is not open, so a request that reaches its method gets UNAVAILABLE. */
  @Test
  void aSubmissionBeyondTheLimitIsRefusedBeforeItsMethodRuns() throws Exception {
    Admission admission = new Admission();
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var request =
        SubmitPaymentsRequest.newBuilder().addPayments(Payment.getDefaultInstance()).build();
    var permits =
        Stream.generate(() -> admission.getSubmissions().acquirePermit(1000)).limit(32).toList();
    try (AccessControl access = new AccessControl(null, null);
        GrpcListener listener = new GrpcListener(address, access, admission)) {
      ManagedChannel channel =
          NettyChannelBuilder.forAddress("127.0.0.1", listener.getPort()).usePlaintext().build();
      try {
        var stub = GatewayGrpc.newBlockingStub(channel);
        assertThatThrownBy(() -> stub.submitPayments(request))
            .hasMessageContainingAll("RESOURCE_EXHAUSTED", "32000 payments in progress");
        assertThatThrownBy(() -> stub.getPayment(GetPaymentRequest.getDefaultInstance()))
            .hasMessageContaining("UNAVAILABLE");

        permits.getFirst().reduceTo(999);

        for (int i = 0; i < 3; i++) {
          assertThatThrownBy(() -> stub.submitPayments(request))
              .hasMessageContaining("UNAVAILABLE");
        }
      } finally {
        channel.shutdownNow();
      }
    }
  }
}
