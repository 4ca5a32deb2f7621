package org.zinnia.tierlog.execution;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.BlockContents;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.EventStore;
import org.zinnia.tierlog.core.port.ExecutionStore;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.RetroactiveUpgrade;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.state.FeedLeaf;

/**
 * Feeds one {@link Span} of the committed log to a state machine, block by block. One thread
 * executes; any thread may call {@link #getCertifiedState}.
 *
 * <p>Its position is never stored by itself. A snapshot holds the state together with its height,
 * and execution resumes from there, so a crash at any point applies each index exactly once. Only
 * certified states are stored: a restart cannot resume from a state that the cluster disagrees
 * with.
 */
public final class BlockExecutor {
  /** With {@link #SNAPSHOT_INTERVAL_BLOCKS}, it bounds what a restart replays to a few seconds. */
  static final long SNAPSHOT_INTERVAL_BYTES = 256L << 20;

  static final int SNAPSHOT_INTERVAL_BLOCKS = 512;

  private static final System.Logger LOGGER = System.getLogger(BlockExecutor.class.getName());

  private final Configuration firstConfiguration;
  private final long baseHeight;
  private final LogStore log;
  private final ExecutionStore store;
  private final ExecutionState state;
  private final Consumer<StateSummary> summaryListener;
  private final UncertifiedStates uncertifiedStates = new UncertifiedStates();

  private final BlockRunner runner;
  private final List<RetroactiveUpgrade> upgrades;

  /** By height. They stay out of the store while a retroactive upgrade could change them. */
  private final NavigableMap<Long, ExecutionState.HashedOutcomes> uncertifiedOutcomes =
      new TreeMap<>();

  /** By height. */
  private final NavigableMap<Long, List<FeedLeaf>> uncertifiedEvents = new TreeMap<>();

  /** Null while blocks below the stored snapshot are repeated. */
  private EventStore.@Nullable Writer eventWriter;

  private Consumer<List<FeedLeaf>> repeatedEventListener = _ -> {};

  /** Stays in the CPU's cache, unlike a new array for each batch. */
  private byte[] batchBuffer = new byte[0];

  private int checkedBoundaryCount;
  private long certifiedHeight;
  private boolean isStarted;
  private volatile long executedHeight;
  private long storedHeight;
  private long bytesSinceStored;
  private volatile @Nullable CertifiedState certifiedState;

  /** The later of {@link #certifiedState} and the stored state, from which a restart resumes. */
  private @Nullable ExecutionSnapshot resumeState;

  /**
   * Creates an executor of the span that starts at {@code baseHeight}. {@code machine} must be in
   * its genesis state. It reads nothing yet.
   */
  public BlockExecutor(
      Genesis genesis,
      long baseHeight,
      LogStore log,
      ExecutionStore store,
      StateMachine machine,
      Consumer<StateSummary> summaryListener) {
    this(genesis, baseHeight, log, store, machine, summaryListener, BlockRunner.DIRECT);
  }

  BlockExecutor(
      Genesis genesis,
      long baseHeight,
      LogStore log,
      ExecutionStore store,
      StateMachine machine,
      Consumer<StateSummary> summaryListener,
      BlockRunner runner) {
    this.firstConfiguration = Configuration.createFirst(genesis);
    this.baseHeight = baseHeight;
    this.log = log;
    this.store = store;
    this.state = new ExecutionState(genesis, machine);
    this.summaryListener = summaryListener;
    this.runner = runner;
    this.upgrades = RetroactiveUpgrade.listUpgrades(log.getBoundaries());
    state.setUpgrades(upgrades);
  }

  /**
   * Executes the next committed block, and returns false if there is none. The listener receives a
   * summary at each height that {@link ExecutionState#isSummaryDue} accepts. The first
   * call restores the stored snapshot, and reports its summary first.
   *
   * @throws IllegalStateException if the block certifies another state than this replica computed
   */
  public boolean executeNextBlock() {
    if (!isStarted) {
      if (store.getSnapshotHeight(baseHeight) > log.getCommittedHeight()) {
        // The end of the log is being restored.
        return false;
      }
      isStarted = true;
      resumeFromSnapshot();
      eventWriter = store.getEventStore().openWriter(executedHeight);
    }
    if (executedHeight >= log.getContiguousHeight(executedHeight)) {
      return false;
    }
    CommittedBlock block = log.readBlock(executedHeight + 1);
    RetroactiveUpgrade upgrade = RetroactiveUpgrade.findIn(block.getCheckpoint());
    if (upgrade != null && !upgrades.contains(upgrade)) {
      // The block was committed after the caller's check of isObsolete.
      return false;
    }
    BlockRunner blockRunner = state.mayRunJar(block.getCheckpoint()) ? runner : BlockRunner.DIRECT;
    if (blockRunner.isDeferred(block.getHeight())) {
      return false;
    }
    // Hashing a jar's rows can exhaust the heap too, so the runner covers the snapshot.
    List<ExecutionSnapshot> dueSnapshots = new ArrayList<>(1);
    Runnable task =
        () -> {
          executeInstructions(block);
          if (state.isSummaryDue(block.getHeight())) {
            dueSnapshots.add(state.createSnapshot(block.proposal().getRef()));
          }
        };
    blockRunner.runBlock(block.getHeight(), task, this::isObsolete);
    executedHeight = block.getHeight();
    storeOutcomes(block.getCheckpoint().executedHeight());
    store.recordExecutedHeight(executedHeight);
    dueSnapshots.forEach(snapshot -> storeIfSpanEnds(publishSnapshot(snapshot)));
    applyCertification(block);
    return true;
  }

