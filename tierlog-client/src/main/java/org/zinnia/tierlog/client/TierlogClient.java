package org.zinnia.tierlog.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.application.Schema;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.api.FindBlockRequest;
import org.zinnia.tierlog.protocol.api.GetStatusResponse;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.api.ReadBaseSnapshotRequest;
import org.zinnia.tierlog.protocol.api.ReadBaseSnapshotResponse;
import org.zinnia.tierlog.protocol.api.ReadBlocksRequest;
import org.zinnia.tierlog.protocol.api.ReadBlocksResponse;
import org.zinnia.tierlog.protocol.api.RecoverRequest;
import org.zinnia.tierlog.protocol.api.RecoverResponse;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.Account;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.AccountRange;
import org.zinnia.tierlog.protocol.ledger.BlockOutcomes;
import org.zinnia.tierlog.protocol.ledger.LedgerTables;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Reservation;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.protocol.ledger.proof.AccountsProof;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.proof.BlockBounds;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.state.EventPage;
import org.zinnia.tierlog.protocol.state.FeedCursor;
import org.zinnia.tierlog.protocol.state.QueryResult;
import org.zinnia.tierlog.protocol.state.SchemaTable;

/**
 * A member's connection to the log. It trusts no replica: every receipt and every read is verified,
 * and a replica that fails, stalls or lies is replaced. Reads never go backwards. Thread-safe.
 *
 * <p>No method blocks. Futures complete on an event loop that other clients share, so their
 * callbacks must not block either. Every method copies the lists and instructions that it keeps.
 */
public final class TierlogClient implements AutoCloseable {
  private final ClientContext context;
  private final ClusterAccess cluster;
  private final LogReader reader;
  private final Submitters submitters;
  private final GenerationGate generations;
  private final Batcher batcher;
  private final SequenceRefresher sequences;
  private final Set<LogFollower> followers = ConcurrentHashMap.newKeySet();
  private final Set<GovernanceSubmitter> governanceSubmitters = ConcurrentHashMap.newKeySet();
  private final long readTimeoutMs;
  private final AtomicBoolean isClosed = new AtomicBoolean();

  private List<Integer> streams = List.of();

  TierlogClient(
      ClientContext context, ClusterAccess cluster, long maxBufferedBytes, long readTimeoutMs) {
    this.context = context;
    this.cluster = cluster;
    this.readTimeoutMs = readTimeoutMs;
    this.reader = new LogReader(cluster, readTimeoutMs);
    this.submitters = new Submitters(cluster);
    this.generations = new GenerationGate(cluster, reader);
    this.batcher =
        new Batcher(
            cluster,
            maxBufferedBytes,
            submitters::sendBundle,
            submitters::sendRetry,
            this::onConflict);
    this.sequences = new SequenceRefresher(cluster, reader, batcher);
  }

  /** {@code streamSelector} runs once the client knows the latest configuration. */
  CompletableFuture<TierlogClient> start(Supplier<List<Integer>> streamSelector) {
    return runOnLoop(
            () ->
                reader
                    .proveFreshness()
                    .thenCompose(
                        _ -> {
                          streams = streamSelector.get();
                          batcher.addStreams(streams);
                          return reader.getNextSequences(streams);
                        }))
        .thenApply(
            nextSequences -> {
              batcher.raiseNextSequences(nextSequences);
              sequences.scheduleRefresh();
              return this;
            })
        .whenComplete(
            (_, error) -> {
              if (error != null) {
                close();
              }
            });
  }

  /**
   * Gives an instruction the next identifier and keeps sending it until it is saved. It may be in
   * the log before this returns, so a caller that repeats its work after a crash uses {@link
   * #prepare}.
   *
   * @throws BufferFullException if too many instructions have no receipt yet
   * @throws IllegalArgumentException if it could move money and is not {@link Bytes#markForLedger
   *     marked}
   * @throws TierlogException if a recovery plan has dropped earlier instructions of its stream, or
   *     they have failed with a retired key
   */
  public Submission submit(Bytes instruction) {
    return trySubmit(instruction).orElseThrow(BufferFullException::new);
  }

