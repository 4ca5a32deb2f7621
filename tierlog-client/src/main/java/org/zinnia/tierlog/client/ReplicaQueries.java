package org.zinnia.tierlog.client;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.api.FindBlockRequest;
import org.zinnia.tierlog.protocol.api.GetBalanceRequest;
import org.zinnia.tierlog.protocol.api.GetNextSequencesRequest;
import org.zinnia.tierlog.protocol.api.GetNextSequencesResponse;
import org.zinnia.tierlog.protocol.api.GetOutcomesRequest;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.api.LookUpRequest;
import org.zinnia.tierlog.protocol.api.LookUpResponse;
import org.zinnia.tierlog.protocol.api.ProveFreshnessRequest;
import org.zinnia.tierlog.protocol.api.QueryStateRequest;
import org.zinnia.tierlog.protocol.api.RangeResponse;
import org.zinnia.tierlog.protocol.api.ReadEventsRequest;
import org.zinnia.tierlog.protocol.api.ReadRangeRequest;
import org.zinnia.tierlog.protocol.api.StateResponse;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.ledger.AccountRange;
import org.zinnia.tierlog.protocol.ledger.proof.AccountsProof;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.proof.ApplicationHistory;
import org.zinnia.tierlog.protocol.proof.BlockBounds;
import org.zinnia.tierlog.protocol.proof.BlockBoundsProof;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.FreshnessProof;
import org.zinnia.tierlog.protocol.proof.InstructionProof;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.proof.OutcomeProof;
import org.zinnia.tierlog.protocol.proof.RunProof;
import org.zinnia.tierlog.protocol.proof.StreamCountersProof;
import org.zinnia.tierlog.protocol.proof.WireBytes;
import org.zinnia.tierlog.protocol.state.EventPage;
import org.zinnia.tierlog.protocol.state.FeedCursor;
import org.zinnia.tierlog.protocol.state.FeedProof;
import org.zinnia.tierlog.protocol.state.QueryResult;
import org.zinnia.tierlog.protocol.state.StateProof;

/**
 * Single attempts of each read, on a given replica. A future completes only with a verified answer
 * to the question that was asked, and fails otherwise.
 */
final class ReplicaQueries {
  /**
   * Which replica to ask, the floor that its answer must reach, and how long it may take.
   *
   * @param minHeight applies to answers from the application's state
   */
  record Attempt(int replica, long minIndex, long minHeight, long timeoutMs) {
    /** Creates an attempt without a floor. */
    Attempt(int replica, long timeoutMs) {
      this(replica, 0, 0, timeoutMs);
    }

    Attempt withFloorOf(ClusterAccess cluster) {
      return new Attempt(replica, cluster.getFloor(), cluster.getFloorHeight(), timeoutMs);
    }

    /**
     * For an answer that cannot go backwards, which need not wait until it is under the client's
     * floor.
     */
    Attempt withMinIndex(long otherMinIndex) {
      return new Attempt(replica, otherMinIndex, 0, timeoutMs);
    }
  }

  /** An answer whose certificate and summary have been verified, and have reached the floor. */
  private record StateAnswer(StateResponse response, Checkpoint checkpoint, StateSummary summary) {}

  private static final SecureRandom NONCE_SOURCE = new SecureRandom();

  private final ClusterAccess cluster;

