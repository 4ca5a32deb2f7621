package org.zinnia.tierlog.cli;

import io.grpc.ForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.zinnia.tierlog.protocol.api.GetHorizonResponse;
import org.zinnia.tierlog.protocol.api.GetNextSequencesResponse;
import org.zinnia.tierlog.protocol.api.StateResponse;

/**
 * Answers every read of history as pruned, while {@code isLying}.
 *
 * @param states collects the certified states of earlier answers. A replica without a horizon
 *     presents the first as its base, and the last as its expiry
 */
record HistoryHider(BooleanSupplier isLying, List<StateResponse> states)
    implements ServerInterceptor {
  private static final Set<String> METHODS =
      Set.of("LookUp", "ReadRange", "Follow", "GetOutcomes", "FindBlock", "ReadEvents");

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    if (!isLying.getAsBoolean()
        || !METHODS.contains(call.getMethodDescriptor().getBareMethodName())) {
      return next.startCall(createForgingCall(call), headers);
    }
    call.close(Status.OUT_OF_RANGE, new Metadata());
    return new ServerCall.Listener<>() {};
  }

  private <Q, R> ServerCall<Q, R> createForgingCall(ServerCall<Q, R> call) {
    return new ForwardingServerCall.SimpleForwardingServerCall<>(call) {
      @Override
      public void sendMessage(R message) {
        if (!isLying.getAsBoolean()
            && message instanceof GetNextSequencesResponse sequences
            && sequences.hasCounters()) {
          states.add(sequences.getCounters());
        }
        super.sendMessage(
            isLying.getAsBoolean()
                    && message instanceof GetHorizonResponse horizon
                    && horizon.getProof().isEmpty()
                ? call.getMethodDescriptor().parseResponse(forgeHorizon().toByteString().newInput())
                : message);
      }
    };
  }

  private GetHorizonResponse forgeHorizon() {
    StateResponse base = states.getFirst();
    return GetHorizonResponse.newBuilder()
        .setProof(
            base.getOrderCertificate()
                .concat(base.getStateSummary())
                .concat(states.getLast().getOrderCertificate()))
        .setCounters(base.getProof())
        .build();
  }
}
