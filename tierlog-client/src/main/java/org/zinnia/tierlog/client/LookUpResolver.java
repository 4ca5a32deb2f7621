package org.zinnia.tierlog.client;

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
    CompletableFuture<Integer> runLength =
        bundle.getUnresolvedCount() == 1
            ? queries
                .lookUp(attempt, id)
                .thenApply(
                    receipt -> {
                      bundle.resolveInstruction(requireFound(receipt, id));
                      return 1;
                    })
            : queries
                .lookUpRun(attempt, id)
                .thenApply(
                    found -> {
                      OrderedRun ordered = requireFound(found, id);
                      bundle.resolveOtherRun(ordered);
                      return ordered.getRun().getInstructionCount();
                    });
    // At once, since another look-up of the round may never return.
    return runLength
        .exceptionally(error -> resolvePruned(bundle, id, error))
        .whenComplete(
            (_, _) -> {
              if (bundle.isResolved()) {
                onResolved.accept(requestId);
              }
            });
  }

  /**
   * Fails the bundle's instructions that {@code error} proves to be pruned, and rethrows any other
   * error.
   */
  private static int resolvePruned(PendingBundle bundle, InstructionId id, Throwable error) {
    PrunedHistoryException pruned =
        PrunedHistoryException.findIn(error).orElseThrow(() -> new CompletionException(error));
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
