package org.zinnia.tierlog.client;

import io.grpc.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.zinnia.tierlog.client.failover.SubmitFailover;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;

/**
 * Resolves bundles whose identifiers other bundles have ordered, by look-ups at the replica that
 * said so. One answer covers a whole run. A bundle's first round of look-ups therefore asks for one
 * identifier, and each later round spaces its identifiers by the length of the runs that it has
 * seen.
 */
final class LookUpResolver {
  private static final int MIN_LOOK_UPS_IN_PROGRESS = 2;
  private static final int MAX_LOOK_UPS_IN_PROGRESS = 48;

  /** Enough for a slow link. The failover leaves a replica that gives no result much sooner. */
  private static final int STALL_TIMEOUTS_PER_LOOK_UP = 64;

  private final ClusterAccess cluster;
  private final ReplicaQueries queries;
  private final SubmitFailover<PendingBundle> failover;
  private final ReplicaQueries.Attempt attempt;
  private final LongConsumer onResolved;
  private final Consumer<Throwable> onFailure;

  /** The bundles that wait for their next round. */
  private final SequencedMap<Long, Integer> stridesByRequestId = new LinkedHashMap<>();

  private final Set<Long> requestIds = new HashSet<>();
  private int lookUpCount;

  /** Look-ups share the link, so with too many in progress none ends before the failover moves. */
  private int window = MIN_LOOK_UPS_IN_PROGRESS;

  private boolean isCancelled;

  /** {@code onResolved} gets the request id of each bundle whose instructions all have a result. */
  LookUpResolver(
      ClusterAccess cluster,
      SubmitFailover<PendingBundle> failover,
      int replica,
      LongConsumer onResolved,
      Consumer<Throwable> onFailure) {
    this.cluster = cluster;
    this.queries = new ReplicaQueries(cluster);
    this.failover = failover;
    this.attempt =
        new ReplicaQueries.Attempt(
            replica, STALL_TIMEOUTS_PER_LOOK_UP * cluster.getStallTimeoutMs());
    this.onResolved = onResolved;
    this.onFailure = onFailure;
  }

  void addBundle(long requestId) {
    if (requestIds.add(requestId)) {
      stridesByRequestId.put(requestId, Limits.MAX_BUNDLE_INSTRUCTIONS);
      startRounds();
    }
  }

  void cancel() {
    isCancelled = true;
  }

  private void startRounds() {
    while (!isCancelled && lookUpCount < window && !stridesByRequestId.isEmpty()) {
      Map.Entry<Long, Integer> next = stridesByRequestId.pollFirstEntry();
      PendingBundle bundle = failover.findBundle(next.getKey());
      if (bundle == null || bundle.isResolved()) {
        requestIds.remove(next.getKey());
      } else {
        startRound(next.getKey(), bundle, next.getValue());
      }
    }
  }

  private void startRound(long requestId, PendingBundle bundle, int stride) {
    List<InstructionId> ids = bundle.listUnresolved(stride, window - lookUpCount);
    lookUpCount += ids.size();
    long lateAtMs = ClusterAccess.getNowMs() + cluster.getStallTimeoutMs() / 3;
    cluster.handleResult(
        ids.stream()
            .map(id -> lookUp(requestId, bundle, id))
            .reduce((first, second) -> first.thenCombine(second, Math::max))
            .orElseThrow(),
        longestRunLength -> {
          lookUpCount -= ids.size();
          window =
              Math.clamp(
                  ClusterAccess.getNowMs() < lateAtMs ? window + ids.size() : window / 2,
                  MIN_LOOK_UPS_IN_PROGRESS,
                  MAX_LOOK_UPS_IN_PROGRESS);
          stridesByRequestId.put(requestId, longestRunLength);
          startRounds();
        },
        onFailure);
  }

