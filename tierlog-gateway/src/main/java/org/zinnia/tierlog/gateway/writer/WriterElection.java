package org.zinnia.tierlog.gateway.writer;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.lang.System.Logger;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.gateway.payment.KeyIndex;
import org.zinnia.tierlog.gateway.payment.KeyTableException;
import org.zinnia.tierlog.gateway.payment.LogAccess;
import org.zinnia.tierlog.gateway.payment.StreamSet;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * Decides whether this gateway is the writer or a standby. The last {@link Announcement} names the
 * writer. Each gateway that cannot reach it submits its own at the next sequence, and the log
 * orders one of them. A term only routes requests: the fence decides who owns the streams.
 * Thread-safe.
 */
public final class WriterElection implements TermSource, AutoCloseable {
  private static final Logger LOGGER = System.getLogger(WriterElection.class.getName());
  private static final Duration PING_INTERVAL = Duration.ofMillis(200);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** Gateways that reach the log but not each other take turns, each for about this long. */
  private static final Duration MIN_STANDBY_PERIOD = Duration.ofSeconds(10);

  /**
   * A standby replaces a writer that is not ready for this long while the standby is. It is twice
   * the interval of {@link LogProbe}, by which two gateways' views of one log outage differ.
   */
  private static final Duration READINESS_TIMEOUT = LogProbe.INTERVAL.multipliedBy(2);

  /** One gateway's period as the writer. */
  public record Term(long number, PaymentStore store) {}

  private final LogAccess log;
  private final LogProbe probe;
  private final MemberIdentity identity;
  private final KeyIndex keys;
  private final Supplier<Optional<String>> listenerFailure;
  private final PeerService peerService;
  private final PeerListener peerListener;
  private final Announcement ownAnnouncement;
  private final Thread thread =
      Thread.ofPlatform().name("gateway-election").unstarted(this::runTerms);
  private final CompletableFuture<Void> termination = new CompletableFuture<>();

  /** Completes on {@link #requireUpgrade}. */
  private final CompletableFuture<Void> upgradeRequest = new CompletableFuture<>();

  /** Completes when this gateway first serves a term that stops gateways of 0.2.0. */
  private final CompletableFuture<Void> upgradeEnforcement = new CompletableFuture<>();

  /** Incomplete between terms. */
  private volatile CompletableFuture<Term> currentTerm = new CompletableFuture<>();

  /** Incomplete while a local writer holds the streams. */
  private volatile CompletableFuture<Void> streamRelease = CompletableFuture.completedFuture(null);

  /**
   * Incomplete while an update or a former writer uses the key table, which must not delay pings.
   */
  private CompletableFuture<Void> tableUpdate = CompletableFuture.completedFuture(null);

  private long nextTableUpdateNs = System.nanoTime();
  private long earliestCandidacyNs = System.nanoTime();

  /** {@code listenerFailure} returns why no caller can use this gateway, or empty if one can. */
  public WriterElection(
      LogAccess log,
      LogProbe probe,
      MemberIdentity identity,
      KeyIndex keys,
      Supplier<Optional<String>> listenerFailure,
      InetSocketAddress peerAddress,
      int instance)
      throws IOException {
    this.log = log;
    this.probe = probe;
    this.identity = identity;
    this.keys = keys;
    this.listenerFailure = listenerFailure;
    this.peerService = new PeerService(this::findFailure);
    this.peerListener = new PeerListener(peerAddress, identity, peerService);
    this.ownAnnouncement = peerListener.createAnnouncement(instance);
    var _ = upgradeEnforcement.thenRun(peerService::requireUpgrade);
    thread.start();
  }

  @Override
  public CompletableFuture<Term> getTerm() {
    return currentTerm;
  }

  /**
   * Returns why this gateway cannot reach the log, its own disk or its callers, or empty if it can.
   */
  public Optional<String> findFailure() {
    return keys.findStall().or(listenerFailure).or(probe::getFailure);
  }

  /** Completes once the member's gateways of 0.2.0 are fenced, and can win no further term. */
  public CompletableFuture<Void> requireUpgrade() {
    upgradeRequest.complete(null);
    return upgradeEnforcement.copy();
  }

  public boolean isWriter() {
    return !streamRelease.isDone();
  }

  @Override
  public CompletableFuture<Void> getTermination() {
    return termination;
  }

  /** Starts no further term, and blocks until a local writer has saved its pending payments. */
  public void resignWriter() {
    termination.complete(null);
    streamRelease.join();
  }

  /** Blocks until the key table is unused. The caller has resigned, and closed the log access. */
  @Override
  public void close() {
    peerListener.close();
    Uninterruptibles.joinUninterruptibly(thread);
    tableUpdate.join();
  }

