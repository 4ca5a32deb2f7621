package org.zinnia.tierlog.gateway.grpc;

import com.google.protobuf.CodedInputStream;
import io.grpc.Context;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import org.zinnia.tierlog.gateway.api.Admission;
import org.zinnia.tierlog.gateway.api.ApiException;
import org.zinnia.tierlog.gateway.api.Quota;

/**
 * Charges a request's bytes as they arrive. gRPC would buffer all of them before a method sees any.
 * The service must {@link io.grpc.ServerInterceptors#useInputStreamMessages use streams}.
 */
final class UploadAdmission extends ServerStreamTracer.Factory implements ServerInterceptor {
  private static final Context.Key<Upload> UPLOAD = Context.key("upload");

  /** Twice that of the largest valid request. Short fields take far more memory than bytes. */
  private static final int MAX_FIELD_COUNT = 200_000;

  private final Admission admission;

  UploadAdmission(Admission admission) {
    this.admission = admission;
  }

  @Override
  public ServerStreamTracer newServerStreamTracer(String methodName, Metadata headers) {
    return new Upload(admission.createLease());
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    Upload upload = UPLOAD.get();
    ServerCall.Listener<Q> listener = next.startCall(call, headers);
    upload.attachCall(call);
    return new SimpleForwardingServerCallListener<>(listener) {
      @Override
      public void onMessage(Q message) {
        if (hasTooManyFields((InputStream) message)) {
          upload.refuseCall(
              Status.INVALID_ARGUMENT.withDescription(
                  "the request has more than " + MAX_FIELD_COUNT + " elements"));
        } else {
          super.onMessage(message);
        }
      }

      @Override
      public void onHalfClose() {
        if (upload.finishUpload()) {
          super.onHalfClose();
        }
      }
    };
  }

  private static boolean hasTooManyFields(InputStream message) {
    try {
      message.mark(Admission.MAX_REQUEST_BYTES + 1);
      CodedInputStream fields = CodedInputStream.newInstance(message);
      int fieldCount = 0;
      while (fieldCount <= MAX_FIELD_COUNT
          && !fields.isAtEnd()
          && fields.skipField(fields.readTag())) {
        fieldCount++;
      }
      message.reset();
      return fieldCount > MAX_FIELD_COUNT;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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

    synchronized void refuseCall(Status status) {
      if (finishUpload()) {
        refusal.complete(status);
      }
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
        refuseCall(Status.RESOURCE_EXHAUSTED.withDescription(e.getMessage()));
      }
    }
  }
}
