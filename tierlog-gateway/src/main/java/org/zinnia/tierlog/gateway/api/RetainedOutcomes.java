package org.zinnia.tierlog.gateway.api;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.client.PrunedHistoryException;
import org.zinnia.tierlog.client.TierlogClient;

/** Reads many outcomes, of which some may be pruned. */
final class RetainedOutcomes {
  private RetainedOutcomes() {}

  /** Returns, by index, the outcomes of those {@code indexes} that are not pruned. */
  static CompletableFuture<Map<Long, OutcomeCode>> fetchOutcomes(
      TierlogClient client, List<Long> indexes) {
    return client
        .getOutcomeCodes(indexes)
        .thenApply(
            codes -> {
              Map<Long, OutcomeCode> outcomes = new HashMap<>();
              for (int i = 0; i < indexes.size(); i++) {
                outcomes.put(indexes.get(i), codes.get(i));
              }
              return outcomes;
            })
        .exceptionallyCompose(
            failure ->
                PrunedHistoryException.findIn(failure)
                    .map(
                        pruned ->
                            fetchOutcomes(
                                client,
                                indexes.stream()
                                    .filter(index -> index >= pruned.getFirstIndex())
                                    .toList()))
                    .orElseGet(() -> CompletableFuture.failedFuture(failure)));
  }
}
