package org.zinnia.tierlog.gateway.writer;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.Writer;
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
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.gateway.payment.CheckpointSource;
import org.zinnia.tierlog.gateway.payment.FoundPayments;
import org.zinnia.tierlog.gateway.payment.KeyGap;
import org.zinnia.tierlog.gateway.payment.KeyIndex;
import org.zinnia.tierlog.gateway.payment.KeyTableException;
import org.zinnia.tierlog.gateway.payment.LogAccess;
import org.zinnia.tierlog.gateway.payment.StreamSet;
import org.zinnia.tierlog.gateway.payment.WriterGeneration;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;

/**
 * Decides whether this gateway is the writer or a standby. The last {@link Announcement} names the
 * writer. Each gateway that cannot reach it submits its own at the next sequence, and the log
 * orders one of them. That record starts a {@link WriterGeneration}, and so also revokes the
 * bundles of every earlier writer. Thread-safe.
 */
public final class WriterElection implements WriterSource, AutoCloseable {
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

  private final LogAccess log;
  private final LogProbe probe;
  private final MemberIdentity identity;
  private final KeyIndex keys;
  private final Supplier<Optional<String>> listenerFailure;
  private final PeerService peerService;
  private final PeerListener peerListener;
  private final Announcement ownAnnouncement;
  private final Thread thread =
      Thread.ofPlatform().name("gateway-election").unstarted(this::runElections);
  private final CompletableFuture<Void> termination = new CompletableFuture<>();

  /** Incomplete between generations. */
  private volatile CompletableFuture<Writer> currentWriter = new CompletableFuture<>();

  /** Incomplete while a local writer runs. */
  private volatile CompletableFuture<Void> writerEnd = CompletableFuture.completedFuture(null);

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
    this.peerService = new PeerService(this::findFailure, keys.getCheckpointSource());
    this.peerListener = new PeerListener(peerAddress, identity, peerService);
    this.ownAnnouncement = peerListener.createAnnouncement(instance);

