package org.zinnia.tierlog.protocol.proof;

/**
 * The indexes that one block ordered, and when. Timestamps are in Unix time and never decrease.
 *
 * @param endIndex exclusive; equal to {@code firstIndex} in an empty block
 */
public record BlockBounds(
    long firstIndex, long endIndex, long previousTimestampMs, long timestampMs) {
  public boolean containsIndex(long index) {
    return firstIndex <= index && index < endIndex;
  }

  public boolean isFirstAfter(long timeMs) {
    return previousTimestampMs <= timeMs && timeMs < timestampMs;
  }
}
