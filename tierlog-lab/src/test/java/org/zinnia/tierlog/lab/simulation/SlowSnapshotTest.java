package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage.StateRange;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.server.ServerHooks;

class SlowSnapshotTest {
  private static final int RANGE_TIMEOUTS = 3;

  private SnapshotCluster run;

  /** Bug 49: each manifest reset the timeout, so a range never got more than two block timeouts. */
  @Test
  void installsASnapshotWhoseRangesEachTakeLongerThanTheFirstTimeout() {
    ClusterSpec spec = SnapshotCluster.createSpec(4, 1, 1 << 20);
    spec =
        spec.withSyncOptions(
            spec.syncOptions().withSnapshots(SnapshotCluster.LAG_BLOCKS, 512, 1 << 20));
    int delayMs = RANGE_TIMEOUTS * spec.parameters().blockTimeoutMs();
    for (int member = 0; member < 3; member++) {
      spec =
          spec.withMachine(member, new ClusterSpec.MachineSpec(member, delayRanges(delayMs), true));
    }
    run = new SnapshotCluster(spec, 1);
    run.commitBlocks(100);
    Machine wiped = run.getMachine(3);

    wiped.wipeDisk();
    wiped.startProcess();

    run.checkEquivalence(wiped, run.getMachine(0));
    assertThat(wiped.getLog().getSpans()).hasSizeGreaterThan(1);
  }

  private ServerHooks delayRanges(int delayMs) {
    return new ServerHooks() {
      @Override
      public Network decorateNetwork(Network network) {
        return (members, message) -> {
          if (message instanceof PeerMessage.Sync(StateRange _)
              && run.getMachine(3).getLog().getSpans().size() == 1) {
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
