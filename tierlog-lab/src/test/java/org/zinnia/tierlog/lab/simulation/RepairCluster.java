package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.OutcomeLeaf;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.message.SyncMessage.Blocks;
import org.zinnia.tierlog.core.message.SyncMessage.Leaves;
import org.zinnia.tierlog.core.message.SyncMessage.OfferedRun;
import org.zinnia.tierlog.core.message.SyncMessage.Runs;
import org.zinnia.tierlog.core.port.BlockContents;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.DamagedStoreException;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.execution.query.BlockCache;
import org.zinnia.tierlog.execution.query.ProofBuilder;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.BlockCodes;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.proof.MerkleRangeProof;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.replica.Replica;
import org.zinnia.tierlog.server.ServerHooks;
import org.zinnia.tierlog.storage.Archiver;
import org.zinnia.tierlog.storage.Disk;
import org.zinnia.tierlog.storage.DiskArchive;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.TieredDisk;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/**
 * Four simulated replicas with small segments and short epochs, whose disks a test damages. It
 * compares what they serve by <em>item</em>: an entry or an outcome, with its proof.
 */
final class RepairCluster {
  private static final int ANY_MEMBER = -1;
  private static final int FRAME_HEADER_BYTES = 36;
  private static final int LOCAL_SEGMENTS = 8;

  /** What a replica can serve for one log index. */
  enum ItemKind {
    ENTRY,
    OUTCOME
  }

  record Item(ItemKind kind, long index) {}

  static final class BlockingArchiveReadError extends AssertionError {
    private static final long serialVersionUID = 1;

    BlockingArchiveReadError() {
      super("a protocol step reads the archive");
    }
  }

  final SnapshotCluster run;
  final List<Machine> machines;
  private final RandomGenerator random;
  private final Map<Integer, MemoryDisk> disksByMember = new HashMap<>();
  private final Map<Integer, TieredDisk> tieredDisksByMember = new HashMap<>();
  private final Map<MemoryDisk, MemoryDisk> archivesByDisk = new HashMap<>();
  private final Set<Integer> forgingMembers = new HashSet<>();
  private final Map<MemoryDisk, String> safetySegmentBounds = new HashMap<>();
  private boolean isArchiveDown;
  private boolean areOutcomesOversized;
  private int leavesDelayMs;
  private long uncertifiedHeight;
  private int onlySource = ANY_MEMBER;

  /** The items are those up to this height, against which they are proven. */
  private long lastHeight;

  private long logSize;

  RepairCluster(int seed) {
    this(seed, 6000);
  }

  RepairCluster(int seed, int epochDurationMs) {
    this(seed, epochDurationMs, Set.of());
  }

  /** Only {@code faultyMembers} may be reported as misbehaving. */
  RepairCluster(int seed, int epochDurationMs, Set<Integer> faultyMembers) {
    random = new SplittableRandom(seed);
    ClusterSpec spec =
        SnapshotCluster.createSpec(4, 1, 16 << 20).withEpochDurationMs(epochDurationMs);
    for (int member = 0; member < spec.memberCount(); member++) {
      spec =
          spec.withMachine(
              member,
              new ClusterSpec.MachineSpec(
                  member, createHooks(member), !faultyMembers.contains(member)));
    }
    run = new SnapshotCluster(spec, seed);
    machines = run.cluster.getMachines();
    run.commitBlocks(70);
    extendHistory();
  }

