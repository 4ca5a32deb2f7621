package org.zinnia.tierlog.gateway.writer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.zinnia.tierlog.protocol.cluster.Parameters;

@Timeout(60)
class LogProbeTest {
  @Test
  void reportsALogThatDoesNotCommitUntilItDoes() throws InterruptedException {
    AtomicReference<CompletableFuture<Void>> refresh =
        new AtomicReference<>(CompletableFuture.failedFuture(new TimeoutException()));
    try (LogProbe probe = new LogProbe(refresh::get, () -> false, () -> LogProbe.MIN_TIMEOUT)) {
      waitUntil(() -> probe.getFailure().isPresent());
      assertThat(probe.getFailure().orElseThrow()).contains("no quorum");

      refresh.set(CompletableFuture.completedFuture(null));

      waitUntil(() -> probe.getFailure().isEmpty());
    }
  }

  @Test
  void reportsARevokedKey() throws InterruptedException {
    try (LogProbe probe =
        new LogProbe(
            () -> CompletableFuture.completedFuture(null),
            () -> true,
            () -> LogProbe.MIN_TIMEOUT)) {
      waitUntil(() -> probe.getFailure().isPresent());
      assertThat(probe.getFailure()).hasValue("the client key has been revoked");
    }
  }

  /** Bug 116: a fixed timeout of 5 s failed under a block interval that governance accepts. */
  @Test
  void acceptsACommitThatTakesOneLongBlockInterval() throws Exception {
    Parameters parameters =
        new Parameters(100, 100, 6000, 1000, 6600, 13_000, 50, 8 << 20, 1000, "");
    CompletableFuture<Void> commit = new CompletableFuture<>();
    try (LogProbe probe =
        new LogProbe(() -> commit, () -> false, () -> LogProbe.computeTimeout(parameters))) {
      Thread.sleep(parameters.blockIntervalMs());

      assertThat(probe.getFailure()).isEmpty();
    }
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }
}
