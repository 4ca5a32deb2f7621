package org.zinnia.tierlog.gateway.writer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LogProbeTest {
  @Test
  void reportsALogThatDoesNotCommitUntilItDoes() throws InterruptedException {
    AtomicReference<CompletableFuture<Void>> refresh =
        new AtomicReference<>(CompletableFuture.failedFuture(new TimeoutException()));
    try (LogProbe probe = new LogProbe(refresh::get, () -> false)) {
      waitUntil(() -> probe.getFailure().isPresent());
      assertThat(probe.getFailure().orElseThrow()).contains("no quorum");

      refresh.set(CompletableFuture.completedFuture(null));

      waitUntil(() -> probe.getFailure().isEmpty());
    }
  }

  @Test
  void reportsARevokedKey() throws InterruptedException {
    try (LogProbe probe = new LogProbe(() -> CompletableFuture.completedFuture(null), () -> true)) {
      waitUntil(() -> probe.getFailure().isPresent());
      assertThat(probe.getFailure()).hasValue("the client key has been revoked");
    }
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }
}
