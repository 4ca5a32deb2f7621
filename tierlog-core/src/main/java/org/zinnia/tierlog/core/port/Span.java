package org.zinnia.tierlog.core.port;

import java.util.List;
import java.util.function.LongPredicate;
import org.zinnia.tierlog.core.message.Horizon;

/**
 * A range of consecutive blocks that a store holds: those above {@code baseHeight}, up to and
 * including {@code endHeight}. The first span starts at the genesis or the {@link Horizon}, and
 * each installed snapshot or {@link SpanStart} starts another. The heights between the end of one
 * span and the base of the next are a <em>gap</em>, which backfill closes by extending the lower
 * span.
 */
public record Span(long baseHeight, long endHeight) {
  /**
   * Returns the first height that meets a condition which all later ones meet too, or the height
   * after the end.
   */
  public long findFirstHeight(LongPredicate condition) {
    long low = baseHeight + 1;
    for (long high = endHeight + 1; low < high; ) {
      long middle = (low + high) >>> 1;
      if (condition.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  public boolean containsHeight(long height) {
    return baseHeight < height && height <= endHeight;
  }

  public static long countBlocks(List<Span> spans) {
    return spans.stream().mapToLong(span -> span.endHeight - span.baseHeight).sum();
  }
}