  /** Like {@link #submit}, but returns empty if the buffer is full. */
  public Optional<Submission> trySubmit(Bytes instruction) {
    checkIntendedForLedger(instruction, batcher::getApplicationId);
    return batcher.trySubmit(instruction);
  }

  /**
   * Like {@link #submit}, but sends nothing until the caller has recorded the retry token. With
   * {@link #retryAll} after a restart, the instruction is ordered exactly once wherever a crash
   * comes. After a recovery plan, its future may fail with {@link RevokedException}.
   *
   * @throws BufferFullException if too many instructions have no receipt yet
   */
  public PreparedSubmission prepare(Bytes instruction) {
    checkIntendedForLedger(instruction, batcher::getApplicationId);
    return batcher.prepare(instruction);
  }

  /** The ledger reads every instruction, so a program's own data could move money. */
  private void checkIntendedForLedger(Bytes instruction, LongSupplier applicationId) {
    if (!instruction.isMarkedForLedger()
        && Transfer.isPaymentBy(cluster.getCredentials().member(), instruction)
        && isLedger(applicationId.getAsLong())) {
      throw new IllegalArgumentException(
          "the instruction decodes as one of the ledger, and would move money. Pass instruction.markForLedger() if it is one, or else put a zero byte before it");
    }
  }

  /** The application that a bundle names may be in effect again when the bundle is ordered. */
  private boolean isLedger(long applicationId) {
    Configuration configuration = cluster.getConfiguration();
    return configuration.version() >= ProtocolVersion.BUNDLE_APPLICATIONS
        ? applicationId == configuration.computeApplicationId(ApplicationSpec.DEFAULT)
        : configuration.application().jarSha256() == null;
  }

  /**
   * Calls {@link #retry} for every recorded submission that has no receipt, in the right order. An
   * identifier before them that was prepared but never recorded gets an empty instruction. Call it
   * before any new submission.
   *
   * @throws BufferFullException if they do not all fit; then none is sent
   * @throws IllegalArgumentException if an identifier is not of this client's streams
   */
  public Map<RetryToken, CompletableFuture<Receipt>> retryAll(Map<RetryToken, Bytes> instructions) {
    return batcher.retryAll(instructions);
  }

  /**
   * Repeats the submission that {@code token} names. If this client still has it pending, both get
   * the same result and nothing is sent twice. Otherwise it goes through another replica than
   * {@link #submit} uses. If the log already holds it, the receipt has the original index. The
   * future fails with {@link ConflictException} if the log holds other bytes or another writer's
   * instruction, with {@link RevokedException} after a recovery plan, and with {@link
   * BufferFullException}.
   *
   * @throws IllegalArgumentException if the identifier is not of this client's streams, or is above
   *     its stream's next sequence
   */
  public CompletableFuture<Receipt> retry(RetryToken token, Bytes instruction) {
    return batcher.retry(token, instruction);
  }

  /**
   * Returns the {@link RetryToken#applicationId} of new instructions. It names the application that
   * ran when the client connected, and any other rejects them.
   */
  public long getApplicationId() {
    return batcher.getApplicationId();
  }

  /**
   * Signs exactly one bundle, for a caller that assigns identifiers itself, on streams that {@link
   * #submit} does not use. The caller must leave no gap, keep within the size of a bundle and bound
   * what is in flight. Each future completes as that of {@link #submit} does. A recovery plan fails
   * it with {@link RevokedException}.
   *
   * <p>On a gateway's payment streams, the token's writer id must be the current writer generation.
   * One that has not started fails with {@link IllegalArgumentException}, and nothing is signed.
   * One that has ended is resent until {@link #cancelBundles}. A gateway's records name their own
   * application, so the token's has no effect on its streams.
   */
  public List<CompletableFuture<Receipt>> submitBundle(
      RetryToken firstToken, List<Bytes> instructions) {
    return submitBundle(firstToken, instructions, cluster.getLatestTerm());
  }

