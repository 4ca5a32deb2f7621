package org.zinnia.tierlog.execution;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.ArchiveUnavailableException;
import org.zinnia.tierlog.core.port.ChunkSink;
import org.zinnia.tierlog.core.port.ExecutionStore;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.StateSummary;

/**
 * Executes the whole log: its last span, and whenever that has no new block, a span whose outcomes
 * are incomplete. One thread calls {@link #executeNextBlock}.
 *
 * <p>Missing outcomes are recomputed wherever a state and the blocks after it are stored. Meanwhile
 * a second state machine is in memory.
 */
public final class LogExecutor implements StateTransfer {
  /** About a second, which is long beside the delays between replicas. */
  private static final int COMMON_INTERVAL_BLOCKS = 32;

  private final Genesis genesis;
  private final LogStore log;
  private final ExecutionStore store;
  private final Supplier<StateMachine> machineFactory;
  private final Consumer<StateSummary> summaryListener;

  private final BlockRunner runner;
  private final SnapshotWriter snapshotWriter;
  private volatile BlockExecutor live;
  private volatile @Nullable ExecutionFailure failure;
  private final HistoryExecutor history;
  private int callsUntilRetry;
  private long reportedHeight;

  /** The highest block of the last span that a failure of the archive has held up, or 0. */
  private volatile long archivedHeight;

  private volatile @Nullable CertifiedState certifiedState;
  private volatile @Nullable CertifiedState commonState;
  private volatile Consumer<@Nullable CertifiedState> stateListener = _ -> {};

  /**
   * Creates an executor that reads nothing yet.
   *
   * @param machineFactory returns a new state machine in its genesis state
   * @param summaryListener receives the summaries of the last span only, at increasing heights
   */
  public LogExecutor(
      Genesis genesis,
      LogStore log,
      ExecutionStore store,
      Supplier<StateMachine> machineFactory,
      Consumer<StateSummary> summaryListener) {
    this(
        genesis,
        log,
        store,
        machineFactory,
        summaryListener,
        BlockRunner.DIRECT,
        BlockRunner.DIRECT);
  }

  /**
   * Creates an executor whose {@code runner} runs the blocks of the last span, and whose {@code
   * historyRunner} runs old ones.
   */
  public LogExecutor(
      Genesis genesis,
      LogStore log,
      ExecutionStore store,
      Supplier<StateMachine> machineFactory,
      Consumer<StateSummary> summaryListener,
      BlockRunner runner,
      BlockRunner historyRunner) {
    this.genesis = genesis;
    this.runner = runner;
    this.snapshotWriter = new SnapshotWriter(store);
    this.log = log;
    this.store = store;
    this.machineFactory = machineFactory;
    this.summaryListener = summaryListener;
    this.history = new HistoryExecutor(genesis, log, store, machineFactory, historyRunner);
    this.live = createExecutor(log.getSpans().getLast().baseHeight());
  }

  /**
   * Executes one block, and returns false if there is none.
   *
   * @throws IllegalStateException if the log certifies another state than this replica computed
   */
  public boolean executeNextBlock() {
    snapshotWriter.pollWrite();
    if (live.hasLaterSpan()) {
      // The earlier span may have a lost block, above which nothing can be executed again.
      storeCertifiedState();
      store.syncOutcomes();
      publishState(null);
      failure = null;
      archivedHeight = 0;
      live = createExecutor(log.getSpans().getLast().baseHeight());
    } else if (live.isObsolete()) {
      restartExecution();
    }
    return executeLatestBlock() || history.executeNextBlock() || tryMergeSpans();
  }

  /**
   * Has {@code listener} follow {@link #getCertifiedState}. On null it must release the previous
   * state, or the memory would hold that beside the one that is loaded next.
   */
  public void setStateListener(Consumer<@Nullable CertifiedState> listener) {
    stateListener = listener;
  }

  /**
   * Has {@code snapshotRunner} write the large snapshots of the last span, instead of the caller.
   */
  public void setSnapshotRunner(BackgroundRunner snapshotRunner) {
    snapshotWriter.setRunner(snapshotRunner);
  }

  /** A reader that fails to retain a state finds its successor, which is published first. */
  private void publishState(@Nullable CertifiedState state) {
    CertifiedState previous = certifiedState;
    certifiedState = retainState(state);
    stateListener.accept(state);
    releaseState(previous);
    CertifiedState previousCommon = commonState;
    if (computeCommonInterval(state) != computeCommonInterval(previousCommon)) {
      commonState = retainState(state);
      releaseState(previousCommon);
    }
  }

  private static long computeCommonInterval(@Nullable CertifiedState state) {
    return state == null ? -1 : state.summary().block().height() / COMMON_INTERVAL_BLOCKS;
  }

