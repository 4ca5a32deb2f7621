package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.zinnia.tierlog.consensus.EngineState;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.OutcomeTransfer;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Payload;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.NextEpoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Batch;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.BlockCodes;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/**
 * Appends a random but well-formed history to a store, and keeps it in a list from which {@link
 * StoreChecker} computes every expected answer.
 */
final class ModelReplica {
  static final Hash CLUSTER_ID = new Hash(1, 2, 3, 4);
  static final int MEMBER = 2;
  static final int LANE_COUNT = 2;
  static final List<StreamId> STREAMS =
      List.of(new StreamId(0, 0), new StreamId(0, 1), new StreamId(3, 7));

  /** A batch of the history. The other appended values stand for themselves. */
  record AppendedBatch(BatchRecord record, StoredBatch stored, Bundle bundle) {}

  record Append(Object value, long startPosition, long endPosition) {}

  private final RandomGenerator random;
  private final List<Append> history = new ArrayList<>();

  ModelReplica(RandomGenerator random) {
    this.random = random;
  }

  static MemoryDisk createFormattedDisk() {
    MemoryDisk disk = new MemoryDisk();
    SegmentStore.format(disk, CLUSTER_ID, MEMBER);
    return disk;
  }

  static SegmentStore openStore(Disk disk) {
    return openStore(disk, StoreOptions.TINY);
  }

  static SegmentStore openStore(Disk disk, StoreOptions options) {
    return SegmentStore.open(disk, CLUSTER_ID, MEMBER, options);
  }

  static Proposal createProposal(EngineId engine, long height, Payload payload) {
    ProposalRef parent = new ProposalRef(height - 1, Hash.ZERO);
    return new Proposal(View.FIRST, parent, createCertificate(engine, parent), List.of(), payload);
  }

  static Bytes computeOutcomes(CommittedBlock block) {
    byte[] codes =
        new byte[block.runs().stream().mapToInt(run -> run.run().getInstructionCount()).sum()];
    Arrays.fill(codes, (byte) block.getHeight());
    return Bytes.wrap(codes);
  }

  static Hash computeOutcomeLeaf(CommittedBlock block) {
    return new BlockCodes(block.runs().getFirst().run().firstIndex(), computeOutcomes(block))
        .computeLeafHash();
  }

  static List<Bytes> computeSnapshot(long height) {
    return List.of(
        new Encoder().writeLong(height).toBytes(), Bytes.EMPTY, Bytes.encodeUtf8("page"));
  }

  ModelReplica copy() {
    ModelReplica copy = new ModelReplica(random);
    copy.history.addAll(history);
    return copy;
  }

  /** Forgets the appends that end above {@code position}. */
  void truncateHistory(long position) {
    history.removeIf(append -> append.endPosition() > position);
  }

  /** Forgets all appends but {@code blocks} and their batches. */
  void retainBlocks(List<CommittedBlock> blocks) {
    Set<Object> retained = new HashSet<>(blocks);
    blocks.forEach(block -> retained.addAll(block.batches()));
    history.removeIf(
        append ->
            !retained.contains(
                append.value() instanceof AppendedBatch batch ? batch.stored() : append.value()));
  }

  List<Long> getEndPositions() {
    return history.stream().map(Append::endPosition).toList();
  }

  long getEndPosition(Object value) {
    return findAppend(value).endPosition();
  }

  /**
   * Returns whether the record of {@code value} has a byte from {@code start} up to {@code end}.
   */
  boolean overlaps(Object value, long start, long end) {
    Append append = findAppend(value);
    return append.startPosition() < end && start < append.endPosition();
  }

  <T> List<T> getAppended(Class<T> type) {
    return history.stream().map(Append::value).filter(type::isInstance).map(type::cast).toList();
  }

  List<CommittedBlock> getBlocks() {
    return getAppended(CommittedBlock.class);
  }

  long getEpoch() {
    return getBlocks().stream().filter(block -> block.getCheckpoint().isBoundary()).count();
  }

  /** Returns the batches of the current epoch that no block has ordered. */
  List<AppendedBatch> getUnorderedBatches() {
    long epoch = getEpoch();
    Set<StoredBatch> ordered =
        getBlocks().stream().flatMap(block -> block.batches().stream()).collect(Collectors.toSet());
    return getAppended(AppendedBatch.class).stream()
        .filter(batch -> batch.record().proposal().getEngine().epoch() == epoch)
        .filter(batch -> !ordered.contains(batch.stored()))
        .toList();
  }

  Map<StreamId, Long> getNextSequences() {
    Map<StreamId, Long> nextSequences = new HashMap<>();
    getBlocks().stream()
        .flatMap(block -> block.runs().stream())
        .forEach(
            run ->
                nextSequences.put(
                    run.run().bundle().stream(), run.run().bundle().getEndSequence()));
    return nextSequences;
  }

  void appendRandomRecords(SegmentStore store, int count) {
    for (int i = 0; i < count; i++) {
      switch (random.nextInt(8)) {
        case 0, 1, 2 -> appendBatch(store);
        case 3, 4 -> appendCommit(store);
        case 5 -> appendBlock(store);
        default -> appendEngineState(store);
      }
    }
  }