  /** Returns the latest certified state that this replica holds, or null if there is none yet. */
  public @Nullable CertifiedState getCertifiedState() {
    return certifiedState;
  }

  /**
   * Returns whether the log has a later span, or a retroactive upgrade that this executor lacks.
   */
  boolean isObsolete() {
    List<OrderCertificate> boundaries = log.getBoundaries();
    if (boundaries.size() != checkedBoundaryCount
        && !RetroactiveUpgrade.listUpgrades(boundaries).equals(upgrades)) {
      return true;
    }
    checkedBoundaryCount = boundaries.size();
    return hasLaterSpan();
  }

  /** A base that has only followed the horizon, up to an executed block, starts no new span. */
  boolean hasLaterSpan() {
    List<Span> spans = log.getSpans();
    long lastBaseHeight = spans.getLast().baseHeight();
    return lastBaseHeight > baseHeight && (spans.size() > 1 || executedHeight < lastBaseHeight);
  }

  /** Stores the outcomes up to {@code height}, which is certified, now and as they are computed. */
  void storeOutcomes(long height) {
    certifiedHeight = Math.max(certifiedHeight, height);
    Map<Long, ExecutionState.HashedOutcomes> certified =
        uncertifiedOutcomes.headMap(certifiedHeight, true);
    certified.forEach(
        (blockHeight, outcomes) ->
            store.writeOutcomes(blockHeight, outcomes.codes(), outcomes.leaf()));
    certified.clear();
  }

  /**
   * Lets this executor resume from the rows that {@code previous} has in memory. Readers still hold
   * those, so loading them from the store would double the state in the heap.
   */
  void inheritState(BlockExecutor previous) {
    resumeState = previous.resumeState;
  }

  long getFirstSkippedHeight() {
    return uncertifiedStates.getFirstSkippedHeight();
  }

  long getBaseHeight() {
    return baseHeight;
  }

  long getExecutedHeight() {
    return executedHeight;
  }

  /**
   * Makes execution start at the span's base, and leave the stored snapshot as it is. {@code
   * listener} receives the events of each block.
   */
  void startFromBase(Consumer<List<FeedLeaf>> listener) {
    repeatedEventListener = listener;
    isStarted = true;
    restoreBaseState();
    storedHeight = Long.MAX_VALUE;
    resumeState = null;
  }

  /**
   * The state at the base of the next span is certified, so reaching it confirms every outcome of
   * this span. The stored snapshot makes them durable, and marks the span as executed.
   */
  private void storeIfSpanEnds(ExecutionSnapshot snapshot) {
    if (log.getSpans().stream().anyMatch(span -> span.baseHeight() == executedHeight)
        && store.hasBaseState(executedHeight)) {
      StateSummary expected =
          ExecutionSnapshot.Header.parse(store.readBaseState(executedHeight)).summary();
      Checks.checkState(
          snapshot.summary().equals(expected),
          "execution diverged: backfill computed %s, expected %s",
          snapshot.summary(),
          expected);
      storeEvents(snapshot);
      storeSnapshot(snapshot);
    }
  }

  private void executeInstructions(CommittedBlock block) {
    bytesSinceStored += block.runs().stream().mapToLong(StoredRun::length).sum();
    ExecutionState.HashedOutcomes outcomes =
        state.executeBlock(
            block.getCheckpoint(),
            runner.measureRuns(
                visitor ->
                    new BlockContents(log, block).forEachRun(this::getBatchBuffer, visitor)));
    if (eventWriter == null) {
      repeatedEventListener.accept(state.getEvents());
    } else if (!state.getEvents().isEmpty()) {
      uncertifiedEvents.put(block.getHeight(), state.getEvents());
    }
    if (outcomes != null) {
      uncertifiedOutcomes.put(block.getHeight(), outcomes);
    }
  }

  private byte[] getBatchBuffer(int length) {
    if (batchBuffer.length < length) {
      batchBuffer = new byte[length];
    }
    return batchBuffer;
  }

  private ExecutionSnapshot publishSnapshot(ExecutionSnapshot snapshot) {
    uncertifiedStates.addSnapshot(snapshot);
    summaryListener.accept(snapshot.summary());
    return snapshot;
  }