  ReplicaQueries(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  /**
   * Returns a query for a checkpoint that covers everything that was saved before this call. Its
   * attempts share one nonce, so a retry can use a commit that an earlier attempt has started.
   */
  Function<Attempt, CompletableFuture<Checkpoint>> createFreshnessQuery() {
    Nonce nonce = Nonce.draw(NONCE_SOURCE);
    Epoch knownEpoch = cluster.getEpochs().getLatestEpoch();
    return attempt -> proveFreshness(attempt.withMinIndex(0), nonce, knownEpoch);
  }

  private CompletableFuture<Checkpoint> proveFreshness(
      Attempt attempt, Nonce nonce, Epoch knownEpoch) {
    return callReplica(
            attempt,
            LogGrpc.getProveFreshnessMethod(),
            ProveFreshnessRequest.newBuilder().setNonce(WireBytes.encodeField(nonce)).build())
        .thenCompose(
            response -> {
              WireBytes.decodeField(response.getProof(), FreshnessProof::decode)
                  .verify(
                      nonce,
                      WireBytes.decodeField(
                          response.getOrderCertificate(), OrderCertificate::decode));
              return cluster.verifyFreshOrder(
                  attempt.replica(), response.getOrderCertificate(), knownEpoch);
            });
  }

  /**
   * Returns empty if the identifier is proven not to be below the attempt's floor, or else the
   * result of {@code query}.
   */
  <T> CompletableFuture<Optional<T>> proveAbsence(
      Attempt attempt,
      InstructionId id,
      BiFunction<Attempt, InstructionId, CompletableFuture<Optional<T>>> query) {
    return getNextSequences(attempt, id.member(), List.of(id.stream()))
        .thenCompose(
            sequences -> {
              if (sequences.getFirst() <= id.sequence()) {
                return CompletableFuture.completedFuture(Optional.empty());
              }
              // That answer has raised the floor above the instruction.
              return query
                  .apply(attempt.withFloorOf(cluster), id)
                  .thenApply(
                      receipt -> {
                        InvalidProofException.checkProof(
                            receipt.isPresent(),
                            "the replica denies %s, although the stream continues at sequence %d",
                            id,
                            sequences.getFirst());
                        return receipt;
                      });
            });
  }

  /** Returns empty if the replica says, without proof, that the identifier is not in its log. */
  CompletableFuture<Optional<Receipt>> lookUp(Attempt attempt, InstructionId id) {
    return lookUp(attempt, id, false, (response, evidence) -> verifyLookUp(response, evidence, id));
  }

  /** Like {@link #lookUp}, for the whole run that holds the identifier. */
  CompletableFuture<Optional<OrderedRun>> lookUpRun(Attempt attempt, InstructionId id) {
    return lookUp(
        attempt,
        id,
        true,
        (response, evidence) -> {
          RunProof proof = verifyLookUp(response, evidence, id).getProof().runProof();
          Bundle bundle = WireBytes.decodeField(response.getBundle(), Bundle::decode);
          return new OrderedRun(bundle, bundle.computeHeader(), proof, evidence);
        });
  }

  private <T> CompletableFuture<Optional<T>> lookUp(
      Attempt attempt,
      InstructionId id,
      boolean includesBundle,
      BiFunction<LookUpResponse, Receipt.Evidence, T> verifyAnswer) {
    LookUpRequest request =
        LookUpRequest.newBuilder()
            .setMember(id.member())
            .setStream(id.stream())
            .setSequence(id.sequence())
            .setIncludeBundle(includesBundle)
            .setMinIndex(attempt.minIndex())
            .build();
    return callReplica(attempt, LogGrpc.getLookUpMethod(), request)
        .thenCompose(
            response ->
                response.getInstructionProof().isEmpty()
                    ? CompletableFuture.completedFuture(Optional.<T>empty())
                    : cluster
                        .verifySaved(
                            attempt.replica(), response.getSavedCheckpoint(), attempt.minIndex())
                        .thenApply(
                            evidence -> Optional.of(verifyAnswer.apply(response, evidence))));
  }

  private static Receipt verifyLookUp(
      LookUpResponse response, Receipt.Evidence evidence, InstructionId id) {
    Receipt receipt =
        Receipt.verifyProof(
            WireBytes.decodeField(response.getInstructionProof(), InstructionProof::decode),
            evidence);
    InvalidProofException.checkProof(
        receipt.getId().equals(id),
        "the proof is of instruction %s, expected %s",
        receipt.getId(),
        id);
    return receipt;
  }

  /**
   * Returns the next sequence of each of {@code streams}. It follows every instruction below the
   * attempt's floor, and leaves no gap.
   */
  CompletableFuture<List<Long>> getNextSequences(
      Attempt attempt, int member, List<Integer> streams) {
    GetNextSequencesRequest request =
        GetNextSequencesRequest.newBuilder()
            .setMember(member)
            .addAllStreams(streams)
            .setMinIndex(attempt.minIndex())
            .build();
    return callReplica(attempt, LogGrpc.getGetNextSequencesMethod(), request)
        .thenCompose(
            response ->
                cluster
                    .verifyOrder(
                        attempt.replica(), response.getOrderCertificate(), attempt.minIndex())
                    .thenCombine(
                        verifyCounters(attempt, response.getCounters(), member),
                        (checkpoint, counters) ->
                            verifyNextSequences(response, checkpoint, counters, member, streams)));
  }

  private CompletableFuture<StreamCountersProof> verifyCounters(
      Attempt attempt, StateResponse response, int member) {
    if (attempt.minIndex() == 0) {
      return CompletableFuture.completedFuture(StreamCountersProof.EMPTY_LOG);
    }
    // Only instructions change the counters, so their state needs no minimum height.
    return verifyState(attempt.replica(), response, attempt.minIndex(), 0)
        .thenApply(
            state -> {
              StreamCountersProof counters =
                  WireBytes.decodeField(response.getProof(), StreamCountersProof::decode);
              counters.verify(state.summary(), member);
              return counters;
            });
  }

  /** The last runs add what has been ordered since the certified state. */
  private static List<Long> verifyNextSequences(
      GetNextSequencesResponse response,
      Checkpoint checkpoint,
      StreamCountersProof counters,
      int member,
      List<Integer> streams) {
    InvalidProofException.checkProof(
        response.getLastRunsCount() == streams.size(),
        "the answer is about %d streams, expected %d",
        response.getLastRunsCount(),
        streams.size());
    return IntStream.range(0, streams.size())
        .mapToObj(
            i ->
                Math.max(
                    counters.getNextSequence(streams.get(i)),
                    verifyLastRun(
                        response.getLastRuns(i), checkpoint, new StreamId(member, streams.get(i)))))
        .toList();
  }

  private static long verifyLastRun(ByteString field, Checkpoint checkpoint, StreamId stream) {
    if (field.isEmpty()) {
      return 0;
    }
    RunProof proof = WireBytes.decodeField(field, RunProof::decode);
    proof.verify(checkpoint);
    BundleHeader header = proof.run().bundle();
    InvalidProofException.checkProof(
        header.stream().equals(stream),
        "the last run is of %s, expected %s",
        header.stream(),
        stream);
    return header.getEndSequence();
  }

  CompletableFuture<LogPage> readRange(Attempt attempt, long firstIndex, int maxCount) {
    ReadRangeRequest request =
        ReadRangeRequest.newBuilder()
            .setFirstIndex(firstIndex)
            .setMaxCount(maxCount)
            .setMinIndex(attempt.minIndex())
            .build();
    return callCertified(
        attempt,
        LogGrpc.getReadRangeMethod(),
        request,
        RangeResponse::getOrderCertificate,
        (response, checkpoint) ->
            LogPage.verifySlices(
                attempt.replica(), checkpoint, response.getSlicesList(), firstIndex, maxCount));
  }

  CompletableFuture<ProvenOutcomes> proveOutcome(Attempt attempt, long index) {
    GetOutcomesRequest request =
        GetOutcomesRequest.newBuilder().setIndex(index).setMinIndex(attempt.minIndex()).build();
    OutcomeDownload download =
        new OutcomeDownload(
            index,
            () ->
                findBlock(attempt, FindBlockRequest.newBuilder().setIndex(index).build())
                    .thenApply(ProvenBlock::bounds),
            offset ->
                callReplica(
                    attempt,
                    LogGrpc.getGetOutcomesMethod(),
                    request.toBuilder().setCodeOffset(offset).build()));
    return callReplica(attempt, LogGrpc.getGetOutcomesMethod(), request)
        .thenCompose(
            response ->
                cluster
                    .verifyStateOrder(
                        attempt.replica(), response.getOrderCertificate(), attempt.minIndex())
                    .thenApply(_ -> response))
        .thenCompose(
            response ->
                download
                    .completeProof(response)
                    .thenApply(
                        proof -> {
                          ProvenOutcomes outcomes =
                              new ProvenOutcomes(
                                  proof,
                                  response.getSchemaProof().isEmpty()
                                      ? null
                                      : WireBytes.decodeField(
                                          response.getSchemaProof(), StateProof::decode));
                          outcomes.verifyOutcome(index, cluster.getEpochs());
                          return outcomes;
                        }));
  }

  /** A proof whose certificates have been verified, and what it shows. */
  record ProvenBlock(BlockBoundsProof proof, BlockBounds bounds) {}

  CompletableFuture<ProvenBlock> findBlock(Attempt attempt, FindBlockRequest request) {
    Predicate<BlockBounds> isExpected =
        bounds ->
            request.hasIndex()
                ? bounds.containsIndex(request.getIndex())
                : bounds.isFirstAfter(request.getAfterTimeMs());
    return callReplica(attempt, LogGrpc.getFindBlockMethod(), request)
        .thenApply(response -> WireBytes.decodeField(response.getProof(), BlockBoundsProof::decode))
        .thenCompose(
            proof ->
                verifyCertificates(attempt.replica(), proof.listCertificates())
                    .thenApply(_ -> new ProvenBlock(proof, proof.verifyBounds(isExpected))));
  }

  private CompletableFuture<Void> verifyCertificates(int replica, List<OrderCertificate> orders) {
    return CompletableFuture.allOf(
        orders.stream()
            .map(order -> cluster.verifyOrder(replica, WireBytes.encodeField(order), 0))
            .toArray(CompletableFuture[]::new));
  }

  /** The result is empty if the state is that of an application jar. */
  CompletableFuture<Proven<Optional<AccountsProof.Result>>> getAccounts(
      Attempt attempt, AccountRange range) {
    return readState(
            attempt,
            LogGrpc.getGetBalanceMethod(),
            minHeight ->
                GetBalanceRequest.newBuilder()
                    .setMember(range.member())
                    .setAccount(range.firstIndex())
                    .setLastAccount(range.lastIndex())
                    .setMinIndex(attempt.minIndex())
                    .setMinHeight(minHeight)
                    .build())
        .thenApply(
            state ->
                verifyIfLedger(
                    state,
                    () ->
                        WireBytes.decodeField(state.response().getProof(), AccountsProof::decode)
                            .verifyAccounts(range, state.summary().applicationDigest())));
  }

  /** The result is empty if the state is that of an application jar. */
  CompletableFuture<Proven<Optional<QueryResult>>> queryLedger(Attempt attempt, Query query) {
    return readRows(attempt, query)
        .thenApply(state -> verifyIfLedger(state, () -> verifyRows(state, query).answer().value()));
  }

  private <T> Proven<Optional<T>> verifyIfLedger(StateAnswer state, Supplier<T> verifyProof) {
    boolean isLedger =
        ApplicationHistory.create(cluster.getEpochs())
            .isLedgerState(state.summary().block().height());
    return new Proven<>(
        isLedger ? Optional.of(verifyProof.get()) : Optional.empty(), state.summary().logSize());
  }

  CompletableFuture<ProvenQuery> proveQuery(Attempt attempt, Query query) {
    return readRows(attempt, query).thenApply(state -> verifyRows(state, query));
  }

  private CompletableFuture<StateAnswer> readRows(Attempt attempt, Query query) {
    return readState(
        attempt,
        LogGrpc.getQueryStateMethod(),
        minHeight ->
            QueryStateRequest.newBuilder()
                .setTableId(query.getTable().id())
                .setFirstKey(ByteString.copyFrom(query.getFirstKey()))
                .setLastKey(ByteString.copyFrom(query.getLastKey()))
                .setMinIndex(attempt.minIndex())
                .setMinHeight(minHeight)
                .build());
  }

  private ProvenQuery verifyRows(StateAnswer state, Query query) {
    StateSummary summary = state.summary();
    StateProof proof = WireBytes.decodeField(state.response().getProof(), StateProof::decode);
    EpochChain epochs = cluster.getEpochs();
    return new ProvenQuery(
        new Proven<>(proof.verifyQuery(query, summary.applicationDigest()), summary.logSize()),
        new QueryFile(
            epochs.getLatestEpoch().getClusterId(),
            query,
            WireBytes.decodeField(state.response().getOrderCertificate(), OrderCertificate::decode),
            summary,
            proof,
            epochs.getBoundaries(state.checkpoint().epoch())));
  }

  CompletableFuture<Proven<EventPage>> readEvents(Attempt attempt, int member, FeedCursor cursor) {
    return readState(
            attempt,
            LogGrpc.getReadEventsMethod(),
            minHeight ->
                ReadEventsRequest.newBuilder()
                    .setMember(member)
                    .setFirstIndex(cursor.firstIndex())
                    .setFirstBatch(cursor.batch())
                    .setEventOffset(cursor.offset())
                    .setMinIndex(attempt.minIndex())
                    .setMinHeight(minHeight)
                    .build())
        .thenApply(
            state ->
                new Proven<>(
                    WireBytes.decodeField(state.response().getProof(), FeedProof::decode)
                        .verifyBatches(member, cursor, state.summary().applicationDigest()),
                    state.summary().logSize()));
  }

  /** The answer must reach the request's floor, instead of the attempt's. */
  CompletableFuture<FeedPage> readFeedPage(Attempt attempt, ReadEventsRequest request) {
    return readState(
            new Attempt(
                attempt.replica(),
                request.getMinIndex(),
                request.getMinHeight(),
                attempt.timeoutMs()),
            LogGrpc.getReadEventsMethod(),
            minHeight -> request.toBuilder().setMinHeight(minHeight).build())
        .thenApply(
            state ->
                new FeedPage(
                    request,
                    state.response(),
                    state.checkpoint(),
                    state.summary(),
                    cluster.getEpochs().copy()));
  }

  /**
   * Every read of the application's state passes here. Even one without a floor gets a state with
   * the configuration that the client knows.
   *
   * @param createRequest receives the value for {@code min_height}
   */
  private <Q> CompletableFuture<StateAnswer> readState(
      Attempt attempt, MethodDescriptor<Q, StateResponse> method, LongFunction<Q> createRequest) {
    long minHeight = Math.max(attempt.minHeight(), cluster.getBoundaryHeight());
    return callReplica(attempt, method, createRequest.apply(minHeight))
        .thenCompose(
            response -> verifyState(attempt.replica(), response, attempt.minIndex(), minHeight));
  }

  private CompletableFuture<StateAnswer> verifyState(
      int replica, StateResponse response, long minIndex, long minHeight) {
    return cluster
        .verifyStateOrder(replica, response.getOrderCertificate(), minIndex)
        .thenApply(
            checkpoint -> {
              StateSummary summary =
                  WireBytes.decodeField(response.getStateSummary(), StateSummary::decode);
              OutcomeProof.checkSummary(summary, checkpoint);
              ClusterAccess.checkFloor(summary.logSize(), minIndex);
              if (summary.block().height() < minHeight) {
                // It proves no lie: release 0.4.0 ignores min_height for accounts and rows.
                throw Status.UNAVAILABLE
                    .withDescription(
                        "the answer is stale: its state has height %d, expected at least %d"
                            .formatted(summary.block().height(), minHeight))
                    .asRuntimeException();
              }
              return new StateAnswer(response, checkpoint, summary);
            });
  }

  /** Makes a call whose answer carries an order certificate, and verifies that first. */
  private <Q, R, T> CompletableFuture<T> callCertified(
      Attempt attempt,
      MethodDescriptor<Q, R> method,
      Q request,
      Function<R, ByteString> getCertificate,
      BiFunction<R, Checkpoint, T> verifyAnswer) {
    return callReplica(attempt, method, request)
        .thenCompose(
            response ->
                cluster
                    .verifyOrder(
                        attempt.replica(), getCertificate.apply(response), attempt.minIndex())
                    .thenApply(checkpoint -> verifyAnswer.apply(response, checkpoint)));
  }

  private <Q, R> CompletableFuture<R> callReplica(
      Attempt attempt, MethodDescriptor<Q, R> method, Q request) {
    return cluster
        .getConnections()
        .callUnary(attempt.replica(), method, request, attempt.timeoutMs())
        .exceptionallyCompose(
            error ->
                new HorizonCheck(cluster, attempt.replica(), attempt.timeoutMs())
                    .explainFailure(request, error));
  }
}
