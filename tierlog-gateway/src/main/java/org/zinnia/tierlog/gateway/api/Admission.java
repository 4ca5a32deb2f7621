package org.zinnia.tierlog.gateway.api;

import java.time.Duration;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.access.AccessControl;

/** Admits the requests of both listeners, once the gateway is ready and within a memory bound. */
public final class Admission {
  public static final int MAX_REQUEST_BYTES = 4 << 20;

  /** A proxy may add a token, and the certificate chain of its own client. */
  public static final int MAX_HEADER_BYTES = 32 << 10;

  /** How long a request waits for its caller to send or take more bytes. */
  public static final Duration TRANSFER_TIMEOUT = Duration.ofMinutes(2);

  private static final int MAX_TOTAL_REQUEST_BYTES = 64 << 20;

  /** Charged for each request besides its body: its thread, its connection and its buffers. */
  public static final int REQUEST_OVERHEAD_BYTES = 4 << 10;

  private final Quota requestBytes =
      new Quota(MAX_TOTAL_REQUEST_BYTES, "bytes of requests in progress");

  /** Reads have their own bound, so that no caller that may only read can keep payments out. */
  private final Quota readBytes =
      new Quota(MAX_TOTAL_REQUEST_BYTES, "bytes of requests in progress that read");

  private final SubmissionLimiter submissions = new SubmissionLimiter();
  private volatile @Nullable GatewayService service;
  private volatile Supplier<Optional<String>> closedReason = Optional::empty;
  private final GatewayMetrics metrics = new GatewayMetrics(() -> Optional.ofNullable(service));

  /** An admitted request. */
  public interface Request {
    /** The request calls {@code chargeBytes} for each part of its body that it buffers. */
    void run(GatewayService service, IntConsumer chargeBytes);
  }

  public SubmissionLimiter getSubmissions() {
    return submissions;
  }

  public GatewayMetrics getMetrics() {
    return metrics;
  }

  /** Makes the refusals before {@link #open} name the result of {@code failure}, if it has one. */
  public void setStartFailure(Supplier<Optional<String>> failure) {
    closedReason = failure;
  }

  public void open(GatewayService readyService) {
    service = readyService;
  }

  /** Refuses new requests until the next {@link #open}, for {@code reason}. */
  public void suspend(String reason) {
    closedReason = () -> Optional.of(reason);
    service = null;
  }

  /** Refuses new requests. Those in progress continue. */
  public void close() {
    suspend("the gateway is stopping");
  }

  /**
   * Returns an empty share of the bound of {@code operation}, for a request that has not arrived
   * completely, or for a large answer.
   */
  public Quota.Lease createLease(String operation) {
    return (AccessControl.isReadOperation(operation) ? readBytes : requestBytes).acquireLease(0);
  }

  /** Runs {@code request}, or throws {@link ApiException}. */
  public void runRequest(String operation, Request request) {
    GatewayService current = service;
    if (current == null) {
      throw new ApiException(
          ApiException.Kind.UNAVAILABLE,
          closedReason
              .get()
              .orElse("the gateway is connecting to the log and recovering its idempotency keys"));
    }
    try (Quota.Lease lease = createLease(operation)) {
      lease.acquireMore(REQUEST_OVERHEAD_BYTES);
      request.run(current, lease::acquireMore);
    } catch (ApiException e) {
      metrics.recordFailure(e);
      throw e;
    }
  }
}
