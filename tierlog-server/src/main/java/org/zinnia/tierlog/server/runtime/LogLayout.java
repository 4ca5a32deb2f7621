package org.zinnia.tierlog.server.runtime;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.IThrowableProxy;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.LayoutBase;
import java.time.temporal.ChronoUnit;
import java.util.regex.Pattern;
import org.zinnia.tierlog.protocol.PrintableText;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Formats each log event as one line. Control characters are replaced or escaped, so that text from
 * a peer cannot forge a line. Only an error has its stack trace.
 */
final class LogLayout extends LayoutBase<ILoggingEvent> {
  private static final Pattern CONTROL_CHARACTERS = Pattern.compile("\\p{Cc}+");

  private final LogFormat format;
  private final int member;

  LogLayout(LogFormat format, int member) {
    this.format = format;
    this.member = member;
  }

  @Override
  public String doLayout(ILoggingEvent event) {
    String time = event.getInstant().truncatedTo(ChronoUnit.MILLIS).toString();
    String level = event.getLevel().equals(Level.WARN) ? "WARNING" : event.getLevel().toString();
    String message = String.valueOf(event.getFormattedMessage());
    String stackTrace = null;
    IThrowableProxy cause = event.getThrowableProxy();
    if (cause != null && event.getLevel().equals(Level.ERROR)) {
      stackTrace = ThrowableProxyUtil.asString(cause).stripTrailing();
    } else if (cause != null) {
      message += ": " + cause.getClassName() + ": " + cause.getMessage();
    }
    if (format == LogFormat.TEXT) {
      if (!PrintableText.isPrintableAscii(message)) {
        message = CONTROL_CHARACTERS.matcher(message).replaceAll(" ");
      }
      String line = time + " " + level + " " + message;
      return PrintableText.escapeMessage(stackTrace == null ? line : line + "\n" + stackTrace)
          + "\n";
    }
    ObjectNode object =
        JsonMapper.shared()
            .createObjectNode()
            .put("time", time)
            .put("level", level)
            .put("member", member)
            .put("message", message);
    if (event.getKeyValuePairs() != null) {
      event.getKeyValuePairs().forEach(pair -> object.putPOJO(pair.key, pair.value));
    }
    if (stackTrace != null) {
      object.put("stack_trace", stackTrace);
    }
    return PrintableText.escapeLine(JsonMapper.shared().writeValueAsString(object)) + "\n";
  }
}
