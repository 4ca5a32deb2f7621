package org.zinnia.tierlog.gateway.api;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Admits the requests of both listeners, once the gateway is ready and within one memory bound. */
public final class Admission {
  public static final int MAX_REQUEST_BYTES = 4 << 20;

  private static final int MAX_TOTAL_REQUEST_BYTES = 64 << 20;

  /** Charged for each request besides its body: its thread, its connection and its buffers. */
  private static final int REQUEST_OVERHEAD_BYTES = 4 << 10;

  private final Quota requestBytes =
      new Quota(MAX_TOTAL_REQUEST_BYTES, "bytes of requests in progress");
  private volatile @Nullable GatewayService service;
  private volatile String closedReason = "the gateway is recovering its idempotency keys";

  public void open(GatewayService readyService) {
    service = readyService;
  }

  /** Refuses new requests. Those in progress continue. */
  public void close() {
    closedReason = "the gateway is stopping";
    service = null;
  }

  /** Runs a request whose body has up to {@code bodyBytes}, or throws {@link ApiException}. */
  public void runRequest(int bodyBytes, Consumer<GatewayService> request) {
    GatewayService current = service;
    if (current == null) {
      throw new ApiException(ApiException.Kind.UNAVAILABLE, closedReason);
    }
    requestBytes.runWithin(bodyBytes + REQUEST_OVERHEAD_BYTES, () -> request.accept(current));
  }
}
