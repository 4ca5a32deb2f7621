package org.zinnia.tierlog.server;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.execution.ApplicationFailedException;
import org.zinnia.tierlog.execution.BlockRunner;
import org.zinnia.tierlog.protocol.log.RetroactiveUpgrade;

/**
 * Keeps a block that ends the process, as by exhausting the heap, from doing so at every start. The
 * replica must stay up, so that governance can replace the application.
 *
 * <p>A marker file exists while the replica executes one of its first blocks, or an older one. A
 * start that finds the file deletes it. A kill leaves the same file, so a block is refused only
 * once it has ended two processes, and only for a delay, which grows with each further one.
 */
final class CrashLoopGuard implements BlockRunner {
  private static final String FILE_NAME = "executing-height";

  /**
   * The block's identity, and how many processes it has ended before. Release 0.4.0 has no count.
   */
  private static final Pattern MARKER =
      Pattern.compile("(\\d+ \\d+(?: certified)?)(?: (\\d{1,9}))?");

  /** A process that ends at once may lose its last commits, and commit them again after a start. */
  private static final int MAX_LOST_COMMIT_COUNT = 64;

  private static final int MIN_CRASH_COUNT = 2;

  private static final List<Duration> RETRY_DELAYS =
      Stream.of(5, 20, 60).map(Duration::ofMinutes).toList();

  private final Path markerFile;
  private final BlockRunner delegate;
  private final LogStore log;
  private final LongSupplier certifiedHeight;
  private final LongSupplier nanoClock;
  private final long lastGuardedHeight;
  private String crashedBlock = "";
  private int crashCount;
  private boolean isRetryDue;

  /** Empty until {@link #crashedBlock} is refused. */
  private OptionalLong retryAtNs = OptionalLong.empty();

  CrashLoopGuard(
      Path dataDirectory,
      BlockRunner delegate,
      LogStore log,
      LongSupplier certifiedHeight,
      LongSupplier nanoClock)
      throws IOException {
    this.markerFile = dataDirectory.resolve(FILE_NAME);
    this.delegate = delegate;
    this.log = log;
    this.certifiedHeight = certifiedHeight;
    this.nanoClock = nanoClock;
    this.lastGuardedHeight = log.getCommittedHeight() + MAX_LOST_COMMIT_COUNT;
    if (Files.exists(markerFile)) {
      Matcher marker = MARKER.matcher(Files.readString(markerFile, StandardCharsets.ISO_8859_1));
      if (marker.matches()) {
        crashedBlock = marker.group(1);
        crashCount = 1 + (marker.group(2) == null ? 0 : Integer.parseInt(marker.group(2)));
      }
      Files.delete(markerFile);
    }
  }

  /** Returns true once, when the delay of a refused block is over. */
  boolean pollRetry() {
    if (retryAtNs.isEmpty() || nanoClock.getAsLong() - retryAtNs.getAsLong() < 0) {
      return false;
    }
    retryAtNs = OptionalLong.empty();
    isRetryDue = true;
    return true;
  }

  /**
   * Returns the runner of old blocks, which stay on the caller's thread. They wait while any block
   * is refused, since the marker counts the crashes of only one.
   */
  BlockRunner getHistoryRunner() {
    return new BlockRunner() {
      @Override
      public boolean isDeferred(long height) {
        return retryAtNs.isPresent();
      }

      @Override
      public void runBlock(long height, Runnable task, BooleanSupplier isObsolete) {
        runGuarded(height, task);
      }
    };
  }

  @Override
  public void runBlock(long height, Runnable task, BooleanSupplier isObsolete) {
    runGuarded(height, () -> delegate.runBlock(height, task, isObsolete));
  }

  private void runGuarded(long height, Runnable task) {
    if (height > lastGuardedHeight) {
      task.run();
      return;
    }
    // After a retroactive upgrade, the same height runs another application. Once a quorum has
    // executed a block, it gets new attempts.
    String block =
        height
            + " "
            + RetroactiveUpgrade.listUpgrades(log.getBoundaries()).size()
            + (height <= certifiedHeight.getAsLong() ? " certified" : "");
    if (block.equals(crashedBlock) && crashCount >= MIN_CRASH_COUNT && !isRetryDue) {
      Duration delay =
          RETRY_DELAYS.get(Math.min(crashCount - MIN_CRASH_COUNT, RETRY_DELAYS.size() - 1));
      retryAtNs = OptionalLong.of(nanoClock.getAsLong() + delay.toNanos());
      throw new ApplicationFailedException(
          "the previous process ended while it executed block %d, as it does when the application exhausts the heap; the replica tries again in %d min, or after a restart"
              .formatted(height, delay.toMinutes()),
          null);
    }
    try {
      Files.writeString(markerFile, block + " " + (block.equals(crashedBlock) ? crashCount : 0));
      // An Error ends the process, so it leaves the file.
      try {
        task.run();
      } catch (RuntimeException e) {
        Files.delete(markerFile);
        throw e;
      }
      Files.delete(markerFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
