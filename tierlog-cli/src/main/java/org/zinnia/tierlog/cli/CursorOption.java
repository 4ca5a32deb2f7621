package org.zinnia.tierlog.cli;

import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.state.FeedCursor;

/** The value of {@code --from} in the commands that read a feed or the log. */
final class CursorOption {
  private CursorOption() {}

  static FeedCursor parseCursor(String text) {
    Checks.checkArgument(
        FeedCursor.isCursor(text),
        "--from is %s, expected a number from 0 with at most 18 digits, a next_cursor or INDEX@current",
        text);
    return FeedCursor.parse(text);
  }
}
