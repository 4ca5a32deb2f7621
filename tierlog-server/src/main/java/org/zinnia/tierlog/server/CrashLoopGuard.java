package org.zinnia.tierlog.server;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.execution.ApplicationFailedException;
import org.zinnia.tierlog.execution.BlockRunner;
import org.zinnia.tierlog.protocol.log.RetroactiveUpgrade;

/**
 * Keeps a block that ends the process, as by exhausting the heap, from doing so at every start. The
 * replica must stay up, so that governance can replace the application.
 *
 * <p>A marker file exists while the replica executes a block that was committed but uncertified at
 * its start. A start that finds the file deletes it, and refuses that block once.
 */
final class CrashLoopGuard implements BlockRunner {
  private static final String FILE_NAME = "executing-height";

  private final Path markerFile;
  private final BlockRunner delegate;
  private final LogStore log;
  private final LongSupplier certifiedHeight;
  private final long startHeight;
  private String crashedBlock = "";

  CrashLoopGuard(
      Path dataDirectory, BlockRunner delegate, LogStore log, LongSupplier certifiedHeight)
      throws IOException {
    this.markerFile = dataDirectory.resolve(FILE_NAME);
    this.delegate = delegate;
    this.log = log;
    this.certifiedHeight = certifiedHeight;
    this.startHeight = log.getCommittedHeight();
    if (Files.exists(markerFile)) {
      crashedBlock = Files.readString(markerFile, StandardCharsets.ISO_8859_1);
      Files.delete(markerFile);
    }
  }

  @Override
  public void runBlock(long height, Runnable task, BooleanSupplier isObsolete) {
    if (height > startHeight || height <= certifiedHeight.getAsLong()) {
      delegate.runBlock(height, task, isObsolete);
      return;
    }
    // After a retroactive upgrade, the same height runs another application.
    String block = height + " " + RetroactiveUpgrade.listUpgrades(log.getBoundaries()).size();
    if (block.equals(crashedBlock)) {
      crashedBlock = "";
      throw new ApplicationFailedException(
          "the previous process ended while it executed this block, as it does when the application exhausts the heap; a restart tries again",
          null);
    }
    try {
      Files.writeString(markerFile, block);
      try {
        delegate.runBlock(height, task, isObsolete);
      } finally {
        Files.delete(markerFile);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
