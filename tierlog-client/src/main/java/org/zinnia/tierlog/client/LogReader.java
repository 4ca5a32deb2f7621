package org.zinnia.tierlog.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Function;
import java.util.function.Supplier;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.client.ReplicaQueries.Attempt;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.api.FindBlockRequest;
import org.zinnia.tierlog.protocol.api.ReadEventsRequest;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.ledger.AccountRange;
import org.zinnia.tierlog.protocol.ledger.BlockOutcomes;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.proof.AccountsProof;
import org.zinnia.tierlog.protocol.log.BlockCodes;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.state.EventPage;
import org.zinnia.tierlog.protocol.state.FeedCursor;
import org.zinnia.tierlog.protocol.state.QueryResult;

/**
 * Repeats each read on one replica after another until an answer verifies, or the read times out.
 */
final class LogReader {

  /**
   * A certified state trails the log by a few blocks, and an idle log commits two for each timeout.
   */
  private static final int EXECUTION_WAIT_BLOCK_TIMEOUTS = StateSummary.INTERVAL_BLOCKS;

  private static final int MAX_READS_IN_PROGRESS = 1 << 16;

  /** A replica refuses a member's calls above 256, so further reads wait here. */
  private static final int MAX_ACTIVE_READS = 200;

  private static final long FLOOR_REFRESH_INTERVAL_MS = 10_000;

  private final ClusterAccess cluster;
  private final ReplicaQueries queries;
  private final ReplicaRoute route;
  private final RetainedHistorySearch retainedHistory;
  private final long readTimeoutMs;
  private final long commitWaitMs;
  private final long executionWaitMs;

  /** In order of their start, and thus of their deadlines. */
  private final LinkedHashSet<Read<?>> reads = new LinkedHashSet<>();

  /** The reads that wait for one of {@link #reads} to end, oldest first. */
  private final LinkedHashSet<Read<?>> queuedReads = new LinkedHashSet<>();

  private final List<CompletableFuture<Boolean>> delays = new ArrayList<>();
  private long lastAnswerMs = ClusterAccess.getNowMs();
  private long nextFloorRefreshMs = lastAnswerMs + FLOOR_REFRESH_INTERVAL_MS;
  private boolean isTimerSet;

  LogReader(ClusterAccess cluster, long readTimeoutMs) {
    this.cluster = cluster;
    this.queries = new ReplicaQueries(cluster);
    this.route = new ReplicaRoute(cluster, cluster.getCredentials().member());
    this.retainedHistory = new RetainedHistorySearch(cluster);
    this.readTimeoutMs = readTimeoutMs;
    this.commitWaitMs = cluster.getConfiguration().computeEffectiveParameters().blockTimeoutMs();
    this.executionWaitMs = EXECUTION_WAIT_BLOCK_TIMEOUTS * commitWaitMs;
  }

  ReplicaRoute getRoute() {
    return route;
  }

  /** Returns for how long a correct replica should have had the outcomes of a block. */
  long computeOverdueMs(long blockTimeMs) {
    return Math.max(0, cluster.estimateLogTimeMs() - blockTimeMs - executionWaitMs);
  }

  /**
   * Leaves the current replica if {@code delayMs} exceeds a timeout, and returns whether it did.
   */
  boolean leaveIfSlow(long delayMs) {
    boolean isSlow = delayMs > cluster.getStallTimeoutMs();
    if (isSlow) {
      route.reportFailure(
          route.getReplica(),
          new ReplicaFailure(ReplicaFailure.Kind.STALLED, "its answers are slower than the log"));
    }
    return isSlow;
  }

  CompletableFuture<LogPage> readRange(long firstIndex, int maxCount) {
    return startRead(0, attempt -> queries.readRange(attempt, firstIndex, maxCount));
  }

  CompletableFuture<LogPage> readRangeAtAnyVoter(long firstIndex, int maxCount) {
    return readRange(firstIndex, maxCount)
        .exceptionallyCompose(
            error ->
                retainedHistory.retryIfPruned(
                    error, attempt -> queries.readRange(attempt, firstIndex, maxCount)));
  }

  CompletableFuture<ProvenOutcomes> proveOutcome(long index) {
    return startRead(
        executionWaitMs, attempt -> queries.proveOutcome(attempt.withMinIndex(0), index));
  }

  CompletableFuture<BlockOutcomes> getBlockOutcomes(long index) {
    return proveOutcome(index)
        .thenApply(
            outcomes -> {
              checkLedger(outcomes.schemaProof() == null);
              BlockCodes block = outcomes.proof().block().outcomes();
              return new BlockOutcomes(block.firstIndex(), block.codes());
            });
  }

