package org.zinnia.tierlog.gateway.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.gateway.access.AccessControl;
import org.zinnia.tierlog.gateway.api.Admission;
import org.zinnia.tierlog.gateway.api.ApiException;
import org.zinnia.tierlog.gateway.api.Quota;
import org.zinnia.tierlog.gateway.v1.GatewayGrpc;
import org.zinnia.tierlog.gateway.v1.GetPaymentRequest;

@Timeout(60)
class UploadAdmissionTest {
  /** Bug 53: a request was charged only once it had arrived completely. */
  @ParameterizedTest
  @ValueSource(strings = {"GetPayment", "SubmitPayments"})
  void refusesUnfinishedUploadsBeyondTheBoundUntilOthersEnd(String operation) throws Exception {
    Admission admission = new Admission();
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var request = GetPaymentRequest.newBuilder().setIdempotencyKey("k".repeat(4_000_000)).build();
    // gRPC sends the message of a unary call only with its end.
    var method =
        GatewayGrpc.getGetPaymentMethod().toBuilder()
            .setFullMethodName(GatewayGrpc.SERVICE_NAME + "/" + operation)
            .setType(MethodDescriptor.MethodType.CLIENT_STREAMING)
            .build();
    CompletableFuture<Status> firstStatus = new CompletableFuture<>();
    try (AccessControl access = new AccessControl(null, null);
        GrpcListener listener = new GrpcListener(address, access, admission)) {
      ManagedChannel channel =
          NettyChannelBuilder.forAddress("127.0.0.1", listener.getPort()).usePlaintext().build();
      try {
        for (int i = 0; i < 17; i++) {
          var call = channel.newCall(method, CallOptions.DEFAULT);
          call.start(
              new ClientCall.Listener<>() {
                @Override
                public void onClose(Status status, Metadata trailers) {
                  firstStatus.complete(status);
                }
              },
              new Metadata());
          call.sendMessage(request);
        }

        assertThat(firstStatus.get().getCode()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
        assertThat(firstStatus.get().getDescription()).contains("bytes of requests in progress");
      } finally {
        channel.shutdownNow();
      }
      while (!isUnused(admission, operation)) {
        Thread.sleep(10);
      }
    }
  }

  private static boolean isUnused(Admission admission, String operation) {
    try (Quota.Lease lease = admission.createLease(operation)) {
      lease.acquireMore(64 << 20);
      return true;
    } catch (ApiException _) {
      return false;
    }
  }
}
