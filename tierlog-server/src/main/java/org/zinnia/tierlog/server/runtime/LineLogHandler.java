package org.zinnia.tierlog.server.runtime;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.temporal.ChronoUnit;
import java.util.TreeMap;
import java.util.logging.Formatter;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogManager;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.regex.Pattern;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes each log record to standard error as one line. Control characters are replaced or escaped,
 * so that text from a peer cannot forge a line. Only a severe record has its stack trace.
 */
public final class LineLogHandler extends Handler {
  private static final Pattern CONTROL_CHARACTERS = Pattern.compile("\\p{Cc}+");

  private final Formatter messageFormatter = new SimpleFormatter();
  private final LogFormat format;
  private final int member;

  LineLogHandler(LogFormat format, int member) {
    this.format = format;
    this.member = member;
  }

  /** Makes a new handler the only destination of {@link System.Logger}, Netty and gRPC. */
  public static LineLogHandler install(LogFormat format, int member) {
    LineLogHandler handler = new LineLogHandler(format, member);
    LogManager.getLogManager().reset();
    Logger.getLogger("").addHandler(handler);
    return handler;
  }

  @Override
  public void publish(LogRecord record) {
    System.err.println(formatRecord(record));
  }

  /** Bypasses the loggers, from which the JDK's own shutdown hook detaches every handler. */
  public void publishAtShutdown(LogEvent event) {
    LogRecord record = new LogRecord(Level.INFO, "{0}");
    record.setParameters(new Object[] {event});
    publish(record);
  }

  @Override
  public void flush() {
    System.err.flush();
  }

  @Override
  public void close() {
    flush();
  }

  String formatRecord(LogRecord record) {
    Throwable cause = record.getThrown();
    boolean isSevere = record.getLevel().equals(Level.SEVERE);
    String time = record.getInstant().truncatedTo(ChronoUnit.MILLIS).toString();
    String level = isSevere ? "ERROR" : record.getLevel().getName();
    String message =
        messageFormatter.formatMessage(record) + (cause == null || isSevere ? "" : ": " + cause);
    String stackTrace = cause != null && isSevere ? formatStackTrace(cause) : null;
    if (format == LogFormat.TEXT) {
      String line = time + " " + level + " " + CONTROL_CHARACTERS.matcher(message).replaceAll(" ");
      return stackTrace == null ? line : line + "\n" + stackTrace;
    }
    ObjectNode object =
        JsonMapper.shared()
            .createObjectNode()
            .put("time", time)
            .put("level", level)
            .put("member", member)
            .put("message", message);
    Object[] parameters = record.getParameters();
    if (parameters != null && parameters.length == 1 && parameters[0] instanceof LogEvent event) {
      object.put("event", event.name());
      new TreeMap<>(event.fields()).forEach(object::putPOJO);
    }
    if (stackTrace != null) {
      object.put("stack_trace", stackTrace);
    }
    return JsonMapper.shared().writeValueAsString(object);
  }

  private static String formatStackTrace(Throwable cause) {
    StringWriter text = new StringWriter();
    cause.printStackTrace(new PrintWriter(text));
    return text.toString().stripTrailing();
  }
}