  /**
   * Like {@link #submitBundle(RetryToken, List)}, for a bundle that relies on earlier reads.
   *
   * @param term the {@link ReceiptVerifier#getLatestTerm term} before those reads
   */
  public List<CompletableFuture<Receipt>> submitBundle(
      RetryToken firstToken, List<Bytes> instructions, long term) {
    Checks.checkRange("term", term, 0, cluster.getLatestTerm());
    int member = cluster.getCredentials().member();
    Checks.checkRange("member of the identifier", firstToken.id().member(), member, member);
    if (!StreamId.isGatewayStream(firstToken.id().stream())) {
      instructions.forEach(
          instruction -> checkIntendedForLedger(instruction, firstToken::applicationId));
    }
    List<Bytes> copies = instructions.stream().map(Bytes::copy).toList();
    List<ReceiptFuture> receipts =
        Stream.generate(ReceiptFuture::new).limit(copies.size()).toList();
    var _ =
        runWithoutTimeout(
                () ->
                    generations.admitBundle(
                        firstToken,
                        () -> {
                          submitters.sendCallersBundle(
                              new PendingBundle(
                                  cluster,
                                  firstToken,
                                  term,
                                  copies,
                                  receipts,
                                  PendingBundle.Owner.CALLER));
                          var _ = receipts.getLast().thenAccept(generations::onReceipt);
                        }))
            .exceptionally(
                error -> {
                  receipts.forEach(receipt -> receipt.deliverError(error));
                  return null;
                });
    return List.copyOf(receipts);
  }

  /**
   * Completes when the event loop, which signs bundles, has run what is queued now. A caller of
   * {@link #submitBundle} with a slow signer should collect its next bundle until then.
   */
  public CompletableFuture<Void> awaitQueuedWork() {
    return runWithoutTimeout(CompletableFuture::allOf);
  }

  /**
   * Stops sending the bundles of earlier calls of {@link #submitBundle}, and fails their futures as
   * {@link #close} does. A replica that has received one may still order it.
   *
   * <p>The future fails if the client has streams of its own, in which this would leave gaps.
   */
  public CompletableFuture<Void> cancelBundles() {
    return runWithoutTimeout(
        () -> {
          Checks.checkState(streams.isEmpty(), "the client has streams %s, expected none", streams);
          generations.cancelBundles();
          submitters.close();
          return CompletableFuture.allOf();
        });
  }

  /**
   * Returns where some of the member's streams continue. Each sequence is proven to leave no gap,
   * and to follow every instruction below the {@link #getFloor floor}.
   */
  public CompletableFuture<List<Long>> getNextSequences(List<Integer> streamNumbers) {
    List<Integer> copy = List.copyOf(streamNumbers);
    copy.forEach(
        stream -> Checks.checkRange("stream", stream, 0, Limits.MAX_STREAMS_PER_MEMBER - 1));
    return runOnLoop(() -> reader.getNextSequences(copy));
  }

  /**
   * Returns the receipt of any member's instruction. Empty is proven too: the instruction is not
   * below the {@link #getFloor floor} at the time of this call. It may still be ordered later.
   */
  public CompletableFuture<Optional<Receipt>> lookUp(InstructionId id) {
    return runForMember(id.member(), () -> reader.lookUp(id));
  }

  /**
   * Like {@link #lookUp}, but asks every voter before it fails with a {@link
   * PrunedHistoryException}, which then has the lowest horizon of those that have answered.
   */
  public CompletableFuture<Optional<Receipt>> lookUpAtAnyVoter(InstructionId id) {
    return runForMember(id.member(), () -> reader.lookUpAtAnyVoter(id));
  }

