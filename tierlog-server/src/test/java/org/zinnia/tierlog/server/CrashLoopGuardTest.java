package org.zinnia.tierlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.execution.ApplicationFailedException;
import org.zinnia.tierlog.execution.BlockRunner;
import org.zinnia.tierlog.ledger.LedgerCluster;
import org.zinnia.tierlog.ledger.ScriptedLog;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** Each guard stands for one process, on a log without blocks. */
class CrashLoopGuardTest {
  private static final long HEIGHT = 3;

  private final ScriptedLog log =
      new ScriptedLog(new LedgerCluster(1, 0).getEpoch(), new MemoryDisk());
  @TempDir private Path directory;
  private long nowNs;
  private long certifiedHeight;

  /** Bug 1049: after a second kill, a healthy jar's block was refused until a restart. */
  @Test
  void oneCrashDelaysNothing() throws IOException {
    crashInBlock(startProcess());

    runBlock(startProcess(), HEIGHT);
  }

  @Test
  void retriesARefusedBlockAfterADelayThatGrowsWithEachCrash() throws IOException {
    crashTwice();

    for (int delayMin : List.of(5, 20, 60, 60)) {
      CrashLoopGuard guard = startProcess();
      runBlock(guard, HEIGHT - 1);
      assertRefused(guard, delayMin);
      nowNs += TimeUnit.MINUTES.toNanos(delayMin) - 1;
      assertThat(guard.pollRetry()).isFalse();
      nowNs++;
      assertThat(guard.pollRetry()).isTrue();
      assertThat(guard.pollRetry()).isFalse();
      crashInBlock(guard);
    }
  }

  @Test
  void restartDuringTheDelayTriesAtOnce() throws IOException {
    crashTwice();
    assertRefused(startProcess(), 5);

    runBlock(startProcess(), HEIGHT);

    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void certifiedBlockIsNotRefused() throws IOException {
    crashTwice();
    certifiedHeight = HEIGHT;

    runBlock(startProcess(), HEIGHT);
  }

  /** Bug 1180: a heap that was too small for a certified block ended every start. */
  @Test
  void refusesACertifiedBlockThatHasEndedTwoProcesses() throws IOException {
    certifiedHeight = HEIGHT;
    crashTwice();

    assertRefused(startProcess(), 5);
  }

  /** Bug 1300. */
  @Test
  void refusesAnOldBlockThatHasEndedTwoProcessesAndKeepsExecutingNewOnes() throws IOException {
    crashInBlock(startProcess().getHistoryRunner());
    crashInBlock(startProcess().getHistoryRunner());
    CrashLoopGuard guard = startProcess();
    BlockRunner historyRunner = guard.getHistoryRunner();
    assertThat(historyRunner.isDeferred(HEIGHT)).isFalse();

    assertRefused(historyRunner, 5);
    assertThat(historyRunner.isDeferred(HEIGHT)).isTrue();
    runBlock(guard, HEIGHT + 1);

    nowNs += TimeUnit.MINUTES.toNanos(5);
    assertThat(guard.pollRetry()).isTrue();
    assertThat(historyRunner.isDeferred(HEIGHT)).isFalse();
    runBlock(historyRunner, HEIGHT);
  }

  /** Otherwise a new block and an old one would reset each other's count, and end every start. */
  @Test
  void oldBlocksWaitWhileANewBlockIsRefused() throws IOException {
    crashTwice();
    CrashLoopGuard guard = startProcess();
    assertRefused(guard, 5);

    assertThat(guard.getHistoryRunner().isDeferred(HEIGHT - 1)).isTrue();
  }

  @Test
  void readsTheMarkerOfAnEarlierReleaseAndIgnoresAnEmptyOne() throws IOException {
    Files.writeString(directory.resolve("executing-height"), HEIGHT + " 0");
    crashInBlock(startProcess());
    assertRefused(startProcess(), 5);

    Files.writeString(directory.resolve("executing-height"), "");
    runBlock(startProcess(), HEIGHT);
  }

  private CrashLoopGuard startProcess() throws IOException {
    return new CrashLoopGuard(
        directory, BlockRunner.DIRECT, log.getStore(), () -> certifiedHeight, () -> nowNs);
  }

  private void crashTwice() throws IOException {
    crashInBlock(startProcess());
    crashInBlock(startProcess());
  }

  /** Bug 1105: an error that Java code throws unwound the stack, which deleted the marker. */
  private static void crashInBlock(BlockRunner guard) {
    Runnable task =
        () -> {
          throw new OutOfMemoryError("too large to fit in a String");
        };
    assertThatThrownBy(() -> guard.runBlock(HEIGHT, task, () -> false))
        .isInstanceOf(OutOfMemoryError.class);
  }

  private static void runBlock(BlockRunner guard, long height) {
    AtomicBoolean hasRun = new AtomicBoolean();
    guard.runBlock(height, () -> hasRun.set(true), () -> false);
    assertThat(hasRun).isTrue();
  }

  private static void assertRefused(BlockRunner guard, int delayMin) {
    assertThatThrownBy(() -> runBlock(guard, HEIGHT))
        .isInstanceOf(ApplicationFailedException.class)
        .hasMessageContaining("tries again in " + delayMin + " min");
  }
}
