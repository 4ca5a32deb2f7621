package org.zinnia.tierlog.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.message.SnapshotManifest;
import org.zinnia.tierlog.execution.BlockRunner;
import org.zinnia.tierlog.execution.CertifiedState;
import org.zinnia.tierlog.execution.LogExecutor;
import org.zinnia.tierlog.execution.StateHeader;
import org.zinnia.tierlog.execution.StateMachine;
import org.zinnia.tierlog.ledger.settlement.SettlementFactory;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** What the runner of a jar's blocks controls. */
class BlockRunnerTest implements BlockRunner {
  private final LedgerCluster cluster =
      new LedgerCluster(1, 1, new ApplicationSpec(Map.of(), Hash.ZERO, false));
  private final ScriptedLog log = new ScriptedLog(cluster.getEpoch(), new MemoryDisk());
  private final LogExecutor executor =
      new LogExecutor(
          cluster.getGenesis(),
          log.getStore(),
          log.getStore(),
          this::createMachine,
          _ -> {},
          this,
          BlockRunner.DIRECT);
  private final List<Long> snapshotHeights = new ArrayList<>();
  private long runningHeight;
  private long firstDeferredHeight = Long.MAX_VALUE;

  @Override
  public void runBlock(long height, Runnable task, BooleanSupplier isObsolete) {
    runningHeight = height;
    task.run();
    runningHeight = 0;
  }

  @Override
  public boolean isDeferred(long height) {
    return height >= firstDeferredHeight;
  }

  /** Bug 1242: a heap that the state's digest exhausted was not guarded, and ended every start. */
  @Test
  void snapshotIsPartOfItsBlock() {
    commitBlocks();

    while (executor.executeNextBlock()) {}

    assertThat(snapshotHeights).containsExactly(1L, 2L, 3L, 4L);
  }

  /** Bug 1241. */
  @Test
  void deferredBlockIsExecutedLater() {
    commitBlocks();
    firstDeferredHeight = 2;
    while (executor.executeNextBlock()) {}
    assertThat(snapshotHeights).containsExactly(1L);

    firstDeferredHeight = Long.MAX_VALUE;
    while (executor.executeNextBlock()) {}

    assertThat(snapshotHeights).containsExactly(1L, 2L, 3L, 4L);
  }

  /** Bug 1300: a backfilled block that exhausted the heap was not guarded. */
  @Test
  void historyRunnerRunsTheBlocksBelowAnInstalledSnapshot() {
    List<StateSummary> summaries = new ArrayList<>();
    LogExecutor source =
        new LogExecutor(
            cluster.getGenesis(),
            log.getStore(),
            log.getStore(),
            this::createMachine,
            summaries::add);
    for (int count = 0; count < 4 * StateSummary.INTERVAL_BLOCKS; count++) {
      log.commitBlock(List.of(), summaries.isEmpty() ? null : summaries.getLast(), true);
      source.executeNextBlock();
    }
    CertifiedState installed = source.getCertifiedState();
    long height = installed.summary().block().height();
    List<Bytes> chunks = installed.serializer().get();
    SnapshotManifest manifest =
        new SnapshotManifest(
            installed.certificate(),
            installed.summary(),
            log.getStore().readBlock(height).proposal(),
            log.getStore().readAccumulator(height),
            1);
    ScriptedLog behind = new ScriptedLog(cluster.getEpoch(), new MemoryDisk());
    behind.commitBlock(List.of(), null, true);
    behind
        .getStore()
        .appendSnapshot(
            new StateHeader(installed.summary(), chunks.getFirst())
                .createSnapshot(manifest, List.of(), chunks));
    List<Long> oldHeights = new ArrayList<>();
    BlockRunner historyRunner =
        (oldHeight, task, _) -> {
          oldHeights.add(oldHeight);
          task.run();
        };
    LogExecutor follower =
        new LogExecutor(
            cluster.getGenesis(),
            behind.getStore(),
            behind.getStore(),
            this::createMachine,
            _ -> {},
            BlockRunner.DIRECT,
            historyRunner);

    while (follower.executeNextBlock()) {}

    assertThat(oldHeights).containsExactly(1L);
  }

  private void commitBlocks() {
    for (int count = 0; count < StateSummary.INTERVAL_BLOCKS; count++) {
      log.commitBlock(List.of(), null, true);
    }
  }

  private StateMachine createMachine() {
    StateMachine machine =
        new SettlementLedger(cluster.getGenesis(), (_, _) -> new SettlementFactory());
    return (StateMachine)
        Proxy.newProxyInstance(
            StateMachine.class.getClassLoader(),
            new Class<?>[] {StateMachine.class},
            (_, method, arguments) -> {
              if (method.getName().equals("createSnapshot")) {
                snapshotHeights.add(runningHeight);
              }
              return method.invoke(machine, arguments);
            });
  }
}
