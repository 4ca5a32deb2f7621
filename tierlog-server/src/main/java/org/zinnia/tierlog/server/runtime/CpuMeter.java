package org.zinnia.tierlog.server.runtime;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.OptionalInt;

/**
 * Measures the share of time in which the machine's CPUs are not idle. The JDK's {@code getCpuLoad}
 * counts what a hypervisor steals as idle, which reached a quarter of a saturated VM's time.
 */
public final class CpuMeter {
  /** The columns are user, nice, system, idle, iowait, irq, softirq and steal. */
  private static final int COLUMN_COUNT = 8;

  private static final int IDLE_COLUMN = 3;
  private static final int IO_WAIT_COLUMN = 4;

  private final Path statisticsFile;
  private long lastTotalTicks;
  private long lastIdleTicks;

  /** Creates a meter that reads {@code statisticsFile}, in the format of {@code /proc/stat}. */
  public CpuMeter(Path statisticsFile) {
    this.statisticsFile = statisticsFile;
  }

  /** Returns the load since the last call; nothing if no tick has passed or the file is hidden. */
  public OptionalInt measureLoadPercent() {
    long[] ticks;
    try (BufferedReader reader = Files.newBufferedReader(statisticsFile)) {
      ticks =
          reader
              .lines()
              .limit(1)
              .flatMap(line -> Arrays.stream(line.split(" +")))
              .skip(1)
              .limit(COLUMN_COUNT)
              .mapToLong(Long::parseLong)
              .toArray();
    } catch (IOException _) {
      return OptionalInt.empty();
    }
    long totalTicks = Arrays.stream(ticks).sum() - lastTotalTicks;
    if (ticks.length < COLUMN_COUNT || totalTicks <= 0) {
      return OptionalInt.empty();
    }
    long idleTicks = ticks[IDLE_COLUMN] + ticks[IO_WAIT_COLUMN] - lastIdleTicks;
    lastTotalTicks += totalTicks;
    lastIdleTicks += idleTicks;
    return OptionalInt.of(Math.clamp(100 - 100 * idleTicks / totalTicks, 0, 100));
  }
}