  /** A jar may give the ledger's codes and tables any other meaning. */
  static void checkLedger(boolean isLedger) {
    Checks.checkArgument(
        isLedger,
        "this read needs the built-in ledger, but the cluster has pinned an application jar");
  }

  CompletableFuture<List<OutcomeCode>> getOutcomeCodes(List<Long> indexes) {
    return BulkRead.readValues(
        indexes,
        Comparator.naturalOrder(),
        index ->
            proveOutcome(index)
                .thenApply(
                    outcomes ->
                        new BulkRead.Answer<>(
                            outcomes.proof().block().outcomes()::containsIndex,
                            outcomes::getOutcome)));
  }

  CompletableFuture<List<Outcome>> getOutcomes(List<Long> indexes) {
    return BulkRead.readValues(
        indexes,
        Comparator.naturalOrder(),
        index ->
            getBlockOutcomes(index)
                .thenApply(
                    block -> new BulkRead.Answer<>(block::containsIndex, block::getOutcome)));
  }

  CompletableFuture<ReplicaQueries.ProvenBlock> findBlock(FindBlockRequest request) {
    long delayMs =
        request.getAfterTimeMs()
            - Math.max(System.currentTimeMillis(), cluster.estimateLogTimeMs());
    CompletableFuture<Boolean> delay = new CompletableFuture<>();
    if (delayMs > 0) {
      delays.add(delay);
      cluster.scheduleTask(
          delayMs,
          () -> {
            delay.complete(true);
            delays.removeIf(CompletableFuture::isDone);
          });
    } else {
      delay.complete(true);
    }
    return delay.thenCompose(_ -> startRead(0, attempt -> queries.findBlock(attempt, request)));
  }

  CompletableFuture<List<OptionalLong>> findIndexes(List<InstructionId> ids) {
    return BulkRead.readValues(
        ids,
        Comparator.comparing(InstructionId::getStreamId).thenComparingLong(InstructionId::sequence),
        this::lookUpNeighbours);
  }

  /** An answer covers the rest of its run, or the rest of the stream if {@code id} is absent. */
  private CompletableFuture<BulkRead.Answer<InstructionId, OptionalLong>> lookUpNeighbours(
      InstructionId id) {
    return startRead(0, attempt -> queries.lookUpRun(attempt.withMinIndex(0), id))
        .thenCompose(
            run ->
                run.isPresent()
                    ? CompletableFuture.completedFuture(run)
                    : startRead(
                        executionWaitMs,
                        attempt -> queries.proveAbsence(attempt, id, queries::lookUpRun)))
        .thenApply(
            run -> {
              long endSequence =
                  run.map(found -> found.getRun().bundle().getEndSequence()).orElse(Long.MAX_VALUE);
              return new BulkRead.Answer<>(
                  other ->
                      other.getStreamId().equals(id.getStreamId())
                          && other.sequence() < endSequence,
                  other ->
                      run.stream()
                          .mapToLong(found -> found.createReceipt(other.sequence()).getIndex())
                          .findAny());
            });
  }

  CompletableFuture<Proven<AccountsProof.Result>> getAccounts(AccountRange range) {
    return readLedger(attempt -> queries.getAccounts(attempt, range));
  }

  CompletableFuture<Proven<QueryResult>> queryLedger(Query query) {
    return runIfAllowed(
        this::checkApplicationVersion,
        () -> readLedger(attempt -> queries.queryLedger(attempt, query)));
  }

  /** The height of the answer decides. The first check only avoids a query of a jar's tables. */
  private <T> CompletableFuture<Proven<T>> readLedger(
      Function<Attempt, CompletableFuture<Proven<Optional<T>>>> query) {
    return runIfAllowed(
            () -> checkLedger(cluster.getConfiguration().application().jarSha256() == null),
            () -> startRead(executionWaitMs, query))
        .thenApply(
            proven -> {
              checkLedger(proven.value().isPresent());
              return proven.mapValue(Optional::orElseThrow);
            });
  }

  CompletableFuture<Proven<AccountsProof.Result>> getAccounts(AccountRange range, long minIndex) {
    return readLedger(attempt -> queries.getAccounts(attempt.withMinIndex(minIndex), range));
  }

  CompletableFuture<ProvenQuery> proveQuery(Query query, long minHeight) {
    return readApplication(
        attempt ->
            queries.proveQuery(
                new Attempt(attempt.replica(), 0, minHeight, attempt.timeoutMs()), query));
  }

  CompletableFuture<ProvenQuery> proveQuery(Query query) {
    return readApplication(attempt -> queries.proveQuery(attempt, query));
  }

