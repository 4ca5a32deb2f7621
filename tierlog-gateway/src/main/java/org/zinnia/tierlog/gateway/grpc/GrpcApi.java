package org.zinnia.tierlog.gateway.grpc;

import com.google.protobuf.Message;
import io.grpc.Context;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.zinnia.tierlog.client.ProvenQuery;
import org.zinnia.tierlog.gateway.access.Caller;
import org.zinnia.tierlog.gateway.api.Admission;
import org.zinnia.tierlog.gateway.api.ApiException;
import org.zinnia.tierlog.gateway.api.ApplicationReads;
import org.zinnia.tierlog.gateway.api.GatewayService;
import org.zinnia.tierlog.gateway.api.LogFeeds;
import org.zinnia.tierlog.gateway.api.Quota;
import org.zinnia.tierlog.gateway.v1.FollowIncomingPaymentsRequest;
import org.zinnia.tierlog.gateway.v1.FollowIncomingPaymentsResponse;
import org.zinnia.tierlog.gateway.v1.FollowLogRequest;
import org.zinnia.tierlog.gateway.v1.FollowLogResponse;
import org.zinnia.tierlog.gateway.v1.FollowStatementLinesResponse;
import org.zinnia.tierlog.gateway.v1.GatewayGrpc;
import org.zinnia.tierlog.gateway.v1.GetApplicationRequest;
import org.zinnia.tierlog.gateway.v1.GetApplicationResponse;
import org.zinnia.tierlog.gateway.v1.GetBalanceRequest;
import org.zinnia.tierlog.gateway.v1.GetBalanceResponse;
import org.zinnia.tierlog.gateway.v1.GetPaymentRequest;
import org.zinnia.tierlog.gateway.v1.GetPaymentResponse;
import org.zinnia.tierlog.gateway.v1.GetPaymentsRequest;
import org.zinnia.tierlog.gateway.v1.GetPaymentsResponse;
import org.zinnia.tierlog.gateway.v1.GetReceiptRequest;
import org.zinnia.tierlog.gateway.v1.GetReceiptResponse;
import org.zinnia.tierlog.gateway.v1.GetReservationRequest;
import org.zinnia.tierlog.gateway.v1.GetReservationResponse;
import org.zinnia.tierlog.gateway.v1.GetStatementRequest;
import org.zinnia.tierlog.gateway.v1.GetStatementResponse;
import org.zinnia.tierlog.gateway.v1.ProveRowsResponse;
import org.zinnia.tierlog.gateway.v1.QueryRowsRequest;
import org.zinnia.tierlog.gateway.v1.QueryRowsResponse;
import org.zinnia.tierlog.gateway.v1.ReadEventsRequest;
import org.zinnia.tierlog.gateway.v1.ReadEventsResponse;
import org.zinnia.tierlog.gateway.v1.StreamEpochChainRequest;
import org.zinnia.tierlog.gateway.v1.StreamEpochChainResponse;
import org.zinnia.tierlog.gateway.v1.SubmitInstructionsRequest;
import org.zinnia.tierlog.gateway.v1.SubmitPaymentsRequest;
import org.zinnia.tierlog.gateway.v1.SubmitPaymentsResponse;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;

/** Maps each gRPC method to an operation of {@link GatewayService}. */
final class GrpcApi extends GatewayGrpc.GatewayImplBase {
  private final Admission admission;

  GrpcApi(Admission admission) {
    this.admission = admission;
  }

  @Override
  public void submitPayments(
      SubmitPaymentsRequest request, StreamObserver<SubmitPaymentsResponse> responses) {
    answerUnary(
        GatewayGrpc.getSubmitPaymentsMethod(),
        request,
        responses,
        service ->
            Messages.encodeResults(
                service.submitPayments(
                    CallerInterceptor.CALLER.get(),
                    Messages.decodePayments(request),
                    request.getWaitForOutcomes())));
  }

  @Override
  public void submitInstructions(
      SubmitInstructionsRequest request, StreamObserver<SubmitPaymentsResponse> responses) {
    answerUnary(
        GatewayGrpc.getSubmitInstructionsMethod(),
        request,
        responses,
        service ->
            Messages.encodeResults(
                service.submitInstructions(
                    CallerInterceptor.CALLER.get(),
                    ApplicationMessages.decodeInstructions(request),
                    request.getWaitForOutcomes())));
  }

  @Override
  public void getReservation(
      GetReservationRequest request, StreamObserver<GetReservationResponse> responses) {
    answerUnary(
        GatewayGrpc.getGetReservationMethod(),
        request,
        responses,
        service ->
            ApplicationMessages.encodeReservation(
                service.getApplication().getReservation(request.getReservationId())));
  }

