package org.zinnia.tierlog.server;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger;
import java.util.Map;
import java.util.function.Consumer;
import org.zinnia.tierlog.core.port.DamagedStoreException;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.server.runtime.LineLogHandler;
import org.zinnia.tierlog.server.runtime.LogEvent;

/** Runs one replica as the whole job of a JVM: its logging, its signals and its exit code. */
public final class ReplicaProcess {
  private static final int EXIT_STOPPED = 0;
  private static final int EXIT_FAILED = 1;
  private static final int EXIT_INVALID_INPUT = 2;

  /** A disk that is damaged more often than this is failing, and needs an operator. */
  private static final int MAX_REPAIRS = 16;

  private ReplicaProcess() {}

  /**
   * Runs the replica until it fails or the JVM receives SIGTERM, and returns the code to exit with.
   * When a read finds damage, it starts the replica again, which repairs the store. After any other
   * failure it closes nothing: exiting is as safe as a crash, and cannot hang on a failed disk.
   *
   * @param onStarted is called each time that the replica starts to listen
   */
  public static int run(ReplicaConfig config, ServerHooks hooks, Consumer<ReplicaServer> onStarted)
      throws InterruptedException {
    LineLogHandler logHandler = LineLogHandler.install(config.logFormat(), config.member());
    Logger logger = System.getLogger(ReplicaProcess.class.getName());
    // Leak detection records a stack trace for one buffer in 128.
    System.getProperties().putIfAbsent("io.netty.leakDetection.level", "disabled");

    for (int repairCount = 0; ; repairCount++) {
      try {
        return runServer(config, hooks, onStarted, logHandler);
      } catch (RuntimeException e) {
        if (!isDamage(e) || repairCount == MAX_REPAIRS) {
          logger.log(Logger.Level.ERROR, "stopping: " + e.getMessage(), e);
          return EXIT_FAILED;
        }
        logger.log(Logger.Level.WARNING, "restarting to repair the store: " + e.getMessage());
      }
    }
  }

  private static int runServer(
      ReplicaConfig config,
      ServerHooks hooks,
      Consumer<ReplicaServer> onStarted,
      LineLogHandler logHandler)
      throws InterruptedException {
    Logger logger = System.getLogger(ReplicaProcess.class.getName());
    ReplicaServer server;
    try {
      server = ReplicaServer.start(config, hooks);
    } catch (IllegalArgumentException e) {
      logger.log(Logger.Level.ERROR, "cannot start: " + e.getMessage());
      return EXIT_INVALID_INPUT;
    } catch (IOException | UncheckedIOException e) {
      logger.log(Logger.Level.ERROR, "cannot start: " + e);
      return EXIT_FAILED;
    }
    Thread shutdownHook = new Thread(() -> stopServer(server, logHandler), "shutdown");
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try {
      onStarted.accept(server);
      server.awaitTermination();
      return EXIT_STOPPED;
    } catch (RuntimeException e) {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
      if (isDamage(e)) {
        server.close();
      }
      throw e;
    }
  }

  private static boolean isDamage(RuntimeException failure) {
    return failure instanceof DamagedStoreException
        || failure.getCause() instanceof DamagedStoreException;
  }

  private static void stopServer(ReplicaServer server, LineLogHandler logHandler) {
    server.close();
    long height = server.getStatus().checkpoint().height();
    logHandler.publishAtShutdown(
        new LogEvent("stopped", "stopped at height " + height, Map.of("height", height)));
  }
}
