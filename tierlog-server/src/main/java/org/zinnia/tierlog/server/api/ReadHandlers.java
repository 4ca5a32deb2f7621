package org.zinnia.tierlog.server.api;

import static org.zinnia.tierlog.protocol.proof.WireBytes.encodeField;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.ServerCallStreamObserver;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.execution.CertifiedState;
import org.zinnia.tierlog.execution.StateMachine;
import org.zinnia.tierlog.execution.query.FeedProver;
import org.zinnia.tierlog.execution.query.LocatedRun;
import org.zinnia.tierlog.execution.query.ProofBuilder;
import org.zinnia.tierlog.ledger.SettlementLedger;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.api.FindBlockRequest;
import org.zinnia.tierlog.protocol.api.FindBlockResponse;
import org.zinnia.tierlog.protocol.api.FollowRequest;
import org.zinnia.tierlog.protocol.api.GetBalanceRequest;
import org.zinnia.tierlog.protocol.api.GetBoundariesRequest;
import org.zinnia.tierlog.protocol.api.GetBoundariesResponse;
import org.zinnia.tierlog.protocol.api.GetNextSequencesRequest;
import org.zinnia.tierlog.protocol.api.GetNextSequencesResponse;
import org.zinnia.tierlog.protocol.api.GetOutcomesRequest;
import org.zinnia.tierlog.protocol.api.LookUpRequest;
import org.zinnia.tierlog.protocol.api.LookUpResponse;
import org.zinnia.tierlog.protocol.api.ProveFreshnessRequest;
import org.zinnia.tierlog.protocol.api.ProveFreshnessResponse;
import org.zinnia.tierlog.protocol.api.QueryStateRequest;
import org.zinnia.tierlog.protocol.api.RangeResponse;
import org.zinnia.tierlog.protocol.api.ReadBlocksRequest;
import org.zinnia.tierlog.protocol.api.ReadBlocksResponse;
import org.zinnia.tierlog.protocol.api.ReadEventsRequest;
import org.zinnia.tierlog.protocol.api.ReadRangeRequest;
import org.zinnia.tierlog.protocol.api.StateResponse;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountRange;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.proof.ApplicationHistory;
import org.zinnia.tierlog.protocol.proof.BlockBoundsProof;
import org.zinnia.tierlog.protocol.proof.BlockOutcomesProof;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.InstructionProof;
import org.zinnia.tierlog.protocol.proof.OutcomePages;
import org.zinnia.tierlog.protocol.proof.RunProof;
import org.zinnia.tierlog.protocol.proof.StreamCountersProof;
import org.zinnia.tierlog.protocol.proof.WireBytes;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.protocol.state.FeedCursor;
import org.zinnia.tierlog.protocol.state.SchemaTable;
import org.zinnia.tierlog.server.api.ReadScheduler.Scope;

/**
 * The reads of the API, as log.proto specifies them. Each blocks its {@link ReadScheduler} thread.
 */
final class ReadHandlers {
  private final EpochChain epochs;
  private final ProofBuilder proofs;
  private final BlockPages pages;
  private final FeedProver feeds;
  private final FreshnessProver freshness;

  ReadHandlers(
      EpochChain epochs,
      ProofBuilder proofs,
      BlockPages pages,
      FeedProver feeds,
      FreshnessProver freshness) {
    this.epochs = epochs;
    this.proofs = proofs;
    this.pages = pages;
    this.feeds = feeds;
    this.freshness = freshness;
  }

  ProveFreshnessResponse proveFreshness(ProveFreshnessRequest request, Scope scope)
      throws InterruptedException, StatusException {
    checkField("nonce size in bytes", request.getNonce().size(), Nonce.BYTES, Nonce.BYTES);
    Nonce nonce = WireBytes.decodeField(request.getNonce(), Nonce::decode);
    ProveFreshnessResponse response =
        freshness.proveFreshness(scope.getMember(), nonce, scope.getDeadlineNs());
    if (response == null) {
      throw Status.UNAVAILABLE
          .withDescription("the replica has not committed a block that carries the nonce")
          .asException();
    }
    return response;
  }

