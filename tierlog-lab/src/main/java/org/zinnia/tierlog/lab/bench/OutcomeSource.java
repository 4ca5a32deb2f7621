package org.zinnia.tierlog.lab.bench;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads certified outcomes through the members' clients. */
@FunctionalInterface
interface OutcomeSource {
  /** Does not block. The future completes once the member's client has verified them all. */
  CompletableFuture<?> readOutcomes(int member, List<Long> indexes);
}
