package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.execution.LogExecutor;
import org.zinnia.tierlog.core.execution.StateMachine;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.ledger.SettlementLedger;
import org.zinnia.tierlog.protocol.cluster.Genesis;

class LogExecutorTest {
  /** Bug 57: the first ledger stayed in the heap for good. */
  @Test
  void releasesItsFirstLedgerOnceASnapshotIsInstalled() {
    SnapshotCluster run = new SnapshotCluster(SnapshotCluster.createSpec(4, 1, 1 << 20), 1);
    run.commitBlocks(100);
    Machine wiped = run.getMachine(3);
    wiped.wipeDisk();
    wiped.startProcess();
    Genesis genesis = run.cluster.getEpoch(0).getGenesis();
    List<WeakReference<StateMachine>> ledgers = new ArrayList<>();
    LogExecutor executor =
        new LogExecutor(
            genesis,
            wiped.getLog(),
            SnapshotCluster.getOutcomes(wiped),
            () -> {
              StateMachine ledger = new SettlementLedger(genesis);
              ledgers.add(new WeakReference<>(ledger));
              return ledger;
            },
            _ -> {});

    run.waitUntil(() -> wiped.getLog().getSpans().size() > 1, "a snapshot is installed");
    executor.executeNextBlock();
    System.gc();

    assertThat(ledgers.getFirst().get()).isNull();
    assertThat(executor.getMaxStateBytes(run.cluster.getEpoch(0).getConfiguration())).isPositive();
  }
}
