package org.zinnia.tierlog.gateway.writer;

import static org.zinnia.tierlog.gateway.writer.PeerMessages.decodeList;
import static org.zinnia.tierlog.gateway.writer.PeerMessages.encodeList;

import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import com.google.protobuf.BytesValue;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.payment.CheckpointSource;
import org.zinnia.tierlog.gateway.payment.KeyedRecord;
import org.zinnia.tierlog.gateway.payment.Payment;
import org.zinnia.tierlog.gateway.peer.v1.Submission;
import org.zinnia.tierlog.gateway.peer.v1.WriterGrpc;
import org.zinnia.tierlog.protocol.codec.Decoder;

/** Passes the standbys' calls to this process's writer. Thread-safe. */
final class PeerService extends WriterGrpc.WriterImplBase {
  private final Supplier<Optional<String>> unreadyReason;
  private final CheckpointSource checkpoints;

  /** Null on a standby, and incomplete while the process is becoming the writer. */
  private volatile @Nullable CompletableFuture<PaymentStore> writer;

  PeerService(Supplier<Optional<String>> unreadyReason, CheckpointSource checkpoints) {
    this.checkpoints = checkpoints;
    this.unreadyReason = unreadyReason;
  }

  void setWriter(@Nullable CompletableFuture<PaymentStore> writer) {
    this.writer = writer;
  }

  @Override
  public void ping(BytesValue request, StreamObserver<BytesValue> responses) {
    boolean isWriter = writer != null;
    Optional<String> reason = unreadyReason.get();
    if (isWriter && reason.isPresent()) {
      responses.onError(Status.FAILED_PRECONDITION.withDescription(reason.get()).asException());
      return;
    }
    sendResponse(
        responses,
        isWriter
            ? CompletableFuture.completedFuture(BytesValue.getDefaultInstance())
            : createRefusal());
  }

  @Override
  public void submitPayments(Submission request, StreamObserver<BytesValue> responses) {
    List<KeyedRecord> payments =
        decodeList(BytesValue.of(request.getPayments()), PeerMessages::decodePayment);
    // No rejection record could forbid such a message.
    if (payments.stream()
        .anyMatch(
            keyed ->
                keyed instanceof Payment payment
                    && payment.isEncrypted()
                    && payment.rejectionId() == null)) {
      responses.onError(
          Status.INVALID_ARGUMENT
              .withDescription("an ISO 20022 message has no rejection id")
              .asException());
      return;
    }
    sendResponse(
        responses,
        callWriter(
                store -> store.submitPayments(payments, Strings.emptyToNull(request.getCaller())))
            .thenApply(results -> encodeList(results, PeerMessages::encodeResult)));
  }

  @Override
  public void findPayments(BytesValue request, StreamObserver<BytesValue> responses) {
    List<String> keys = decodeList(request, PeerMessages::decodeKey);
    sendResponse(
        responses,
        callWriter(store -> store.findPayments(keys))
            .thenApply(found -> encodeList(List.of(found), PeerMessages::encodeFound)));
  }

  @Override
  public void proveOwnership(BytesValue request, StreamObserver<BytesValue> responses) {
    sendResponse(
        responses,
        callWriter(PaymentStore::proveOwnership).thenApply(_ -> BytesValue.getDefaultInstance()));
  }

  @Override
  public void checkOwnership(BytesValue request, StreamObserver<BytesValue> responses) {
    sendResponse(
        responses,
        callWriter(PaymentStore::checkOwnership).thenApply(_ -> BytesValue.getDefaultInstance()));
  }

  @Override
  public void readCheckpoint(BytesValue request, StreamObserver<BytesValue> responses) {
    long offset = decodeList(request, Decoder::readLong).getFirst();
    sendResponse(
        responses,
        CompletableFuture.supplyAsync(
            () ->
                encodeList(
                    List.of(readPage(offset)),
                    (out, page) -> out.writeLong(page.index()).writeBytes(page.bytes())),
            task -> Thread.ofPlatform().name("gateway-checkpoint-read").daemon().start(task)));
  }

  private CheckpointSource.Page readPage(long offset) {
    try {
      return checkpoints.readPage(offset);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Cancels the operation when the standby cancels the current call. */
  private <T> CompletableFuture<T> callWriter(
      Function<PaymentStore, CompletableFuture<T>> operation) {
    Context context = Context.current();
    CompletableFuture<PaymentStore> store =
        Objects.requireNonNullElseGet(writer, PeerService::createRefusal);
    return store.thenCompose(
        current -> {
          CompletableFuture<T> call = operation.apply(current);
          context.addListener(_ -> call.cancel(false), Runnable::run);
          return call;
        });
  }

  private static <T> CompletableFuture<T> createRefusal() {
    return CompletableFuture.failedFuture(
        new IllegalStateException("the gateway is not the writer"));
  }

  private static void sendResponse(
      StreamObserver<BytesValue> responses, CompletableFuture<BytesValue> result) {
    var _ =
        result.whenComplete(
            (response, failure) -> {
              if (failure == null) {
                responses.onNext(response);
                responses.onCompleted();
              } else {
                Throwable cause = Throwables.getRootCause(failure);
                Status status =
                    cause instanceof WriterOverloadedException
                        ? Status.RESOURCE_EXHAUSTED
                        : Status.UNAVAILABLE;
                responses.onError(status.withDescription(cause.getMessage()).asException());
              }
            });
  }
}