  private static @Nullable CertifiedState retainState(@Nullable CertifiedState state) {
    Checks.checkState(state == null || state.tryRetain(), "the certified state has been released");
    return state;
  }

  private static void releaseState(@Nullable CertifiedState state) {
    if (state != null) {
      state.release();
    }
  }

  private boolean tryMergeSpans() {
    boolean hasProgressed = !snapshotWriter.isWriting() && store.tryMergeSpans();
    if (hasProgressed) {
      history.forgetSpans();
    }
    return hasProgressed;
  }

  /** Returns why execution has stopped, or null. Any thread may call it. */
  public @Nullable ExecutionFailure getFailure() {
    return failure;
  }

  /** Discards every uncertified result and any failure, and continues from the certified state. */
  public void restartExecution() {
    storeCertifiedState();
    BlockExecutor previous = live;
    live = createExecutor(Math.min(live.getBaseHeight(), log.getSpans().getLast().baseHeight()));
    live.inheritState(previous);
    failure = null;
  }

  private boolean executeLatestBlock() {
    if (failure != null) {
      return false;
    }
    if (callsUntilRetry > 0) {
      callsUntilRetry--;
      return false;
    }
    try {
      boolean hasExecuted = live.executeNextBlock();
      if (live.getExecutedHeight() >= archivedHeight) {
        archivedHeight = 0;
      }
      CertifiedState state = live.getCertifiedState();
      if (state != null) {
        publishState(state);
      }
      return hasExecuted;
    } catch (HistoryUnavailableException e) {
      if (e instanceof ArchiveUnavailableException) {
        archivedHeight = Math.max(archivedHeight, live.getExecutedHeight() + 1);
      }
      // The state may be that of half a block.
      restartExecution();
      callsUntilRetry = HistoryExecutor.CALLS_PER_RETRY;
      return false;
    } catch (ApplicationFailedException e) {
      if (live.isObsolete()) {
        // The next call starts another executor.
        return true;
      }
      failure = new ExecutionFailure(live.getExecutedHeight() + 1, e);
      return false;
    }
  }

  /** Drops the summaries that execution repeats after a retry. */
  private void reportSummary(StateSummary summary) {
    if (summary.block().height() > reportedHeight) {
      reportedHeight = summary.block().height();
      summaryListener.accept(summary);
    }
  }

  /** Stores the latest certified state, so that a restart needs none of the blocks below it. */
  public void storeCertifiedState() {
    snapshotWriter.finishWrite();
    CertifiedState state = live.getCertifiedState();
    if (state != null
        && state.summary().block().height() > store.getSnapshotHeight(live.getBaseHeight())) {
      store.writeSnapshot(state.summary().block().height(), state.serializer().get());
    }
  }

  @Override
  public @Nullable CertifiedState getCertifiedState() {
    return certifiedState;
  }

  @Override
  public @Nullable CertifiedState getCommonState() {
    return commonState;
  }

  @Override
  public long getFirstSkippedHeight() {
    return live.getFirstSkippedHeight();
  }

  @Override
  public boolean isWaitingForArchive() {
    return archivedHeight > 0;
  }

  @Override
  public ExecutionState createState() {
    return new ExecutionState(genesis, machineFactory.get());
  }

  @Override
  public long getExecutedOldBlockCount() {
    return history.getExecutedCount();
  }

  @Override
  public void requestEventRepair() {
    history.requestEventRepair();
  }

  @Override
  public ChunkSink openDownload(long height, long byteCount) {
    return store.openStateDownload(height, byteCount);
  }

  @Override
  public Consumer<Bytes> createChunkCheck(StateSummary summary, Configuration configuration) {
    return machineFactory.get().createChunkCheck(summary.applicationDigest(), configuration);
  }

  @Override
  public VerifiedState verifyState(
      StateSummary summary, List<Bytes> chunks, Configuration configuration) {
    ExecutionSnapshot.Header header = ExecutionSnapshot.Header.parse(chunks);
    Checks.checkArgument(
        header.summary().equals(summary),
        "the snapshot has %s, expected %s",
        header.summary(),
        summary);
    machineFactory
        .get()
        .verifySnapshot(
            chunks.subList(1, chunks.size()), summary.applicationDigest(), configuration);
    return new VerifiedState(header.outcomes(), header.streams().getNextSequences());
  }

  @Override
  public StateSummary readSummary(List<Bytes> chunks) {
    return ExecutionSnapshot.Header.parse(chunks).summary();
  }

  private BlockExecutor createExecutor(long baseHeight) {
    return new BlockExecutor(
        genesis,
        baseHeight,
        log,
        store,
        machineFactory.get(),
        this::reportSummary,
        runner,
        snapshotWriter);
  }
}
