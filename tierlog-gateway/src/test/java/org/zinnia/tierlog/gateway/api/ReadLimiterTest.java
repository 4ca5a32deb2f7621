package org.zinnia.tierlog.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ReadLimiterTest {
  /** Bug 59: callers' reads took all calls that a replica grants, so the probe failed. */
  @Test
  void startsNoReadWhileTheMaximumIsInProgress() {
    ReadLimiter limiter = new ReadLimiter();
    List<CompletableFuture<Integer>> started = new ArrayList<>();
    Supplier<CompletableFuture<Integer>> read =
        () -> {
          started.add(new CompletableFuture<>());
          return started.getLast();
        };
    for (int i = 0; i <= ReadLimiter.MAX_CALLS; i++) {
      assertThatThrownBy(() -> limiter.runRead(1, read, System.nanoTime()))
          .isInstanceOf(ApiException.class);
    }
    assertThat(started).hasSize(ReadLimiter.MAX_CALLS);

    started.getFirst().completeExceptionally(new TimeoutException());

    assertThat(limiter.runRead(1, () -> CompletableFuture.completedFuture(7), System.nanoTime()))
        .isEqualTo(7);
  }

  /** Bug 1515. */
  @Test
  void readsTheOutcomesOfASubmissionWhileReadsAreAtTheirLimit() {
    ReadLimiter limiter = new ReadLimiter();
    for (int i = 0; i <= ReadLimiter.MAX_CALLS; i++) {
      assertThatThrownBy(
              () -> limiter.runRead(1, CompletableFuture<Integer>::new, System.nanoTime()))
          .isInstanceOf(ApiException.class);
    }

    assertThat(
            limiter.runOutcomeRead(
                1000, () -> CompletableFuture.completedFuture(7), System.nanoTime()))
        .isEqualTo(7);
  }
}
