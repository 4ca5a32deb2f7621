package org.zinnia.tierlog.gateway.api;

import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Fails a request that has spanned a recovery plan. The plan may have given an index that the
 * request had read to another instruction, whose outcome it would report. Thread-safe.
 */
record LogTermGuard(LongSupplier logTerm) {
  <T> T runInOneTerm(Supplier<T> request) {
    Runnable termCheck = createTermCheck();
    T result = request.get();
    termCheck.run();
    return result;
  }

  /** Returns a task that throws once the term is no longer the current one. */
  Runnable createTermCheck() {
    long startTerm = logTerm.getAsLong();
    return () -> {
      if (logTerm.getAsLong() != startTerm) {
        throw new ApiException(
            ApiException.Kind.UNAVAILABLE,
            "a recovery plan has resumed the log; repeat the same request");
      }
    };
  }
}
