package org.zinnia.tierlog.storage;

import org.zinnia.tierlog.protocol.codec.Bytes;

/** The archived segments of one log. A file appears whole, and never changes. */
public interface Archive extends FileSource {
  /** A file that is not visible yet. One thread at a time calls it. */
  interface Upload {
    void appendBytes(Bytes bytes);

    /** Makes the content durable, and then the file visible. */
    void complete();

    /** Releases what an incomplete upload holds. */
    void abort();
  }

  /** Returns whether there is any segment. */
  boolean hasSegments();

  /** Returns whether the archive is in place, so that a file that it lacks is lost. */
  boolean isPresent();

  /** Prepares the archive of a new log. */
  default void create() {}

  /**
   * Starts a file.
   *
   * @throws IllegalStateException if this is not the storage that the archive was created on
   */
  Upload startUpload(String name);

  /** Makes the names of all visible files durable. */
  void syncNames();

  void renameFile(String source, String target);

  void deleteFile(String name);
}
