package org.zinnia.tierlog.cli;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/**
 * The exclusive right to write one stream, among the processes that share a lock file. Two writers
 * of a stream would assign the same identifier, and one of them would get a conflict.
 *
 * <p>Stream {@code s} is byte {@code s} of the file, which stays empty. The operating system
 * releases the lock when the process ends, so a crash leaves nothing to clean up. A process takes
 * one lock at a time: closing any of its descriptors of the file releases all its POSIX locks.
 */
final class StreamLock implements Closeable {
  private final FileChannel channel;
  private final int stream;

  private StreamLock(FileChannel channel, int stream) {
    this.channel = channel;
    this.stream = stream;
  }

  /**
   * Locks the first free stream of {@code candidates}, without waiting.
   *
   * @throws IllegalStateException if all of them are locked
   */
  static StreamLock acquireFirstFree(Path file, List<Integer> candidates) throws IOException {
    FileChannel channel = openFile(file);
    try {
      for (int stream : candidates) {
        if (tryLock(channel, stream)) {
          return new StreamLock(channel, stream);
        }
      }
      throw new IllegalStateException(
          "nothing was submitted: another running submit has locked "
              + (candidates.size() == 1
                  ? "stream " + candidates.getFirst()
                  : "each of " + candidates.size() + " streams")
              + " in "
              + file);
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  int getStream() {
    return stream;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private static FileChannel openFile(Path file) throws IOException {
    try {
      return FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    } catch (FileSystemException e) {
      throw new IllegalArgumentException(
          "lock file " + file + " is not writable; name a writable one with --lock-file", e);
    }
  }

  private static boolean tryLock(FileChannel channel, int stream) throws IOException {
    try {
      return channel.tryLock(stream, 1, false) != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }
}