  /**
   * Like {@link #lookUp} for the index of each identifier, with one call for all that share a
   * bundle.
   */
  public CompletableFuture<List<OptionalLong>> findIndexes(List<InstructionId> ids) {
    List<InstructionId> copy = List.copyOf(ids);
    return runForMember(
        copy.stream().mapToInt(InstructionId::member).max().orElse(0),
        () -> reader.findIndexes(copy));
  }

  /**
   * Reads up to {@code maxCount} entries, and about 2 MiB at most. It does not wait for new ones.
   */
  public CompletableFuture<LogPage> readRange(long firstIndex, int maxCount) {
    Checks.checkRange("firstIndex", firstIndex, 0, Limits.MAX_COUNTER);
    Checks.checkRange("maxCount", maxCount, 1, Integer.MAX_VALUE);
    return runOnLoop(() -> reader.readRange(firstIndex, maxCount));
  }

  /** Like {@link #readRange}, but treats pruned history as {@link #lookUpAtAnyVoter} does. */
  public CompletableFuture<LogPage> readRangeAtAnyVoter(long firstIndex, int maxCount) {
    Checks.checkRange("firstIndex", firstIndex, 0, Limits.MAX_COUNTER);
    Checks.checkRange("maxCount", maxCount, 1, Integer.MAX_VALUE);
    return runOnLoop(() -> reader.readRangeAtAnyVoter(firstIndex, maxCount));
  }

  /**
   * Returns {@code cursor} with a number in place of {@link FeedCursor#CURRENT_TERM}.
   *
   * @throws DiscardedCursorException if a known recovery plan has not kept the log below its index
   */
  public FeedCursor resolveCursor(FeedCursor cursor) {
    return CursorCheck.resolveCursor(cluster.getEpochs(), cursor);
  }

  /** Follows from an index of term 0, which is refused if a recovery plan has kept less. */
  public LogFollower follow(long firstIndex) {
    Checks.checkRange("firstIndex", firstIndex, 0, Limits.MAX_COUNTER);
    return follow(FeedCursor.createAtIndex(firstIndex));
  }

  /**
   * Follows the log from {@code start} until the follower or the client is closed.
   *
   * @throws DiscardedCursorException if a recovery plan has not kept the log before {@code start}
   */
  public LogFollower follow(FeedCursor start) {
    LogFollower follower =
        new LogFollower(cluster, reader, resolveCursor(start), followers::remove);
    followers.add(follower);
    if (isClosed.get()) {
      follower.close();
    }
    return follower;
  }

  /** Waits until the outcome of the instruction at {@code index} is certified, and thus final. */
  public CompletableFuture<OutcomeCode> getOutcomeCode(long index) {
    return getOutcomeCodes(List.of(index)).thenApply(List::getFirst);
  }

  /** Like {@link #getOutcomeCode} for each index, with one call for all that share a block. */
  public CompletableFuture<List<OutcomeCode>> getOutcomeCodes(List<Long> indexes) {
    List<Long> copy = List.copyOf(indexes);
    copy.forEach(index -> Checks.checkRange("index", index, 0, Limits.MAX_COUNTER));
    return runOnLoop(() -> reader.getOutcomeCodes(copy));
  }

  /**
   * Like {@link #getOutcomeCode}, for the built-in ledger. The future fails for a jar's outcome.
   */
  public CompletableFuture<Outcome> getOutcome(long index) {
    return getBlockOutcomes(index).thenApply(outcomes -> outcomes.getOutcome(index));
  }

  /** Like {@link #getOutcome}, for every instruction of the block that ordered {@code index}. */
  public CompletableFuture<BlockOutcomes> getBlockOutcomes(long index) {
    Checks.checkRange("index", index, 0, Limits.MAX_COUNTER);
    return runOnLoop(() -> reader.getBlockOutcomes(index));
  }

