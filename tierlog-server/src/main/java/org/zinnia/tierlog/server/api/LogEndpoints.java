package org.zinnia.tierlog.server.api;

import com.google.protobuf.MessageLite;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.zinnia.tierlog.client.BoundaryOffers;
import org.zinnia.tierlog.mempool.entry.LogCondition;
import org.zinnia.tierlog.protocol.api.FindBlockRequest;
import org.zinnia.tierlog.protocol.api.FindBlockResponse;
import org.zinnia.tierlog.protocol.api.FollowRequest;
import org.zinnia.tierlog.protocol.api.GetBalanceRequest;
import org.zinnia.tierlog.protocol.api.GetBoundariesRequest;
import org.zinnia.tierlog.protocol.api.GetBoundariesResponse;
import org.zinnia.tierlog.protocol.api.GetHorizonRequest;
import org.zinnia.tierlog.protocol.api.GetHorizonResponse;
import org.zinnia.tierlog.protocol.api.GetNextSequencesRequest;
import org.zinnia.tierlog.protocol.api.GetNextSequencesResponse;
import org.zinnia.tierlog.protocol.api.GetOutcomesRequest;
import org.zinnia.tierlog.protocol.api.GetStatusRequest;
import org.zinnia.tierlog.protocol.api.GetStatusResponse;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.api.LookUpRequest;
import org.zinnia.tierlog.protocol.api.LookUpResponse;
import org.zinnia.tierlog.protocol.api.PrepareSiteSwitchRequest;
import org.zinnia.tierlog.protocol.api.PrepareSiteSwitchResponse;
import org.zinnia.tierlog.protocol.api.ProveFreshnessRequest;
import org.zinnia.tierlog.protocol.api.ProveFreshnessResponse;
import org.zinnia.tierlog.protocol.api.QueryStateRequest;
import org.zinnia.tierlog.protocol.api.RangeResponse;
import org.zinnia.tierlog.protocol.api.ReadBaseSnapshotRequest;
import org.zinnia.tierlog.protocol.api.ReadBaseSnapshotResponse;
import org.zinnia.tierlog.protocol.api.ReadBlocksRequest;
import org.zinnia.tierlog.protocol.api.ReadBlocksResponse;
import org.zinnia.tierlog.protocol.api.ReadEventsRequest;
import org.zinnia.tierlog.protocol.api.ReadRangeRequest;
import org.zinnia.tierlog.protocol.api.RecoverRequest;
import org.zinnia.tierlog.protocol.api.RecoverResponse;
import org.zinnia.tierlog.protocol.api.StateResponse;
import org.zinnia.tierlog.protocol.api.SubmitGovernanceRequest;
import org.zinnia.tierlog.protocol.api.SubmitGovernanceResponse;
import org.zinnia.tierlog.protocol.api.SubmitMemberRecordRequest;
import org.zinnia.tierlog.protocol.api.SubmitMemberRecordResponse;
import org.zinnia.tierlog.protocol.api.SubmitRequest;
import org.zinnia.tierlog.protocol.api.SubmitResponse;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.WireBytes;
import org.zinnia.tierlog.replica.ReplicaStatus;

/**
 * Moves each admitted call from the transport's thread, where nothing may block, to its handler.
 */
final class LogEndpoints implements LogGrpc.AsyncService {
  @FunctionalInterface
  private interface UnaryRead<Q, R> {
    R answerRequest(Q request, ReadScheduler.Scope scope)
        throws InterruptedException, StatusException;
  }

  private final EpochChain epochs;
  private final Supplier<List<OrderCertificate>> retainedBoundaries;
  private final int ownMember;
  private final ReplicaHandle replica;
  private final OfferedBoundaries offeredBoundaries;
  private final SubmitHandler submitHandler;
  private final ReadHandlers handlers;
  private final HorizonReads horizons;
  private final ReadScheduler reads;

  LogEndpoints(
      EpochChain epochs,
      Supplier<List<OrderCertificate>> retainedBoundaries,
      int ownMember,
      ReplicaHandle replica,
      SubmitHandler submitHandler,
      ReadHandlers handlers,
      HorizonReads horizons,
      ReadScheduler reads) {
    this.epochs = epochs;
    this.retainedBoundaries = retainedBoundaries;
    this.ownMember = ownMember;
    this.replica = replica;
    this.offeredBoundaries = new OfferedBoundaries(epochs, replica);
    this.submitHandler = submitHandler;
    this.handlers = handlers;
    this.horizons = horizons;
    this.reads = reads;
  }

