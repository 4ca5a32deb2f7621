package org.zinnia.tierlog.server.api;

import com.google.protobuf.MessageLite;
import io.grpc.ForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import org.zinnia.tierlog.server.egress.EgressScheduler;

/** Charges every response to the {@link EgressScheduler}. */
final class EgressInterceptor implements ServerInterceptor {
  private final EgressScheduler egress;

  EgressInterceptor(EgressScheduler egress) {
    this.egress = egress;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> handler) {
    return handler.startCall(
        new ForwardingServerCall.SimpleForwardingServerCall<>(call) {
          @Override
          public void sendMessage(R response) {
            egress.chargeBytes(((MessageLite) response).getSerializedSize());
            super.sendMessage(response);
          }
        },
        headers);
  }
}