    thread.start();
  }

  @Override
  public CompletableFuture<Writer> getWriter() {
    return currentWriter;
  }

  /**
   * Returns why this gateway cannot reach the log, its own disk or its callers, or empty if it can.
   */
  public Optional<String> findFailure() {
    return keys.findStall().or(listenerFailure).or(this::findVersionFailure).or(probe::getFailure);
  }

  private Optional<String> findVersionFailure() {
    int version = identity.getConfiguration().version();
    return version >= ProtocolVersion.BUNDLE_REVOCATION
        ? Optional.empty()
        : Optional.of(
            "the cluster runs protocol version %d, and the gateway waits until governance activates version %d; its key table is %s"
                .formatted(
                    version,
                    ProtocolVersion.BUNDLE_REVOCATION,
                    keys.isUpToDate() ? "complete" : "not complete yet"));
  }

  public boolean isWriter() {
    return !writerEnd.isDone();
  }

  @Override
  public CompletableFuture<Void> getTermination() {
    return termination;
  }

  /**
   * Starts no further generation, and blocks until a local writer has saved its pending payments.
   */
  public void resignWriter() {
    termination.complete(null);
    writerEnd.join();
  }

  /** Blocks until the key table is unused. The caller has resigned, and closed the log access. */
  @Override
  public void close() {
    peerListener.close();
    Uninterruptibles.joinUninterruptibly(thread);
    currentWriter.completeExceptionally(
        new IllegalStateException("the gateway has closed its connection to the log"));
    tableUpdate.join();
  }

  private void runElections() {
    while (!termination.isDone()) {
      try {
        runElection();
      } catch (SSLException | RuntimeException e) {
        handleFailure(e);
        waitForEvent(RETRY_DELAY, termination);
      }
    }
  }

  private void runElection() throws SSLException {
    long logTerm = log.getLogTerm();
    // Under an earlier version, a generation record would revoke nothing.
    Optional<String> versionFailure = findVersionFailure();
    if (versionFailure.isPresent()) {
      LOGGER.log(Logger.Level.WARNING, "not ready, because " + versionFailure.get());
      while (!termination.isDone() && findVersionFailure().isPresent()) {
        // Reading the history now keeps it out of the outage that follows the activation.
        updateTableIfDue(CheckpointSource.NONE);
        waitForEvent(PING_INTERVAL, termination);
      }
      return;
    }
    long generation = fetchGeneration().join();
    // An announcement whose block is lost is replaced.
    Optional<Announcement> writer =
        generation == 0
            ? Optional.empty()
            : log.findEntry(
                    new InstructionId(
                        identity.member(), StreamSet.GENERATION_STREAM, generation - 1))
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
      hasReachedWriter = runStandby(generation, writer.get());
    }
    if (termination.isDone()) {
      return;
    }
    if (keys.findStall().or(listenerFailure).isPresent()
        || (!hasReachedWriter && System.nanoTime() - earliestCandidacyNs < 0)) {
      waitForEvent(RETRY_DELAY, termination);
      return;
    }

    // Other gateways can serve while this one rebuilds its table, and it follows any of them.
    CompletableFuture<Void> previousUpdate = tableUpdate;
    CompletableFuture<Void> preparation =
        keys.isUpToDate()
            ? CompletableFuture.completedFuture(null)
            : startTableUpdate(() -> keys.prepareTable(previousUpdate));
    while (!termination.isDone() && fetchGeneration().join() == generation) {
      if (preparation.isCompletedExceptionally()) {
        waitForEvent(RETRY_DELAY, termination);
        return;
      }
      if (preparation.isDone()) {
        runCandidate(new WriterGeneration(logTerm, generation + 1));
        return;
      }
      waitForEvent(RETRY_DELAY, preparation);
    }
  }

  /** Blocks until {@code writer} is unusable, and returns whether it had answered a ping. */
  private boolean runStandby(long generation, Announcement writer) throws SSLException {
    boolean hasReachedWriter = false;
    long readinessDeadlineNs = createReadinessDeadlineNs();
    try (RemoteWriter remote = new RemoteWriter(writer, identity)) {
      // A new writer answers pings at once, and other calls when it has recovered its keys.
      CompletableFuture<FoundPayments> firstAnswer = remote.findPayments(List.of());
      long firstUpdateNs = nextTableUpdateNs;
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
        if (isWriterReady && !currentWriter.isDone() && firstAnswer.isDone()) {
          firstAnswer.join();
          LOGGER.log(Logger.Level.INFO, "standby in generation " + generation + " of " + writer);
          currentWriter.complete(new Writer(generation, remote));
        }

        boolean isTableCurrent =
            nextTableUpdateNs != firstUpdateNs && tableUpdate.isDone() && keys.isUpToDate();
        if (isTableCurrent
            && firstAnswer.isDone()
            && firstAnswer.join().gap().filter(this::hasMoreKeysThan).isPresent()
            && findFailure().isEmpty()) {
          LOGGER.log(
              Logger.Level.WARNING,
              "the writer, " + writer + ", lacks pruned keys that this gateway has");
          break;
        }
        updateTableIfDue(remote);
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
      clearWriter();
    }
    return hasReachedWriter;
  }

  /** Two gateways that each lack keys first merge them by a checkpoint, and so never alternate. */
  private boolean hasMoreKeysThan(KeyGap writerGap) {
    return keys.getGap().map(own -> own.isProperSubsetOf(writerGap)).orElse(true);
  }

  /** Probes that take longer let two gateways' views differ by as much more. */
  private long createReadinessDeadlineNs() {
    return System.nanoTime()
        + READINESS_TIMEOUT.plus(probe.getTimeout()).minus(LogProbe.MIN_TIMEOUT).toNanos();
  }

  private void updateTableIfDue(CheckpointSource writer) {
    if (tableUpdate.isDone() && System.nanoTime() - nextTableUpdateNs >= 0) {
      nextTableUpdateNs = System.nanoTime() + MAINTENANCE_INTERVAL.toNanos();
      var _ = startTableUpdate(() -> keys.updateTable(writer));
    }
  }

  /** Makes {@code update} the {@link #tableUpdate}, and returns its result. */
  private CompletableFuture<Void> startTableUpdate(Runnable update) {
    CompletableFuture<Void> result =
        CompletableFuture.runAsync(
            update, task -> Thread.ofPlatform().name("gateway-table-update").start(task));
    tableUpdate =
        result.exceptionally(
            failure -> {
              handleFailure(failure);
              return null;
            });
    return result;
  }

  /** Returns at once if another gateway starts {@code generation}, and otherwise when it ends. */
  private void runCandidate(WriterGeneration generation) {
    CompletableFuture<PaymentStore> store = new CompletableFuture<>();
    peerService.setWriter(store);
    try {
      if (generation.tryStart(log, identity.member(), ownAnnouncement.toBytes())) {
        LOGGER.log(
            Logger.Level.INFO, "taking over the streams for generation " + generation.number());
        runWriter(generation, store);
      }
    } finally {
      peerService.setWriter(null);
      store.completeExceptionally(new IllegalStateException("another gateway is the writer"));
    }
  }

  private void runWriter(WriterGeneration generation, CompletableFuture<PaymentStore> store) {
    Duration linger =
        Duration.ofMillis(
            Math.max(1, identity.getConfiguration().computeEffectiveParameters().bundleLingerMs()));
    long startNs = System.nanoTime();
    LocalWriter writer = new LocalWriter(keys, generation, tableUpdate, linger);
    CompletableFuture<Long> successor = new CompletableFuture<>();
    try {
      writerEnd = new CompletableFuture<>();
      CompletableFuture<Object> generationEnd =
          CompletableFuture.anyOf(termination, writer.getTermination(), successor);

      while (!generationEnd.isDone()) {
        if (!store.isDone() && writer.getStart().isDone()) {
          LOGGER.log(
              Logger.Level.INFO,
              "writer in generation " + generation.number() + " as " + ownAnnouncement);
          store.complete(writer);
          currentWriter.complete(new Writer(generation.number(), writer));
        }

        if (keys.isRenewalDue(startNs)) {
          LOGGER.log(
              Logger.Level.INFO, "renewing the generation, before its announcement is pruned");
          return;
        }

        if (keys.isGapServed()) {
          LOGGER.log(Logger.Level.INFO, "renewing the generation, to read records that were lost");
          return;
        }

        writer.runMaintenance();
        // A writer whose disk hangs cannot notice its successor by itself.
        var _ =
            fetchGeneration()
                .thenAccept(
                    number -> {
                      if (number > generation.number()) {
                        successor.complete(number);
                      }
                    });

        waitForEvent(
            MAINTENANCE_INTERVAL,
            store.isDone()
                ? generationEnd
                : CompletableFuture.anyOf(generationEnd, writer.getStart()));
      }
      generationEnd.join();
    } finally {
      tableUpdate = writer.stopWriter(/* isReplaced= */ successor.isDone());
      clearWriter();
      writerEnd.complete(null);
      earliestCandidacyNs =
          System.nanoTime()
              + (keys.isRenewalDue(startNs) || keys.isGapServed()
                  ? 0
                  : MIN_STANDBY_PERIOD.toNanos());
    }
  }

  private void clearWriter() {
    if (currentWriter.isDone()) {
      currentWriter = new CompletableFuture<>();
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

  private CompletableFuture<Long> fetchGeneration() {
    return log.getNextSequences(List.of(StreamSet.GENERATION_STREAM)).thenApply(List::getFirst);
  }

  /** Returns when {@code event} completes or fails, or after {@code timeout}. */
  public static void waitForEvent(Duration timeout, CompletableFuture<?> event) {
    try {
      Uninterruptibles.getUninterruptibly(event, timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException _) {
      // The caller inspects the event.
    }
  }
}
