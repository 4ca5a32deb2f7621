package org.zinnia.tierlog.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.zinnia.tierlog.client.ReplicaQueries.Attempt;

/**
 * Repeats a read that one replica has pruned on the voters, whose horizons may be lower. Not
 * thread-safe.
 */
final class RetainedHistorySearch {
  private static final int NONE = -1;

  /** An attempt is not repeated, and may have to connect first. */
  private static final long MIN_TIMEOUT_MS = 2000;

  /** A voter that has timed out is left out for this long, or it would delay every read. */
  private static final long STALL_EXCLUSION_MS = 10_000;

  private final ClusterAccess cluster;
  private final Map<Integer, Long> exclusionEndsMs = new HashMap<>();

  /** It is asked first, so that consecutive reads do not each go to every voter. */
  private int lastHolder = NONE;

  RetainedHistorySearch(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  /**
   * Returns any voter's answer to {@code query} if {@code error} is a {@link
   * PrunedHistoryException}. Without an answer, it fails with the lowest proven horizon.
   */
  <T> CompletableFuture<T> retryIfPruned(
      Throwable error, Function<Attempt, CompletableFuture<T>> query) {
    PrunedHistoryException claim = PrunedHistoryException.findIn(error).orElse(null);
    if (claim == null) {
      return CompletableFuture.failedFuture(error);
    }
    List<PrunedHistoryException> claims = new ArrayList<>(List.of(claim));
    int holder = lastHolder;
    return askVoters(voter -> voter == holder, query, claims)
        .exceptionallyCompose(_ -> askVoters(voter -> voter != holder, query, claims));
  }

  /** Adds each proven horizon to {@code claims}. */
  private <T> CompletableFuture<T> askVoters(
      IntPredicate isSelected,
      Function<Attempt, CompletableFuture<T>> query,
      List<PrunedHistoryException> claims) {
    CompletableFuture<T> result = new CompletableFuture<>();
    List<CompletableFuture<?>> answers = new ArrayList<>();
    long nowMs = ClusterAccess.getNowMs();
    long timeoutMs = Math.max(MIN_TIMEOUT_MS, cluster.getStallTimeoutMs());
    for (int voter : cluster.getConfiguration().listVoters()) {
      if (isSelected.test(voter) && exclusionEndsMs.getOrDefault(voter, nowMs) <= nowMs) {
        answers.add(
            query
                .apply(new Attempt(voter, timeoutMs).withFloorOf(cluster))
                .whenComplete(
                    (value, error) -> {
                      if (error != null) {
                        recordFailure(voter, error, claims);
                      } else if (!result.isDone()) {
                        lastHolder = voter;
                        result.complete(value);
                      }
                    }));
      }
    }
    var _ =
        CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
            .whenComplete(
                (_, _) ->
                    result.completeExceptionally(
                        Collections.min(
                            claims,
                            Comparator.comparingLong(PrunedHistoryException::getFirstIndex))));
    return result;
  }

  private void recordFailure(int voter, Throwable error, List<PrunedHistoryException> claims) {
    PrunedHistoryException.findIn(error).ifPresent(claims::add);
    if (ReplicaFailure.fromError(error).kind() == ReplicaFailure.Kind.STALLED) {
      exclusionEndsMs.put(voter, ClusterAccess.getNowMs() + STALL_EXCLUSION_MS);
    }
  }
}