  @Override
  public void getApplication(
      GetApplicationRequest request, StreamObserver<GetApplicationResponse> responses) {
    answerUnary(
        GatewayGrpc.getGetApplicationMethod(),
        request,
        responses,
        service ->
            ApplicationMessages.encodeDescription(service.getApplication().describeApplication()));
  }

  @Override
  public void queryRows(QueryRowsRequest request, StreamObserver<QueryRowsResponse> responses) {
    answerStreaming(
        GatewayGrpc.getQueryRowsMethod(),
        request,
        responses,
        (service, sink) ->
            runQuery(
                service,
                request,
                proven ->
                    ResponseSplitter.splitMessage(
                            ApplicationMessages.encodeRows(proven.answer()),
                            QueryRowsResponse.class)
                        .forEach(sink)));
  }

  @Override
  public void proveRows(QueryRowsRequest request, StreamObserver<ProveRowsResponse> responses) {
    runCall(
        GatewayGrpc.getProveRowsMethod(),
        request,
        responses,
        service ->
            runQuery(
                service,
                request,
                proven ->
                    responses.onNext(
                        ResponseSplitter.checkUnarySize(
                            encodeProof(proven.file().formatJson()), "StreamRowsProof"))));
  }

  @Override
  public void streamRowsProof(
      QueryRowsRequest request, StreamObserver<ProveRowsResponse> responses) {
    answerStreaming(
        GatewayGrpc.getStreamRowsProofMethod(),
        request,
        responses,
        (service, sink) ->
            runQuery(
                service,
                request,
                proven ->
                    ResponseSplitter.splitText(proven.file().formatJson())
                        .forEach(part -> sink.accept(encodeProof(part)))));
  }

  private static ProveRowsResponse encodeProof(String json) {
    return ProveRowsResponse.newBuilder().setProofJson(json).build();
  }

  private void runQuery(
      GatewayService service, QueryRowsRequest request, Consumer<ProvenQuery> sink) {
    try (Quota.Lease lease = admission.createLease("QueryRows")) {
      sink.accept(
          service
              .getApplication()
              .queryRows(
                  request.getTable(),
                  Bytes.wrap(request.getFirstKey().toByteArray()),
                  Bytes.wrap(request.getLastKey().toByteArray()),
                  lease::acquireMore));
    }
  }

  @Override
  public void readEvents(ReadEventsRequest request, StreamObserver<ReadEventsResponse> responses) {
    answerStreaming(
        GatewayGrpc.getReadEventsMethod(),
        request,
        responses,
        (service, sink) -> {
          try (Quota.Lease lease = admission.createLease("ReadEvents")) {
            ApplicationReads.Events page =
                service
                    .getApplication()
                    .readEvents(
                        request.getMember(),
                        request.getCursor(),
                        request.getFirstBatch(),
                        lease::acquireMore);
            ResponseSplitter.splitEvents(ApplicationMessages.encodeEvents(page)).forEach(sink);
          }
        });
  }

  @Override
  public void getPayment(GetPaymentRequest request, StreamObserver<GetPaymentResponse> responses) {
    answerUnary(
        GatewayGrpc.getGetPaymentMethod(),
        request,
        responses,
        service -> Messages.encodeState(service.getPayment(request.getIdempotencyKey())));
  }

  @Override
  public void getReceipt(GetReceiptRequest request, StreamObserver<GetReceiptResponse> responses) {
    answerThroughSink(
        GatewayGrpc.getGetReceiptMethod(),
        request,
        responses,
        (service, sink) ->
            service.getReceipt(
                request.getIdempotencyKey(),
                request.getProveOutcome(),
                request.getOmitChain(),
                receipt ->
                    sink.accept(
                        ResponseSplitter.checkUnarySize(
                            encodeReceipt(receipt.formatJson()), "StreamReceipt"))));
  }

  @Override
  public void streamReceipt(
      GetReceiptRequest request, StreamObserver<GetReceiptResponse> responses) {
    answerStreaming(
        GatewayGrpc.getStreamReceiptMethod(),
        request,
        responses,
        (service, sink) ->
            service.getReceipt(
                request.getIdempotencyKey(),
                request.getProveOutcome(),
                request.getOmitChain(),
                receipt ->
                    ResponseSplitter.splitText(receipt.formatJson())
                        .forEach(part -> sink.accept(encodeReceipt(part)))));
  }

  @Override
  public void streamEpochChain(
      StreamEpochChainRequest request, StreamObserver<StreamEpochChainResponse> responses) {
    answerStreaming(
        GatewayGrpc.getStreamEpochChainMethod(),
        request,
        responses,
        (service, sink) ->
            service.getEpochChain(
                request.getFirstEpoch(),
                lines ->
                    ResponseSplitter.splitText(lines)
                        .forEach(
                            part ->
                                sink.accept(
                                    StreamEpochChainResponse.newBuilder().setText(part).build()))));
  }