  private ServerHooks createHooks(int member) {
    return new ServerHooks() {
      @Override
      public Disk decorateDisk(Disk disk) {
        MemoryDisk archive =
            archivesByDisk.computeIfAbsent((MemoryDisk) disk, _ -> new MemoryDisk());
        TieredDisk tiered =
            new TieredDisk(
                disk, _ -> new DiskArchive(failDuringOutage(archive, () -> isArchiveDown)));
        disksByMember.put(member, (MemoryDisk) disk);
        tieredDisksByMember.put(member, tiered);
        return tiered;
      }

      @Override
      public Network decorateNetwork(Network network) {
        return (members, original) -> {
          PeerMessage message = areOutcomesOversized ? omitOutcomes(original) : original;
          switch (message) {
            case PeerMessage.Sync(SyncMessage.Request _) -> network.multicast(members, message);
            case PeerMessage.Sync _ when onlySource != ANY_MEMBER && onlySource != member -> {}
            case PeerMessage.Sync(Leaves leaves)
                when leavesDelayMs > 0 && !leaves.leaves().isEmpty() ->
                run.cluster
                    .getScheduler()
                    .scheduleAfter(leavesDelayMs, () -> network.multicast(members, message));
            case PeerMessage.Sync(Blocks answer)
                when answer.blocks().stream()
                    .anyMatch(block -> block.getHeight() == uncertifiedHeight) ->
                network.multicast(
                    members,
                    new PeerMessage.Sync(new Blocks(answer.height(), answer.blocks(), null)));
            case PeerMessage.Sync(SyncMessage answer) when forgingMembers.contains(member) ->
                network.multicast(members, new PeerMessage.Sync(forgeAnswer(answer, random)));
            // A replica that is far behind must install a snapshot instead of replaying.
            case OrderingMessage.BlockRequest request
                when run.cluster.getCommittedHeight() - request.blockHeight()
                    > 2 * SnapshotCluster.LAG_BLOCKS -> {}
            default -> network.multicast(members, message);
          }
        };
      }
    };
  }

  private static PeerMessage omitOutcomes(PeerMessage message) {
    if (!(message instanceof PeerMessage.Sync(Leaves answer))
        || answer.leaves().isEmpty()
        || answer.leaves().getFirst().outcomes() == null) {
      return message;
    }
    return new PeerMessage.Sync(
        new Leaves(
            answer.request(),
            List.of(new OutcomeLeaf(answer.leaves().getFirst().hash(), null)),
            new MerkleRangeProof(answer.proof().first(), answer.proof().first()),
            answer.request().firstIndex()));
  }

  /** Keeps the true hash, and changes either the codes or their log index. */
  private static OutcomeLeaf forgeOutcomes(OutcomeLeaf leaf, RandomGenerator random) {
    BlockCodes outcomes = leaf.outcomes();
    if (outcomes == null) {
      return leaf;
    }
    return new OutcomeLeaf(
        leaf.hash(),
        random.nextBoolean()
            ? new BlockCodes(outcomes.firstIndex() + 1, outcomes.codes())
            : new BlockCodes(outcomes.firstIndex(), forgeCodes(outcomes.codes())));
  }

  private static Bytes forgeCodes(Bytes codes) {
    return new Encoder()
        .writeByte(codes.getByte(0) ^ 1)
        .writeFixedBytes(codes.slice(1, codes.getLength() - 1))
        .toBytes();
  }

  /** Changes one claim of an answer about blocks that the requester could not backfill. */
  static SyncMessage forgeAnswer(SyncMessage answer, RandomGenerator random) {
    return switch (answer) {
      case Runs runs when runs.height() > 0 -> {
        int variant = random.nextInt(4);
        List<OfferedRun> forged =
            runs.runs().stream()
                .skip(variant == 0 ? 1 : 0)
                .map(
                    offered ->
                        variant != 1
                            ? offered
                            : new OfferedRun(
                                new Run(offered.run().bundle(), 0, offered.run().firstIndex() + 1),
                                true))
                .toList();
        long leafCount = Math.max(0, runs.leafCount() - (variant == 2 ? 1 : 0));
        yield new Runs(
            runs.request(), runs.height(), leafCount, true, forged.size(), forged, runs.batches());
      }
      case Leaves leaves
          when leaves.request().type() == SyncMessage.LeafType.LOG && random.nextBoolean() ->
          new Leaves(
              leaves.request(),
              Collections.nCopies(
                  leaves.leaves().size(), new OutcomeLeaf(Hash.compute(Bytes.EMPTY), null)),
              leaves.proof(),
              leaves.nextOutcomesIndex());
      case Leaves leaves ->
          new Leaves(
              leaves.request(),
              leaves.leaves().stream().map(leaf -> forgeOutcomes(leaf, random)).toList(),
              leaves.proof(),
              leaves.nextOutcomesIndex());
      case SyncMessage.Events events ->
          new SyncMessage.Events(
              events.request(),
              events.batches().stream()
                  .map(
                      batch ->
                          new FeedBatch(
                              batch.member(),
                              batch.timestampMs() + 1,
                              batch.previousEndIndex(),
                              batch.endIndex(),
                              batch.encodedEvents()))
                  .toList(),
              events.proof(),
              events.nextBatch());
      case SyncMessage.Codes part ->
          new SyncMessage.Codes(part.request(), forgeCodes(part.codes()));
      default -> answer;
    };
  }

