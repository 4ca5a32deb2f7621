package org.zinnia.tierlog.server.runtime;

import java.util.List;
import java.util.logging.Formatter;
import java.util.logging.Handler;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;

/** Limits the rate of gRPC's log. It has a stack trace for each malformed request of any caller. */
final class GrpcLogHandler extends Handler {
  /** Held here because a logger keeps its handlers only while it is reachable. */
  private static final Logger GRPC_LOGGER = Logger.getLogger("io.grpc");

  private final RateLimitedLog log =
      new RateLimitedLog(
          System.getLogger(GrpcLogHandler.class.getName()), System.Logger.Level.WARNING);
  private final Formatter formatter = new SimpleFormatter();

  private GrpcLogHandler() {}

  static void installHandler() {
    List.of(GRPC_LOGGER.getHandlers()).forEach(GRPC_LOGGER::removeHandler);
    GRPC_LOGGER.addHandler(new GrpcLogHandler());
    GRPC_LOGGER.setUseParentHandlers(false);
  }

  @Override
  public void publish(LogRecord record) {
    Throwable cause = record.getThrown();
    log.logEvent("gRPC: " + formatter.formatMessage(record) + (cause == null ? "" : ": " + cause));
  }

  @Override
  public void flush() {}

  @Override
  public void close() {}
}
