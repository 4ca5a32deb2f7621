package org.zinnia.tierlog.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.message.SnapshotManifest;
import org.zinnia.tierlog.execution.CertifiedState;
import org.zinnia.tierlog.execution.LogExecutor;
import org.zinnia.tierlog.execution.StateHeader;
import org.zinnia.tierlog.execution.StateMachine;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** Bug 1045: a restart of execution loaded the state while readers still held the previous copy. */
class ExecutionRestartTest {
  private static final LedgerCluster CLUSTER = new LedgerCluster(100, 10_000);

  private final ScriptedLog log = new ScriptedLog(CLUSTER.getEpoch(), new MemoryDisk());
  private final List<StateSummary> summaries = new ArrayList<>();
  private final LogExecutor executor =
      new LogExecutor(
          CLUSTER.getGenesis(), log.getStore(), log.getStore(), this::createLedger, summaries::add);
  private int loadCount;
  private long paymentCount;

  /** Without certificates, the stored state gets ahead of the one that readers have. */
  @ParameterizedTest
  @ValueSource(ints = {0, 540})
  void resumesFromTheRowsInMemory(int blocksWithoutCertificate) {
    orderPayments(10, /* hasCertificate= */ true);
    orderPayments(blocksWithoutCertificate, /* hasCertificate= */ false);
    StateMachine.Snapshot served = executor.getCertifiedState().application();
    long servedBalance = LedgerCluster.readProvenBalance(served, "1:0");

    for (int count = 0; count < 2; count++) {
      executor.restartExecution();
      executor.executeNextBlock();
    }
    orderPayments(10, /* hasCertificate= */ true);

    assertThat(loadCount).isZero();
    assertThat(LedgerCluster.readProvenBalance(served, "1:0")).isEqualTo(servedBalance);
    CertifiedState latest = executor.getCertifiedState();
    assertThat(LedgerCluster.readProvenBalance(latest.application(), "1:0"))
        .isGreaterThan(servedBalance)
        .isEqualTo(10_000 + latest.summary().logSize());
  }

  @Test
  void releasesTheServedStateBeforeItLoadsAnInstalledOne() {
    orderPayments(10, /* hasCertificate= */ true);
    CertifiedState installed = executor.getCertifiedState();
    long height = installed.summary().block().height();
    List<Bytes> chunks = installed.serializer().get();
    SegmentStore behind = new ScriptedLog(CLUSTER.getEpoch(), new MemoryDisk()).getStore();
    LogExecutor follower =
        new LogExecutor(CLUSTER.getGenesis(), behind, behind, this::createLedger, _ -> {});
    List<Integer> loadCountsAtRelease = new ArrayList<>();
    follower.setStateListener(
        state -> {
          if (state == null) {
            loadCountsAtRelease.add(loadCount);
          }
        });
    SnapshotManifest manifest =
        new SnapshotManifest(
            installed.certificate(),
            installed.summary(),
            log.getStore().readBlock(height).proposal(),
            log.getStore().readAccumulator(height),
            1);

    behind.appendSnapshot(
        new StateHeader(installed.summary(), chunks.getFirst())
            .createSnapshot(manifest, List.of(), chunks));
    follower.executeNextBlock();

    assertThat(loadCount).isOne();
    assertThat(loadCountsAtRelease).containsExactly(0);
  }

  private void orderPayments(int blockCount, boolean hasCertificate) {
    for (int count = 0; count < blockCount; count++) {
      Bundle bundle =
          CLUSTER.signBundle(0, paymentCount++, LedgerCluster.encodeTransfer("0:0", "1:0", 1));
      log.commitBlock(
          List.of(bundle), summaries.isEmpty() ? null : summaries.getLast(), hasCertificate);
      while (executor.executeNextBlock()) {}
    }
  }

  private StateMachine createLedger() {
    StateMachine ledger = new SettlementLedger(CLUSTER.getGenesis());
    return (StateMachine)
        Proxy.newProxyInstance(
            StateMachine.class.getClassLoader(),
            new Class<?>[] {StateMachine.class},
            (_, method, arguments) -> {
              loadCount += method.getName().equals("restoreSnapshot") ? 1 : 0;
              return method.invoke(ledger, arguments);
            });
  }
}
