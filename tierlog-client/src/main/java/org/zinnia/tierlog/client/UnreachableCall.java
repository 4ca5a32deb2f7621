package org.zinnia.tierlog.client;

import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.cluster.Address;

/** Fails like a call to a replica that is down, for an address for which gRPC would throw. */
final class UnreachableCall<Q, R> extends ClientCall<Q, R> {
  private final Address address;
  private final Executor executor;

  UnreachableCall(Address address, Executor executor) {
    this.address = address;
    this.executor = executor;
  }

  @Override
  public void start(Listener<R> listener, Metadata headers) {
    Status status =
        Status.UNAVAILABLE.withDescription(
            "the client address " + address + " has no valid host name");
    executor.execute(() -> listener.onClose(status, new Metadata()));
  }

  @Override
  public void request(int messageCount) {}

  @Override
  public void cancel(@Nullable String message, @Nullable Throwable cause) {}

  @Override
  public void halfClose() {}

  @Override
  public void sendMessage(Q message) {}
}
