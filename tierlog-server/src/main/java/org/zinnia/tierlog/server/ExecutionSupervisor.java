package org.zinnia.tierlog.server;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.execution.ExecutionFailure;
import org.zinnia.tierlog.execution.LogExecutor;
import org.zinnia.tierlog.ledger.SettlementLedger;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.runtime.jar.ApplicationDirectory;
import org.zinnia.tierlog.runtime.jar.MissingJarException;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.server.runtime.LogEvent;
import org.zinnia.tierlog.storage.SegmentStore;

/**
 * Runs the log's executor with the installed jars, reports when the application stops it, and
 * retries once the cause may be gone.
 */
final class ExecutionSupervisor implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(ReplicaServer.class.getName());
  private static final Duration JAR_POLL_INTERVAL = Duration.ofMillis(250);

  private final ApplicationDirectory jars;
  private final ProtocolThread protocol;
  private final Lifecycle lifecycle;
  private final ApplicationThread applicationThread;
  private final CrashLoopGuard guard;
  private final LogExecutor executor;
  private volatile Set<Hash> installedJars = Set.of();

  private @Nullable ExecutionFailure reportedFailure;
  private long retriedHeight;

  ExecutionSupervisor(
      ReplicaConfig config,
      EpochChain epochs,
      SegmentStore store,
      ProtocolThread protocol,
      Lifecycle lifecycle)
      throws IOException {
    Epoch latest = epochs.getLatestEpoch();
    Genesis genesis = latest.getGenesis();
    this.jars = ApplicationDirectory.resolveBeside(config.genesisFile());
    jars.checkHistory(genesis, epochs.getBoundaries(latest.getNumber()));
    this.protocol = protocol;
    this.lifecycle = lifecycle;
    this.applicationThread = new ApplicationThread(lifecycle);
    this.guard =
        new CrashLoopGuard(
            config.dataDirectory(),
            applicationThread,
            store,
            this::getCertifiedHeight,
            System::nanoTime);
    this.executor =
        new LogExecutor(
            genesis,
            store,
            store,
            () -> new SettlementLedger(genesis, jars),
            summary -> protocol.queueEvent(replica -> replica.onExecuted(summary)),
            new MeasuringRunner(
                new DeferringRunner(guard, store.getCommittedHeight(), protocol::getStatus),
                times -> protocol.queueEvent(replica -> replica.onRunsExecuted(times))),
            guard.getHistoryRunner());
    executor.setSnapshotRunner(new SnapshotThread());
    updateInstalledJars();
  }

  LogExecutor getExecutor() {
    return executor;
  }

  boolean hasJar(Hash jarSha256) {
    return installedJars.contains(jarSha256);
  }

  /** Returns why the application has stopped execution, if it has. Any thread may call it. */
  Optional<String> findFault() {
    return Optional.ofNullable(executor.getFailure())
        .map(ExecutionFailure::formatMessage)
        .or(applicationThread::findFault);
  }

  /** See {@link LogExecutor#executeNextBlock}. */
  boolean executeNextBlock() {
    boolean hasExecuted = executor.executeNextBlock();
    // This also ends the delay of an old block, which is no failure of the executor.
    boolean isRetryDue = guard.pollRetry();
    ExecutionFailure failure = executor.getFailure();
    if (failure == null || !lifecycle.isRunning()) {
      return hasExecuted;
    }
    if (!failure.equals(reportedFailure)) {
      reportedFailure = failure;
      LOGGER.log(System.Logger.Level.ERROR, failure.formatMessage(), failure.cause().getCause());
    }
    // A quorum has executed a certified block, so its failure was local and may not recur.
    boolean isNewlyCertified =
        getCertifiedHeight() >= failure.height() && retriedHeight < failure.height();
    if (isNewlyCertified
        || isRetryDue
        || (failure.cause().getCause() instanceof MissingJarException missing
            && hasJar(missing.getJarSha256()))) {
      retriedHeight = isNewlyCertified ? failure.height() : retriedHeight;
      LOGGER.log(System.Logger.Level.INFO, "executing height " + failure.height() + " again");
      executor.restartExecution();
      return true;
    }
    return hasExecuted;
  }

  private long getCertifiedHeight() {
    return protocol.getStatus().checkpoint().executedHeight();
  }

  /** Keeps {@link #hasJar} current, so that the protocol thread reads no file. */
  void watchJars() throws InterruptedException {
    while (true) {
      Thread.sleep(JAR_POLL_INTERVAL);
      updateInstalledJars();
    }
  }

  private void updateInstalledJars() {
    Map<Hash, Path> current = jars.listJars();
    current.forEach(
        (hash, file) -> {
          if (!installedJars.contains(hash)) {
            new LogEvent(
                    "application_installed",
                    file + " has SHA-256 " + hash.toHex(),
                    Map.of("sha256", hash.toHex()))
                .log(LOGGER);
          }
        });
    installedJars = current.keySet();
  }

  @Override
  public void close() {
    applicationThread.close();
    executor.storeCertifiedState();
  }
}
