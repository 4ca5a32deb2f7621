package org.zinnia.tierlog.storage;

import java.util.List;
import java.util.function.IntFunction;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * The readable files of one flat directory. Thread-safe. Every method reports a failure as an
 * {@link java.io.UncheckedIOException}.
 */
public interface FileSource {
  /** Returns the names of all files in ascending order; none if the directory is missing. */
  List<String> listFiles();

  /** Returns the position at which each segment starts, archived or not, in ascending order. */
  default List<Long> listSegmentStarts() {
    return Positions.listSegmentStarts(this, listFiles());
  }

  boolean hasFile(String name);

  /** Returns the size of a file in bytes, which is 0 for a missing one. */
  long getSize(String name);

  /** Reads {@code length} bytes, or fewer if the file ends before them or is missing. */
  Bytes read(String name, long offset, int length);

  /** The result may be backed by an array from {@code allocator}, of at least {@code length}. */
  default Bytes read(String name, long offset, int length, IntFunction<byte[]> allocator) {
    return read(name, offset, length);
  }
}