  CompletableFuture<Proven<EventPage>> readEvents(int member, FeedCursor cursor) {
    return readApplication(attempt -> queries.readEvents(attempt, member, cursor));
  }

  CompletableFuture<FeedPage> readFeedPage(ReadEventsRequest request) {
    return readApplication(attempt -> queries.readFeedPage(attempt, request));
  }

  private <T> CompletableFuture<T> readApplication(Function<Attempt, CompletableFuture<T>> query) {
    return runIfAllowed(this::checkApplicationVersion, () -> startRead(executionWaitMs, query));
  }

  /**
   * Runs {@code operation} unless {@code checkConfiguration} throws an {@link
   * IllegalArgumentException}. The known configuration may be outdated, so a refusal counts only
   * after a proof of freshness.
   */
  <T> CompletableFuture<T> runIfAllowed(
      Runnable checkConfiguration, Supplier<CompletableFuture<T>> operation) {
    try {
      checkConfiguration.run();
    } catch (IllegalArgumentException _) {
      return proveFreshness().thenRun(checkConfiguration).thenCompose(_ -> operation.get());
    }
    return operation.get();
  }

  private void checkApplicationVersion() {
    int version = cluster.getConfiguration().version();
    Checks.checkArgument(
        version >= ProtocolVersion.APPLICATIONS,
        "a query needs protocol version %d, but the cluster has version %d",
        ProtocolVersion.APPLICATIONS,
        version);
  }

  CompletableFuture<Checkpoint> proveFreshness() {
    return queueRead(commitWaitMs, createFloorQuery());
  }

  /** Fails only with a {@link DiscardedFloorException}, and completes after any other failure. */
  CompletableFuture<Void> checkFloorKept() {
    return proveFreshness()
        .handle(
            (_, error) -> {
              if (error instanceof DiscardedFloorException discarded) {
                throw discarded;
              }
              return null;
            });
  }

  /** Only a recovery plan can put the block of a later nonce below the floor. */
  private Function<Attempt, CompletableFuture<Checkpoint>> createFloorQuery() {
    long floor = cluster.getFloor();
    return cluster
        .getLease()
        .createQuery()
        .andThen(
            proof ->
                proof.thenApply(
                    checkpoint -> {
                      if (checkpoint.logSize() < floor) {
                        throw new DiscardedFloorException(floor, checkpoint.logSize());
                      }
                      return checkpoint;
                    }));
  }

  /** Completes once the {@link FreshnessLease} covers this call. */
  CompletableFuture<Void> acquireLease() {
    FreshnessLease lease = cluster.getLease();
    return lease.coversOperation(lease.readClocks())
        ? CompletableFuture.allOf()
        : startRead(0, _ -> CompletableFuture.allOf());
  }

  void refreshFloorIfDue() {
    long nowMs = ClusterAccess.getNowMs();
    if (nowMs >= nextFloorRefreshMs) {
      nextFloorRefreshMs = nowMs + FLOOR_REFRESH_INTERVAL_MS;
      // After a failure, the next refresh raises the floor.
      var _ = proveFreshness();
    }
  }

  CompletableFuture<Optional<Receipt>> lookUp(InstructionId id) {
    // Only a proof of absence waits for execution.
    return startRead(0, attempt -> queries.lookUp(attempt, id))
        .thenCompose(
            receipt ->
                receipt.isPresent()
                    ? CompletableFuture.completedFuture(receipt)
                    : startRead(
                        executionWaitMs,
                        attempt -> queries.proveAbsence(attempt, id, queries::lookUp)));
  }

  CompletableFuture<Optional<Receipt>> lookUpAtAnyVoter(InstructionId id) {
    // The horizon proves that id is ordered, so a voter's denial counts as its failure.
    return lookUp(id)
        .exceptionallyCompose(
            error ->
                retainedHistory
                    .retryIfPruned(
                        error,
                        attempt -> queries.lookUp(attempt, id).thenApply(Optional::orElseThrow))
                    .thenApply(Optional::of));
  }

  CompletableFuture<List<Long>> getNextSequences(List<Integer> streams) {
    int member = cluster.getCredentials().member();
    return streams.isEmpty()
        ? CompletableFuture.completedFuture(List.of())
        : startRead(executionWaitMs, attempt -> queries.getNextSequences(attempt, member, streams));
  }

  void close() {
    delays.forEach(delay -> delay.completeExceptionally(TierlogException.createClosed()));
    queuedReads.forEach(read -> read.result.completeExceptionally(TierlogException.createClosed()));
    queuedReads.clear();
    List.copyOf(reads).forEach(read -> read.fail(TierlogException.createClosed()));
  }