  /** Drops every other member's answers to snapshot transfer and backfill. */
  void restrictSourcesTo(Machine source) {
    onlySource = source.getMember();
  }

  /** Has sources answer as if the outcomes of each block exceeded a message. */
  void simulateOversizedOutcomes() {
    areOutcomesOversized = true;
  }

  void setLeavesDelayMs(int delayMs) {
    leavesDelayMs = delayMs;
  }

  /** Has sources answer as if they had lost every certificate up to {@code height}. */
  void removeCertificatesUpTo(long height) {
    uncertifiedHeight = height;
  }

  void forgeAnswersOf(Machine machine) {
    forgingMembers.add(machine.getMember());
  }

  /**
   * Adds the entries committed so far to the items, and waits until all replicas have executed
   * them.
   */
  void extendHistory() {
    run.commitBlocks(1);
    lastHeight = run.cluster.getCommittedHeight();
    logSize =
        machines.stream()
            .map(Machine::getStatus)
            .mapToLong(status -> status.checkpoint().logSize())
            .max()
            .orElseThrow();
    waitUntilCurrent();
  }

  /** Waits until every replica has executed blocks that are committed after this call. */
  void waitUntilCurrent() {
    long height = run.cluster.getCommittedHeight() + SnapshotCluster.LAG_BLOCKS;
    for (Machine machine : machines) {
      if (machine.getStatus().isActive()
          && machine.getLog().getCommittedHeight() + 2 >= run.cluster.getCommittedHeight()) {
        safetySegmentBounds.put(
            getDisk(machine), getSegmentName(getStore(machine).getAppendedPosition()));
      }
    }
    for (Machine machine : machines) {
      waitUntil(
          () -> machine.getStatus().executedHeight() >= height, machine + " executes new blocks");
      run.waitUntilActive(machine);
    }
  }

  /** Tests {@code condition} every 100 ms of virtual time. */
  void waitUntil(BooleanSupplier condition, String description) {
    for (int elapsedMs = 0; !condition.getAsBoolean(); elapsedMs += 100) {
      assertThat(elapsedMs)
          .as(() -> description + describeStores())
          .isLessThan(SnapshotCluster.TIMEOUT_MS);
      runFor(100);
    }
  }

  void runFor(int durationMs) {
    run.cluster.getScheduler().runFor(durationMs);
  }

  private String describeStores() {
    return machines.stream()
        .filter(machine -> machine.getStatus() != null)
        .map(
            machine ->
                "\n%s: spans %s, lost %s, %d missing"
                    .formatted(
                        machine,
                        machine.getLog().getSpans(),
                        getStore(machine).getSalvage().listLostRanges(),
                        machine.getStatus().missingBlockCount()))
        .collect(Collectors.joining());
  }

  static SegmentStore getStore(Machine machine) {
    return (SegmentStore) machine.getLog();
  }

  MemoryDisk getDisk(Machine machine) {
    return disksByMember.get(machine.getMember());
  }

  /** Returns a segment name below which {@code disk} has only obsolete safety states. */
  String getSafetySegmentBound(MemoryDisk disk) {
    return safetySegmentBounds.getOrDefault(disk, "");
  }

  long getLogSize() {
    return logSize;
  }

  /** Returns the position of the batch that holds the entry at {@code index}. */
  static long findBatchPosition(Machine machine, long index) {
    LogStore log = machine.getLog();
    CommittedBlock block = log.readBlock(log.findHeightByIndex(index).orElseThrow());
    return block.batches().get(findRun(block, index).batchIndex()).position();
  }