  /** Like {@link #getOutcome} for each index, with one call for all that share a block. */
  public CompletableFuture<List<Outcome>> getOutcomes(List<Long> indexes) {
    List<Long> copy = List.copyOf(indexes);
    copy.forEach(index -> Checks.checkRange("index", index, 0, Limits.MAX_COUNTER));
    return runOnLoop(() -> reader.getOutcomes(copy));
  }

  /**
   * Waits for the outcome, and returns a receipt that also proves it and the block's timestamp. The
   * future fails if a recovery plan has discarded the checkpoint of {@code receipt}.
   */
  public CompletableFuture<Receipt> proveOutcome(Receipt receipt) {
    long index = receipt.getIndex();
    FindBlockRequest request = FindBlockRequest.newBuilder().setIndex(index).build();
    return runOnLoop(
            () ->
                reader
                    .proveOutcome(index)
                    .thenCombine(
                        reader.findBlock(request),
                        (outcome, block) ->
                            new ExecutionProof(
                                outcome.getOutcome(index).name(),
                                outcome.proof(),
                                block.proof(),
                                outcome.schemaProof())))
        .thenCompose(
            execution ->
                renewUnlessLinked(receipt, execution)
                    .thenApply(
                        current -> current.withExecution(execution, cluster.getEpochs().copy())))
        .thenApply(TierlogClient::requireProvenOutcome);
  }

  private static Receipt requireProvenOutcome(Receipt receipt) {
    Optional<String> cause = receipt.getUnprovenOutcomeCause();
    InvalidProofException.checkProof(cause.isEmpty(), "%s", cause.orElse(""));
    return receipt;
  }

  /** A later certificate of the same block may be {@link Receipt#isLinkedTo linked}. */
  private CompletableFuture<Receipt> renewUnlessLinked(Receipt receipt, ExecutionProof execution) {
    if (receipt.isLinkedTo(execution, cluster.getEpochs().copy())) {
      return CompletableFuture.completedFuture(receipt);
    }
    Hash root = receipt.computeRootAfterBlock();
    return lookUp(receipt.getId())
        .thenApply(
            found ->
                found.filter(later -> later.computeRootAfterBlock().equals(root)).orElse(receipt));
  }

  /** Returns the certified indexes and timestamp of the block that ordered {@code index}. */
  public CompletableFuture<BlockBounds> findBlock(long index) {
    Checks.checkRange("index", index, 0, Limits.MAX_COUNTER);
    return findBlock(FindBlockRequest.newBuilder().setIndex(index).build());
  }

  private CompletableFuture<BlockBounds> findBlock(FindBlockRequest request) {
    return runOnLoop(() -> reader.findBlock(request)).thenApply(ReplicaQueries.ProvenBlock::bounds);
  }

  /**
   * Waits for the first block whose timestamp is above the Unix time {@code timeMs}. Its first
   * index is the final size of the log as of that time. The read timeout starts then.
   */
  public CompletableFuture<BlockBounds> findBlockAfter(long timeMs) {
    Checks.checkRange("timeMs", timeMs, 0, Limits.MAX_COUNTER);
    return findBlock(FindBlockRequest.newBuilder().setAfterTimeMs(timeMs).build());
  }

  LogReader getReader() {
    return reader;
  }

  /** Returns a certified balance that reflects every receipt and read that this client has had. */
  public CompletableFuture<Balance> getBalance(AccountId account) {
    return getAccount(account)
        .thenApply(proven -> new Balance(account, proven.value().balance(), proven.logSize()));
  }

  /**
   * Like {@link #getBalance}, with the account's currency, reserved amount and status. The future
   * fails with {@link IllegalArgumentException} if the account is proven not to exist.
   */
  public CompletableFuture<Proven<Account>> getAccount(AccountId account) {
    return runForMember(
            account.member(),
            () ->
                reader.runIfAllowed(
                    () -> account.checkExists(cluster.getEpochs()),
                    () -> reader.getAccounts(AccountRange.selectAccount(account))))
        .thenApply(
            proven -> {
              Checks.checkArgument(
                  !proven.value().accounts().isEmpty(),
                  "account %s does not exist at log size %d",
                  account,
                  proven.logSize());
              return proven.mapValue(result -> result.accounts().getFirst());
            });
  }