  LookUpResponse lookUpInstruction(LookUpRequest request, Scope scope)
      throws InterruptedException, StatusException {
    long minIndex = checkCounter("min_index", request.getMinIndex());
    awaitMember(request.getMember(), 0, minIndex, scope);
    StreamId stream = parseStream(request.getMember(), request.getStream());
    long sequence = checkCounter("sequence", request.getSequence());
    scope.awaitCertificate(0, minIndex);
    Optional<LocatedRun> found = scope.readStore(() -> proofs.locateRun(stream, sequence));
    if (found.isEmpty()) {
      return LookUpResponse.getDefaultInstance();
    }
    SavedCheckpoint saved =
        scope.awaitSaved(0, Math.max(minIndex, found.get().run().getEndIndex()));
    return scope.readStore(
        () -> {
          Bundle bundle = proofs.readBundle(found.get());
          RunProof runProof = proofs.proveRun(found.get(), saved.order().checkpoint());
          return LookUpResponse.newBuilder()
              .setSavedCheckpoint(encodeField(saved))
              .setInstructionProof(encodeField(InstructionProof.create(bundle, sequence, runProof)))
              // A copy, since the bundle keeps its whole batch reachable.
              .setBundle(
                  request.getIncludeBundle()
                      ? ByteString.copyFrom(bundle.toBytes().asByteBuffer())
                      : ByteString.EMPTY)
              .build();
        });
  }

  GetNextSequencesResponse getNextSequences(GetNextSequencesRequest request, Scope scope)
      throws InterruptedException, StatusException {
    checkField("number of streams", request.getStreamsCount(), 0, Limits.MAX_STREAMS_PER_MEMBER);
    long minIndex = checkCounter("min_index", request.getMinIndex());
    awaitMember(request.getMember(), 0, minIndex, scope);
    List<StreamId> streams = new ArrayList<>();
    for (int stream : request.getStreamsList()) {
      streams.add(parseStream(request.getMember(), stream));
    }
    GetNextSequencesResponse.Builder response = GetNextSequencesResponse.newBuilder();
    CertifiedState state = minIndex > 0 ? scope.awaitState(minIndex, minIndex) : null;
    StreamCountersProof counters =
        state == null
            ? StreamCountersProof.EMPTY_LOG
            : state.counterProver().apply(request.getMember());
    if (state != null) {
      response.setCounters(encodeState(state, counters.toBytes()));
    }
    List<Optional<LocatedRun>> lastRuns =
        scope.readStore(
            () -> streams.stream().map(stream -> locateLastRun(stream, counters)).toList());
    // The store may be a few blocks ahead of the certificate that was the latest a moment ago.
    long endIndex =
        lastRuns.stream()
            .flatMap(Optional::stream)
            .mapToLong(last -> last.run().getEndIndex())
            .reduce(minIndex, Math::max);
    OrderCertificate order = scope.awaitCertificate(0, endIndex);
    Function<LocatedRun, ByteString> prover =
        run -> encodeField(proofs.proveRun(run, order.checkpoint()));
    return response
        .setOrderCertificate(encodeField(order))
        .addAllLastRuns(
            scope.readStore(
                () ->
                    lastRuns.stream()
                        .map(run -> run.map(prover).orElse(ByteString.EMPTY))
                        .toList()))
        .build();
  }

  /** Omits a run that cannot be read, if {@code counters} already show where the stream ends. */
  private Optional<LocatedRun> locateLastRun(StreamId stream, StreamCountersProof counters) {
    try {
      return proofs.locateLastRun(stream);
    } catch (HistoryUnavailableException _) {
      return proofs.locateRun(stream, counters.getNextSequence(stream.stream()));
    }
  }

  RangeResponse readRange(ReadRangeRequest request, Scope scope)
      throws InterruptedException, StatusException {
    long firstIndex = checkCounter("first_index", request.getFirstIndex());
    long endIndex =
        firstIndex + checkField("max_count", request.getMaxCount(), 1, Integer.MAX_VALUE);
    OrderCertificate order =
        scope.awaitCertificate(0, checkCounter("min_index", request.getMinIndex()));
    scope.awaitTurn();
    return scope
        .readStore(
            () -> encodeRange(order, proofs.readRange(firstIndex, endIndex, order.checkpoint())))
        .response();
  }

  /**
   * Sends responses until the call ends. It reads the next one only when the transport has taken
   * the last, so a slow reader holds one response and no thread of the read executor.
   *
   * @param readySignals gets a permit whenever {@code responses} becomes ready
   */
  void followLog(
      FollowRequest request,
      Scope scope,
      ServerCallStreamObserver<RangeResponse> responses,
      Semaphore readySignals)
      throws InterruptedException, StatusException {
    long nextIndex = checkCounter("first_index", request.getFirstIndex());
    long minIndex = checkCounter("min_index", request.getMinIndex());
    long minHeight = 0;
    while (true) {
      readySignals.drainPermits();
      while (!responses.isReady()) {
        readySignals.acquire();
      }
      scope.restartDeadline();
      scope.awaitCertificate(minHeight, minIndex);
      int pageBytes = scope.awaitTurn();
      OrderCertificate order = scope.awaitCertificate(minHeight, minIndex);
      Checkpoint checkpoint = order.checkpoint();
      long firstIndex = nextIndex;
      EncodedRange range =
          scope.readStore(
              () ->
                  encodeRange(
                      order, proofs.readRange(firstIndex, Long.MAX_VALUE, checkpoint, pageBytes)));
      responses.onNext(range.response());
      scope.finishTurn(range.response().getSerializedSize());
      nextIndex = range.nextIndex();
      minHeight = nextIndex < checkpoint.logSize() ? checkpoint.height() : checkpoint.height() + 1;
    }
  }

