package org.zinnia.tierlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.mempool.entry.LoadState;
import org.zinnia.tierlog.mempool.entry.LogCondition;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.replica.ReplicaLifecycle;
import org.zinnia.tierlog.replica.ReplicaStatus;
import org.zinnia.tierlog.server.runtime.LogEvent;

class StatusLogTest {
  /** Bug 482: blocks that were not executed count as missing once a snapshot has passed them. */
  @ParameterizedTest
  @CsvSource({
    "791, 2, snapshot_installed",
    "6, 1, history_lost",
    "0, 1, backfill_complete",
    "4, 1,"
  })
  void namesTheCauseOfMissingBlocks(long missingCount, long snapshotCount, String expectedName) {
    assertThat(
            StatusLog.findHistoryEvent(
                    createStatus(5, 1), createStatus(missingCount, snapshotCount))
                .map(LogEvent::name)
                .orElse(null))
        .isEqualTo(expectedName);
  }

  private static ReplicaStatus createStatus(long missingBlockCount, long installedSnapshotCount) {
    return new ReplicaStatus(
        0,
        Hash.ZERO,
        null,
        0,
        ReplicaLifecycle.SYNCING,
        false,
        null,
        false,
        null,
        null,
        new View(1, 0),
        0,
        List.of(0),
        List.of(0L),
        List.of(),
        List.of(),
        LogCondition.NORMAL,
        false,
        new LoadState(0, 1, 0, 0, false, 0),
        Checkpoint.GENESIS,
        0,
        0,
        missingBlockCount,
        installedSnapshotCount,
        List.of(),
        null);
  }
}