  void appendSyncedRecords(SegmentStore store, int groupCount) {
    for (int i = 0; i < groupCount; i++) {
      appendRandomRecords(store, 3);
      store.sync();
    }
  }

  /**
   * Executes the blocks above the snapshot, or all if outcomes are lost, as the executor does after
   * a restart.
   */
  void executeBlocks(SegmentStore store) {
    List<CommittedBlock> blocks = getBlocks();
    long baseHeight = store.lacksOutcomes(0, Long.MAX_VALUE) ? 0 : readSnapshotHeight(store);
    for (CommittedBlock block : blocks.subList((int) baseHeight, blocks.size())) {
      if (!block.runs().isEmpty()) {
        Bytes outcomes = computeOutcomes(block);
        store.writeOutcomes(block.getHeight(), outcomes, computeOutcomeLeaf(block));
      }
    }
  }

  /**
   * Records exactly the outcomes that the store reports as missing, as execution or a peer would.
   */
  void restoreLostOutcomes(SegmentStore store) {
    List<CommittedBlock> blocks =
        getBlocks().stream().filter(block -> !block.runs().isEmpty()).toList();
    for (OutcomeTransfer.MissingOutcomes range : store.getOutcomeTransfer().listMissingOutcomes()) {
      for (CommittedBlock block :
          blocks.subList((int) range.firstIndex(), (int) range.endIndex())) {
        store.writeOutcomes(block.getHeight(), computeOutcomes(block), computeOutcomeLeaf(block));
      }
    }
    store.syncOutcomes();
  }

  void writeSnapshot(SegmentStore store) {
    executeBlocks(store);
    store.writeSnapshot(store.getCommittedHeight(), computeSnapshot(store.getCommittedHeight()));
  }

  static long readSnapshotHeight(SegmentStore store) {
    List<Bytes> chunks = store.readSnapshot(0);
    return chunks.isEmpty() ? 0 : new Decoder(chunks.getFirst()).readLong();
  }

  void appendBatch(SegmentStore store) {
    EngineId engine = new EngineId(getEpoch(), random.nextInt(LANE_COUNT));
    long height =
        1
            + getAppended(AppendedBatch.class).stream()
                .filter(batch -> batch.record().proposal().getEngine().equals(engine))
                .count();
    StreamId stream = STREAMS.get(random.nextInt(STREAMS.size()));
    long nextSequence =
        getUnorderedBatches().stream()
            .map(batch -> batch.bundle().computeHeader())
            .filter(header -> header.stream().equals(stream))
            .mapToLong(BundleHeader::getEndSequence)
            .max()
            .orElse(getNextSequences().getOrDefault(stream, 0L));
    Bundle bundle = createBundle(stream, Math.max(0, nextSequence - random.nextInt(2)));
    Bytes body = bundle.toBytes();
    Proposal proposal =
        createProposal(engine, height, new Batch(Hash.compute(body), body.getLength()));
    long position = store.appendBatch(proposal, body);
    StoredBatch stored = new StoredBatch(engine.lane(), proposal.getRef(), position);
    history.add(
        new Append(
            new AppendedBatch(new BatchRecord(proposal, body), stored, bundle),
            position,
            store.getAppendedPosition()));
  }

  /** Commits a prefix of the unordered batches. */
  void appendCommit(SegmentStore store) {
    List<AppendedBatch> unordered = getUnorderedBatches();
    List<AppendedBatch> batches = unordered.subList(0, random.nextInt(unordered.size() + 1));
    Checkpoint last =
        getBlocks().isEmpty() ? Checkpoint.GENESIS : getBlocks().getLast().getCheckpoint();
    Map<StreamId, Long> nextSequences = getNextSequences();
    List<StoredRun> runs = new ArrayList<>();
    long logSize = last.logSize();
    for (AppendedBatch batch : batches) {
      BundleHeader header = batch.bundle().computeHeader();
      long skippedCount = nextSequences.getOrDefault(header.stream(), 0L) - header.firstSequence();
      Run run = new Run(header, (int) skippedCount, logSize);
      runs.add(new StoredRun(run, runs.size(), 0, batch.record().body().getLength()));
      nextSequences.put(header.stream(), header.getEndSequence());
      logSize = run.getEndIndex();
    }
    boolean isBoundary = random.nextInt(12) == 0;
    Proposal proposal =
        createBlock(
            last.height() + 1,
            logSize,
            computeCut(unordered.subList(batches.size(), unordered.size())),
            isBoundary);
    CommittedBlock block =
        new CommittedBlock(
            proposal,
            isBoundary || random.nextBoolean()
                ? createCertificate(proposal.getEngine(), proposal.getRef())
                : null,
            isBoundary
                ? List.of(createBlock(last.height() + 2, logSize, List.of(), true))
                : List.of(),
            batches.stream().map(AppendedBatch::stored).toList(),
            runs);
    recordAppend(store, block, () -> store.appendCommit(block));
  }

