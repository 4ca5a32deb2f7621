package org.zinnia.tierlog.storage.memory;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.storage.Disk;
import org.zinnia.tierlog.storage.DiskFile;

/** A deterministic disk in memory, with the faults that the store must survive. */
public final class MemoryDisk implements Disk {
  private final Map<String, MemoryFile> files = new TreeMap<>();
  private final Map<String, MemoryFile> durableFiles = new TreeMap<>();
  private final List<Consumer<Map<String, MemoryFile>>> unsyncedNameChanges = new ArrayList<>();

  /** Increases with each crash, which invalidates the lock and the open files. */
  private int generation;

  private boolean isLocked;
  private long operationsUntilFailure = Long.MAX_VALUE;

  /**
   * Ends the process that uses the disk, as SIGKILL does: unsynced changes stay, still unsynced.
   */
  public synchronized void killProcess() {
    generation++;
    isLocked = false;
    operationsUntilFailure = Long.MAX_VALUE;
  }

  /**
   * Ends the process, and keeps a random subset of the unsynced changes, some writes only in part.
   */
  public synchronized void cutPower(RandomGenerator random) {
    killProcess();
    unsyncedNameChanges.removeIf(_ -> random.nextBoolean());
    commitNameChanges();
    files.clear();
    files.putAll(durableFiles);
    files.values().forEach(file -> file.cutPower(random));
  }

  /**
   * Lets {@code operationCount} more changes or syncs succeed, and fails all later ones until the
   * next crash. Followed by a crash, this interrupts a method of the store at any of its steps.
   */
  public synchronized void scheduleFailure(long operationCount) {
    operationsUntilFailure = operationCount;
  }

  /** Returns an unlocked disk with the current content, all of it durable. It shares the bytes. */
  public synchronized MemoryDisk copy() {
    MemoryDisk copy = new MemoryDisk();
    files.forEach((name, file) -> copy.files.put(name, file.copy()));
    copy.durableFiles.putAll(copy.files);
    return copy;
  }

  public synchronized void flipByte(String name, long offset) {
    Checks.checkRange("offset in " + name, offset, 0, getSize(name) - 1);
    getFile(name).flipByte(offset);
  }

  @Override
  public synchronized Lock acquireLock() {
    if (isLocked) {
      throw createFailure("the disk is already locked");
    }
    isLocked = true;
    int lockGeneration = generation;
    return () -> releaseLock(lockGeneration);
  }

  @Override
  public synchronized List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public synchronized boolean hasFile(String name) {
    return files.containsKey(name);
  }

  @Override
  public synchronized long getSize(String name) {
    return hasFile(name) ? getFile(name).getSize() : 0;
  }

  @Override
  public synchronized Bytes read(String name, long offset, int length) {
    return hasFile(name) ? getFile(name).read(offset, length) : Bytes.EMPTY;
  }

  @Override
  public synchronized DiskFile openFile(String name, Access access) {
    if (!hasFile(name)) {
      MemoryFile file = new MemoryFile();
      changeNames(names -> names.put(name, file));
    }
    return new OpenFile(getFile(name), generation);
  }

  @Override
  public synchronized void renameFile(String source, String target) {
    MemoryFile file = getFile(source);
    changeNames(
        names -> {
          names.remove(source, file);
          names.put(target, file);
        });
  }

  @Override
  public synchronized void deleteFile(String name) {
    if (hasFile(name)) {
      changeNames(names -> names.remove(name));
    }
  }

  @Override
  public synchronized void syncDirectory() {
    runOperation(generation, this::commitNameChanges);
  }

  /** Returns a constant, so that a simulation replays from its seed. */
  @Override
  public long drawSecret() {
    return 0x9e37_79b9_7f4a_7c15L;
  }

  @Override
  public String toString() {
    return "memory disk";
  }

  private MemoryFile getFile(String name) {
    MemoryFile file = files.get(name);
    if (file == null) {
      throw createFailure("no file is named " + name);
    }
    return file;
  }

  private void changeNames(Consumer<Map<String, MemoryFile>> change) {
    runOperation(generation, () -> change.accept(files));
    unsyncedNameChanges.add(change);
  }

  private void commitNameChanges() {
    unsyncedNameChanges.forEach(change -> change.accept(durableFiles));
    unsyncedNameChanges.clear();
  }

  private synchronized void releaseLock(int lockGeneration) {
    if (lockGeneration == generation) {
      isLocked = false;
    }
  }

  private synchronized void runOperation(int callerGeneration, Runnable operation) {
    if (callerGeneration != generation) {
      throw createFailure("the file was opened before a crash");
    }
    if (operationsUntilFailure == 0) {
      throw createFailure("scheduled disk failure");
    }
    operationsUntilFailure--;
    operation.run();
  }

  private static UncheckedIOException createFailure(String message) {
    return new UncheckedIOException(message, new IOException(message));
  }

  private final class OpenFile implements DiskFile {
    private final MemoryFile file;
    private final int openGeneration;

    OpenFile(MemoryFile file, int openGeneration) {
      this.file = file;
      this.openGeneration = openGeneration;
    }

    @Override
    public void write(long offset, List<Bytes> parts) {
      runOperation(openGeneration, () -> file.write(offset, parts));
    }

    @Override
    public void truncate(long size) {
      runOperation(openGeneration, () -> file.truncate(size));
    }

    @Override
    public void sync() {
      runOperation(openGeneration, file::sync);
    }

    @Override
    public void close() {}
  }
}
