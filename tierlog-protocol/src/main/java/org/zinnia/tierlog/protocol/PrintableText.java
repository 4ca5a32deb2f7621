package org.zinnia.tierlog.protocol;

import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Makes text that another party has chosen safe for a terminal or a log. A character that moves the
 * cursor, reorders text or is invisible becomes an escape sequence of JSON.
 */
public final class PrintableText {
  private static final String UNPRINTABLE = "\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}";
  private static final Pattern IN_LINE = Pattern.compile("[" + UNPRINTABLE + "]");
  private static final Pattern IN_DOCUMENT = Pattern.compile("[" + UNPRINTABLE + "&&[^\n\t]]");

  private PrintableText() {}

  /** Returns one line. */
  public static String escapeLine(String text) {
    return escapeMatches(IN_LINE, text);
  }

  /** Keeps line feeds and tabs. A JSON document keeps its value. */
  public static String escapeDocument(String text) {
    return escapeMatches(IN_DOCUMENT, text);
  }

  /** Marks each line but the first as a continuation, so that it cannot pass for a message. */
  public static String escapeMessage(String text) {
    return escapeDocument(text).replace("\n", "\n  | ");
  }

  /** Returns whether {@code text} needs no escapes for certain, far faster than a pattern does. */
  public static boolean isPrintableAscii(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) < ' ' || text.charAt(i) > '~') {
        return false;
      }
    }
    return true;
  }

  private static String escapeMatches(Pattern pattern, String text) {
    if (isPrintableAscii(text)) {
      return text;
    }
    return pattern
        .matcher(text)
        .replaceAll(
            match ->
                match
                    .group()
                    .chars()
                    .mapToObj("\\\\u%04x"::formatted)
                    .collect(Collectors.joining()));
  }
}