  private void applyCertification(CommittedBlock block) {
    ExecutionSnapshot snapshot = uncertifiedStates.applyCheckpoint(block.getCheckpoint());
    if (snapshot == null) {
      return;
    }
    storeEvents(snapshot);
    OrderCertificate certificate = block.getOrderCertificate();
    if (certificate != null) {
      uncertifiedStates.onServed(snapshot.getHeight());
      certifiedState =
          new CertifiedState(
              certificate,
              snapshot.summary(),
              snapshot.application(),
              snapshot.streams()::proveCounters,
              snapshot::toChunks);
      if (snapshot.getHeight() >= storedHeight) {
        resumeState = snapshot;
      }
    }
    long blocksSinceStored = snapshot.getHeight() - storedHeight;
    if (blocksSinceStored >= SNAPSHOT_INTERVAL_BLOCKS
        || (blocksSinceStored > 0
            && (bytesSinceStored >= SNAPSHOT_INTERVAL_BYTES
                || followsLostBlock(snapshot)
                || (store.isSnapshotRequested() && !hasLaterSpan())))) {
      storeSnapshot(snapshot);
    }
  }

  /** Returns whether a restart could not compute {@code snapshot} from the stored one. */
  private boolean followsLostBlock(ExecutionSnapshot snapshot) {
    // A snapshot whose own block is lost may lack its resume point.
    return store.getExecutableHeight(Math.max(baseHeight, storedHeight - 1))
        < snapshot.getHeight() - 1;
  }

  /** The end of a span is stored before the earlier state that its last block certifies. */
  private void storeEvents(ExecutionSnapshot certified) {
    if (eventWriter != null && certified.getHeight() > storedHeight) {
      Map<Long, List<FeedLeaf>> events = uncertifiedEvents.headMap(certified.getHeight(), true);
      eventWriter.appendEvents(
          certified.getHeight(),
          events.values().stream().flatMap(List::stream).toList(),
          certified.streams().members().size(),
          member -> certified.application().getFeed(member).leafCount());
      events.clear();
    }
  }

  private void storeSnapshot(ExecutionSnapshot snapshot) {
    store.writeSnapshot(snapshot.getHeight(), snapshot.toChunks());
    storedHeight = snapshot.getHeight();
    resumeState = snapshot;
    bytesSinceStored = 0;
  }

  /** A snapshot that fails a check costs time and no data: the log reproduces it. */
  private void resumeFromSnapshot() {
    List<Bytes> chunks = store.readSnapshot(baseHeight);
    try {
      if (!chunks.isEmpty()) {
        ExecutionSnapshot.Header header = ExecutionSnapshot.Header.parse(chunks);
        checkSummaryMatchesLog(header.summary());
        restoreState(header, chunks);
        return;
      }
    } catch (DecodeException | IllegalArgumentException e) {
      LOGGER.log(
          System.Logger.Level.WARNING,
          "Executing from height "
              + baseHeight
              + ", because the snapshot is invalid: "
              + e.getMessage());
    }
    restoreBaseState();
  }

  private void restoreBaseState() {
    if (baseHeight > 0) {
      List<Bytes> baseChunks = store.readBaseState(baseHeight);
      restoreState(ExecutionSnapshot.Header.parse(baseChunks), baseChunks);
    }
  }

  private void restoreState(ExecutionSnapshot.Header header, List<Bytes> chunks) {
    long height = header.summary().block().height();
    StateMachine.Snapshot loaded =
        resumeState != null && resumeState.summary().equals(header.summary())
            ? resumeState.application()
            : null;
    state.restoreSnapshot(
        header,
        chunks,
        loaded,
        firstConfiguration.advanceTo(
            height, log.getBoundaries().stream().map(OrderCertificate::checkpoint).toList()));
    executedHeight = height;
    storedHeight = executedHeight;
    ExecutionSnapshot restored = publishSnapshot(state.createSnapshot(header.summary().block()));
    resumeState = restored;
    store
        .getEventStore()
        .expectBatches(
            height,
            IntStream.range(0, restored.streams().members().size())
                .mapToObj(member -> restored.application().getFeed(member).leafCount())
                .toList());
  }

  private void checkSummaryMatchesLog(StateSummary summary) {
    Checks.checkRange(
        "snapshot height", summary.block().height(), baseHeight + 1, log.getCommittedHeight());
    if (store.getExecutableHeight(summary.block().height() - 1) < summary.block().height()) {
      // Its block is missing. The next certified digest checks the state.
      return;
    }
    CommittedBlock block = log.readBlock(summary.block().height());
    Hash blockHash = block.proposal().getRef().hash();
    Checks.checkArgument(
        summary.block().hash().equals(blockHash),
        "the snapshot is of block %s, expected %s",
        summary.block().hash(),
        blockHash);
    long blockLogSize = block.getCheckpoint().logSize();
    Checks.checkRange("snapshot logSize", summary.logSize(), blockLogSize, blockLogSize);
  }
}
