package org.zinnia.tierlog.server.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.LoggingEvent;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;

/** Writes lines like {@link Logging}, but without its queue, which may lose them. Thread-safe. */
public final class BlockingLog {
  private final OutputStream output;
  private final LogLayout layout;

  /** A failed write may have left part of a line. */
  private boolean needsLineFeed;

  /** {@code output} must be unbuffered, and must report failures, unlike {@link System#err}. */
  public BlockingLog(OutputStream output, LogFormat format, int member) {
    this.output = output;
    this.layout = new LogLayout(format, member);
  }

  public void writeLine(String message) throws IOException {
    LoggingEvent event = new LoggingEvent();
    event.setInstant(Instant.now());
    event.setLevel(Level.INFO);
    event.setMessage(message);
    String line = layout.doLayout(event);
    // A pipe interleaves long writes, so this takes the lock with which System.err writes.
    synchronized (System.err) {
      byte[] bytes = (needsLineFeed ? "\n" + line : line).getBytes(UTF_8);
      needsLineFeed = true;
      output.write(bytes);
      needsLineFeed = false;
    }
  }
}