  private static GetReceiptResponse encodeReceipt(String json) {
    return GetReceiptResponse.newBuilder().setReceiptJson(json).build();
  }

  @Override
  public void getBalance(GetBalanceRequest request, StreamObserver<GetBalanceResponse> responses) {
    answerUnary(
        GatewayGrpc.getGetBalanceMethod(),
        request,
        responses,
        service ->
            Messages.encodeBalance(service.getBalance(AccountId.parse(request.getAccount()))));
  }

  @Override
  public void followLog(FollowLogRequest request, StreamObserver<FollowLogResponse> responses) {
    answerStreaming(
        GatewayGrpc.getFollowLogMethod(),
        request,
        responses,
        (service, sink) ->
            service
                .getFeeds()
                .followLog(
                    LogFeeds.parseStart(request.getCursor(), request.getFirstIndex()),
                    request.hasEndIndex() ? request.getEndIndex() : LogFeeds.NO_END_INDEX,
                    request.getAllowUnreadableKeys(),
                    page ->
                        ResponseSplitter.splitEntries(Messages.encodeEntries(page)).forEach(sink)));
  }

  @Override
  public void followIncomingPayments(
      FollowIncomingPaymentsRequest request,
      StreamObserver<FollowIncomingPaymentsResponse> responses) {
    answerPaymentFeed(
        GatewayGrpc.getFollowIncomingPaymentsMethod(),
        LogFeeds.PaymentFilter.INCOMING,
        request,
        responses);
  }

  @Override
  public void followPayments(
      FollowIncomingPaymentsRequest request,
      StreamObserver<FollowIncomingPaymentsResponse> responses) {
    answerPaymentFeed(
        GatewayGrpc.getFollowPaymentsMethod(), LogFeeds.PaymentFilter.ALL, request, responses);
  }

  @Override
  public void getPayments(
      GetPaymentsRequest request, StreamObserver<GetPaymentsResponse> responses) {
    answerThroughSink(
        GatewayGrpc.getGetPaymentsMethod(),
        request,
        responses,
        (service, sink) ->
            service.getPayments(
                request.getIdempotencyKeysList(),
                states ->
                    sink.accept(
                        ResponseSplitter.checkUnarySize(
                            Messages.encodeStates(states), "StreamPayments"))));
  }

  @Override
  public void getStatement(
      GetStatementRequest request, StreamObserver<GetStatementResponse> responses) {
    answerThroughSink(
        GatewayGrpc.getGetStatementMethod(),
        request,
        responses,
        (service, sink) ->
            readStatement(
                service,
                request,
                statement ->
                    sink.accept(ResponseSplitter.checkUnarySize(statement, "StreamStatement"))));
  }

  @Override
  public void streamPayments(
      GetPaymentsRequest request, StreamObserver<GetPaymentsResponse> responses) {
    answerStreaming(
        GatewayGrpc.getStreamPaymentsMethod(),
        request,
        responses,
        (service, sink) ->
            service.getPayments(
                request.getIdempotencyKeysList(),
                states ->
                    ResponseSplitter.splitMessage(
                            Messages.encodeStates(states), GetPaymentsResponse.class)
                        .forEach(sink)));
  }

  @Override
  public void streamStatement(
      GetStatementRequest request, StreamObserver<GetStatementResponse> responses) {
    answerStreaming(
        GatewayGrpc.getStreamStatementMethod(),
        request,
        responses,
        (service, sink) ->
            readStatement(
                service,
                request,
                statement ->
                    ResponseSplitter.splitMessage(statement, GetStatementResponse.class)
                        .forEach(sink)));
  }

  @Override
  public void followStatementLines(
      FollowIncomingPaymentsRequest request,
      StreamObserver<FollowStatementLinesResponse> responses) {
    answerStreaming(
        GatewayGrpc.getFollowStatementLinesMethod(),
        request,
        responses,
        (service, sink) ->
            service
                .getFeeds()
                .followStatementLines(
                    request.getMember(),
                    LogFeeds.parseStart(request.getCursor(), request.getFirstIndex()),
                    request.hasEndIndex() ? request.getEndIndex() : LogFeeds.NO_END_INDEX,
                    request.getAllowUnreadableKeys(),
                    page -> ResponseSplitter.splitLines(page).forEach(sink)));
  }

  private static void readStatement(
      GatewayService service, GetStatementRequest request, Consumer<GetStatementResponse> sink) {
    service.getStatement(
        request.getMember(),
        request.hasSince() ? request.getSince() : null,
        request.hasAsOf() ? request.getAsOf() : null,
        () -> Context.current().isCancelled() || Thread.currentThread().isInterrupted(),
        statement -> sink.accept(Messages.encodeStatement(statement)));
  }

