package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage.StateRange;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.server.ServerHooks;

class SlowSnapshotTest {
  private static final int RANGE_TIMEOUTS = 3;

  private SnapshotCluster run;
  private int rangeCount;
  private int batchRequestCount;

  /** Bug 49: each manifest reset the timeout, so a range never got more than two block timeouts. */
  @Test
  void installsASnapshotWhoseRangesEachTakeLongerThanTheFirstTimeout() {
    startWithEmptyDisk();

    run.checkEquivalence(run.getMachine(3), run.getMachine(0));
    assertThat(run.getMachine(3).getLog().getSpans()).hasSizeGreaterThan(1);
  }

  /** Bug 57: spans are never merged. */
  @Test
  void numberOfSpansDoesNotGrowWithEachSnapshot() {
    run = new SnapshotCluster(SnapshotCluster.createSpec(4, 1, 32 << 20), 1);
    Machine lagging = run.getMachine(3);
    for (int round = 0; round < 4; round++) {
      lagging.killProcess();
      run.commitBlocks(4 * SnapshotCluster.LAG_BLOCKS);
      lagging.startProcess();
      run.checkEquivalence(lagging, run.getMachine(0));
    }

    assertThat(lagging.getLog().getSpans()).hasSizeLessThan(4);
  }

  private void startWithEmptyDisk() {
    ClusterSpec spec = SnapshotCluster.createSpec(4, 1, 1 << 20);
    spec =
        spec.withSyncOptions(
            spec.syncOptions().withSnapshots(SnapshotCluster.LAG_BLOCKS, 512, 1 << 20));
    int delayMs = RANGE_TIMEOUTS * spec.parameters().blockTimeoutMs();
    for (int member = 0; member < 3; member++) {
      spec =
          spec.withMachine(member, new ClusterSpec.MachineSpec(member, delayRanges(delayMs), true));
    }
    run =
        new SnapshotCluster(
            spec.withMachine(3, new ClusterSpec.MachineSpec(3, countBatchRequests(), true)), 1);
    run.commitBlocks(100);
    Machine wiped = run.getMachine(3);

    wiped.wipeDisk();
    wiped.startProcess();
  }

  /** Bug 49: replay's repeated requests kept the link so full that no range arrived in time. */
  @Test
  void replayRequestsNoBatchesWhileRangesAreLate() {
    startWithEmptyDisk();
    run.waitUntil(() -> rangeCount >= 3, "two ranges have been late");
    assertThat(batchRequestCount).isPositive();
    batchRequestCount = 0;

    run.waitUntil(
        () -> run.getMachine(3).getLog().getSpans().size() > 1, "a snapshot is installed");

    assertThat(batchRequestCount).isZero();
  }

  /** Drops the requests until a snapshot is installed, so that replay keeps repeating them. */
  private ServerHooks countBatchRequests() {
    return new ServerHooks() {
      @Override
      public Network decorateNetwork(Network network) {
        return (members, message) -> {
          if (message instanceof DisseminationMessage.BatchRequest
              && run.getMachine(3).hasLostDisk()
              && run.getMachine(3).getLog().getSpans().size() == 1) {
            batchRequestCount++;
          } else {
            network.multicast(members, message);
          }
        };
      }
    };
  }

  private ServerHooks delayRanges(int delayMs) {
    return new ServerHooks() {
      @Override
      public Network decorateNetwork(Network network) {
        return (members, message) -> {
          if (message instanceof PeerMessage.Sync(StateRange _)
              && run.getMachine(3).getLog().getSpans().size() == 1) {
            rangeCount++;
            run.cluster
                .getScheduler()
                .scheduleAfter(delayMs, () -> network.multicast(members, message));
          } else {
            network.multicast(members, message);
          }
        };
      }
    };
  }
}