  private record EncodedRange(RangeResponse response, long nextIndex) {}

  /** Runs within the read, since the slices keep whole batches reachable until they are encoded. */
  private static EncodedRange encodeRange(OrderCertificate order, ProofBuilder.Range range) {
    RangeResponse.Builder response =
        RangeResponse.newBuilder().setOrderCertificate(encodeField(order));
    range.slices().forEach(slice -> response.addSlices(encodeField(slice)));
    return new EncodedRange(response.build(), range.nextIndex());
  }

  StateResponse getOutcomes(GetOutcomesRequest request, Scope scope)
      throws InterruptedException, StatusException {
    long index = checkCounter("index", request.getIndex());
    CertifiedState state =
        scope.awaitState(index + 1, checkCounter("min_index", request.getMinIndex()));
    BlockOutcomesProof proof = scope.readStore(() -> proofs.proveOutcomes(index, state.summary()));
    checkField(
        "code_offset", request.getCodeOffset(), 0, proof.outcomes().codes().getLength() - 1L);
    StateResponse.Builder response = encodeState(state, Bytes.EMPTY).toBuilder();
    if (!ApplicationHistory.create(epochs.copyUntil(state.certificate().checkpoint().epoch()))
        .isLedgerIndex(index)) {
      response.setSchemaProof(
          ByteString.copyFrom(
              scope
                  .readStore(() -> state.application().proveRows(SchemaTable.selectOutcomes()))
                  .asByteBuffer()));
    }
    return OutcomePages.addPage(response.build(), proof, request.getCodeOffset());
  }

  FindBlockResponse findBlock(FindBlockRequest request, Scope scope)
      throws InterruptedException, StatusException {
    BlockBoundsProof proof =
        switch (request.getSelectorCase()) {
          case INDEX -> {
            long index = checkCounter("index", request.getIndex());
            scope.awaitCertificate(0, index + 1);
            yield scope.readStore(() -> proofs.proveBlockAt(index));
          }
          case AFTER_TIME_MS -> {
            long timeMs = checkCounter("after_time_ms", request.getAfterTimeMs());
            Checkpoint checkpoint = scope.awaitCertificateAfter(timeMs).checkpoint();
            yield scope.readStore(() -> proofs.proveBlockAfter(timeMs, checkpoint));
          }
          case SELECTOR_NOT_SET ->
              throw Status.INVALID_ARGUMENT
                  .withDescription("expected index or after_time_ms")
                  .asException();
        };
    return FindBlockResponse.newBuilder().setProof(encodeField(proof)).build();
  }

  StateResponse getBalance(GetBalanceRequest request, Scope scope)
      throws InterruptedException, StatusException {
    long minIndex = checkCounter("min_index", request.getMinIndex());
    long minHeight = checkCounter("min_height", request.getMinHeight());
    int accountCount = awaitMember(request.getMember(), minHeight, minIndex, scope).accountCount();
    boolean provesAbsence =
        epochs.getLatestEpoch().getConfiguration().version() >= ProtocolVersion.APPLICATIONS;
    checkField(
        "account", request.getAccount(), 0, provesAbsence ? Integer.MAX_VALUE : accountCount - 1);
    int lastAccount = Math.max(request.getAccount(), request.getLastAccount());
    AccountRange range = new AccountRange(request.getMember(), request.getAccount(), lastAccount);
    return proveState(
        scope, minIndex, minHeight, snapshot -> SettlementLedger.proveAccounts(snapshot, range));
  }

  StateResponse queryState(QueryStateRequest request, Scope scope)
      throws InterruptedException, StatusException {
    long minIndex = checkCounter("min_index", request.getMinIndex());
    Query query = parseQuery(request);
    return proveState(
        scope, minIndex, request.getMinHeight(), snapshot -> snapshot.proveRows(query));
  }

