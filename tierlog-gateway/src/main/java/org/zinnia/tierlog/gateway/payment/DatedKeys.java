package org.zinnia.tierlog.gateway.payment;

import java.time.Duration;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/**
 * Idempotency keys that are a UUID of version 7 (RFC 9562). Each retry repeats such a key's time,
 * so a gateway can forget the keys below a cutoff and still recognise their retries.
 */
public final class DatedKeys {
  /** How far a new key's time may be ahead of the log's. */
  public static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(5);

  static final long MAX_TIME_MS = (1L << 48) - 1;

  private static final int UUID_LENGTH = 36;
  private static final int VERSION_OFFSET = 14;
  private static final Pattern UUID_V7 =
      Pattern.compile(
          "[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}",
          Pattern.CASE_INSENSITIVE);

  private DatedKeys() {}

  /** Returns the Unix time that {@code key} states, or empty for an undated key. */
  static OptionalLong parseTimeMs(String key) {
    return key.length() == UUID_LENGTH
            && key.charAt(VERSION_OFFSET) == '7'
            && UUID_V7.matcher(key).matches()
        ? OptionalLong.of(
            (HexFormat.fromHexDigitsToLong(key, 0, 8) << Short.SIZE)
                | HexFormat.fromHexDigitsToLong(key, 9, 13))
        : OptionalLong.empty();
  }

  public static boolean isDatedBefore(String key, long timeMs) {
    return parseTimeMs(key).orElse(Long.MAX_VALUE) < timeMs;
  }

  /** Returns whether {@code key} is dated too far ahead of {@code nowMs} to be accepted. */
  public static boolean isInFuture(String key, long nowMs) {
    return parseTimeMs(key).orElse(Long.MIN_VALUE) > nowMs + MAX_CLOCK_SKEW.toMillis();
  }
}
