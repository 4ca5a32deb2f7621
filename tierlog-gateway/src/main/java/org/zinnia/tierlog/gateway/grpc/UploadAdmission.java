package org.zinnia.tierlog.gateway.grpc;

import io.grpc.Context;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import java.util.concurrent.CompletableFuture;
import org.zinnia.tierlog.gateway.api.Admission;
import org.zinnia.tierlog.gateway.api.ApiException;
import org.zinnia.tierlog.gateway.api.Quota;

/**
 * Charges a request's bytes as they arrive. gRPC would buffer all of them before a method sees any.
 */
final class UploadAdmission extends ServerStreamTracer.Factory implements ServerInterceptor {
  private static final Context.Key<Upload> UPLOAD = Context.key("upload");

  private final Admission admission;

  UploadAdmission(Admission admission) {
    this.admission = admission;
  }

  @Override
  public ServerStreamTracer newServerStreamTracer(String methodName, Metadata headers) {
    return new Upload(admission.createUploadLease());
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    Upload upload = UPLOAD.get();
    ServerCall.Listener<Q> listener = next.startCall(call, headers);
    upload.attachCall(call);
    return new SimpleForwardingServerCallListener<>(listener) {
      @Override
      public void onHalfClose() {
        if (upload.finishUpload()) {
          super.onHalfClose();
        }
      }
    };
  }

  /**
   * Ends in one way: the call is refused, it is closed, or its method runs and charges it again.
   */
  private static final class Upload extends ServerStreamTracer {
    private final Quota.Lease lease;
    private final CompletableFuture<Status> refusal = new CompletableFuture<>();
    private long wireBytes;
    private long uncompressedBytes;
    private long chargedBytes;
    private boolean isFinished;

    Upload(Quota.Lease lease) {
      this.lease = lease;
    }

    @Override
    public Context filterContext(Context context) {
      return context.withValue(UPLOAD, this);
    }

    @Override
    public synchronized void inboundWireSize(long byteCount) {
      wireBytes += byteCount;
      chargeBytes();
    }

    @Override
    public synchronized void inboundUncompressedSize(long byteCount) {
      uncompressedBytes += byteCount;
      chargeBytes();
    }

    @Override
    public void streamClosed(Status status) {
      finishUpload();
    }

    /** No method uses {@code call} before the upload has finished, so any thread may close it. */
    synchronized void attachCall(ServerCall<?, ?> call) {
      var _ = refusal.thenAccept(status -> call.close(status, new Metadata()));
      chargeBytes();
    }

    /** Returns false if the upload had already finished. */
    synchronized boolean finishUpload() {
      if (isFinished) {
        return false;
      }
      isFinished = true;
      lease.close();
      return true;
    }

    private void chargeBytes() {
      long totalBytes = Admission.REQUEST_OVERHEAD_BYTES + Math.max(wireBytes, uncompressedBytes);
      try {
        if (!isFinished) {
          lease.acquireMore(Math.toIntExact(totalBytes - chargedBytes));
          chargedBytes = totalBytes;
        }
      } catch (ApiException e) {
        finishUpload();
        refusal.complete(Status.RESOURCE_EXHAUSTED.withDescription(e.getMessage()));
      }
    }
  }
}