  /**
   * Returns a pending reservation. Empty is proven too: it has ended, or has never existed. The
   * future fails under an application jar.
   */
  public CompletableFuture<Proven<Optional<Reservation>>> findReservation(long reservationId) {
    Checks.checkRange("reservationId", reservationId, 0, Limits.MAX_COUNTER);
    byte[] key = LedgerTables.createReservationKey(reservationId);
    return runOnLoop(() -> reader.queryLedger(Query.selectKey(LedgerTables.RESERVATIONS, key)))
        .thenApply(
            proven ->
                proven.mapValue(
                    result ->
                        result.rows().stream()
                            .map(Row::getValue)
                            .map(Reservation::parse)
                            .findAny()));
  }

  /**
   * Reads rows of the application's state, with a proof that none is missing. Like a balance, they
   * reflect every receipt and read that this client has had.
   */
  public CompletableFuture<Proven<QueryResult>> queryState(Query query) {
    return proveQuery(query).thenApply(ProvenQuery::answer);
  }

  /**
   * Reads rows of the state that {@code checkpoint} certifies, or of a later one. It does not wait
   * for the execution of this client's other receipts and reads.
   */
  public CompletableFuture<Proven<QueryResult>> queryState(Query query, Checkpoint checkpoint) {
    return runOnLoop(() -> reader.proveQuery(query, checkpoint.executedHeight()))
        .thenApply(ProvenQuery::answer);
  }

  /**
   * Like {@link #queryState(Query)}, with a file that a third party can verify from the genesis.
   */
  public CompletableFuture<ProvenQuery> proveQuery(Query query) {
    return runOnLoop(() -> reader.proveQuery(query));
  }

  /**
   * Returns the outcome codes, event types and tables that any version of the application has
   * declared.
   */
  public CompletableFuture<Schema> getSchema() {
    long term = getLatestTerm();
    return queryState(Query.selectAll(SchemaTable.TABLE))
        .thenCompose(first -> readRemainingRows(first.value(), new ArrayList<>(), term))
        .thenApply(SchemaTable::decodeRows);
  }

  private CompletableFuture<List<Row>> readRemainingRows(
      QueryResult result, List<Row> rows, long term) {
    rows.addAll(result.rows());
    Query remainder = result.remainder();
    return remainder == null
        ? CompletableFuture.completedFuture(rows)
        : queryState(remainder)
            .thenCompose(
                next -> {
                  checkTerm(term);
                  return readRemainingRows(next.value(), rows, term);
                });
  }

  /**
   * Reads events from a batch number of term 0, which is refused if a recovery plan has kept less.
   */
  public CompletableFuture<Proven<EventPage>> readEvents(int member, long firstBatch) {
    Checks.checkRange("firstBatch", firstBatch, 0, Limits.MAX_COUNTER);
    return readEvents(member, FeedCursor.createAtBatch(firstBatch))
        .thenApply(proven -> proven.mapValue(EventBatches::page));
  }

  /**
   * Reads a member's events from {@code start} on, about 1 MiB at most, with a proof that none is
   * missing. It does not wait for new ones. The future fails with {@link DiscardedCursorException}
   * if a recovery plan has not kept the events before {@code start}.
   */
  public CompletableFuture<Proven<EventBatches>> readEvents(int member, FeedCursor start) {
    Checks.checkRange("member", member, 0, Limits.MAX_MEMBERS - 1);
    return runForMember(
        member,
        () -> {
          long term = getLatestTerm();
          FeedCursor cursor = resolveCursor(start);
          reader.refreshFloorIfDue();
          return CursorCheck.checkFailure(
                  cluster.getEpochs(), cursor, reader.readEvents(member, cursor))
              .thenApply(
                  proven -> {
                    CursorCheck.checkKept(
                        cluster.getEpochs(), cursor, cursor.findPriorEndIndex(proven.value()));
                    checkTerm(term);
                    return proven.mapValue(page -> new EventBatches(cursor.withTerm(term), page));
                  });
        });
  }

