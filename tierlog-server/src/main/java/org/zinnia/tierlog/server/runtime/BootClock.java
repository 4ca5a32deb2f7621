package org.zinnia.tierlog.server.runtime;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import org.zinnia.tierlog.protocol.Checks;

/** Linux's {@code CLOCK_BOOTTIME}, which unlike {@link System#nanoTime} runs during a suspend. */
public final class BootClock {
  private static final int CLOCK_BOOTTIME = 7;
  private static final MethodHandle CLOCK_GETTIME =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
              FunctionDescriptor.of(
                  ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.ADDRESS),
              Linker.Option.critical(true));

  private BootClock() {}

  public static long getTimeMs() {
    long[] secondsAndNanos = new long[2];
    int result;
    try {
      result =
          (int) CLOCK_GETTIME.invokeExact(CLOCK_BOOTTIME, MemorySegment.ofArray(secondsAndNanos));
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call clock_gettime", e);
    }
    Checks.checkState(result == 0, "clock_gettime returned %d for CLOCK_BOOTTIME", result);
    return secondsAndNanos[0] * 1000 + secondsAndNanos[1] / 1_000_000;
  }
}
