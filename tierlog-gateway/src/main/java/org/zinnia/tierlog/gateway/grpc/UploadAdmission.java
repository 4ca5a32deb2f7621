package org.zinnia.tierlog.gateway.grpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import io.grpc.Context;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.grpc.protobuf.ProtoMethodDescriptorSupplier;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.api.Admission;
import org.zinnia.tierlog.gateway.api.ApiException;
import org.zinnia.tierlog.gateway.api.Quota;
import org.zinnia.tierlog.gateway.api.SubmissionLimiter;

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
    return new Upload(admission.createLease(methodName.substring(methodName.lastIndexOf('/') + 1)));
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    Upload upload = UPLOAD.get();
    ServerCall.Listener<Q> listener = next.startCall(call, headers);
    upload.attachCall(call);
    Descriptor type =
        ((ProtoMethodDescriptorSupplier)
                Objects.requireNonNull(call.getMethodDescriptor().getSchemaDescriptor()))
            .getMethodDescriptor()
            .getInputType();
    String method = String.valueOf(call.getMethodDescriptor().getBareMethodName());
    return new SimpleForwardingServerCallListener<>(listener) {
      // It is parsed only when the caller has ended the request.
      private byte @Nullable [] request;

      @Override
      public void onMessage(Q message) {
        if (request != null) {
          upload.refuseCall(
              Status.INVALID_ARGUMENT.withDescription("the call has several requests, expected 1"));
          return;
        }
        try {
          request = ((InputStream) message).readAllBytes();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }

      @Override
      public void onHalfClose() {
        byte[] bytes = request;
        request = null;
        if (bytes == null) {
          upload.refuseCall(Status.INVALID_ARGUMENT.withDescription("the call has no request"));
          return;
        }
        int elementCount;
        try {
          elementCount = countElements(CodedInputStream.newInstance(bytes), type);
        } catch (IOException e) {
          upload.refuseCall(
              Status.INVALID_ARGUMENT.withDescription(
                  "the request is malformed: " + e.getMessage()));
          return;
        }
        if (elementCount > MAX_FIELD_COUNT) {
          upload.refuseCall(
              Status.INVALID_ARGUMENT.withDescription(
                  "the request has more than " + MAX_FIELD_COUNT + " elements"));
        } else if (method.startsWith("Submit")) {
          runSubmission(bytes, elementCount);
        } else {
          runMethod(bytes);
        }
      }

      private void runSubmission(byte[] bytes, int elementCount) {
        long startNs = System.nanoTime();
        try (SubmissionLimiter.Permit _ = admission.getSubmissions().acquirePermit(elementCount)) {
          runMethod(bytes);
        } catch (ApiException e) {
          upload.refuseCall(Status.RESOURCE_EXHAUSTED.withDescription(e.getMessage()));
          admission
              .getMetrics()
              .recordRequest(method, Status.Code.RESOURCE_EXHAUSTED.name(), startNs);
        }
      }

      @SuppressWarnings("unchecked") // The service takes streams.
      private void runMethod(byte[] bytes) {
        if (upload.finishUpload()) {
          listener.onMessage((Q) new ByteArrayInputStream(bytes));
          listener.onHalfClose();
        }
      }
    };
  }

  /**
   * Counts the elements of lists and the unknown fields, also in nested messages. No type is
   * recursive.
   */
  private static int countElements(CodedInputStream input, Descriptor type) throws IOException {
    int count = 0;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      boolean isKnown =
          field != null && field.getLiteType().getWireType() == WireFormat.getTagWireType(tag);
      if (!isKnown || field.isRepeated()) {
        count++;
      }
      if (isKnown && field.getType() == FieldDescriptor.Type.MESSAGE) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        count += countElements(input, field.getMessageType());
        input.popLimit(outerLimit);
      } else if (!input.skipField(tag)) {
        break;
      }
    }
    return count;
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
