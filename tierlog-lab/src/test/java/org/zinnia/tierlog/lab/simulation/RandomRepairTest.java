package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.zinnia.tierlog.lab.simulation.RepairCluster.Item;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.storage.DiskFile;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/**
 * Bugs 9, 10, 11, 30 and 31: random sequences of damage, repair, kills, snapshots, backfill,
 * restores and archiving lose nothing that has one intact copy, and any replica alone then supplies
 * a new disk. Odd seeds also lose parts of the log everywhere. {@code -DseedCount=N} runs more
 * seeds.
 */
class RandomRepairTest {
  private static final int ROUND_COUNT = 6;
  private static final int FAULTS_PER_ROUND = 6;

  private record SegmentBackup(MemoryDisk disk, String name, Bytes content) {}

  private final List<SegmentBackup> backups = new ArrayList<>();
  private RepairCluster cluster;
  private RandomGenerator random;

  static IntStream listSeeds() {
    return IntStream.range(Integer.getInteger("firstSeed", 0), Integer.getInteger("seedCount", 4));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void keepsEveryItemThatHasOneIntactCopy(int seed) {
    cluster = new RepairCluster(seed);
    random = new SplittableRandom(seed);
    boolean losesBlocks = seed % 2 == 1;
    Map<Item, Object> expected = cluster.readSurvivingItems();
    for (int round = 0; round < ROUND_COUNT; round++) {
      if (round == ROUND_COUNT / 2) {
        cluster.extendHistory();
        expected = cluster.readSurvivingItems();
      }
      if (losesBlocks && round % 2 == 0) {
        expected = loseEverywhere(expected);
      }
      List<Machine> victims = new ArrayList<>(cluster.machines);
      victims.remove(random.nextInt(victims.size()));
      for (int count = 0; count < FAULTS_PER_ROUND; count++) {
        applyFault(drawElement(victims));
        cluster.runFor(random.nextInt(random.nextBoolean() ? 50 : 2000));
      }
      checkAllReplicas(expected, losesBlocks);
      if (random.nextInt(3) == 0) {
        cluster.machines.forEach(RepairCluster::requestVerification);
        cluster.machines.forEach(Machine::startProcess);
        checkAllReplicas(expected, losesBlocks);
      }
    }
    Machine replaced = drawElement(cluster.machines);
    for (Machine source : cluster.machines) {
      if (!source.equals(replaced)) {
        cluster.waitUntil(
            () -> source.getStatus().possibleSources().isEmpty(), source + " needs no other disk");
        cluster.replaceDisk(replaced, source, expected);
      }
    }
  }

  private void checkAllReplicas(Map<Item, Object> expected, boolean losesBlocks) {
    cluster.machines.forEach(cluster::scrubStore);
    for (Machine machine : cluster.machines) {
      if (losesBlocks) {
        cluster.checkItems(machine, expected);
      } else {
        cluster.checkWholeOnceReady(machine, expected);
      }
    }
    cluster.waitUntilCurrent();
  }

  private Map<Item, Object> loseEverywhere(Map<Item, Object> items) {
    long index =
        drawElement(
                items.keySet().stream()
                    .filter(item -> item.kind() == RepairCluster.ItemKind.ENTRY)
                    .toList())
            .index();
    boolean isWholeSegment = random.nextBoolean();
    for (Machine machine : cluster.machines) {
      long position = RepairCluster.findBatchPosition(machine, index);
      String name = RepairCluster.getSegmentName(position);
      backUpSegment(cluster.findDisk(machine, name), name);
      if (isWholeSegment) {
        cluster.getDisk(machine).deleteFile(name);
        cluster.getArchive(machine).deleteFile(name);
      } else {
        cluster.flipLogByte(machine, position);
      }
    }
    cluster.machines.forEach(cluster::scrubStore);
    Map<Item, Object> surviving = cluster.readSurvivingItems();
    assertThat(surviving.keySet()).doesNotContain(new Item(RepairCluster.ItemKind.ENTRY, index));
    checkAllReplicas(surviving, /* losesBlocks= */ true);
    return cluster.readSurvivingItems();
  }

  private void applyFault(Machine machine) {
    MemoryDisk disk = cluster.getDisk(machine);
    switch (random.nextInt(10)) {
      case 0 -> machine.damageDisk(_ -> machine.cutPower());
      case 1 -> RepairCluster.requestVerification(machine);
      case 2 -> {
        // The others must form a quorum.
        cluster.waitUntilCurrent();
        machine.wipeDisk();
      }
      case 3 -> {
        cluster.waitUntilCurrent();
        machine.killProcess();
        cluster.runFor(5000);
      }
      case 4 -> {
        RepairCluster.requestVerification(machine);
        backups.reversed().stream()
            .filter(
                backup ->
                    List.of(disk, cluster.getArchive(machine)).contains(backup.disk())
                        && random.nextBoolean())
            .forEach(RandomRepairTest::restoreSegment);
      }
      case 5, 6 -> machine.damageDisk(_ -> damageFile(machine, listOldSegments(machine)));
      case 7 -> cluster.archiveSegments(machine);
      default ->
          machine.damageDisk(
              _ ->
                  damageFile(
                      machine,
                      disk.listFiles().stream()
                          .filter(name -> name.matches(".*(index|data|snapshot|checkpoint)"))
                          .toList()));
    }
    machine.startProcess();
    if (random.nextBoolean()) {
      cluster.scrubStore(machine);
    }
  }

  /** Leaves out the segments that may hold the latest safety state, which a quorum must keep. */
  private List<String> listOldSegments(Machine machine) {
    MemoryDisk disk = cluster.getDisk(machine);
    return Stream.concat(
            cluster.getArchive(machine).listFiles().stream(), disk.listFiles().stream())
        .filter(
            name ->
                name.endsWith(".log") && name.compareTo(cluster.getSafetySegmentBound(disk)) < 0)
        .toList();
  }

  private void damageFile(Machine machine, List<String> names) {
    if (names.isEmpty()) {
      return;
    }
    String name = drawElement(names);
    MemoryDisk disk = cluster.findDisk(machine, name);
    if (name.endsWith(".log")) {
      backUpSegment(disk, name);
    }
    if (disk.getSize(name) == 0 || random.nextInt(3) == 0) {
      disk.deleteFile(name);
    } else {
      disk.flipByte(name, random.nextLong(disk.getSize(name)));
    }
  }

  private void backUpSegment(MemoryDisk disk, String name) {
    backups.add(new SegmentBackup(disk, name, disk.read(name, 0, (int) disk.getSize(name))));
  }

  private static void restoreSegment(SegmentBackup backup) {
    try (DiskFile file = backup.disk().openFile(backup.name())) {
      file.write(0, List.of(backup.content()));
      file.sync();
    }
    backup.disk().syncDirectory();
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
