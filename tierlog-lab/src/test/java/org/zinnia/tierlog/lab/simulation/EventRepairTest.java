package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.port.EventStore;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** Bug 1028: events below the stored snapshot were neither copied nor computed again. */
class EventRepairTest {
  private static final int MEMBER = SnapshotCluster.BUSY_STREAM.member();
  private static final long LOST_INDEX = 40;

  private final RepairCluster cluster = new RepairCluster(3, 6000, Set.of(1, 2));
  private final Machine first = cluster.machines.getFirst();
  private final List<FeedBatch> expected = new ArrayList<>();
  private MerkleAccumulator feed = MerkleAccumulator.EMPTY;

  private int damageCount;

  EventRepairTest() {
    EventStore.Reader reader = getEvents(first).openReader(MEMBER, feed);
    while (expected.isEmpty() || expected.getLast().endIndex() < cluster.getLogSize() - 10) {
      expected.add(reader.readBatch(expected.size()));
      feed = feed.appendLeaf(expected.getLast().computeLeafHash());
    }
  }

  @Test
  void copiesDamagedEventsAboveALostBlockDespiteForgedAnswers() {
    loseBlock();
    cluster.forgeAnswersOf(cluster.machines.get(1));
    cluster.forgeAnswersOf(cluster.machines.get(2));
    damageEvents(cluster.getDisk(first));

    cluster.scrubStore(first);

    assertThat(getEvents(first).getGaps().ranges()).isNotEmpty();
    waitUntilSourcesAreExhausted(first);
    checkFeed(first);
  }

  @Test
  void aFailedReadStartsTheRepairOfTheWholeFile() {
    loseBlock();
    damageEvents(cluster.getDisk(first));

    assertThatThrownBy(() -> checkFeed(first)).isInstanceOf(HistoryUnavailableException.class);

    waitUntilSourcesAreExhausted(first);
    checkFeed(first);
  }

  @Test
  void copiesDamagedCopiesAgainAndKeepsThemAcrossAPowerCut() {
    loseBlock();
    for (int count = 0; count < 2; count++) {
      damageEvents(cluster.getDisk(first));
      cluster.scrubStore(first);
      waitUntilSourcesAreExhausted(first);
    }

    RepairCluster.restartProcess(first);

    checkFeed(first);
  }

  @Test
  void computesEventsAgainThatEveryReplicaHasLost() {
    cluster.run.commitBlocks(600);
    for (Machine machine : cluster.machines) {
      damageEvents(cluster.getDisk(machine));
    }
    cluster.machines.forEach(cluster::scrubStore);

    for (Machine machine : cluster.machines) {
      cluster.waitUntilCurrent();
      cluster.waitUntil(() -> machine.getStatus().missingBlockCount() == 0, machine + " is whole");
      checkFeed(machine);
    }
  }

  /** Releases up to 0.4.0 wrote no {@code event-coverage}. */
  @ParameterizedTest
  @ValueSource(strings = {"events-[0-9]+", "event.*"})
  void reportsDeletedFilesUntilItHasCopiedThem(String deletedNames) {
    cluster.run.commitBlocks(600);
    Machine source = cluster.machines.getLast();
    cluster.restrictSourcesTo(first);
    first.damageDisk(
        disk ->
            disk.listFiles().stream()
                .filter(name -> name.matches(deletedNames))
                .forEach(disk::deleteFile));
    first.startProcess();
    RepairCluster.getStore(first).checkFiles(0);
    cluster.waitUntilCurrent();

    assertThat(first.getStatus().missingBlockCount()).isPositive();
    assertThat(first.getStatus().possibleSources()).containsExactly(1, 2, 3);

    cluster.restrictSourcesTo(source);
    cluster.waitUntil(() -> first.getStatus().missingBlockCount() == 0, first + " is whole");
    checkFeed(first);
  }

  private void loseBlock() {
    cluster.loseBatchEverywhere(LOST_INDEX);
    cluster.waitUntilCurrent();
  }

  private void waitUntilSourcesAreExhausted(Machine machine) {
    cluster.waitUntilCurrent();
    cluster.waitUntil(
        () -> !machine.getStatus().possibleSources().contains(3), "member 3 is exhausted");
  }

  /** Flips a byte in every 500 of each file of events. */
  private void damageEvents(MemoryDisk disk) {
    // A second flip of the same byte would repair it.
    damageCount++;
    for (String name : disk.listFiles()) {
      for (long offset = 2500;
          name.matches("(events|event-copies)-[0-9]+") && offset < disk.getSize(name);
          offset += 500) {
        disk.flipByte(name, offset + damageCount);
      }
    }
  }

  private void checkFeed(Machine machine) {
    for (int number = 0; number < expected.size(); number++) {
      EventStore.Reader reader = getEvents(machine).openReader(MEMBER, feed);
      FeedBatch batch = reader.readBatch(number);
      assertThat(batch).isEqualTo(expected.get(number));
      assertThat(reader.proveLeaf(number, feed.leafCount()).computeRoot(batch.computeLeafHash()))
          .isEqualTo(feed.computeRoot());
    }
  }

  private static EventStore getEvents(Machine machine) {
    return RepairCluster.getStore(machine).getEventStore();
  }
}
