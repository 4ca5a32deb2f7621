package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;

/** Bug 57: a replica that keeps installing snapshots merges their spans. */
class SpanMergeTest {
  private final SnapshotCluster run =
      new SnapshotCluster(SnapshotCluster.createSpec(4, 1, 32 << 20), 1);
  private final Machine machine = run.getMachine(3);

  @Test
  void theFilesOfMergedSpansAreDeleted() {
    for (int round = 0; round < 5; round++) {
      installSnapshot();
      waitUntilMerged();
    }

    assertThat(listFiles())
        .filteredOn(name -> name.matches("([0-9]+-)?(heights.index|outcomes.data)"))
        .hasSize(4);
  }

  @ParameterizedTest(name = "after {0} operations")
  @ValueSource(ints = {0, 7, 19, 31, 43, 59, 73, 89, 107, 131, 163, 199})
  void aPowerCutDuringAMergeLosesNothing(int operationCount) {
    installSnapshot();
    waitUntilMerged();
    installSnapshot();
    run.waitUntil(() -> machine.getLog().getMissingBlockCount() == 0, "the gap is closed");
    machine.cutPowerAfter(operationCount);
    run.waitUntil(() -> machine.getStatus() == null, "the power is cut");
    machine.startProcess();

    waitUntilMerged();
  }

  @Test
  void aReplayOfTheWholeLogRepeatsTheMerge() {
    for (int round = 0; round < 3; round++) {
      installSnapshot();
      waitUntilMerged();
    }
    machine.damageDisk(disk -> disk.createEmptyFile("must-verify"));
    machine.startProcess();

    assertThat(machine.getLog().getSpans()).hasSize(2);
    assertThat(Objects.requireNonNull(machine.getStatus()).missingBlockCount()).isZero();
    waitUntilMerged();
  }

  @ParameterizedTest(name = "segment {0} from the end")
  @ValueSource(ints = {1, 3, 5, 7, 9, 11, 13, 15})
  void aSegmentThatIsLostAfterAMergeIsRestored(int segmentCount) {
    for (int round = 0; round < 2; round++) {
      installSnapshot();
      waitUntilMerged();
    }
    String name =
        listFiles().stream()
            .filter(file -> file.endsWith(".log"))
            .toList()
            .reversed()
            .get(segmentCount);
    machine.damageDisk(
        disk -> {
          disk.deleteFile(name);
          disk.createEmptyFile("must-verify");
        });
    machine.startProcess();
    run.waitUntil(
        () -> Objects.requireNonNull(machine.getStatus()).missingBlockCount() == 0,
        "the history is whole");

    run.checkEquivalence(machine, run.getMachine(0));
  }

  private void installSnapshot() {
    machine.killProcess();
    run.commitBlocks(4 * SnapshotCluster.LAG_BLOCKS);
    machine.startProcess();
    run.waitUntil(
        () -> Objects.requireNonNull(machine.getStatus()).installedSnapshotCount() > 0,
        "a snapshot is installed");
  }

  private void waitUntilMerged() {
    run.waitUntil(() -> machine.getLog().getSpans().size() == 2, "two spans are left");
    run.checkEquivalence(machine, run.getMachine(0));
  }

  private List<String> listFiles() {
    List<String> names = new ArrayList<>();
    machine.damageDisk(disk -> names.addAll(disk.listFiles()));
    return names;
  }
}
