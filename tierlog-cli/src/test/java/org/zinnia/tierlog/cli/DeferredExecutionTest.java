package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.lab.cluster.Polling;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.replica.ReplicaLifecycle;
import org.zinnia.tierlog.replica.ReplicaStatus;

@Timeout(180)
class DeferredExecutionTest {
  private static final int MEMBER = 3;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Bug 1322. */
  @Test
  void aReplicaThatBecomesAVoterExecutesItsBlocksWithoutAnotherCommit(@TempDir Path directory)
      throws Exception {
    try (GovernanceCluster cluster = new GovernanceCluster(directory)) {
      cluster.applyChanges("--application " + RecordingApplication.writeJar(directory));
      long summaryHeight;
      do {
        cluster.waitUntilActive(MEMBER);
        summaryHeight = restartAndIsolate(cluster);
      } while (summaryHeight == 0);
      long expectedHeight = summaryHeight;

      assertThat(
              Polling.waitUntil(
                  TIMEOUT,
                  () -> cluster.getServer(MEMBER).getStatus().executedHeight() >= expectedHeight))
          .as("block %d is executed", expectedHeight)
          .isTrue();
    }
  }

  /**
   * Isolates the member once it votes, and returns the height of a deferred state summary. If none
   * is deferred, it isolates nothing and returns 0, since a status shows only summaries.
   */
  private static long restartAndIsolate(GovernanceCluster cluster) throws Exception {
    cluster.stopReplica(MEMBER);
    long minHeight = cluster.getServer(0).getStatus().checkpoint().height() + 12;
    assertThat(
            Polling.waitUntil(
                TIMEOUT, () -> cluster.getServer(0).getStatus().checkpoint().height() >= minHeight))
        .isTrue();
    CompletableFuture<Long> deferredHeight = new CompletableFuture<>();
    cluster.setPollListener(
        replica -> {
          if (replica.getIdentity().getLatestId() != MEMBER || deferredHeight.isDone()) {
            return;
          }
          ReplicaStatus status = replica.getStatus();
          if (status.lifecycle() != ReplicaLifecycle.VOTER) {
            return;
          }
          long height = status.checkpoint().height();
          long summaryHeight = height - height % StateSummary.INTERVAL_BLOCKS;
          if (summaryHeight <= status.checkpoint().executedHeight()) {
            deferredHeight.complete(0L);
            return;
          }
          cluster.isolateReplica(MEMBER);
          // Execution must defer the last commit before this status is published.
          LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
          deferredHeight.complete(summaryHeight);
        });
    cluster.startReplica(MEMBER);
    return deferredHeight.get();
  }
}
