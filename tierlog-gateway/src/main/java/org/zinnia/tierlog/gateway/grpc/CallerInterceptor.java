package org.zinnia.tierlog.gateway.grpc;

import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.net.InetSocketAddress;
import java.util.Objects;
import org.zinnia.tierlog.gateway.access.AccessControl;
import org.zinnia.tierlog.gateway.access.AccessUnavailableException;
import org.zinnia.tierlog.gateway.access.Caller;
import org.zinnia.tierlog.gateway.access.ForbiddenException;
import org.zinnia.tierlog.gateway.api.GatewayMetrics;

/** Refuses a call that its caller may not make, before its request is read. */
record CallerInterceptor(AccessControl access, GatewayMetrics metrics)
    implements ServerInterceptor {
  static final Context.Key<Caller> CALLER = Context.key("caller");

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    long startNs = System.nanoTime();
    String operation = String.valueOf(call.getMethodDescriptor().getBareMethodName());
    Attributes transport = call.getAttributes();
    Caller caller;
    try {
      caller =
          access.authorizeCaller(
              operation,
              (InetSocketAddress)
                  Objects.requireNonNull(transport.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR)),
              (InetSocketAddress)
                  Objects.requireNonNull(transport.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR)),
              transport.get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
    } catch (ForbiddenException | AccessUnavailableException e) {
      Status status =
          e instanceof ForbiddenException ? Status.PERMISSION_DENIED : Status.UNAVAILABLE;
      call.close(status.withDescription(e.getMessage()), new Metadata());
      metrics.recordRequest(operation, status.getCode().name(), startNs);
      return new ServerCall.Listener<>() {};
    }
    return Contexts.interceptCall(Context.current().withValue(CALLER, caller), call, headers, next);
  }
}
