package org.zinnia.tierlog.server.api;

import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * An admitted call, which any thread can end while its handler runs. gRPC's calls and listeners are
 * not thread-safe, so one monitor guards both. Thread-safe.
 */
final class OpenCall<Q, R> extends SimpleForwardingServerCall<Q, R> {
  private final BooleanSupplier isAuthorized;
  private final Consumer<OpenCall<?, ?>> endListener;
  private final long openedNs = System.nanoTime();
  private ServerCall.Listener<Q> handler = new ServerCall.Listener<>() {};
  private volatile boolean isAwaitingRequest;
  private boolean isClosed;
  private boolean isEnded;

  /**
   * Wraps {@code call}.
   *
   * @param isAuthorized returns false once the key that has opened the call is revoked
   * @param endListener is called once, when the call has ended
   */
  OpenCall(
      ServerCall<Q, R> call, BooleanSupplier isAuthorized, Consumer<OpenCall<?, ?>> endListener) {
    super(call);
    this.isAuthorized = isAuthorized;
    this.endListener = endListener;
    this.isAwaitingRequest = call.getMethodDescriptor().getType().clientSendsOneMessage();
  }

  /** Starts the handler, unless the call has ended, and returns the listener for the transport. */
  synchronized ServerCall.Listener<Q> startHandler(Supplier<ServerCall.Listener<Q>> starter) {
    if (!isEnded) {
      handler = starter.get();
    }
    return new ServerCall.Listener<>() {
      @Override
      public void onMessage(Q request) {
        passEvent(listener -> listener.onMessage(request));
      }

      @Override
      public void onHalfClose() {
        isAwaitingRequest = false;
        passEvent(ServerCall.Listener::onHalfClose);
      }

      @Override
      public void onReady() {
        passEvent(ServerCall.Listener::onReady);
      }

      // gRPC ends each call with exactly one of these two events, once its responses have left.
      @Override
      public void onComplete() {
        passLastEvent(ServerCall.Listener::onComplete);
      }

      @Override
      public void onCancel() {
        passLastEvent(ServerCall.Listener::onCancel);
      }
    };
  }

  long getOpenedNs() {
    return openedNs;
  }

  /** Returns whether the method takes one request, which has not arrived completely. */
  boolean isAwaitingRequest() {
    return isAwaitingRequest;
  }

  /** Returns whether the handler has finished, and its answer has not left. */
  synchronized boolean hasUnsentAnswer() {
    return isClosed && !isEnded;
  }

  void endIfRevoked() {
    if (!isAuthorized.getAsBoolean()) {
      endCall(Status.UNAUTHENTICATED.withDescription("the call's client key has been revoked"));
    }
  }

  /**
   * Cancels the handler at once. It does not wait for {@code status} to leave, which a caller that
   * reads nothing could prevent.
   */
  synchronized void endCall(Status status) {
    try {
      close(status, new Metadata());
    } catch (IllegalStateException _) {
      // gRPC has closed the call by itself, as for a request that it cannot parse.
    }
    passLastEvent(ServerCall.Listener::onCancel);
  }

  @Override
  public synchronized void sendHeaders(Metadata headers) {
    if (!isClosed) {
      super.sendHeaders(headers);
    }
  }

  @Override
  public void sendMessage(R response) {
    endIfRevoked();
    synchronized (this) {
      if (!isClosed) {
        super.sendMessage(response);
      }
    }
  }

  @Override
  public synchronized void close(Status status, Metadata trailers) {
    if (!isClosed) {
      isClosed = true;
      super.close(status, trailers);
    }
  }

  private synchronized void passEvent(Consumer<ServerCall.Listener<Q>> event) {
    if (!isEnded) {
      event.accept(handler);
    }
  }

  private synchronized void passLastEvent(Consumer<ServerCall.Listener<Q>> event) {
    if (!isEnded) {
      isEnded = true;
      isClosed = true;
      endListener.accept(this);
      event.accept(handler);
    }
  }
}