  private static StoredRun findRun(CommittedBlock block, long index) {
    return block.runs().stream()
        .filter(run -> index < run.run().getEndIndex())
        .findFirst()
        .orElseThrow();
  }

  static String getSegmentName(long position) {
    return "%08x.log".formatted(position >>> 32);
  }

  void flipLogByte(Machine machine, long position) {
    String name = getSegmentName(position);
    findDisk(machine, name).flipByte(name, position & 0xffff_ffffL);
  }

  /** Returns the machine's own disk if it has the file, and otherwise its archive. */
  MemoryDisk findDisk(Machine machine, String name) {
    return getDisk(machine).hasFile(name) ? getDisk(machine) : getArchive(machine);
  }

  void setArchiveDown(boolean isDown) {
    isArchiveDown = isDown;
  }

  static Disk failDuringOutage(Disk archive, BooleanSupplier isDown) {
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) -> {
              checkNotProtocolThread();
              if (isDown.getAsBoolean() && method.getDeclaringClass() != Object.class) {
                throw new UncheckedIOException(new IOException("the archive is down"));
              }
              return method.invoke(archive, arguments);
            });
  }

  /** Bug 185: a replica that waits for its archive in a protocol step does not vote meanwhile. */
  private static void checkNotProtocolThread() {
    List<StackWalker.StackFrame> frames = StackWalker.getInstance().walk(Stream::toList);
    boolean isProtocolStep =
        frames.stream().anyMatch(frame -> frame.getClassName().equals(Replica.class.getName()));
    boolean isStartOrClient =
        frames.stream().anyMatch(frame -> frame.getMethodName().matches("startProcess|onSaved"));
    if (isProtocolStep && !isStartOrClient) {
      throw new BlockingArchiveReadError();
    }
  }

  MemoryDisk getArchive(Machine machine) {
    return archivesByDisk.get(getDisk(machine));
  }

  /** Moves all but the newest segments to the machine's archive. */
  void archiveSegments(Machine machine) {
    Archiver archiver =
        new Archiver(tieredDisksByMember.get(machine.getMember()), LOCAL_SEGMENTS, 1 << 20);
    for (int stepCount = 0; archiver.runStep(); stepCount++) {
      assertThat(stepCount).isLessThan(100_000);
    }
  }

  /** Damages the batch of the entry at {@code index} on every running replica, and scrubs. */
  void loseBatchEverywhere(long index) {
    machines.forEach(machine -> flipLogByte(machine, findBatchPosition(machine, index)));
    machines.forEach(this::scrubStore);
  }

  /** Zeroes the records between the batches of two entries, and scrubs. */
  void damageRecordsBetween(Machine machine, long firstIndex, long lastIndex) {
    MemoryDisk disk = getDisk(machine);
    long first = findBatchPosition(machine, firstIndex);
    long end = findBatchPosition(machine, lastIndex);
    long start =
        first
            + FRAME_HEADER_BYTES
            + disk.read(getSegmentName(first), first & 0xffff_ffffL, Integer.BYTES)
                .asByteBuffer()
                .getInt();
    for (; start < end; start = ((start >>> 32) + 1) << 32) {
      String name = getSegmentName(start);
      int length = (int) Math.min(end - start, disk.getSize(name) - (int) start);
      disk.openFile(name).write(start & 0xffff_ffffL, List.of(Bytes.wrap(new byte[length])));
    }
    scrubStore(machine);
  }

  /** Deletes the segment with that batch on every running replica, and scrubs. */
  void loseSegmentEverywhere(long index) {
    machines.forEach(
        machine -> getDisk(machine).deleteFile(getSegmentName(findBatchPosition(machine, index))));
    machines.forEach(this::scrubStore);
  }

  /**
   * Completes a pass from the log's start. Like the server, it reopens the store if that is needed.
   */
  void scrubStore(Machine machine) {
    waitUntil(
        () -> {
          try {
            getDisk(machine).deleteFile("scrub-position");
            return !getStore(machine).startScrub().checkNextBytes(Long.MAX_VALUE);
          } catch (DamagedStoreException _) {
            restartProcess(machine);
            return false;
          }
        },
        machine + " completes a scrub");
  }

  static void restartProcess(Machine machine) {
    machine.damageDisk(_ -> {});
    machine.startProcess();
  }

  /** Stops the replica, and has its next start verify the whole log. */
  static void requestVerification(Machine machine) {
    machine.damageDisk(disk -> disk.openFile("must-verify").close());
  }

  /**
   * Gives {@code machine} an empty disk, which must get {@code expected} from {@code source} alone.
   */
  void replaceDisk(Machine machine, Machine source, Map<Item, Object> expected) {
    restrictSourcesTo(source);
    machine.wipeDisk();
    machine.startProcess();
    checkItems(machine, expected);
    onlySource = ANY_MEMBER;
    waitUntilCurrent();
  }

  /**
   * Waits until {@code machine} serves every item of {@code expected}, and compares their values.
   */
  void checkItems(Machine machine, Map<Item, Object> expected) {
    waitUntil(() -> machine.getStatus().executedHeight() >= lastHeight, machine + " has a state");
    expected.forEach(
        (item, value) -> {
          waitUntil(() -> findItem(machine, item).isPresent(), machine + " serves " + item);
          assertThat(findItem(machine, item)).as("%s on %s", item, machine).contains(value);
        });
  }

  /**
   * Checks every item, and each block's bounds, as soon as {@code machine} reports a whole history.
   */
  void checkWholeOnceReady(Machine machine, Map<Item, Object> expected) {
    run.waitUntil(
        () ->
            machine.getStatus().missingBlockCount() == 0
                && machine.getServedHeight() >= lastHeight
                // Outcomes are stored, and served, from the block that certifies them on.
                && machine
                        .getLog()
                        .readBlock(machine.getStatus().executedHeight())
                        .getCheckpoint()
                        .executedHeight()
                    >= lastHeight,
        machine + " is ready");
    assertThat(readItems(machine)).hasSize((int) (2 * logSize)).isEqualTo(expected);
    ProofBuilder proofs =
        new ProofBuilder(machine.getLog(), getStore(machine), new BlockCache(machine.getLog()));
    for (long index = 0; index < logSize; index++) {
      assertThat(proofs.proveBlockAt(index)).isNotNull();
    }
  }

  /** Returns the items that at least one replica serves. */
  Map<Item, Object> readSurvivingItems() {
    Map<Item, Object> items = new LinkedHashMap<>();
    machines.forEach(machine -> items.putAll(readItems(machine)));
    return items;
  }

  Map<Item, Object> readItems(Machine machine) {
    Map<Item, Object> items = new LinkedHashMap<>();
    for (long index = 0; index < logSize; index++) {
      for (ItemKind kind : ItemKind.values()) {
        Item item = new Item(kind, index);
        findItem(machine, item).ifPresent(value -> items.put(item, value));
      }
    }
    return items;
  }

  private Optional<Object> findItem(Machine machine, Item item) {
    SegmentStore store = getStore(machine);
    if (store.getCommittedHeight() < lastHeight
        || machine.getStatus().executedHeight() < lastHeight) {
      return Optional.empty();
    }
    try {
      long height = store.findHeightByIndex(item.index()).orElseThrow();
      CommittedBlock block = store.readBlock(height);
      if (item.kind() == ItemKind.OUTCOME) {
        return Optional.of(
            List.of(store.readOutcomes(height), store.proveOutcomes(height, lastHeight)));
      }
      StoredRun stored = findRun(block, item.index());
      assertThat(
              store.findHeightBySequence(
                  stored.run().bundle().stream(), stored.run().getFirstSequence()))
          .hasValue(height);
      return Optional.of(
          List.of(
              stored.run(),
              new BlockContents(store, block).readBundle(stored).toBytes(),
              store.proveBlock(height, lastHeight)));
    } catch (HistoryUnavailableException _) {
      return Optional.empty();
    }
  }
}
