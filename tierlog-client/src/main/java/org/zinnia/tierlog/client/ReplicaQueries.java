package org.zinnia.tierlog.client;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.zinnia.tierlog.protocol.api.GetBalanceRequest;
import org.zinnia.tierlog.protocol.api.GetNextSequencesRequest;
import org.zinnia.tierlog.protocol.api.GetNextSequencesResponse;
import org.zinnia.tierlog.protocol.api.GetOutcomesRequest;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.api.LookUpRequest;
import org.zinnia.tierlog.protocol.api.LookUpResponse;
import org.zinnia.tierlog.protocol.api.RangeResponse;
import org.zinnia.tierlog.protocol.api.ReadRangeRequest;
import org.zinnia.tierlog.protocol.api.StateResponse;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.BalancePageProof;
import org.zinnia.tierlog.protocol.ledger.BlockOutcomes;
import org.zinnia.tierlog.protocol.ledger.BlockOutcomesProof;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.Checkpoint;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.proof.InstructionProof;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.proof.RunProof;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/**
 * Single attempts of each read, on a given replica. A future completes only with a verified answer
 * to the question that was asked, and fails otherwise.
 */
final class ReplicaQueries {
  /** Which replica to ask, the floor that its answer must reach, and how long it may take. */
  record Attempt(int replica, long minIndex, long timeoutMs) {}

  private final ClusterAccess cluster;

  ReplicaQueries(ClusterAccess cluster) {
    this.cluster = cluster;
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

  /** Returns a proven lower bound on the next sequence of each of the member's {@code streams}. */
  CompletableFuture<List<Long>> getNextSequences(Attempt attempt, List<Integer> streams) {
    int member = cluster.getCredentials().member();
    GetNextSequencesRequest request =
        GetNextSequencesRequest.newBuilder()
            .setMember(member)
            .addAllStreams(streams)
            .setMinIndex(attempt.minIndex())
            .build();
    return callCertified(
        attempt,
        LogGrpc.getGetNextSequencesMethod(),
        request,
        GetNextSequencesResponse::getOrderCertificate,
        (response, checkpoint) -> {
          InvalidProofException.checkProof(
              response.getLastRunsCount() == streams.size(),
              "the answer is about %d streams, expected %d",
              response.getLastRunsCount(),
              streams.size());
          return IntStream.range(0, streams.size())
              .mapToObj(
                  i ->
                      verifyLastRun(
                          response.getLastRuns(i),
                          checkpoint,
                          new StreamId(member, streams.get(i))))
              .toList();
        });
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

  CompletableFuture<BlockOutcomes> getBlockOutcomes(Attempt attempt, long index) {
    return callCertified(
        attempt,
        LogGrpc.getGetOutcomesMethod(),
        GetOutcomesRequest.newBuilder().setIndex(index).setMinIndex(attempt.minIndex()).build(),
        StateResponse::getOrderCertificate,
        (response, checkpoint) -> {
          StateSummary summary = verifySummary(response, checkpoint);
          BlockOutcomesProof proof =
              WireBytes.decodeField(response.getProof(), BlockOutcomesProof::decode);
          InvalidProofException.checkProof(
              proof.computeOutcomeRoot().equals(summary.outcomeRoot()),
              "the outcomes do not lead to the certified outcome root");
          InvalidProofException.checkProof(
              proof.outcomes().containsIndex(index), "the outcomes omit index %d", index);
          return proof.outcomes();
        });
  }

  CompletableFuture<Balance> getBalance(Attempt attempt, AccountId account) {
    GetBalanceRequest request =
        GetBalanceRequest.newBuilder()
            .setMember(account.member())
            .setAccount(account.index())
            .setMinIndex(attempt.minIndex())
            .build();
    return callCertified(
        attempt,
        LogGrpc.getGetBalanceMethod(),
        request,
        StateResponse::getOrderCertificate,
        (response, checkpoint) -> {
          StateSummary summary = verifySummary(response, checkpoint);
          ClusterAccess.checkFloor(summary.logSize(), attempt.minIndex());
          BalancePageProof proof =
              WireBytes.decodeField(response.getProof(), BalancePageProof::decode);
          InvalidProofException.checkProof(
              proof.computeApplicationDigest().equals(summary.applicationDigest()),
              "the balances do not lead to the certified application digest");
          InvalidProofException.checkProof(
              proof.page().containsAccount(account), "the balances omit account %s", account);
          return new Balance(account, proof.page().getBalance(account), summary.logSize());
        });
  }

  private static StateSummary verifySummary(StateResponse response, Checkpoint checkpoint) {
    StateSummary summary = WireBytes.decodeField(response.getStateSummary(), StateSummary::decode);
    InvalidProofException.checkProof(
        summary.computeDigest().equals(checkpoint.stateDigest()),
        "the state summary is not the one that the checkpoint at height %d certifies",
        checkpoint.height());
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
        .callUnary(attempt.replica(), method, request, attempt.timeoutMs());
  }
}
