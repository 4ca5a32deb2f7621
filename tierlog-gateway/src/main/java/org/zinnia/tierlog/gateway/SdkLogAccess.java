package org.zinnia.tierlog.gateway;

import java.lang.System.Logger;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.ClientBuilder;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.ConflictException;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.client.PrunedHistoryException;
import org.zinnia.tierlog.client.Receipt;
import org.zinnia.tierlog.client.ReceiptFile;
import org.zinnia.tierlog.client.ReceiptVerifier;
import org.zinnia.tierlog.client.RetryToken;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.gateway.payment.KeyCheckpoints;
import org.zinnia.tierlog.gateway.payment.LogAccess;
import org.zinnia.tierlog.gateway.payment.WriterGeneration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.proof.BlockBounds;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/** {@link LogAccess} through the SDK, which verifies every answer and fails over. Thread-safe. */
final class SdkLogAccess implements KeyCheckpoints.ReceiptAccess, AutoCloseable {
  private static final Logger LOGGER = System.getLogger(SdkLogAccess.class.getName());
  private static final Executor AFTER_RETRY_DELAY =
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);

  /** No attempt starts later. Each has the SDK's read timeout and asks several replicas. */
  private static final Duration READ_RETRY_PERIOD = Duration.ofSeconds(10);

  private static final int FIRST_READ_TIMEOUT_S = 3;
  private static final int SECOND_READ_TIMEOUT_S = 6;

  private final TierlogClient client;
  private final ClientContext context;

  /** It has its own epochs, since a file may have those of a discarded log. */
  private final ReceiptVerifier fileVerifier;

  private volatile boolean isClosed;
  private volatile CompletableFuture<Void> lastSignature = CompletableFuture.allOf();

  private long certifiedTimeMs;
  private long certifiedAtNs = System.nanoTime();

  /** Connects a client whose reads reflect all that is saved. It blocks. */
  static SdkLogAccess connect(ClientBuilder builder, ClientContext context) {
    SdkLogAccess log = new SdkLogAccess(builder.setStreams(0, 0).connect().join(), context);
    try {
      // A stale read would make the key table seem ahead of the log.
      log.refreshFloor().join();
      return log;
    } catch (RuntimeException e) {
      log.close();
      throw e;
    }
  }

  private SdkLogAccess(TierlogClient client, ClientContext context) {
    this.client = client;
    this.context = context;
    this.fileVerifier =
        new ReceiptVerifier(context.getGenesis(), context.getEpochs().getLatestEpoch().getCrypto());
  }

  TierlogClient getClient() {
    return client;
  }

  @Override
  public CompletableFuture<List<LogEntry>> submitBundle(
      InstructionId firstId, List<Bytes> instructions, WriterGeneration generation) {
    List<CompletableFuture<Receipt>> receipts =
        client
            .submitBundle(
                new RetryToken(firstId, generation.number()), instructions, generation.logTerm())
            .stream()
            .map(receipt -> receipt.exceptionally(SdkLogAccess::getWinner))
            .toList();
    lastSignature = client.awaitQueuedWork();
    return CompletableFuture.allOf(receipts.toArray(CompletableFuture[]::new))
        .thenApply(
            _ -> {
              observeTime(receipts.getLast().join().getCheckpoint().timestampMs());
              return receipts.stream().map(receipt -> receipt.join().getEntry()).toList();
            });
  }

  @Override
  public boolean isSigning() {
    return !lastSignature.isDone();
  }

  @Override
  public void cancelBundles() {
    // It fails only if the client is closed, which has the same effect.
    var _ = client.cancelBundles();
  }

  @Override
  public CompletableFuture<Void> refreshFloor() {
    return client.refreshFloor().thenAccept(checkpoint -> observeTime(checkpoint.timestampMs()));
  }

  @Override
  public CompletableFuture<List<Long>> getNextSequences(List<Integer> streams) {
    return client.getNextSequences(streams);
  }

  @Override
  public CompletableFuture<LogEntry> readEntry(InstructionId id) {
    return readUntilPresent(
        "instruction " + id,
        () -> client.lookUpAtAnyVoter(id).thenApply(receipt -> receipt.map(this::observeEntry)),
        System.nanoTime() + READ_RETRY_PERIOD.toNanos());
  }

  @Override
  public CompletableFuture<Optional<LogEntry>> findEntry(InstructionId id) {
    return readIfServed(
        () ->
            client.lookUpAtAnyVoter(id).thenApply(receipt -> observeEntry(receipt.orElseThrow())));
  }

  @Override
  public CompletableFuture<Optional<BlockBounds>> findBlockAfter(long timeMs) {
    return readIfServed(() -> client.findBlockAfter(Math.max(0, timeMs)));
  }

  @Override
  public CompletableFuture<Optional<BlockBounds>> findBlockOf(long index) {
    return readIfServed(() -> client.findBlock(index));
  }

  @Override
  public long getLogSize() {
    return client.getFloor();
  }

  @Override
  public CompletableFuture<List<LogEntry>> readEntries(long firstIndex) {
    return client
        .readRangeAtAnyVoter(firstIndex, Integer.MAX_VALUE)
        .thenApply(
            page -> {
              observeTime(page.checkpoint().timestampMs());
              return page.entries();
            })
        .exceptionally(
            failure -> {
              LOGGER.log(
                  Logger.Level.WARNING, "cannot read from index " + firstIndex + ": " + failure);
              return List.of();
            });
  }

  @Override
  public Optional<Duration> findLogRetention() {
    return Optional.ofNullable(context.getEpochs().getLatestEpoch().getParameters().retentionS())
        .map(Duration::ofSeconds);
  }

  @Override
  public Optional<Duration> findLastLogRetention() {
    EpochChain epochs = context.getEpochs();
    for (long number = epochs.getLatestEpoch().getNumber(); number >= 0; number--) {
      Long retentionS = epochs.getEpoch(number).getParameters().retentionS();
      if (retentionS != null) {
        return Optional.of(Duration.ofSeconds(retentionS));
      }
    }
    return Optional.empty();
  }

  @Override
  public CompletableFuture<Bytes> fetchReceipt(InstructionId id) {
    return client
        .lookUp(id)
        .thenApply(receipt -> Bytes.encodeUtf8(receipt.orElseThrow().toFile().formatJson()));
  }

  @Override
  public CompletableFuture<Optional<PrunedHistoryException>> findHorizonAbove(InstructionId id) {
    if (findLastLogRetention().isEmpty()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    // A look-up of a lost record takes the whole timeout, and the stream's first shows as much.
    InstructionId firstId = new InstructionId(id.member(), id.stream(), 0);
    return extractHorizon(client.lookUp(firstId))
        // A failure shows a lost block only if it recurs after a commit. An outage shows nothing.
        .exceptionallyCompose(
            _ ->
                refreshFloor()
                    .thenCompose(
                        _ ->
                            awaitAnswer(
                                extractHorizon(client.lookUp(firstId)), SECOND_READ_TIMEOUT_S))
                    .thenApply(answer -> answer.orElse(Optional.empty())))
        .thenApply(horizon -> horizon.filter(proven -> id.sequence() < proven.getFirstSequence()));
  }

  @Override
  public CompletableFuture<Optional<PrunedHistoryException>> findLowestHorizonAbove(
      InstructionId id) {
    return findHorizonAbove(id)
        .thenCompose(
            horizon ->
                horizon.isEmpty()
                    ? CompletableFuture.completedFuture(horizon)
                    : extractHorizon(client.lookUpAtAnyVoter(id)));
  }

  /** Returns empty if a replica answers {@code lookUp}, and fails if none does. */
  private static CompletableFuture<Optional<PrunedHistoryException>> extractHorizon(
      CompletableFuture<Optional<Receipt>> lookUp) {
    return lookUp.handle(
        (_, failure) ->
            Optional.ofNullable(failure)
                .map(
                    cause ->
                        PrunedHistoryException.findIn(cause)
                            .orElseThrow(() -> new CompletionException(cause))));
  }

  @Override
  public int getProtocolVersion() {
    return context.getEpochs().getLatestEpoch().getConfiguration().version();
  }

  @Override
  public int getFirstProtocolVersion() {
    return context.getGenesis().protocolVersion();
  }

  @Override
  public LogEntry verifyReceipt(Bytes receipt) {
    return fileVerifier.verifyReceipt(ReceiptFile.parseJson(receipt.toArray())).getEntry();
  }

  @Override
  public long getLogTerm() {
    return context.getVerifier().getLatestTerm();
  }

  @Override
  public long getTermEndIndex(long logTerm) {
    if (logTerm == getLogTerm()) {
      return Long.MAX_VALUE;
    }
    long endIndex = 0;
    Epoch epoch = context.getEpochs().getLatestEpoch();
    while (epoch.getTerm().number() > logTerm) {
      endIndex = epoch.getStartCheckpoint().logSize();
      epoch = context.getEpochs().getEpoch(epoch.getNumber() - 1);
    }
    // Nothing shows where a term that a later plan has discarded as a whole left this log.
    return epoch.getTerm().number() == logTerm ? endIndex : 0;
  }

  @Override
  public synchronized long getCertifiedTimeMs() {
    return certifiedTimeMs;
  }

  @Override
  public @Nullable Hash findJarSha256() {
    return context.getEpochs().getLatestEpoch().getConfiguration().application().jarSha256();
  }

  @Override
  public @Nullable CurrencyCode findDefaultCurrency() {
    String code = context.getEpochs().getLatestEpoch().getDefaultCurrency();
    return code == null ? null : CurrencyCode.parse(code);
  }

  @Override
  public RandomGenerator getRandom() {
    return new SecureRandom();
  }

  @Override
  public long getHostTimeMs() {
    return System.currentTimeMillis();
  }

  @Override
  public synchronized long estimateTimeMs() {
    long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - certifiedAtNs);
    return Math.max(System.currentTimeMillis(), certifiedTimeMs + elapsedMs);
  }

  /** Closes the client, which fails every incomplete future. */
  @Override
  public void close() {
    isClosed = true;
    client.close();
  }

  private LogEntry observeEntry(Receipt receipt) {
    observeTime(receipt.getCheckpoint().timestampMs());
    return receipt.getEntry();
  }

  private synchronized void observeTime(long timestampMs) {
    if (timestampMs > certifiedTimeMs) {
      certifiedTimeMs = timestampMs;
      certifiedAtNs = System.nanoTime();
    }
  }

  private static Receipt getWinner(Throwable failure) {
    if (failure instanceof ConflictException conflict) {
      return conflict.getWinner();
    }
    throw new CompletionException(failure);
  }

  /** A commit between the two attempts shows that the log itself is available. */
  private <T> CompletableFuture<Optional<T>> readIfServed(Supplier<CompletableFuture<T>> read) {
    return awaitAnswer(read.get(), FIRST_READ_TIMEOUT_S)
        .thenCompose(
            answer ->
                answer.isPresent()
                    ? CompletableFuture.completedFuture(answer)
                    : refreshFloor()
                        .thenCompose(_ -> awaitAnswer(read.get(), SECOND_READ_TIMEOUT_S)));
  }

  private static <T> CompletableFuture<Optional<T>> awaitAnswer(
      CompletableFuture<T> read, int timeoutS) {
    return read.thenApply(Optional::of)
        .exceptionally(_ -> Optional.empty())
        .completeOnTimeout(Optional.empty(), timeoutS, TimeUnit.SECONDS);
  }

  private <T> CompletableFuture<T> readUntilPresent(
      String subject, Supplier<CompletableFuture<Optional<T>>> read, long deadlineNs) {
    CompletableFuture<T> result =
        read.get()
            .thenApply(
                answer ->
                    answer.orElseThrow(
                        () -> new IllegalStateException("no replica has returned " + subject)));
    return isClosed
        ? result
        : result.exceptionallyComposeAsync(
            failure -> {
              if (PrunedHistoryException.findIn(failure).isPresent()
                  || System.nanoTime() - deadlineNs >= 0) {
                return CompletableFuture.failedFuture(failure);
              }
              LOGGER.log(Logger.Level.WARNING, "reading " + subject + " again: " + failure);
              return readUntilPresent(subject, read, deadlineNs);
            },
            AFTER_RETRY_DELAY);
  }
}