  private void runTerms() {
    while (!termination.isDone()) {
      try {
        runTerm();
      } catch (SSLException | RuntimeException e) {
        handleFailure(e);
        waitForEvent(RETRY_DELAY, termination);
      }
    }
  }

  private void runTerm() throws SSLException {
    long logTerm = log.getLogTerm();
    long termCount = fetchTermCount().join();
    // An announcement whose block is lost is replaced. The fence makes that safe.
    Optional<Announcement> writer =
        termCount == 0
            ? Optional.empty()
            : log.findEntry(createId(termCount - 1))
                .join()
                .map(LogEntry::instruction)
                .flatMap(Announcement::parse);
    boolean hasReachedWriter = false;
    if (writer.isPresent() && writer.get().address().equals(ownAnnouncement.address())) {
      // A connection would reach this process. The announcer has ended, or is on another host.
      if (!writer.get().certificateHash().equals(ownAnnouncement.certificateHash())) {
        LOGGER.log(
            Logger.Level.INFO,
            "the last writer, " + writer.get() + ", had this gateway's --peer address");
      }
    } else if (writer.isPresent() && writer.get().address().hasUriHost()) {
      hasReachedWriter = runStandby(termCount - 1, writer.get());
    }
    if (termination.isDone()) {
      return;
    }
    if (keys.findStall().or(listenerFailure).isPresent()
        || (!hasReachedWriter && System.nanoTime() - earliestCandidacyNs < 0)) {
      waitForEvent(RETRY_DELAY, termination);
      return;
    }
    if (writer.isEmpty()) {
      if (termCount > 0 && fetchTermCount().join() != termCount) {
        return;
      }
      keys.retireStreams(termCount);
      // The election stream may itself have been among the retired ones.
      termCount = termCount == 0 ? 0 : fetchTermCount().join();
    }
    // Other gateways can serve while this one rebuilds its table.
    keys.prepareTable(tableUpdate);
    if (!termination.isDone() && fetchTermCount().join() == termCount) {
      // Rejections outlive their term, so each announcement inherits the requirement.
      boolean requiresUpgrade =
          upgradeRequest.isDone() || writer.map(Announcement::requiresUpgrade).orElse(true);
      runCandidate(
          termCount,
          requiresUpgrade ? ownAnnouncement.withRequiredUpgrade() : ownAnnouncement,
          logTerm);
    }
  }

  /** Blocks until {@code writer} is unusable, and returns whether it had answered a ping. */
  private boolean runStandby(long termNumber, Announcement writer) throws SSLException {
    boolean hasReachedWriter = false;
    long readinessDeadlineNs = createReadinessDeadlineNs();
    try (RemoteWriter remote = new RemoteWriter(writer, identity)) {
      // A new writer answers pings at once, and other calls when it has recovered its keys.
      CompletableFuture<?> firstAnswer = remote.findPayments(List.of());
      while (!termination.isDone()) {
        boolean isWriterReady = remote.fetchReadiness().join();
        hasReachedWriter = true;
        if (isWriterReady || findFailure().isPresent()) {
          readinessDeadlineNs = createReadinessDeadlineNs();
        } else if (System.nanoTime() - readinessDeadlineNs >= 0) {
          LOGGER.log(
              Logger.Level.WARNING,
              "the writer, "
                  + writer
                  + ", cannot reach the log or its disk, or has unusable TLS files");
          break;
        }
        if (isWriterReady && !currentTerm.isDone() && firstAnswer.isDone()) {
          firstAnswer.join();
          LOGGER.log(Logger.Level.INFO, "standby in term " + termNumber + " of " + writer);
          startTerm(new Term(termNumber, remote), writer);
        }
        if (needsNewTerm(writer) && keys.isUpToDate()) {
          break;
        }
        updateTableIfDue();
        waitForEvent(PING_INTERVAL, termination);
      }
    } catch (CompletionException e) {
      LOGGER.log(
          Logger.Level.WARNING,
          "cannot use the writer, "
              + writer
              + " (its --peer address): "
              + Throwables.getRootCause(e).getMessage());
    } finally {
      endTerm();
    }
    return hasReachedWriter;
  }

  /** Probes that take longer let two gateways' views differ by as much more. */
  private long createReadinessDeadlineNs() {
    return System.nanoTime()
        + READINESS_TIMEOUT.plus(probe.getTimeout()).minus(LogProbe.MIN_TIMEOUT).toNanos();
  }

  private void updateTableIfDue() {
    if (tableUpdate.isDone() && System.nanoTime() - nextTableUpdateNs >= 0) {
      nextTableUpdateNs = System.nanoTime() + MAINTENANCE_INTERVAL.toNanos();
      tableUpdate =
          CompletableFuture.runAsync(
                  keys::updateTable,
                  task -> Thread.ofPlatform().name("gateway-table-update").start(task))
              .exceptionally(
                  failure -> {
                    handleFailure(failure);
                    return null;
                  });
    }
  }

