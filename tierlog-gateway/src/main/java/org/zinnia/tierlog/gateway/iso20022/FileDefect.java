package org.zinnia.tierlog.gateway.iso20022;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The first error of a file that does not end its reading, because an earlier release may have
 * settled that file. Thread-safe.
 */
final class FileDefect {
  private final AtomicReference<@Nullable String> message = new AtomicReference<>();

  /** Records an {@link IllegalArgumentException} of {@code check} instead of throwing it. */
  void runCheck(Runnable check) {
    try {
      check.run();
    } catch (IllegalArgumentException e) {
      message.compareAndSet(null, String.valueOf(e.getMessage()));
    }
  }

  @Nullable String getMessage() {
    return message.get();
  }
}
