package org.zinnia.tierlog.cli;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Answers every read of history as pruned, while {@code isLying}. */
record HistoryHider(BooleanSupplier isLying) implements ServerInterceptor {
  private static final Set<String> METHODS =
      Set.of("LookUp", "ReadRange", "Follow", "GetOutcomes", "FindBlock", "ReadEvents");

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    if (!isLying.getAsBoolean()
        || !METHODS.contains(call.getMethodDescriptor().getBareMethodName())) {
      return next.startCall(call, headers);
    }
    call.close(Status.OUT_OF_RANGE, new Metadata());
    return new ServerCall.Listener<>() {};
  }
}
