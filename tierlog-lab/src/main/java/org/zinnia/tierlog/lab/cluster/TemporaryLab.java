package org.zinnia.tierlog.lab.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The directory of a lab that is stopped and deleted when this is closed, or the JVM exits. */
public final class TemporaryLab implements AutoCloseable {
  private final Path root;
  private final ShutdownHook hook;

  public TemporaryLab(Path parentDirectory, String namePrefix) throws IOException {
    root = Files.createTempDirectory(parentDirectory, namePrefix);
    hook = ShutdownHook.register(this::deleteLab);
  }

  public Path getRoot() {
    return root;
  }

  @Override
  public void close() {
    try (hook) {
      deleteLab();
    }
  }

  private void deleteLab() {
    try {
      if (LabDirectory.isLab(root)) {
        new LabLauncher(LabDirectory.open(root), _ -> {}).stopLab();
      }
      FileTrees.deleteTree(root);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