  /** Returns at once if another gateway wins the term, and otherwise when the term ends. */
  private void runCandidate(long termNumber, Announcement candidate, long logTerm) {
    CompletableFuture<PaymentStore> store = new CompletableFuture<>();
    peerService.setWriter(store);
    try {
      Bytes announcement = candidate.toBytes();
      LogEntry winner =
          log.submitBundle(createId(termNumber), List.of(announcement), logTerm).join().getFirst();
      if (winner.instruction().equals(announcement)) {
        LOGGER.log(Logger.Level.INFO, "taking over the streams for term " + termNumber);
        runWriter(termNumber, candidate, store, logTerm);
      }
    } finally {
      peerService.setWriter(null);
      store.completeExceptionally(new IllegalStateException("another gateway is the writer"));
    }
  }

  private void runWriter(
      long termNumber,
      Announcement announcement,
      CompletableFuture<PaymentStore> store,
      long logTerm) {
    Duration linger =
        Duration.ofMillis(
            Math.max(1, identity.getConfiguration().computeEffectiveParameters().bundleLingerMs()));
    LocalWriter writer = new LocalWriter(keys, tableUpdate, linger);
    try {
      streamRelease = new CompletableFuture<>();
      LOGGER.log(Logger.Level.INFO, "writer in term " + termNumber + " as " + ownAnnouncement);
      store.complete(writer);
      startTerm(new Term(termNumber, writer), announcement);
      CompletableFuture<Object> termEnd =
          CompletableFuture.anyOf(termination, writer.getTermination());
      AtomicLong lastOwnTerm = new AtomicLong(termNumber);
      while (!termEnd.isDone()) {
        if (needsNewTerm(announcement) && lastOwnTerm.compareAndSet(termNumber, termNumber + 1)) {
          announceRequiredUpgrade(termNumber + 1, termEnd, logTerm);
        }
        writer.runMaintenance();
        var _ =
            fetchTermCount()
                .thenAccept(
                    termCount -> {
                      if (termCount > lastOwnTerm.get() + 1) {
                        termEnd.complete(termCount);
                      }
                    });
        waitForEvent(MAINTENANCE_INTERVAL, termEnd);
      }
      termEnd.join();
    } finally {
      tableUpdate = writer.stopWriter();
      endTerm();
      streamRelease.complete(null);
      earliestCandidacyNs = System.nanoTime() + MIN_STANDBY_PERIOD.toNanos();
    }
  }

  /** The writer keeps its streams, because a release would let a standby of 0.2.0 take over. */
  private void announceRequiredUpgrade(
      long termNumber, CompletableFuture<Object> termEnd, long logTerm) {
    Bytes announcement = ownAnnouncement.withRequiredUpgrade().toBytes();
    var _ =
        log.submitBundle(createId(termNumber), List.of(announcement), logTerm)
            .whenComplete(
                (entries, failure) -> {
                  if (failure == null && entries.getFirst().instruction().equals(announcement)) {
                    upgradeEnforcement.complete(null);
                  } else {
                    termEnd.complete(termNumber);
                  }
                });
  }

  private boolean needsNewTerm(Announcement writer) {
    return upgradeRequest.isDone() && !writer.requiresUpgrade();
  }

  private void startTerm(Term term, Announcement writer) {
    currentTerm.complete(term);
    if (writer.requiresUpgrade()) {
      upgradeEnforcement.complete(null);
    }
  }

  private void endTerm() {
    if (currentTerm.isDone()) {
      currentTerm = new CompletableFuture<>();
    }
  }

  /** Only a restart repairs the key table. Any other failure ends with its cause. */
  private void handleFailure(Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException
            ? Objects.requireNonNull(failure.getCause())
            : failure;
    if (cause instanceof KeyTableException) {
      termination.completeExceptionally(cause);
    } else if (!termination.isDone()) {
      LOGGER.log(Logger.Level.WARNING, "retrying after a failure: " + cause.getMessage());
    }
  }

  private CompletableFuture<Long> fetchTermCount() {
    return log.getNextSequences(List.of(StreamSet.ELECTION_STREAM)).thenApply(List::getFirst);
  }

  private InstructionId createId(long termNumber) {
    return new InstructionId(identity.member(), StreamSet.ELECTION_STREAM, termNumber);
  }

  /** Returns when {@code event} completes or fails, or after {@code timeout}. */
  private static void waitForEvent(Duration timeout, CompletableFuture<?> event) {
    try {
      Uninterruptibles.getUninterruptibly(event, timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException _) {
      // The caller inspects the event.
    }
  }
}