  CompletableFuture<Proven<AccountsProof.Result>> getAccounts(AccountRange range, long minIndex) {
    return runOnLoop(() -> reader.getAccounts(range, minIndex));
  }

  /** Returns the boundary that opened a known member's accounts, or the genesis for a founder. */
  Checkpoint findJoiningBoundary(int member) {
    return cluster.getEpochs().findJoiningBoundary(member);
  }

  /** Returns a configuration that includes {@code member}. */
  CompletableFuture<Configuration> getConfigurationWith(int member) {
    Checks.checkRange("member", member, 0, Limits.MAX_MEMBERS - 1);
    return runForMember(
        member, () -> CompletableFuture.completedFuture(cluster.getConfiguration()));
  }

  /**
   * Returns the highest certified log size that the client has seen. No later read, and no new
   * follower, is below it. A read of the state also reflects every block without instructions that
   * the client has seen.
   */
  public long getFloor() {
    return cluster.getFloor();
  }

  /**
   * Raises the floor to cover everything that any client saved before this call, as {@link
   * ClientBuilder#connect} does, and returns the checkpoint that proves it. It waits for one
   * commit.
   */
  public CompletableFuture<Checkpoint> refreshFloor() {
    return runOnLoop(reader::proveFreshness);
  }

  /**
   * Makes reads, and followers from their next page on, prefer {@code replica} to the member's own.
   */
  public void setReadReplica(int replica) {
    checkReplica(replica);
    cluster.getExecutor().execute(() -> reader.getRoute().setPreferred(replica));
  }

  /** Like {@link #setReadReplica}, for a random replica other than the one in use. */
  public void changeReadReplica() {
    List<Integer> members = cluster.getConfiguration().listVoters();
    int offset = ThreadLocalRandom.current().nextInt(1, members.size());
    ReplicaRoute route = reader.getRoute();
    cluster
        .getExecutor()
        .execute(
            () ->
                route.setPreferred(
                    members.get((members.indexOf(route.getReplica()) + offset) % members.size())));
  }

  /**
   * Has a record that a quorum of members signed ordered, and returns the boundary that puts it
   * into effect. The future fails if another record takes its configuration number, or after the
   * read timeout.
   */
  public CompletableFuture<Checkpoint> submitGovernance(GovernanceRecord record) {
    return runOnLoop(reader::acquireLease)
        .thenCompose(_ -> runOnLoop(() -> startGovernance(record)));
  }

  private CompletableFuture<Checkpoint> startGovernance(GovernanceRecord record) {
    GovernanceSubmitter submission = new GovernanceSubmitter(cluster, record);
    governanceSubmitters.add(submission);
    return submission
        .start(readTimeoutMs)
        .whenComplete((_, _) -> governanceSubmitters.remove(submission));
  }

  /** Asks one replica, once, for its own view of the cluster. Nothing proves the answer. */
  public CompletableFuture<GetStatusResponse> fetchReplicaStatus(int replica, long timeoutMs) {
    checkReplica(replica);
    return runOnLoop(() -> cluster.fetchStatus(replica, timeoutMs));
  }

  /** Calls {@code Recover} on one replica, once. The answer is not verified. */
  public CompletableFuture<RecoverResponse> recoverReplica(
      int replica, RecoverRequest request, long timeoutMs) {
    checkReplica(replica);
    return runOnLoop(
        () ->
            cluster
                .getConnections()
                .callUnary(replica, LogGrpc.getRecoverMethod(), request, timeoutMs));
  }

