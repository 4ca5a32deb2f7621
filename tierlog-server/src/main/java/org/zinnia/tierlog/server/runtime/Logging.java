package org.zinnia.tierlog.server.runtime;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import org.slf4j.LoggerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;

/** Configures Logback, which finds this class as a service, to write to standard error. */
public final class Logging extends ContextAwareBase implements Configurator {
  /** Writes synchronously, so that a short command loses no line when it exits. */
  @Override
  public ExecutionStatus configure(LoggerContext loggers) {
    Logger root = loggers.getLogger(Logger.ROOT_LOGGER_NAME);
    root.setLevel(Level.INFO);
    root.addAppender(createConsoleAppender(loggers, new LogLayout(LogFormat.TEXT, -1)));
    loggers.getLogger("org.eclipse.jetty").setLevel(Level.WARN);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /**
   * Sends the lines of {@link System.Logger} and of all libraries through one queue, so that no
   * thread of a server waits for the reader of standard error.
   */
  public static void startServerLog(LogFormat format, int member) {
    Logger root = getRootLogger();
    LoggerContext loggers = root.getLoggerContext();
    root.detachAndStopAllAppenders();
    root.addAppender(
        NonBlockingAppender.wrapAppender(
            createConsoleAppender(loggers, new LogLayout(format, member))));
    SLF4JBridgeHandler.removeHandlersForRootLogger();
    SLF4JBridgeHandler.install();
    GrpcLogHandler.installHandler();
  }

  /** Waits a bounded time for the queued lines to be written. Later lines are discarded. */
  public static void stopServerLog() {
    getRootLogger().detachAndStopAllAppenders();
  }

  private static Logger getRootLogger() {
    return (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
  }

  private static Appender<ILoggingEvent> createConsoleAppender(
      LoggerContext loggers, LogLayout layout) {
    LayoutWrappingEncoder<ILoggingEvent> encoder = new LayoutWrappingEncoder<>();
    encoder.setLayout(layout);
    ConsoleAppender<ILoggingEvent> console = new ConsoleAppender<>();
    console.setContext(loggers);
    console.setTarget("System.err");
    console.setEncoder(encoder);
    console.start();
    return console;
  }
}
