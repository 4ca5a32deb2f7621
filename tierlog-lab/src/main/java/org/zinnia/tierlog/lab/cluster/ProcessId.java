package org.zinnia.tierlog.lab.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/**
 * Identifies a Linux process for ever. A pid alone is reused, and {@link ProcessHandle}'s start
 * time moves when the wall clock is set, so this uses the kernel's start time and the id of its
 * boot.
 */
public record ProcessId(long pid, long startTicks, String bootId) {
  /** The state of a process. One that has exited but is not yet reaped counts as exited. */
  public enum State {
    RUNNING,
    PAUSED,
    EXITED
  }

  /** The signals that the lab sends, with their Linux numbers. */
  public enum Signal {
    KILL(9),
    TERM(15),
    CONT(18),
    STOP(19);

    private final int number;

    Signal(int number) {
      this.number = number;
    }
  }

  /** Fields 3, 20 and 22 of {@code /proc/PID/stat}. */
  private record Stat(char state, int threadCount, long startTicks) {}

  /** Linked on first use, since replicas read process ids but send no signals. */
  private static final class Libc {
    static final MethodHandle KILL =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("kill"),
                FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));

    private Libc() {}
  }

  private static final String CURRENT_BOOT_ID = readBootId();

  /** Returns the identity of the process that has {@code pid} now. */
  public static Optional<ProcessId> findProcess(long pid) {
    return readStat(pid).map(stat -> new ProcessId(pid, stat.startTicks(), CURRENT_BOOT_ID));
  }

  public static ProcessId findCurrentProcess() {
    return findProcess(ProcessHandle.current().pid()).orElseThrow();
  }

  public State readState() {
    Stat stat = readStat(pid).orElse(null);
    if (stat == null || stat.startTicks() != startTicks || !bootId.equals(CURRENT_BOOT_ID)) {
      return State.EXITED;
    }
    return switch (stat.state()) {
      case 'T' -> State.PAUSED;
      // The files and sockets stay open until the last thread has gone.
      case 'Z', 'X' -> stat.threadCount() > 1 ? State.RUNNING : State.EXITED;
      default -> State.RUNNING;
    };
  }

  public boolean hasExited() {
    return readState() == State.EXITED;
  }

  /** Returns the user and system time of all threads, unless the process has exited. */
  public Optional<Duration> readCpuTime() {
    return ProcessHandle.of(pid).flatMap(process -> process.info().totalCpuDuration());
  }

  /** Sends {@code signal}, unless the process has exited. */
  public void sendSignal(Signal signal) {
    if (!hasExited()) {
      try {
        Libc.KILL.invokeExact((int) pid, signal.number);
      } catch (Throwable e) {
        throw new IllegalStateException("cannot send SIG" + signal + " to pid " + pid, e);
      }
    }
  }

  private static Optional<Stat> readStat(long pid) {
    String text;
    try {
      text = Files.readString(Path.of("/proc/" + pid + "/stat"), StandardCharsets.ISO_8859_1);
    } catch (IOException _) {
      // ENOENT, or ESRCH if the process was reaped during the read.
      return Optional.empty();
    }
    // Field 2 is the command name in parentheses, which may itself contain spaces and parentheses.
    String[] fields = text.substring(text.lastIndexOf(')') + 2).split(" ", -1);
    return Optional.of(
        new Stat(fields[0].charAt(0), Integer.parseInt(fields[17]), Long.parseLong(fields[19])));
  }

  private static String readBootId() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    } catch (IOException e) {
      throw new UncheckedIOException("the lab needs Linux with /proc", e);
    }
  }
}