  /** Asks one replica, once, for whole blocks. The answer is not verified; an audit does that. */
  public CompletableFuture<ReadBlocksResponse> fetchReplicaBlocks(
      int replica, ReadBlocksRequest request, long timeoutMs) {
    checkReplica(replica);
    return runOnLoop(
        () ->
            cluster
                .getConnections()
                .callUnary(replica, LogGrpc.getReadBlocksMethod(), request, timeoutMs));
  }

  /**
   * Asks one replica for its horizon, or for a page of the state there. Nothing in the answer is
   * verified.
   */
  public CompletableFuture<ReadBaseSnapshotResponse> fetchReplicaBase(
      int replica, ReadBaseSnapshotRequest request, long timeoutMs) {
    checkReplica(replica);
    return runOnLoop(
        () ->
            cluster
                .getConnections()
                .callUnary(replica, LogGrpc.getReadBaseSnapshotMethod(), request, timeoutMs));
  }

  /**
   * Returns the first index above the retention horizon of some replica, which is 0 if that has
   * pruned nothing.
   */
  public CompletableFuture<Long> findFirstIndex() {
    return readRange(0, 1)
        .handle(
            (_, error) ->
                error == null
                    ? 0L
                    : PrunedHistoryException.findIn(error)
                        .orElseThrow(
                            () ->
                                error instanceof CompletionException wrapped
                                    ? wrapped
                                    : new CompletionException(error))
                        .getFirstIndex());
  }

  /** Closes a client that has started nothing, without the event loop, which may have ended. */
  void markClosed() {
    isClosed.set(true);
  }

  /** Fails every incomplete future and closes the connections, without waiting for either. */
  @Override
  public void close() {
    if (!isClosed.compareAndSet(false, true)) {
      return;
    }
    context.removeClient(this);
    batcher.close();
    followers.forEach(LogFollower::close);
    cluster
        .getExecutor()
        .execute(
            () -> {
              cluster.close();
              reader.close();
              governanceSubmitters.forEach(GovernanceSubmitter::close);
              generations.cancelBundles();
              submitters.close();
            });
  }

  <T> CompletableFuture<T> runForMember(int member, Supplier<CompletableFuture<T>> operation) {
    return runOnLoop(() -> reader.runIfAllowed(() -> checkMember("member", member), operation));
  }

  private void checkReplica(int replica) {
    if (NodeIds.isObserver(replica)) {
      Checks.checkArgument(
          cluster.getConfiguration().hasNode(replica), "there is no observer %d", replica);
    } else {
      checkMember("replica", replica);
    }
  }

  private void checkMember(String name, int member) {
    Checks.checkRange(name, member, 0, cluster.getConfiguration().memberships().size() - 1);
  }

  <T> CompletableFuture<T> runOnLoop(Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<T> result = runWithoutTimeout(operation);
    cluster.getSigningMonitor().monitorRead(result, readTimeoutMs);
    return result;
  }

  /** For the steps of submissions, which wait for as long as a signer blocks the event loop. */
  private <T> CompletableFuture<T> runWithoutTimeout(Supplier<CompletableFuture<T>> operation) {
    if (isClosed.get()) {
      return CompletableFuture.failedFuture(TierlogException.createClosed());
    }
    return CompletableFuture.completedFuture(operation)
        .thenComposeAsync(
            _ ->
                isClosed.get()
                    ? CompletableFuture.failedFuture(TierlogException.createClosed())
                    : operation.get(),
            cluster.getExecutor());
  }

  private void onConflict() {
    sequences.refreshSequences();
  }

  long getLatestTerm() {
    return cluster.getLatestTerm();
  }

  /** Throws a {@link CompletionException} if a recovery plan has ended {@code term}. */
  void checkTerm(long term) {
    if (getLatestTerm() != term) {
      throw new CompletionException(
          new TierlogException(
              "a recovery plan has resumed the log, so the indexes may hold other instructions; read them again"));
    }
  }

  ClusterAccess getCluster() {
    return cluster;
  }
}