  @Override
  public StreamObserver<SubmitRequest> submit(StreamObserver<SubmitResponse> responses) {
    return submitHandler.openCall(
        AccessInterceptor.getCaller(), (ServerCallStreamObserver<SubmitResponse>) responses);
  }

  @Override
  public void proveFreshness(
      ProveFreshnessRequest request, StreamObserver<ProveFreshnessResponse> response) {
    startUnaryRead(handlers::proveFreshness, request, response);
  }

  @Override
  public void lookUp(LookUpRequest request, StreamObserver<LookUpResponse> response) {
    startUnaryRead(handlers::lookUpInstruction, request, response);
  }

  @Override
  public void getNextSequences(
      GetNextSequencesRequest request, StreamObserver<GetNextSequencesResponse> response) {
    startUnaryRead(handlers::getNextSequences, request, response);
  }

  @Override
  public void readRange(ReadRangeRequest request, StreamObserver<RangeResponse> response) {
    startUnaryRead(handlers::readRange, request, response);
  }

  @Override
  public void follow(FollowRequest request, StreamObserver<RangeResponse> observer) {
    ServerCallStreamObserver<RangeResponse> responses =
        (ServerCallStreamObserver<RangeResponse>) observer;
    Semaphore readySignals = new Semaphore(0);
    responses.setOnReadyHandler(readySignals::release);
    startRead(responses, scope -> handlers.followLog(request, scope, responses, readySignals));
  }

  @Override
  public void getOutcomes(GetOutcomesRequest request, StreamObserver<StateResponse> response) {
    startUnaryRead(handlers::getOutcomes, request, response);
  }

  @Override
  public void findBlock(FindBlockRequest request, StreamObserver<FindBlockResponse> response) {
    startUnaryRead(handlers::findBlock, request, response);
  }

  @Override
  public void getBalance(GetBalanceRequest request, StreamObserver<StateResponse> response) {
    startUnaryRead(handlers::getBalance, request, response);
  }

  @Override
  public void queryState(QueryStateRequest request, StreamObserver<StateResponse> response) {
    startUnaryRead(handlers::queryState, request, response);
  }

  @Override
  public void readEvents(ReadEventsRequest request, StreamObserver<StateResponse> response) {
    startUnaryRead(
        (query, scope) -> horizons.readEvents(handlers, query, scope), request, response);
  }

  @Override
  public void readBlocks(ReadBlocksRequest request, StreamObserver<ReadBlocksResponse> response) {
    startUnaryRead(handlers::readBlocks, request, response);
  }

  @Override
  public void getHorizon(GetHorizonRequest request, StreamObserver<GetHorizonResponse> response) {
    startUnaryRead(horizons::getHorizon, request, response);
  }

  @Override
  public void readBaseSnapshot(
      ReadBaseSnapshotRequest request, StreamObserver<ReadBaseSnapshotResponse> response) {
    startUnaryRead(horizons::readBaseSnapshot, request, response);
  }

  @Override
  public void getBoundaries(
      GetBoundariesRequest request, StreamObserver<GetBoundariesResponse> response) {
    startUnaryRead(
        request.getIsAboutOffers()
            ? offeredBoundaries::answerRequest
            : request.getIsAboutRetained() ? this::getRetainedBoundaries : handlers::getBoundaries,
        request,
        response);
  }

  private GetBoundariesResponse getRetainedBoundaries(
      GetBoundariesRequest request, ReadScheduler.Scope scope)
      throws InterruptedException, StatusException {
    long firstEpoch = ReadHandlers.checkCounter("first_epoch", request.getFirstEpoch());
    return GetBoundariesResponse.newBuilder()
        .addAllOrderCertificates(
            scope.readStore(() -> BoundaryOffers.encodePage(retainedBoundaries.get(), firstEpoch)))
        .build();
  }

  @Override
  public void submitGovernance(
      SubmitGovernanceRequest request, StreamObserver<SubmitGovernanceResponse> response) {
    startUnaryRead(this::admitRecord, request, response);
  }

