package org.zinnia.tierlog.server;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.FileSystemException;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.DamagedStoreException;
import org.zinnia.tierlog.core.port.FencedProcessException;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.replica.DiscardedEpochException;
import org.zinnia.tierlog.replica.DiscardedLogException;
import org.zinnia.tierlog.server.config.CredentialCache;
import org.zinnia.tierlog.server.config.ReplacedKeysException;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.server.config.StagedBuild;
import org.zinnia.tierlog.server.monitoring.MonitoringServer;
import org.zinnia.tierlog.server.runtime.LogEvent;
import org.zinnia.tierlog.server.runtime.Logging;

/**
 * Runs one replica as the whole job of a JVM: its logging, its monitoring, its signals and its exit
 * code.
 */
public final class ReplicaProcess {
  private static final int EXIT_STOPPED = 0;
  private static final int EXIT_FAILED = 1;
  private static final int EXIT_INVALID_INPUT = 2;

  /** The caller is to run the {@link StagedBuild}. */
  public static final int EXIT_UPGRADED = 3;

  /** A disk that is damaged more often than this is failing, and needs an operator. */
  private static final int MAX_REPAIRS = 16;

  private final ReplicaConfig config;
  private final ServerHooks hooks;
  private final Consumer<ReplicaServer> onStarted;
  private final CredentialCache credentials = new CredentialCache();

  private final Logger logger = System.getLogger(ReplicaProcess.class.getName());

  /** Without a monitoring address it stays null, and no class of the metrics library is loaded. */
  private @Nullable MonitoringServer monitoring;

  private ReplicaProcess(
      ReplicaConfig config, ServerHooks hooks, Consumer<ReplicaServer> onStarted) {
    this.config = config;
    this.hooks = hooks;
    this.onStarted = onStarted;
  }

  /**
   * Runs the replica until it fails or the JVM receives SIGTERM, and returns the code to exit with.
   * When a read finds damage, it starts the replica again, which repairs the store. After any other
   * failure it closes nothing: exiting is as safe as a crash, and cannot hang on a failed disk.
   *
   * @param onStarted is called each time that the replica starts to listen
   */
  public static int run(ReplicaConfig config, ServerHooks hooks, Consumer<ReplicaServer> onStarted)
      throws InterruptedException {
    // Leak detection records a stack trace for one buffer in 128.
    System.getProperties().putIfAbsent("io.netty.leakDetection.level", "disabled");
    if (new StagedBuild(config).isActivated()) {
      return EXIT_UPGRADED;
    }
    Logging.startServerLog(config.logFormat(), config.member());
    int exitCode = new ReplicaProcess(config, hooks, onStarted).runWithRepairs();
    // After SIGTERM the shutdown hook writes the last line.
    if (exitCode != EXIT_STOPPED) {
      Logging.stopServerLog();
    }
    return exitCode;
  }

  private int runWithRepairs() throws InterruptedException {
    for (int repairCount = 0; ; repairCount++) {
      try {
        return runServer();
      } catch (RuntimeException e) {
        Throwable cause = e.getCause();
        if (cause instanceof ReplacedKeysException
            || cause instanceof DiscardedLogException
            || cause instanceof FencedProcessException) {
          logger.log(Level.ERROR, "stopping: " + cause.getMessage());
          return EXIT_INVALID_INPUT;
        }
        if (!isRepairedByRestart(e) || repairCount == MAX_REPAIRS) {
          logger.log(Level.ERROR, "stopping: " + e.getMessage(), e);
          return EXIT_FAILED;
        }
        String subject = cause instanceof DiscardedEpochException ? "epoch chain" : "store";
        logger.log(Level.WARNING, "restarting to repair the " + subject + ": " + e.getMessage());
      }
    }
  }

  private int runServer() throws InterruptedException {
    ReplicaServer server;
    try {
      Address monitoringAddress = config.monitoringListenAddress();
      if (monitoring == null && monitoringAddress != null) {
        monitoring =
            new MonitoringServer(monitoringAddress, config.member(), config.dataDirectory());
      }
      server = ReplicaServer.startOnceListed(config, hooks, credentials);
    } catch (IllegalArgumentException e) {
      logger.log(Level.ERROR, "cannot start: " + e.getMessage());
      return EXIT_INVALID_INPUT;
    } catch (IOException | UncheckedIOException e) {
      // The message of a FileSystemException is only a path: its class names the cause.
      Object cause = e instanceof FileSystemException ? e : e.getMessage();
      logger.log(Level.ERROR, "cannot start: " + cause);
      return EXIT_FAILED;
    }
    Thread shutdownHook = new Thread(() -> stopServer(server), "shutdown");
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try {
      setMonitoredReplica(server);
      onStarted.accept(server);
      server.awaitTermination();
      if (!server.isUpgradeDue()) {
        return EXIT_STOPPED;
      }
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
      activateStagedBuild(server);
      return EXIT_UPGRADED;
    } catch (RuntimeException e) {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
      if (isRepairedByRestart(e)) {
        server.close();
      }
      throw e;
    } finally {
      setMonitoredReplica(null);
    }
  }

  private void setMonitoredReplica(@Nullable ReplicaServer server) {
    if (monitoring != null) {
      monitoring.setReplica(server);
    }
  }

  private static boolean isRepairedByRestart(RuntimeException failure) {
    return failure instanceof DamagedStoreException
        || failure.getCause() instanceof DamagedStoreException
        || failure.getCause() instanceof DiscardedEpochException;
  }

  private void activateStagedBuild(ReplicaServer server) {
    server.close();
    if (monitoring != null) {
      monitoring.close();
    }
    StagedBuild build = new StagedBuild(config);
    try {
      build.recordActivation();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    new LogEvent(
            "upgrade",
            "switching to " + build.getLauncher(),
            Map.of("protocol_version", StagedBuild.PROTOCOL_VERSION))
        .log(logger);
  }

  private void stopServer(ReplicaServer server) {
    server.close();
    long height = server.getStatus().checkpoint().height();
    new LogEvent("stopped", "stopped at height " + height, Map.of("height", height)).log(logger);
    Logging.stopServerLog();
  }
}