  /** Returns how many instructions the answer covered. */
  private CompletableFuture<Integer> lookUp(
      long requestId, PendingBundle bundle, InstructionId id) {
    // At once, since another look-up of the round may never return.
    return askReplica(attempt, bundle, id)
        .exceptionallyCompose(error -> resolvePruned(bundle, id, error))
        .whenComplete(
            (_, _) -> {
              if (bundle.isResolved()) {
                onResolved.accept(requestId);
              }
            });
  }

  private CompletableFuture<Integer> askReplica(
      ReplicaQueries.Attempt target, PendingBundle bundle, InstructionId id) {
    return bundle.getUnresolvedCount() == 1
        ? queries
            .lookUp(target, id)
            .thenApply(
                receipt -> {
                  bundle.resolveInstruction(requireFound(receipt, id));
                  return 1;
                })
        : queries
            .lookUpRun(target, id)
            .thenApply(
                found -> {
                  OrderedRun ordered = requireFound(found, id);
                  bundle.resolveOtherRun(ordered);
                  return ordered.getRun().getInstructionCount();
                });
  }

  /** Ends the bundle's instructions that {@code error} proves to be pruned, or else repeats it. */
  private CompletableFuture<Integer> resolvePruned(
      PendingBundle bundle, InstructionId id, Throwable error) {
    PrunedHistoryException pruned =
        PrunedHistoryException.findIn(error).orElseThrow(() -> new CompletionException(error));
    return bundle.hasNewInstruction()
        ? askAllVoters(bundle, id)
        : CompletableFuture.completedFuture(failPruned(bundle, id, pruned));
  }

  /**
   * If a correct replica has pruned an identifier that is this new, another writer had used it. The
   * proof of a horizon does not show that: it rests on the log's time, which a lying leader can
   * advance by minutes. So this waits for a receipt, or for more than f replicas that have pruned
   * it.
   */
  private CompletableFuture<Integer> askAllVoters(PendingBundle bundle, InstructionId id) {
    List<Integer> voters = cluster.getConfiguration().listVoters();
    int faultyCount = (voters.size() - 1) / 3;
    List<PrunedHistoryException> claims = new ArrayList<>();
    CompletableFuture<Integer> result = new CompletableFuture<>();
    List<CompletableFuture<?>> answers = new ArrayList<>();
    for (int voter : voters) {
      answers.add(
          askReplica(new ReplicaQueries.Attempt(voter, attempt.timeoutMs()), bundle, id)
              .whenComplete(
                  (runLength, error) -> {
                    if (error == null) {
                      result.complete(runLength);
                    } else {
                      PrunedHistoryException.findIn(error).ifPresent(claims::add);
                      if (claims.size() > faultyCount && !result.isDone()) {
                        result.complete(resolveConfirmed(bundle, id, claims));
                      }
                    }
                  }));
    }
    var _ =
        CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
            .whenComplete(
                (_, _) ->
                    result.completeExceptionally(
                        Status.UNAVAILABLE
                            .withDescription("too few replicas confirm that " + id + " is pruned")
                            .asRuntimeException()));
    return result;
  }

  private static int resolveConfirmed(
      PendingBundle bundle, InstructionId id, List<PrunedHistoryException> claims) {
    PrunedHistoryException lowest =
        Collections.min(claims, Comparator.comparingLong(PrunedHistoryException::getFirstSequence));
    bundle.resolvePrunedConflicts(lowest.getFirstSequence());
    return failPruned(bundle, id, lowest);
  }

  /** Fails the pruned instructions that have no result, and returns how many the proof covers. */
  private static int failPruned(
      PendingBundle bundle, InstructionId id, PrunedHistoryException pruned) {
    bundle.failBelowSequence(pruned.getFirstSequence(), pruned);
    return Math.clamp(pruned.getFirstSequence() - id.sequence(), 1, Limits.MAX_BUNDLE_INSTRUCTIONS);
  }

  private static <T> T requireFound(Optional<T> answer, InstructionId id) {
    return answer.orElseThrow(
        () ->
            new InvalidProofException(
                "the replica reported " + id + " as ordered, but has no proof"));
  }
}
