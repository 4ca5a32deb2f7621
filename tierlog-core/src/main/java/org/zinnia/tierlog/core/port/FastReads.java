package org.zinnia.tierlog.core.port;

import java.util.function.Supplier;

/**
 * Lets the protocol thread read the store without waiting for an archive or a search for damage.
 */
public final class FastReads {
  /** A read that {@link #callFastOnly} has refused. */
  public static final class SlowReadException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public SlowReadException() {
      super("the read may be slow, and must run on another thread", null, false, false);
    }
  }

  private static final ScopedValue<Boolean> IS_FAST_ONLY = ScopedValue.newInstance();

  private FastReads() {}

  /**
   * Returns the result of {@code read}.
   *
   * @throws SlowReadException instead of starting a slow step
   */
  public static <T> T callFastOnly(Supplier<T> read) {
    return ScopedValue.where(IS_FAST_ONLY, true).call(read::get);
  }

  /** A store calls this before each slow step. */
  public static void checkSlowReadAllowed() {
    if (IS_FAST_ONLY.isBound()) {
      throw new SlowReadException();
    }
  }
}