  void appendEngineState(SegmentStore store) {
    EngineId engine = new EngineId(getEpoch(), random.nextInt(EngineId.TOP_LAYER, 1));
    QuorumCertificate lock = createCertificate(engine, new ProposalRef(history.size(), Hash.ZERO));
    EngineState state =
        new EngineState(new View(1 + random.nextInt(1000), 0), lock.statement(), lock, null);
    recordAppend(store, state, () -> store.appendEngineState(state));
  }

  /** Appends a block that may already be at the committed height. */
  void appendBlock(SegmentStore store) {
    Proposal proposal =
        createBlock(Math.max(1, getBlocks().size() + random.nextInt(3)), 0, List.of(), false);
    recordAppend(store, proposal, () -> store.appendBlock(proposal));
  }

  private void recordAppend(SegmentStore store, Object value, Runnable append) {
    long start = store.getAppendedPosition();
    append.run();
    long end = store.getAppendedPosition();
    if (Positions.getSegmentStart(end) > start || start == 0) {
      start = Positions.getSegmentStart(end) + LogBounds.SEGMENT_HEADER_BYTES;
    }
    history.add(new Append(value, start, end));
  }

  private Append findAppend(Object value) {
    return history.stream().filter(append -> append.value().equals(value)).findAny().orElseThrow();
  }

  private List<LaneTip> computeCut(List<AppendedBatch> excluded) {
    long epoch = getEpoch();
    LaneTip[] cut = new LaneTip[LANE_COUNT];
    Arrays.fill(cut, new LaneTip(new ProposalRef(0, Hash.ZERO), null));
    for (AppendedBatch batch : getAppended(AppendedBatch.class)) {
      if (batch.record().proposal().getEngine().epoch() == epoch && !excluded.contains(batch)) {
        cut[batch.stored().lane()] = new LaneTip(batch.stored().ref(), null);
      }
    }
    return List.of(cut);
  }

  private Proposal createBlock(long height, long logSize, List<LaneTip> cut, boolean isBoundary) {
    Checkpoint checkpoint =
        new Checkpoint(
            getEpoch(),
            height,
            history.size(),
            logSize,
            Hash.ZERO,
            0,
            Hash.ZERO,
            isBoundary ? new NextEpoch(Hash.ZERO) : null);
    return createProposal(
        new EngineId(getEpoch(), EngineId.TOP_LAYER), height, new Block(cut, checkpoint, null));
  }

  private Bundle createBundle(StreamId stream, long firstSequence) {
    List<Bytes> instructions = new ArrayList<>();
    for (int i = random.nextInt(2, 5); i > 0; i--) {
      byte[] instruction = new byte[random.nextInt(8) == 0 ? 1100 : 10];
      random.nextBytes(instruction);
      instructions.add(Bytes.wrap(instruction));
    }
    Bytes signature = Bytes.wrap(new byte[Ed25519Scheme.SIGNATURE_BYTES]);
    return Bundle.assemble(
        Bundle.createHeader(stream, 0, firstSequence, 0, instructions), 0, signature, instructions);
  }

  private static QuorumCertificate createCertificate(EngineId engine, ProposalRef proposal) {
    return new QuorumCertificate(
        new VoteStatement(engine, View.FIRST, proposal, null), AggregateSignature.NONE);
  }

  /** Appends the store's lost blocks again with new copies of their batches, as backfill does. */
  void restoreLostBlocks(SegmentStore store) {
    // Nothing restores a batch that its epoch has left unordered.
    List<AppendedBatch> abandoned = new ArrayList<>(getAppended(AppendedBatch.class));
    abandoned.removeAll(getUnorderedBatches());
    getBlocks()
        .forEach(block -> abandoned.removeIf(batch -> block.batches().contains(batch.stored())));
    history.removeIf(append -> abandoned.contains(append.value()));

    for (Span range : store.getSalvage().listLostRanges()) {
      for (CommittedBlock block :
          getBlocks().subList((int) range.baseHeight(), (int) range.endHeight())) {
        List<StoredBatch> batches =
            block.batches().stream().map(stored -> restoreBatch(store, stored)).toList();
        CommittedBlock copy =
            new CommittedBlock(
                block.proposal(), block.certificate(), block.descendants(), batches, block.runs());
        store.appendCommit(copy);
        replaceValue(block, copy);
      }
    }
  }

  private StoredBatch restoreBatch(SegmentStore store, StoredBatch stored) {
    AppendedBatch batch =
        getAppended(AppendedBatch.class).stream()
            .filter(appended -> appended.stored().equals(stored))
            .findAny()
            .orElseThrow();
    long position = store.appendBatch(batch.record().proposal(), batch.record().body());
    StoredBatch copy = new StoredBatch(stored.lane(), stored.ref(), position);
    replaceValue(batch, new AppendedBatch(batch.record(), copy, batch.bundle()));
    return copy;
  }

  private void replaceValue(Object value, Object replacement) {
    Append append = findAppend(value);
    history.set(
        history.indexOf(append),
        new Append(replacement, append.startPosition(), append.endPosition()));
  }
}