  private void answerPaymentFeed(
      MethodDescriptor<?, ?> method,
      LogFeeds.PaymentFilter filter,
      FollowIncomingPaymentsRequest request,
      StreamObserver<FollowIncomingPaymentsResponse> responses) {
    answerStreaming(
        method,
        request,
        responses,
        (service, sink) ->
            service
                .getFeeds()
                .followPayments(
                    request.getMember(),
                    filter,
                    LogFeeds.parseStart(request.getCursor(), request.getFirstIndex()),
                    request.hasEndIndex() ? request.getEndIndex() : LogFeeds.NO_END_INDEX,
                    page ->
                        ResponseSplitter.splitPayments(Messages.encodeIncomingPayments(page))
                            .forEach(sink)));
  }

  private <R> void answerUnary(
      MethodDescriptor<?, ?> method,
      Message request,
      StreamObserver<R> responses,
      Function<GatewayService, R> operation) {
    answerThroughSink(
        method, request, responses, (service, sink) -> sink.accept(operation.apply(service)));
  }

  /** Answers a unary call. Its encoded response then counts toward the connections' buffers. */
  private <R> void answerThroughSink(
      MethodDescriptor<?, ?> method,
      Message request,
      StreamObserver<R> responses,
      BiConsumer<GatewayService, Consumer<R>> operation) {
    Caller caller = CallerInterceptor.CALLER.get();
    runCall(
        method,
        request,
        responses,
        service -> {
          // The request may follow its headers by any time.
          caller.checkRole();
          operation.accept(service, responses::onNext);
        });
  }

  /** Uses a thread of its own, because gRPC runs no handler of a call until its method returns. */
  private <R> void answerStreaming(
      MethodDescriptor<?, ?> method,
      Message request,
      StreamObserver<R> responses,
      BiConsumer<GatewayService, Consumer<R>> feed) {
    ServerCallStreamObserver<R> call = (ServerCallStreamObserver<R>) responses;
    Caller caller = CallerInterceptor.CALLER.get();
    Consumer<R> sink =
        response -> {
          waitUntilReady(call);
          caller.checkRole();
          call.onNext(response);
        };
    Thread thread =
        Thread.ofVirtual()
            .unstarted(() -> runCall(method, request, call, service -> feed.accept(service, sink)));
    call.setOnReadyHandler(() -> LockSupport.unpark(thread));
    call.setOnCancelHandler(thread::interrupt);
    thread.start();
  }

  /** A caller that answers pings but takes no messages would keep its feed for good. */
  private static void waitUntilReady(ServerCallStreamObserver<?> call) {
    long deadlineNs = System.nanoTime() + Admission.TRANSFER_TIMEOUT.toNanos();
    while (!call.isReady() && !Thread.currentThread().isInterrupted()) {
      long remainingNs = deadlineNs - System.nanoTime();
      if (remainingNs <= 0) {
        throw new ApiException(
            ApiException.Kind.TIMEOUT,
            "the caller has taken no message for " + Admission.TRANSFER_TIMEOUT.toSeconds() + " s");
      }
      LockSupport.parkNanos(remainingNs);
    }
  }

  private void runCall(
      MethodDescriptor<?, ?> method,
      Message request,
      StreamObserver<?> responses,
      Consumer<GatewayService> operation) {
    long startNs = System.nanoTime();
    Status.Code code = Status.Code.OK;
    try {
      admission.runRequest(
          String.valueOf(method.getBareMethodName()),
          (service, chargeBytes) -> {
            chargeBytes.accept(request.getSerializedSize());
            operation.accept(service);
          });
      responses.onCompleted();
    } catch (RuntimeException e) {
      StatusRuntimeException failure = encodeFailure(ApiException.fromFailure(e));
      code = failure.getStatus().getCode();
      responses.onError(failure);
    }
    admission
        .getMetrics()
        .recordRequest(String.valueOf(method.getBareMethodName()), code.name(), startNs);
  }

  private static StatusRuntimeException encodeFailure(ApiException failure) {
    Status status =
        switch (failure.getKind()) {
          case INVALID -> Status.INVALID_ARGUMENT;
          case FORBIDDEN -> Status.PERMISSION_DENIED;
          case NOT_FOUND -> Status.NOT_FOUND;
          case OUTCOME_UNKNOWN -> Status.OUT_OF_RANGE;
          case DISCARDED_CURSOR -> Status.FAILED_PRECONDITION;
          case OVERLOADED -> Status.RESOURCE_EXHAUSTED;
          case UNAVAILABLE -> Status.UNAVAILABLE;
          case TIMEOUT -> Status.DEADLINE_EXCEEDED;
          case INTERNAL -> Status.INTERNAL;
        };
    return status.withDescription(failure.getMessage()).asRuntimeException();
  }
}
