package org.zinnia.tierlog.client;

import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Fails like a call to a replica that is down, for a replica without a usable address. */
final class UnreachableCall<Q, R> extends ClientCall<Q, R> {
  private final String description;
  private final Executor executor;

  UnreachableCall(String description, Executor executor) {
    this.description = description;
    this.executor = executor;
  }

  @Override
  public void start(Listener<R> listener, Metadata headers) {
    Status status = Status.UNAVAILABLE.withDescription(description);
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
