package org.zinnia.tierlog.client;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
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
import org.zinnia.tierlog.protocol.api.ProveFreshnessResponse;
import org.zinnia.tierlog.protocol.api.QueryStateRequest;
import org.zinnia.tierlog.protocol.api.RangeResponse;
import org.zinnia.tierlog.protocol.api.ReadEventsRequest;
import org.zinnia.tierlog.protocol.api.ReadRangeRequest;
import org.zinnia.tierlog.protocol.api.StateResponse;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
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
import org.zinnia.tierlog.protocol.state.StateProof;

/**
 * Single attempts of each read, on a given replica. A future completes only with a verified answer
 * to the question that was asked, and fails otherwise.
 */
final class ReplicaQueries {
  /** Which replica to ask, the floor that its answer must reach, and how long it may take. */
  record Attempt(int replica, long minIndex, long timeoutMs) {
    /**
     * For an answer that cannot go backwards, which need not wait until it is under the client's
     * floor.
     */
    Attempt withMinIndex(long otherMinIndex) {
      return new Attempt(replica, otherMinIndex, timeoutMs);
    }
  }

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
    long floor = cluster.getFloor();
    return attempt -> proveFreshness(attempt.withMinIndex(floor), nonce);
  }

  private CompletableFuture<Checkpoint> proveFreshness(Attempt attempt, Nonce nonce) {
    return callCertified(
        attempt,
        LogGrpc.getProveFreshnessMethod(),
        ProveFreshnessRequest.newBuilder().setNonce(WireBytes.encodeField(nonce)).build(),
        ProveFreshnessResponse::getOrderCertificate,
        (response, checkpoint) -> {
          WireBytes.decodeField(response.getProof(), FreshnessProof::decode)
              .verify(
                  nonce,
                  WireBytes.decodeField(response.getOrderCertificate(), OrderCertificate::decode));
          return checkpoint;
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
                  .apply(
                      new Attempt(attempt.replica(), cluster.getFloor(), attempt.timeoutMs()), id)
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
    return cluster
        .verifyOrder(attempt.replica(), response.getOrderCertificate(), attempt.minIndex())
        .thenApply(
            checkpoint -> {
              StateSummary summary = verifySummary(response, checkpoint);
              ClusterAccess.checkFloor(summary.logSize(), attempt.minIndex());
              StreamCountersProof counters =
                  WireBytes.decodeField(response.getProof(), StreamCountersProof::decode);
              counters.verify(summary, member);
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
    return callCertified(
            attempt,
            LogGrpc.getGetOutcomesMethod(),
            request,
            StateResponse::getOrderCertificate,
            (response, _) -> response)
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
    long changeHeight = ApplicationHistory.create(cluster.getEpochs()).findLastChangeHeight();
    GetBalanceRequest request =
        GetBalanceRequest.newBuilder()
            .setMember(range.member())
            .setAccount(range.firstIndex())
            .setLastAccount(range.lastIndex())
            .setMinIndex(attempt.minIndex())
            .build();
    return readState(
        attempt,
        LogGrpc.getGetBalanceMethod(),
        request,
        (proof, summary) -> {
          // Joining creates accounts without an instruction, so the floor does not cover it.
          long joiningHeight = cluster.getEpochs().findJoiningBoundary(range.member()).height();
          InvalidProofException.checkProof(
              summary.block().height() >= joiningHeight,
              "the answer is stale: its state has height %d, but member %d joined at height %d",
              summary.block().height(),
              range.member(),
              joiningHeight);
          // An earlier state with the same log size may be that of a jar.
          checkStateHeight(summary, changeHeight);
          if (!ApplicationHistory.create(cluster.getEpochs())
              .isLedgerState(summary.block().height())) {
            return Optional.empty();
          }
          return Optional.of(
              WireBytes.decodeField(proof, AccountsProof::decode)
                  .verifyAccounts(range, summary.applicationDigest()));
        });
  }

  CompletableFuture<ProvenQuery> proveQuery(Attempt attempt, Query query) {
    long changeHeight = ApplicationHistory.create(cluster.getEpochs()).findLastChangeHeight();
    QueryStateRequest request =
        QueryStateRequest.newBuilder()
            .setTableId(query.getTable().id())
            .setFirstKey(ByteString.copyFrom(query.getFirstKey()))
            .setLastKey(ByteString.copyFrom(query.getLastKey()))
            .setMinIndex(attempt.minIndex())
            .build();
    return callCertified(
        attempt,
        LogGrpc.getQueryStateMethod(),
        request,
        StateResponse::getOrderCertificate,
        (response, checkpoint) -> {
          StateSummary summary = verifySummary(response, checkpoint);
          ClusterAccess.checkFloor(summary.logSize(), attempt.minIndex());
          // An upgrade changes rows without an instruction, so the floor does not cover it.
          InvalidProofException.checkProof(
              summary.block().height() >= changeHeight,
              "the answer is stale: its state has height %d, but the application changed at height %d",
              summary.block().height(),
              changeHeight);
          StateProof proof = WireBytes.decodeField(response.getProof(), StateProof::decode);
          EpochChain epochs = cluster.getEpochs();
          return new ProvenQuery(
              new Proven<>(
                  proof.verifyQuery(query, summary.applicationDigest()), summary.logSize()),
              new QueryFile(
                  epochs.getLatestEpoch().getClusterId(),
                  query,
                  WireBytes.decodeField(response.getOrderCertificate(), OrderCertificate::decode),
                  summary,
                  proof,
                  epochs.getBoundaries(checkpoint.epoch())));
        });
  }

  CompletableFuture<Proven<EventPage>> readEvents(Attempt attempt, int member, long firstBatch) {
    ReadEventsRequest request =
        ReadEventsRequest.newBuilder()
            .setMember(member)
            .setFirstBatch(firstBatch)
            .setMinIndex(attempt.minIndex())
            .build();
    return readState(
        attempt,
        LogGrpc.getReadEventsMethod(),
        request,
        (proof, summary) ->
            WireBytes.decodeField(proof, FeedProof::decode)
                .verifyBatches(
                    member, FeedCursor.createAtBatch(firstBatch), summary.applicationDigest()));
  }

  /** The answer must reach the request's {@code min_index}, instead of the attempt's. */
  CompletableFuture<FeedPage> readFeedPage(Attempt attempt, ReadEventsRequest request) {
    return callCertified(
        attempt.withMinIndex(request.getMinIndex()),
        LogGrpc.getReadEventsMethod(),
        request,
        StateResponse::getOrderCertificate,
        (response, checkpoint) -> {
          StateSummary summary = verifySummary(response, checkpoint);
          ClusterAccess.checkFloor(summary.logSize(), request.getMinIndex());
          checkStateHeight(summary, request.getMinHeight());
          return new FeedPage(request, response, checkpoint, summary, cluster.getEpochs().copy());
        });
  }

  private static void checkStateHeight(StateSummary summary, long minHeight) {
    InvalidProofException.checkProof(
        summary.block().height() >= minHeight,
        "the answer is stale: its state has height %d, expected at least %d",
        summary.block().height(),
        minHeight);
  }

  /** {@code verifyProof} receives the answer's proof and the certified summary. */
  private <Q, T> CompletableFuture<Proven<T>> readState(
      Attempt attempt,
      MethodDescriptor<Q, StateResponse> method,
      Q request,
      BiFunction<ByteString, StateSummary, T> verifyProof) {
    return callCertified(
        attempt,
        method,
        request,
        StateResponse::getOrderCertificate,
        (response, checkpoint) -> {
          StateSummary summary = verifySummary(response, checkpoint);
          ClusterAccess.checkFloor(summary.logSize(), attempt.minIndex());
          return new Proven<>(verifyProof.apply(response.getProof(), summary), summary.logSize());
        });
  }

  private static StateSummary verifySummary(StateResponse response, Checkpoint checkpoint) {
    StateSummary summary = WireBytes.decodeField(response.getStateSummary(), StateSummary::decode);
    OutcomeProof.checkSummary(summary, checkpoint);
    return summary;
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
