package org.zinnia.tierlog.gateway.writer;

import static org.zinnia.tierlog.gateway.writer.PeerMessages.decodeList;
import static org.zinnia.tierlog.gateway.writer.PeerMessages.encodeList;

import com.google.common.base.Strings;
import com.google.common.util.concurrent.FutureCallback;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.protobuf.BytesValue;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.payment.CheckpointSource;
import org.zinnia.tierlog.gateway.payment.FoundPayments;
import org.zinnia.tierlog.gateway.payment.KeyedRecord;
import org.zinnia.tierlog.gateway.payment.SubmitResult;
import org.zinnia.tierlog.gateway.peer.v1.Submission;
import org.zinnia.tierlog.gateway.peer.v1.WriterGrpc;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.crypto.PinnedTrustManager;

/** A standby's connection to the writer, whose certificate the log has pinned. */
final class RemoteWriter implements PaymentStore, CheckpointSource, AutoCloseable {
  /** A writer that is silent for this long is replaced. A closed port is noticed at once. */
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration PAGE_TIMEOUT = Duration.ofMinutes(1);

  private final ManagedChannel channel;
  private final WriterGrpc.WriterFutureStub stub;

  RemoteWriter(Announcement writer, MemberIdentity identity) throws SSLException {
    channel =
        NettyChannelBuilder.forTarget(writer.address().toGrpcTarget())
            .sslContext(
                GrpcSslContexts.forClient()
                    .protocols("TLSv1.3")
                    .trustManager(
                        new PinnedTrustManager(
                            presented -> Hash.compute(presented).equals(writer.certificateHash())))
                    .build())
            .proxyDetector(_ -> null)
            .build();
    Metadata headers = new Metadata();
    headers.put(PeerMessages.TOKEN_KEY, identity.signToken(writer.certificateHash()).toArray());
    stub =
        WriterGrpc.newFutureStub(channel)
            .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
  }

  CompletableFuture<BytesValue> sendPing() {
    return adaptFuture(
        stub.withDeadlineAfter(PING_TIMEOUT).ping(BytesValue.getDefaultInstance()),
        response -> response);
  }

  /** Completes with whether the writer is ready. Any other failure of the ping fails it. */
  CompletableFuture<Boolean> fetchReadiness() {
    return sendPing()
        .thenApply(_ -> true)
        .exceptionallyCompose(
            failure ->
                Status.fromThrowable(failure).getCode() == Status.Code.FAILED_PRECONDITION
                    ? CompletableFuture.completedFuture(false)
                    : CompletableFuture.failedFuture(failure));
  }

  @Override
  public CompletableFuture<List<SubmitResult>> submitPayments(
      List<? extends KeyedRecord> payments, @Nullable String caller) {
    return adaptFuture(
        stub.submitPayments(
            Submission.newBuilder()
                .setPayments(encodeList(payments, PeerMessages::encodePayment).getValue())
                .setCaller(Strings.nullToEmpty(caller))
                .build()),
        response -> decodeList(response, PeerMessages::decodeResult));
  }

  @Override
  public CompletableFuture<FoundPayments> findPayments(List<String> keys) {
    return adaptFuture(
        stub.findPayments(encodeList(keys, Encoder::writeString)),
        response -> decodeList(response, PeerMessages::decodeFound).getFirst());
  }

  @Override
  public CompletableFuture<Void> proveOwnership() {
    return adaptFuture(stub.proveOwnership(BytesValue.getDefaultInstance()), _ -> null);
  }

  @Override
  public CompletableFuture<Void> checkOwnership() {
    return adaptFuture(stub.checkOwnership(BytesValue.getDefaultInstance()), _ -> null);
  }

  @Override
  public CheckpointSource.Page readPage(long offset) {
    return adaptFuture(
            stub.withDeadlineAfter(PAGE_TIMEOUT)
                .readCheckpoint(encodeList(List.of(offset), Encoder::writeLong)),
            response ->
                decodeList(
                        response,
                        in ->
                            new CheckpointSource.Page(
                                in.readLong(), in.readBytes(CheckpointSource.Page.MAX_BYTES)))
                    .getFirst())
        .join();
  }

  /** Fails the calls in progress. */
  @Override
  public void close() {
    channel.shutdownNow();
  }

  /** Cancelling the result cancels {@code call}. */
  private static <T extends @Nullable Object> CompletableFuture<T> adaptFuture(
      ListenableFuture<BytesValue> call, Function<BytesValue, T> decoder) {
    CompletableFuture<BytesValue> response = new CompletableFuture<>();
    Futures.addCallback(
        call,
        new FutureCallback<>() {
          @Override
          public void onSuccess(@Nullable BytesValue message) {
            response.complete(message);
          }

          @Override
          public void onFailure(Throwable failure) {
            response.completeExceptionally(
                isRefusal(Status.fromThrowable(failure))
                    ? new WriterOverloadedException()
                    : failure);
          }
        },
        Runnable::run);
    CompletableFuture<T> result = response.thenApply(decoder);
    var _ = result.whenComplete((_, _) -> call.cancel(true));
    return result;
  }

  /** gRPC uses the same code for failures of a transport, which can follow a submission. */
  private static boolean isRefusal(Status status) {
    return status.getCode() == Status.Code.RESOURCE_EXHAUSTED
        && WriterOverloadedException.MESSAGE.equals(status.getDescription());
  }
}