  StateResponse readEvents(ReadEventsRequest request, Scope scope)
      throws InterruptedException, StatusException {
    checkCounter("first_batch", request.getFirstBatch());
    checkCounter("first_index", request.getFirstIndex());
    checkField("event_offset", request.getEventOffset(), 0, FeedBatch.MAX_BYTES);
    long endIndex = checkCounter("end_index", request.getEndIndex());
    long minIndex = checkCounter("min_index", request.getMinIndex());
    long minHeight = checkCounter("min_height", request.getMinHeight());
    awaitMember(request.getMember(), minHeight, minIndex, scope);
    scope.awaitStateHeight(minHeight);
    CertifiedState state = scope.awaitState(minIndex, minIndex);
    scope.awaitTurn();
    FeedProver.Page page =
        scope.readStore(
            () ->
                feeds.provePage(
                    state, request.getMember(), FeedCursor.fromRequest(request), endIndex));
    return encodeState(state, page.events().toBytes()).toBuilder()
        .setEntriesProof(UnsafeByteOperations.unsafeWrap(page.entries().asByteBuffer()))
        .build();
  }

  /** A proof may have megabytes, so it counts toward the caller's limit on concurrent reads. */
  private StateResponse proveState(
      Scope scope, long minIndex, long minHeight, Function<StateMachine.Snapshot, Bytes> prover)
      throws InterruptedException, StatusException {
    // The request was checked against the latest configuration, so the state must have that too.
    scope.awaitStateHeight(
        Math.max(
            checkCounter("min_height", minHeight),
            epochs.getLatestEpoch().getStartCheckpoint().height()));
    CertifiedState state = scope.awaitState(minIndex, minIndex);
    return encodeState(state, scope.readStore(() -> prover.apply(state.application())));
  }

  private static Query parseQuery(QueryStateRequest request) throws StatusException {
    try {
      return Query.selectRange(
          new Table(request.getTableId(), "table_id", request.getFirstKey().size()),
          request.getFirstKey().toByteArray(),
          request.getLastKey().toByteArray());
    } catch (IllegalArgumentException e) {
      throw Status.INVALID_ARGUMENT.withDescription(e.getMessage()).asException();
    }
  }

  private static StateResponse encodeState(CertifiedState state, Bytes proof) {
    return StateResponse.newBuilder()
        .setOrderCertificate(encodeField(state.certificate()))
        .setStateSummary(encodeField(state.summary()))
        .setProof(UnsafeByteOperations.unsafeWrap(proof.asByteBuffer()))
        .build();
  }

  ReadBlocksResponse readBlocks(ReadBlocksRequest request, Scope scope)
      throws InterruptedException, StatusException {
    long firstHeight = checkField("first_height", request.getFirstHeight(), 1, Limits.MAX_COUNTER);
    checkCounter("skipped_batch_count", request.getSkippedBatchCount());
    long lastHeight = scope.awaitCertificate(0, 0).checkpoint().height();
    scope.awaitTurn();
    return scope.readStore(
        () -> pages.readPage(firstHeight, request.getSkippedBatchCount(), lastHeight));
  }

  GetBoundariesResponse getBoundaries(GetBoundariesRequest request, Scope scope)
      throws InterruptedException, StatusException {
    long firstEpoch = checkCounter("first_epoch", request.getFirstEpoch());
    GetBoundariesResponse.Builder response = GetBoundariesResponse.newBuilder();
    List<OrderCertificate> boundaries = scope.readStore(() -> proofs.readBoundaries(firstEpoch));
    boundaries.forEach(boundary -> response.addOrderCertificates(encodeField(boundary)));
    if (!boundaries.isEmpty()) {
      response.setFirstQuorumCertificate(encodeField(boundaries.getFirst().certificate()));
    }
    return response.build();
  }

  /** A block up to {@code minHeight} or {@code minIndex} may add an unknown {@code member}. */
  private Member awaitMember(int member, long minHeight, long minIndex, Scope scope)
      throws InterruptedException, StatusException {
    if ((minHeight > 0 || minIndex > 0)
        && member >= epochs.getLatestEpoch().getConfiguration().memberships().size()) {
      scope.awaitCertificate(minHeight, minIndex);
    }
    Configuration configuration = epochs.getLatestEpoch().getConfiguration();
    checkField("member", member, 0, configuration.memberships().size() - 1);
    return configuration.getMember(member);
  }

  private static StreamId parseStream(int member, int stream) throws StatusException {
    checkField("stream", stream, 0, Limits.MAX_STREAMS_PER_MEMBER - 1);
    return new StreamId(member, stream);
  }

  static long checkCounter(String name, long value) throws StatusException {
    return checkField(name, value, 0, Limits.MAX_COUNTER);
  }

  private static long checkField(String name, long value, long minimum, long maximum)
      throws StatusException {
    try {
      Checks.checkRange(name, value, minimum, maximum);
      return value;
    } catch (IllegalArgumentException e) {
      throw Status.INVALID_ARGUMENT.withDescription(e.getMessage()).asException();
    }
  }
}
