package org.zinnia.tierlog.cli;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.List;

/**
 * Calls {@code execv}, which keeps the process id and the standard streams that a supervisor holds.
 */
final class ProcessImage {
  private ProcessImage() {}

  /**
   * Replaces this JVM with {@code command}, without running shutdown hooks. It never returns
   * normally.
   */
  static void replaceWith(List<String> command) throws IOException {
    Linker linker = Linker.nativeLinker();
    MethodHandle execv =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("execv"),
            FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
    IOException failure = new IOException("cannot execute " + command.getFirst());
    try (Arena arena = Arena.ofConfined()) {
      // The arena zeroes the last element, which ends the list.
      MemorySegment arguments = arena.allocate(ADDRESS, command.size() + 1L);
      for (int index = 0; index < command.size(); index++) {
        arguments.setAtIndex(ADDRESS, index, arena.allocateFrom(command.get(index)));
      }
      execv.invoke(arguments.getAtIndex(ADDRESS, 0), arguments);
    } catch (Throwable e) {
      failure.initCause(e);
    }
    throw failure;
  }
}
