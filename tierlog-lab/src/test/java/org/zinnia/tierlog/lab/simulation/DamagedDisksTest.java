package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.BlockContents;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.DamagedStoreException;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.server.ServerHooks;
import org.zinnia.tierlog.storage.Disk;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** Damages the disks of all replicas at once, under load and across epochs. */
class DamagedDisksTest {
  static final int FRAME_HEADER_BYTES = 36;
  private static final int BATCH_KIND = 3;
  private static final int COMMIT_KIND = 5;
  private static final int SAFETY_KIND = 6;

  private record StoredRecord(long position, int byteCount, int kind) {}

  /** The commit records and batches that one replica keeps. */
  private record Share(Set<Long> heights, Set<Long> lostBatchPositions) {}

  private final Map<Integer, MemoryDisk> disksByMember = new HashMap<>();

  /** Whether member 0 offers false starts of spans. */
  private boolean forgesSpanStarts;

  /** Whether member 0 also sends false outcomes, for which its peers may report it. */
  private boolean forgesOutcomes;

  private int forgedOutcomeAnswerCount;

  private final RandomGenerator forgeryRandom = new SplittableRandom(0);

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 3));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void recoversWhenEachBlockAndBatchSurvivesOnOneReplicaOnly(int seed) {
    SnapshotCluster run = createCluster(seed);
    RandomGenerator random = new SplittableRandom(seed);
    List<Share> shares = drawShares(run.cluster.getMachines(), random);

    for (int index = 0; index < shares.size(); index++) {
      Share share = shares.get(index);
      run.getMachine(index)
          .damageDisk(disk -> damageAllBut(share, disk, listRecords(disk), random));
    }

    checkRecovery(run);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void recoversFromRepeatedRandomDamageOnAllReplicas(int seed) {
    SnapshotCluster run = createCluster(seed);
    RandomGenerator random = new SplittableRandom(seed);
    run.getMachine(3).wipeDisk();
    run.getMachine(3).startProcess();
    run.waitUntilActive(run.getMachine(3));
    run.commitBlocks(8);

    for (int round = 0; round < 3; round++) {
      for (Machine machine : run.cluster.getMachines()) {
        machine.damageDisk(disk -> flipRandomBytes(disk, random));
      }
      checkRecovery(run);
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void recoversWithoutARestartWhenEachBlockAndBatchSurvivesOnOneReplicaOnly(int seed) {
    SnapshotCluster run = createCluster(seed);
    List<Machine> machines = run.cluster.getMachines();
    List<LogStore> stores = machines.stream().map(Machine::getLog).toList();
    RandomGenerator random = new SplittableRandom(seed);
    List<Share> shares = drawShares(machines, random);
    List<List<StoredRecord>> records =
        machines.stream()
            .map(machine -> listRecords(disksByMember.get(machine.getMember())))
            .toList();
    run.commitBlocks(SnapshotCluster.LAG_BLOCKS);
    for (int member = 0; member < shares.size(); member++) {
      damageAllBut(shares.get(member), disksByMember.get(member), records.get(member), random);
    }

    checkRecovery(run);

    assertThat(machines).map(Machine::getLog).isEqualTo(stores);
  }

  @Test
  void restoresACommitRecordThatEveryReplicaHasLostFromItsOwnProposal() {
    SnapshotCluster run = createCluster(1);
    RandomGenerator random = new SplittableRandom(1);

    for (Machine machine : run.cluster.getMachines()) {
      machine.damageDisk(
          disk -> flipByte(disk, filterKind(listRecords(disk), COMMIT_KIND).get(9), random));
    }

    checkRecovery(run);
  }

  @ParameterizedTest(name = "keepsLastCommitRecord={0}")
  @ValueSource(booleans = {false, true})
  void keepsTheLaterLogWhenEveryReplicaLosesTheSameSegment(boolean keepsLastCommitRecord) {
    SnapshotCluster run = createCluster(0);
    List<Machine> machines = run.cluster.getMachines();
    run.waitUntil(
        () -> machines.stream().allMatch(machine -> getStore(machine).getSnapshotHeight(0) > 0),
        "execution has stored a snapshot");
    int segment = keepsLastCommitRecord ? findSegmentThatSplitsABlock(machines) : 1;
    long lostHeight =
        machines.stream()
            .mapToLong(machine -> findLastHeightInSegment(machine, segment))
            .max()
            .orElseThrow();
    run.commitBlocks(SnapshotCluster.LAG_BLOCKS);
    Map<Machine, List<Proposal>> intactBlocks = new HashMap<>();
    machines.forEach(
        machine ->
            intactBlocks.put(machine, listBlocksOutsideSegment(machine, segment, lostHeight)));
    if (keepsLastCommitRecord) {
      assertThat(intactBlocks.values())
          .allMatch(blocks -> blocks.getLast().getHeight() == lostHeight);
    }
    long lostLogSize = machines.getFirst().getLog().readBlock(lostHeight).getCheckpoint().logSize();
    for (Machine machine : machines) {
      machine.damageDisk(
          disk -> {
            disk.deleteFile("%08x.log".formatted(segment));
            // Peers can supply this one, which the lower range must not hold up.
            disk.deleteFile("%08x.log".formatted(segment + 4 + 2 * machine.getMember()));
          });
    }

    for (int restartCount = 0; restartCount < 2; restartCount++) {
      machines.forEach(Machine::killProcess);
      machines.forEach(Machine::startProcess);
      machines.forEach(machine -> getStore(machine).checkFiles(0));
      run.commitBlocks(SnapshotCluster.LAG_BLOCKS);
    }

    for (Machine machine : machines) {
      SegmentStore store = getStore(machine);
      run.waitUntil(
          () -> store.getSalvage().listLostRanges().getLast().endHeight() <= lostHeight,
          "only the blocks that nobody has are missing");
      intactBlocks
          .get(machine)
          .forEach(
              block -> assertThat(store.readBlock(block.getHeight()).proposal()).isEqualTo(block));
      List<Long> indexes = new ArrayList<>();
      for (long height = lostHeight + 1; height <= store.getCommittedHeight(); height++) {
        new BlockContents(store, store.readBlock(height))
            .forEachInstruction((index, _, _, _) -> indexes.add(index));
      }
      assertThat(indexes)
          .isEqualTo(
              LongStream.range(
                      lostLogSize,
                      store.readBlock(store.getCommittedHeight()).getCheckpoint().logSize())
                  .boxed()
                  .toList());
    }
  }

  /** Member 3 completes the quorum, so its lag never reaches {@code snapshotLagBlocks}. */
  @ParameterizedTest(name = "hasCommittedBlock={0}")
  @ValueSource(booleans = {false, true})
  void replicaWhoseReplayStallsAtABatchThatAllHaveLostInstallsASnapshot(boolean hasCommittedBlock) {
    SnapshotCluster run =
        new SnapshotCluster(recordDisks(ClusterSpec.create(4, 1, NetworkProfile.LOCAL)), 1);
    Machine stalled = run.getMachine(3);
    // By the third round, both sources have pinned a state below the lost batch.
    for (int round = 1; round <= 3; round++) {
      run.cluster.getMachines().forEach(run::waitUntilActive);
      if (!hasCommittedBlock) {
        stalled.killProcess();
      }
      // These order every batch that the stopped replica holds.
      run.commitBlocks(8);
      long firstHeight = run.cluster.getCommittedHeight();
      run.commitBlocks(32);
      long lostHeight =
          LongStream.iterate(firstHeight, height -> height + 1)
              .filter(height -> !run.getMachine(0).getLog().readBlock(height).runs().isEmpty())
              .findFirst()
              .orElseThrow();
      for (Machine machine : run.cluster.getMachines().subList(0, hasCommittedBlock ? 4 : 3)) {
        long position = machine.getLog().readBlock(lostHeight).batches().getFirst().position();
        disksByMember.get(machine.getMember()).flipByte("00000000.log", position);
      }
      stalled.damageDisk(disk -> disk.deleteFile("heights.index"));
      run.getMachine(2).setPaused(true);
      stalled.startProcess();

      long targetHeight = run.cluster.getCommittedHeight() + 8;
      assertThat(
              run.cluster
                  .getScheduler()
                  .runUntil(() -> run.cluster.getCommittedHeight() >= targetHeight, 25_000))
          .as("the log resumes in round %d", round)
          .isTrue();
      assertThat(stalled.getLog().getSpans().getLast().baseHeight())
          .isGreaterThanOrEqualTo(lostHeight);
      assertThat(stalled.getLog().getSpans()).hasSize(round + 1);
      run.getMachine(2).setPaused(false);
    }
  }

  /** Member 0 also loses later blocks, in one range with those that no replica has. */
  @ParameterizedTest(name = "isWholeSegment={0}, hasOutcomeLiar={1}")
  @CsvSource({"false,false", "true,false", "false,true"})
  void replacingEveryDiskAfterBlocksAreLostEverywhereKeepsTheOthers(
      boolean isWholeSegment, boolean hasOutcomeLiar) {
    forgesSpanStarts = !isWholeSegment;
    forgesOutcomes = hasOutcomeLiar;
    SnapshotCluster run = createCluster(0);
    List<Machine> machines = run.cluster.getMachines();
    long lastHeight = run.cluster.getCommittedHeight();
    run.commitBlocks(SnapshotCluster.LAG_BLOCKS);
    Map<Long, List<Object>> original = readProvenBlocks(machines.getFirst(), lastHeight);
    List<Bytes> outcomes = readOutcomes(machines.getFirst(), original.keySet());
    // The proofs of the 15 leaves before it need nodes that it completes.
    long lostHeight = List.copyOf(original.keySet()).get(15);
    Map<Long, List<Object>> expected = new TreeMap<>();
    for (Machine machine : machines) {
      MemoryDisk disk = disksByMember.get(machine.getMember());
      long position = machine.getLog().readBlock(lostHeight).batches().getFirst().position();
      String segment = "%08x.log".formatted(position >>> 32);
      if (isWholeSegment || machine.getMember() == 0) {
        disk.deleteFile(segment);
      } else {
        disk.flipByte(segment, position & 0xffff_ffffL);
      }
      if (machine.getMember() == 0) {
        disk.deleteFile("%08x.log".formatted((position >>> 32) + 1));
      }
      assertThat(scrubStore(machine)).isTrue();
      expected.putAll(readProvenBlocks(machine, lastHeight));
    }
    assertThat(original).containsAllEntriesOf(expected);
    if (!isWholeSegment) {
      assertThat(expected).hasSize(original.size() - 1);
    }

    run.waitUntil(
        () -> hasBlocks(run.getMachine(0), expected.keySet()),
        "member 0 has restored its other blocks");
    for (Machine machine : machines.reversed()) {
      machine.wipeDisk();
      machine.startProcess();
      run.waitUntilActive(machine);
      run.waitUntil(
          () ->
              hasBlocks(machine, expected.keySet())
                  && machine.getLog().getContiguousHeight(lastHeight)
                      == machine.getLog().getCommittedHeight(),
          machine + " has backfilled");
      if (hasOutcomeLiar) {
        run.waitUntil(
            () -> !getStore(machine).lacksOutcomes(0, Long.MAX_VALUE),
            machine + " has every outcome");
        assertThat(readOutcomes(machine, original.keySet())).isEqualTo(outcomes);
      }
      run.commitBlocks(SnapshotCluster.LAG_BLOCKS);
    }
    run.getMachine(0).killProcess();
    run.getMachine(1).damageDisk(disk -> disk.deleteFile("index-checkpoint"));
    machines.forEach(Machine::startProcess);
    run.commitBlocks(SnapshotCluster.LAG_BLOCKS);

    for (Machine machine : machines) {
      assertThat(scrubStore(machine)).isTrue();
      assertThat(readProvenBlocks(machine, lastHeight)).containsAllEntriesOf(expected);
      assertThat(machine.getLog().getContiguousHeight(lastHeight))
          .isEqualTo(machine.getLog().getCommittedHeight());
    }
    assertThat(forgedOutcomeAnswerCount > 0).isEqualTo(hasOutcomeLiar);
  }

  private static List<Bytes> readOutcomes(Machine machine, Set<Long> heights) {
    return heights.stream().map(getStore(machine)::readOutcomes).toList();
  }

  private static boolean hasBlocks(Machine machine, Set<Long> heights) {
    List<Span> lostRanges = getStore(machine).getSalvage().listLostRanges();
    return heights.stream()
        .allMatch(
            height ->
                machine.getLog().getContiguousHeight(height - 1) >= height
                    && lostRanges.stream()
                        .noneMatch(
                            lost -> lost.baseHeight() < height && height <= lost.endHeight()));
  }

  /** Returns the proof and the instructions of each readable non-empty block, by height. */
  private static Map<Long, List<Object>> readProvenBlocks(Machine machine, long lastHeight) {
    LogStore log = machine.getLog();
    Map<Long, List<Object>> blocks = new TreeMap<>();
    for (long height = 1; height <= lastHeight; height++) {
      if (hasBlocks(machine, Set.of(height)) && !log.readBlock(height).runs().isEmpty()) {
        List<Object> values = new ArrayList<>(List.of(log.proveBlock(height, lastHeight)));
        new BlockContents(log, log.readBlock(height))
            .forEachInstruction(
                (index, stream, sequence, instruction) ->
                    values.addAll(
                        List.of(
                            instruction,
                            log.findHeightByIndex(index),
                            log.findHeightBySequence(stream, sequence))));
        blocks.put(height, values);
      }
    }
    return blocks;
  }

  /** Returns the blocks up to {@code lastHeight} whose commit records are in other segments. */
  private List<Proposal> listBlocksOutsideSegment(Machine machine, int segment, long lastHeight) {
    List<StoredRecord> commits =
        filterKind(listRecords(disksByMember.get(machine.getMember())), COMMIT_KIND);
    return LongStream.rangeClosed(1, lastHeight)
        .filter(height -> commits.get((int) height - 1).position() >>> 32 != segment)
        .mapToObj(height -> machine.getLog().readBlock(height).proposal())
        .toList();
  }

  /**
   * Returns the first segment whose last block has its commit record in a later one on every
   * machine.
   */
  private int findSegmentThatSplitsABlock(List<Machine> machines) {
    for (int candidate = 1; ; candidate++) {
      int segment = candidate;
      if (machines.stream()
          .allMatch(
              machine ->
                  filterKind(listRecords(disksByMember.get(machine.getMember())), COMMIT_KIND)
                              .get((int) findLastHeightInSegment(machine, segment) - 1)
                              .position()
                          >>> 32
                      > segment)) {
        return segment;
      }
    }
  }

  /** Returns the last height that has its commit record or a batch in the segment. */
  private long findLastHeightInSegment(Machine machine, int segment) {
    List<StoredRecord> commits =
        filterKind(listRecords(disksByMember.get(machine.getMember())), COMMIT_KIND);
    return IntStream.rangeClosed(1, commits.size())
        .filter(
            height ->
                commits.get(height - 1).position() >>> 32 == segment
                    || machine.getLog().readBlock(height).batches().stream()
                        .anyMatch(batch -> batch.position() >>> 32 == segment))
        .max()
        .orElseThrow();
  }

  private static SegmentStore getStore(Machine machine) {
    return (SegmentStore) machine.getLog();
  }

  private SnapshotCluster createCluster(int seed) {
    ClusterSpec spec = SnapshotCluster.createSpec(seed % 2 == 0 ? 4 : 8, 1 + seed % 2, 1 << 20);
    SnapshotCluster run = new SnapshotCluster(recordDisks(spec).withEpochDurationMs(3000), seed);
    run.commitBlocks(70 + seed % 30);
    return run;
  }

  private ClusterSpec recordDisks(ClusterSpec spec) {
    for (int member = 0; member < spec.memberCount(); member++) {
      // Hooks of their own exempt the replicas from the cluster's filter of replay.
      spec =
          spec.withMachine(
              member,
              new ClusterSpec.MachineSpec(
                  member, recordDisk(member), member != 0 || !forgesOutcomes));
    }
    return spec;
  }

  private ServerHooks recordDisk(int member) {
    return new ServerHooks() {
      @Override
      public Disk decorateDisk(Disk disk) {
        disksByMember.put(member, (MemoryDisk) disk);
        return disk;
      }

      @Override
      public Network decorateNetwork(Network network) {
        return (members, message) -> {
          if (member == 0) {
            network.multicast(members, forgeMessage(message));
          } else if (!forgesOutcomes || forgedOutcomeAnswerCount > 0 || !hasOutcomes(message)) {
            // The liar's outcomes come first, in any order of the sources.
            network.multicast(members, message);
          }
        };
      }
    };
  }

  private static boolean hasOutcomes(PeerMessage message) {
    return message instanceof PeerMessage.Sync(SyncMessage.Codes _)
        || (message instanceof PeerMessage.Sync(SyncMessage.Leaves leaves)
            && leaves.request().type() == SyncMessage.LeafType.OUTCOMES);
  }

  private PeerMessage forgeMessage(PeerMessage message) {
    // Forged events would be reported, and the invariants take this member for an honest one.
    if (!(message instanceof PeerMessage.Sync(SyncMessage answer))
        || answer instanceof SyncMessage.Events) {
      return message;
    }
    boolean hasOutcomes = hasOutcomes(message);
    if (!(hasOutcomes ? forgesOutcomes : forgesSpanStarts)) {
      return message;
    }
    SyncMessage forged = RepairCluster.forgeAnswer(answer, forgeryRandom);
    if (hasOutcomes && !forged.equals(answer)) {
      forgedOutcomeAnswerCount++;
    }
    return new PeerMessage.Sync(forged);
  }

  /** Restarts all replicas, scrubs as the server does, and compares every read across replicas. */
  private static void checkRecovery(SnapshotCluster run) {
    List<Machine> machines = run.cluster.getMachines();
    machines.forEach(Machine::startProcess);
    for (Machine machine : machines) {
      run.waitUntil(() -> scrubStore(machine), machine + " has no unknown damage");
    }
    run.commitBlocks(SnapshotCluster.LAG_BLOCKS);
    run.waitUntil(
        () -> machines.stream().allMatch(machine -> machine.getLog().getMissingBlockCount() == 0),
        "all replicas have backfilled");
    machines.forEach(run::waitUntilActive);
    machines.forEach(machine -> run.checkEquivalence(machine, machines.getFirst()));
  }

  private static boolean scrubStore(Machine machine) {
    try {
      return !getStore(machine).startScrub().checkNextBytes(Long.MAX_VALUE);
    } catch (DamagedStoreException _) {
      machine.killProcess();
      machine.startProcess();
      return false;
    }
  }

  /** A block without a certificate of its own stays with the block that has it. */
  private static List<Share> drawShares(List<Machine> machines, RandomGenerator random) {
    List<Share> shares =
        machines.stream().map(_ -> new Share(new HashSet<>(), new HashSet<>())).toList();
    long lastHeight =
        machines.stream()
            .mapToLong(machine -> machine.getLog().getCommittedHeight())
            .min()
            .orElseThrow();
    int blockOwner = 0;
    for (long height = 1; height <= lastHeight; height++) {
      shares.get(blockOwner).heights().add(height);
      CommittedBlock block = machines.get(blockOwner).getLog().readBlock(height);
      for (int batch = 0; batch < block.batches().size(); batch++) {
        int batchOwner = random.nextInt(machines.size());
        for (int index = 0; index < machines.size(); index++) {
          if (index != batchOwner) {
            shares
                .get(index)
                .lostBatchPositions()
                .add(
                    machines.get(index).getLog().readBlock(height).batches().get(batch).position());
          }
        }
      }
      blockOwner = block.certificate() == null ? blockOwner : random.nextInt(machines.size());
    }
    shares.forEach(share -> share.heights().addAll(List.of(lastHeight + 1, lastHeight + 2)));
    return shares;
  }

  /** Of the other kinds of record, it keeps half, and the latest safety state. */
  private static void damageAllBut(
      Share share, MemoryDisk disk, List<StoredRecord> records, RandomGenerator random) {
    long lastCommit = filterKind(records, COMMIT_KIND).getLast().position();
    long lastSafety = filterKind(records, SAFETY_KIND).getLast().position();
    long oldEnd =
        Math.min(lastSafety, filterKind(records, COMMIT_KIND).reversed().get(8).position());
    long height = 0;
    for (StoredRecord record : records) {
      boolean isLost =
          switch (record.kind()) {
            case COMMIT_KIND ->
                !share.heights().contains(++height) && record.position() < lastCommit;
            case BATCH_KIND -> share.lostBatchPositions().contains(record.position());
            default -> record.position() < oldEnd && random.nextBoolean();
          };
      if (isLost) {
        flipByte(disk, record, random);
      }
    }
  }

  /** Spares the two newest segments, so that a quorum keeps its latest safety state. */
  private static void flipRandomBytes(MemoryDisk disk, RandomGenerator random) {
    List<String> names = new ArrayList<>(disk.listFiles());
    List<String> segments = names.stream().filter(name -> name.endsWith(".log")).toList();
    names.removeAll(segments.subList(Math.max(0, segments.size() - 2), segments.size()));
    // Like the last segments, these hold the latest safety state, which a quorum must keep.
    names.removeIf(name -> name.startsWith("safety-"));
    names.removeIf(name -> disk.getSize(name) == 0);
    for (int count = 0; count < 16; count++) {
      String name = names.get(random.nextInt(names.size()));
      disk.flipByte(name, random.nextLong(disk.getSize(name)));
    }
  }

  /** Hits the frame's header half of the time. */
  private static void flipByte(MemoryDisk disk, StoredRecord record, RandomGenerator random) {
    disk.flipByte(
        "%08x.log".formatted(record.position() >>> 32),
        (int) record.position()
            + random.nextInt(random.nextBoolean() ? FRAME_HEADER_BYTES : record.byteCount()));
  }

  private static List<StoredRecord> filterKind(List<StoredRecord> records, int kind) {
    return records.stream().filter(record -> record.kind() == kind).toList();
  }

  /** Parses undamaged segments by the format in docs/internals/storage.md. */
  private static List<StoredRecord> listRecords(MemoryDisk disk) {
    List<StoredRecord> records = new ArrayList<>();
    for (String name : disk.listFiles()) {
      for (long offset = 0; name.endsWith(".log") && offset < disk.getSize(name); ) {
        ByteBuffer start = disk.read(name, offset, FRAME_HEADER_BYTES + 1).asByteBuffer();
        int byteCount = FRAME_HEADER_BYTES + start.getInt(0);
        records.add(
            new StoredRecord(
                (Long.parseLong(name, 0, 8, 16) << 32) + offset,
                byteCount,
                start.get(FRAME_HEADER_BYTES)));
        offset += byteCount;
      }
    }
    return records;
  }
}
