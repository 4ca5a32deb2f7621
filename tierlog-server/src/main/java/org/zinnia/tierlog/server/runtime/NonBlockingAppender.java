package org.zinnia.tierlog.server.runtime;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.Appender;

/** Drops lines while its queue is full, and logs their number before the next line that fits. */
final class NonBlockingAppender extends AsyncAppender {
  static final int MAX_QUEUED_LINES = 4096;
  private static final int FLUSH_TIMEOUT_MS = 1000;

  private long droppedCount;

  private NonBlockingAppender() {}

  /** Returns a started appender whose thread writes to {@code destination}. */
  static NonBlockingAppender wrapAppender(Appender<ILoggingEvent> destination) {
    NonBlockingAppender appender = new NonBlockingAppender();
    appender.setContext(destination.getContext());
    appender.setQueueSize(MAX_QUEUED_LINES);
    appender.setDiscardingThreshold(0);
    appender.setNeverBlock(true);
    appender.setMaxFlushTime(FLUSH_TIMEOUT_MS);
    appender.addAppender(destination);
    appender.start();
    return appender;
  }

  @Override
  protected synchronized void append(ILoggingEvent event) {
    if (getRemainingCapacity() < 2) {
      droppedCount++;
      return;
    }
    if (droppedCount > 0) {
      Logger logger = ((LoggerContext) getContext()).getLogger(NonBlockingAppender.class);
      String message = droppedCount + " log lines were dropped while standard error was blocked";
      super.append(new LoggingEvent(Logger.FQCN, logger, Level.WARN, message, null, null));
      droppedCount = 0;
    }
    super.append(event);
  }
}
