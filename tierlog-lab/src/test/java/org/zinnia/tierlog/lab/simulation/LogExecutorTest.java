package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.execution.LogExecutor;
import org.zinnia.tierlog.execution.StateMachine;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.ledger.SettlementLedger;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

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
    // This call also keeps the executor reachable during the collection.
    assertThat(executor.getFirstSkippedHeight()).isZero();
  }

  /**
   * Bug 30: the snapshot outlives damaged outcomes, so resuming from it does not reproduce them.
   */
  @ParameterizedTest
  @ValueSource(strings = {"outcomes.data", "outcomes.index", "outcome-nodes.index"})
  void recomputesDamagedOutcomesWithoutAnyPeer(String fileName) {
    RepairCluster cluster = new RepairCluster(1);
    Machine machine = cluster.machines.getFirst();
    Map<RepairCluster.Item, Object> expected = cluster.readItems(machine);
    cluster.waitUntil(
        () -> RepairCluster.getStore(machine).getSnapshotHeight(0) > 0, "a snapshot is stored");
    cluster.machines.forEach(Machine::killProcess);

    for (Consumer<MemoryDisk> damage :
        List.<Consumer<MemoryDisk>>of(
            disk -> disk.flipByte(fileName, 50), disk -> disk.deleteFile(fileName))) {
      machine.damageDisk(damage);
      machine.startProcess();
      cluster.scrubStore(machine);

      cluster.checkWholeOnceReady(machine, expected);
    }
  }
}