  private <T> CompletableFuture<T> startRead(
      long waitMs, Function<Attempt, CompletableFuture<T>> query) {
    FreshnessLease lease = cluster.getLease();
    // A read need not reflect what the client sees after its first attempt. On an idle log, a
    // follower would raise the height above every state that is certified.
    LongAccumulator minHeight = new LongAccumulator(Math::min, Long.MAX_VALUE);
    return queueRead(
        waitMs,
        attempt ->
            lease
                .acquireLease(attempt.replica(), attempt.timeoutMs() + commitWaitMs)
                .thenCompose(
                    _ ->
                        cluster.isFloorOfEarlierTerm()
                            ? createFloorQuery().apply(attempt).thenAccept(_ -> {})
                            : CompletableFuture.allOf())
                // A renewal raises the floor, and another replica may have proven it.
                .thenCompose(
                    _ -> {
                      minHeight.accumulate(cluster.getFloorHeight());
                      return query.apply(
                          new Attempt(
                              attempt.replica(),
                              cluster.getFloor(),
                              minHeight.get(),
                              attempt.timeoutMs()));
                    }));
  }

  private <T> CompletableFuture<T> queueRead(
      long waitMs, Function<Attempt, CompletableFuture<T>> query) {
    if (reads.size() + queuedReads.size() == MAX_READS_IN_PROGRESS) {
      return CompletableFuture.failedFuture(
          new TierlogException(MAX_READS_IN_PROGRESS + " reads are already in progress"));
    }
    Read<T> read = new Read<>(cluster.getStallTimeoutMs() + waitMs, query);
    queuedReads.add(read);
    startQueuedReads();
    return read.result;
  }

  /**
   * Time in the queue counts only from the last answer, so a long queue fails only with the log.
   */
  private void startQueuedReads() {
    while (reads.size() < MAX_ACTIVE_READS && !queuedReads.isEmpty()) {
      Read<?> read = queuedReads.removeFirst();
      read.deadlineMs = Math.max(read.deadlineMs, lastAnswerMs + readTimeoutMs);
      reads.add(read);
      setTimer();
      if (read.deadlineMs > ClusterAccess.getNowMs()) {
        read.startAttempt();
      }
    }
  }

  private void setTimer() {
    if (!isTimerSet && !reads.isEmpty()) {
      isTimerSet = true;
      cluster.scheduleTask(
          reads.getFirst().deadlineMs - ClusterAccess.getNowMs(), this::expireReads);
    }
  }

  private void expireReads() {
    while (!reads.isEmpty() && reads.getFirst().deadlineMs <= ClusterAccess.getNowMs()) {
      String message =
          "no verified answer within "
              + readTimeoutMs
              + " ms; last failure: "
              + cluster.getLastFailure();
      reads.getFirst().fail(new TierlogException(message));
    }
    isTimerSet = false;
    setTimer();
  }

  private final class Read<T> {
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private long deadlineMs = ClusterAccess.getNowMs() + readTimeoutMs;
    private final Function<Attempt, CompletableFuture<T>> query;
    private long attemptTimeoutMs;

    Read(long attemptTimeoutMs, Function<Attempt, CompletableFuture<T>> query) {
      this.attemptTimeoutMs = attemptTimeoutMs;
      this.query = query;
    }

    void startAttempt() {
      cluster.handleResult(route.selectReplica(), this::askReplica, this::fail);
    }

    void fail(Throwable error) {
      reads.remove(this);
      result.completeExceptionally(error);
      startQueuedReads();
    }

    private void askReplica(int replica) {
      if (result.isDone()) {
        return;
      }
      cluster.handleResult(
          query.apply(new Attempt(replica, attemptTimeoutMs)),
          value -> {
            reads.remove(this);
            lastAnswerMs = ClusterAccess.getNowMs();
            result.complete(value);
            startQueuedReads();
          },
          error -> {
            Optional<TierlogException> proven =
                Optional.<TierlogException>empty()
                    .or(() -> PrunedHistoryException.findIn(error))
                    .or(() -> DiscardedFloorException.findIn(error));
            if (proven.isPresent()) {
              lastAnswerMs = ClusterAccess.getNowMs();
              fail(proven.get());
              return;
            }
            ReplicaFailure failure = ReplicaFailure.fromError(error);
            if (failure.kind() == ReplicaFailure.Kind.STALLED) {
              // A large answer on a slow link must fit into some attempt.
              attemptTimeoutMs += attemptTimeoutMs / 2;
            }
            route.reportFailure(replica, failure);
            startAttempt();
          });
    }
  }
}
