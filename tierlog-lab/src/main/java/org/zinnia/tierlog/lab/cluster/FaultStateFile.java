package org.zinnia.tierlog.lab.cluster;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.zinnia.tierlog.protocol.json.Json;

/**
 * The file through which commands switch faults inside a lab's replicas and clients. It exists only
 * while a fault is in force, so a poll normally costs one {@code stat}. Thread-safe.
 */
public final class FaultStateFile {
  /** How often replicas and clients read the file. */
  public static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Path labRoot;
  private final File file;
  private byte[] cachedContent = new byte[0];
  private ActiveFaults cachedFaults = ActiveFaults.NONE;

  public FaultStateFile(Path labRoot) {
    this.labRoot = labRoot;
    this.file = labRoot.resolve("faults.json").toFile();
  }

  /** Returns the same instance for as long as the content is the same. */
  public synchronized ActiveFaults readFaults() throws IOException {
    // The length is 0 if the file is missing, or if a power loss emptied it.
    if (file.length() == 0) {
      return ActiveFaults.NONE;
    }
    try {
      byte[] content = Files.readAllBytes(file.toPath());
      if (!Arrays.equals(content, cachedContent)) {
        cachedFaults = Json.MAPPER.readValue(content, ActiveFaults.class);
        cachedContent = content;
      }
      return cachedFaults;
    } catch (NoSuchFileException _) {
      return ActiveFaults.NONE;
    }
  }

  public void addEntry(ActiveFaults.Entry entry) throws IOException {
    LabLock.applyChange(
        labRoot,
        () -> {
          writeEntries(Stream.concat(readFaults().entries().stream(), Stream.of(entry)).toList());
          return entry;
        });
  }

  /** Removes the entries that match, and returns them. */
  public List<ActiveFaults.Entry> removeEntries(Predicate<ActiveFaults.Entry> filter)
      throws IOException {
    return LabLock.applyChange(
        labRoot,
        () -> {
          List<ActiveFaults.Entry> entries = readFaults().entries();
          List<ActiveFaults.Entry> removed = entries.stream().filter(filter).toList();
          writeEntries(entries.stream().filter(entry -> !removed.contains(entry)).toList());
          return removed;
        });
  }

  private void writeEntries(List<ActiveFaults.Entry> entries) throws IOException {
    if (entries.isEmpty()) {
      Files.deleteIfExists(file.toPath());
    } else {
      Json.writeFile(file.toPath(), new ActiveFaults(entries));
    }
  }
}
