package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Observer;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;

/** Votes that are durable while the commits before them are still queued for the log. */
class OvertakingVoteTest {
  private static final int LOG_SYNC_DELAY_MS = 7000;

  private final Cluster cluster =
      Fixtures.startCluster(
          ClusterSpec.create(4, 1, Scenario.CONTINENTAL),
          Invariant::createSafetyInvariants,
          0,
          1,
          2,
          3);

  /** Bug 620: that lock commits nothing, so no replica could execute the state that it names. */
  @Test
  void theLogResumesAfterAPowerCutAtTheFirstLockOfAView() {
    cluster.getScheduler().runFor(3000);
    cluster.getMachines().forEach(machine -> machine.setLogSyncDelayMs(LOG_SYNC_DELAY_MS));
    long durableHeight = cluster.getCommittedHeight();
    Machine leader = cluster.getSite(cluster.getSite(0).getStatus().topLayerLeader());
    runUntil(() -> leader.getStatus().checkpoint().executedHeight() > durableHeight);
    Set<Machine> lockedMachines = new HashSet<>();
    cluster.addObserver(
        new Observer() {
          @Override
          public void onSignatureSent(Machine machine, Statement statement) {
            if (statement instanceof VoteStatement vote
                && vote.engine().isTopLayer()
                && vote.view().round() > 0
                && vote.committed() != null
                && lockedMachines.add(machine)) {
              cluster.getScheduler().scheduleAfter(0, machine::cutPower);
            }
          }
        });
    leader.cutPower();
    runUntil(() -> lockedMachines.size() == 3);
    cluster.getScheduler().runFor(1000);

    for (Machine machine : cluster.getMachines()) {
      machine.setLogSyncDelayMs(0);
      if (machine != leader) {
        machine.startProcess();
        assertThat(machine.getLog().getCommittedHeight()).isLessThanOrEqualTo(durableHeight);
      }
    }

    new ProgressResumes(cluster).measureRecoveryMs();
  }

  private void runUntil(BooleanSupplier condition) {
    assertThat(cluster.getScheduler().runUntil(condition, LOG_SYNC_DELAY_MS)).isTrue();
  }
}