  /**
   * Verifies a record in the member's turn on the read executor, so that a bad one costs the
   * protocol thread nothing.
   */
  private SubmitGovernanceResponse admitRecord(
      SubmitGovernanceRequest request, ReadScheduler.Scope scope)
      throws InterruptedException, StatusException {
    GovernanceRecord record;
    try {
      record = WireBytes.decodeField(request.getRecord(), GovernanceRecord::decode);
    } catch (DecodeException e) {
      throw Status.INVALID_ARGUMENT
          .withDescription("malformed record: " + e.getMessage())
          .asException();
    }
    Optional<String> fault =
        scope.readStore(
            () ->
                Optional.ofNullable(
                    record.findFault(epochs.getLatestEpoch(), System.currentTimeMillis())));
    if (fault.isEmpty()) {
      try {
        fault = replica.submitGovernance(record).get();
      } catch (ExecutionException e) {
        throw new IllegalStateException(e);
      }
    }
    if (fault.isPresent()) {
      throw Status.FAILED_PRECONDITION.withDescription(fault.get()).asException();
    }

    return SubmitGovernanceResponse.getDefaultInstance();
  }

  @Override
  public void prepareSiteSwitch(
      PrepareSiteSwitchRequest request, StreamObserver<PrepareSiteSwitchResponse> response) {
    startUnaryRead(
        (_, _) -> new MemberRecordHandler(replica).prepareSiteSwitch(), request, response);
  }

  @Override
  public void submitMemberRecord(
      SubmitMemberRecordRequest request, StreamObserver<SubmitMemberRecordResponse> response) {
    startUnaryRead(new MemberRecordHandler(replica)::submitRecord, request, response);
  }

  @Override
  public void recover(RecoverRequest request, StreamObserver<RecoverResponse> response) {
    startUnaryRead(new RecoveryHandler(epochs, replica)::answerRequest, request, response);
  }

  @Override
  public void getStatus(GetStatusRequest request, StreamObserver<GetStatusResponse> response) {
    ReplicaStatus status = replica.getStatus();
    response.onNext(
        GetStatusResponse.newBuilder()
            .setMember(epochs.getLatestEpoch().getConfiguration().getNodeId(ownMember))
            .setFeedSource(status.feed() == null ? -1 : status.feed().source())
            .setEpoch(status.epoch())
            .setEpochSeed(WireBytes.encodeField(status.epochSeed()))
            .setLane(status.lane())
            .setActive(status.isVoting())
            .setLifecycle(status.lifecycle().name().toLowerCase(Locale.ROOT))
            .setDiskSlow(status.isDiskSlow())
            .setLaneActive(status.isLaneActive())
            .setTopLayerRound(status.topLayerView().getRoundInTerm())
            .setTopLayerCandidate(status.topLayerView().candidate())
            .setTopLayerLeader(status.topLayerLeader())
            .addAllLaneLeaders(status.laneLeaders())
            .addAllLaneOrderedBytes(status.laneOrderedBytes())
            .addAllSuspendedLanes(status.suspendedLanes())
            .addAllStalledLanes(status.stalledLanes())
            .setRecentlyDeposed(status.isRecentlyDeposed())
            .setLogStalled(status.logCondition() == LogCondition.STALLED)
            .setLogOverloaded(status.logCondition() == LogCondition.OVERLOADED)
            .setCheckpoint(WireBytes.encodeField(status.checkpoint()))
            .setExecutedHeight(status.executedHeight())
            .setMissingBlockCount(status.missingBlockCount())
            .setCommitAgeMs(reads.getCommitAgeMs())
            .build());
    response.onCompleted();
  }

  private <Q, R extends MessageLite> void startUnaryRead(
      UnaryRead<Q, R> read, Q request, StreamObserver<R> response) {
    startRead(
        (ServerCallStreamObserver<R>) response,
        scope -> {
          R answer = read.answerRequest(request, scope);
          response.onNext(answer);
          scope.finishTurn(answer.getSerializedSize());
          response.onCompleted();
        });
  }

  private void startRead(ServerCallStreamObserver<?> responses, ReadScheduler.Task task) {
    Future<?> running =
        reads.startTask(
            AccessInterceptor.getCaller(), task, status -> responses.onError(status.asException()));
    responses.setOnCancelHandler(() -> running.cancel(true));
  }
}
