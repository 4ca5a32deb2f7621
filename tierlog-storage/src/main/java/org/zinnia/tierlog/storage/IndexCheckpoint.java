package org.zinnia.tierlog.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * The derived state at a position of the log, from which opening replays. It is published only
 * after the log up to that position, and the index entries that it counts, are durable.
 */
record IndexCheckpoint(long position, Bytes encodedState) {
  private static final String FILE_NAME = "index-checkpoint";

  static ChunkFile getFile(Disk disk) {
    return new ChunkFile(disk, FILE_NAME);
  }

  /** Returns null if the file is missing or damaged. */
  static @Nullable IndexCheckpoint read(Disk disk) {
    return readFile(getFile(disk));
  }

  static @Nullable IndexCheckpoint readFile(ChunkFile file) {
    List<Bytes> chunks = file.readChunks();
    if (chunks.isEmpty()) {
      return null;
    }
    return Decoder.decodeAll(
        chunks.getFirst(),
        in -> new IndexCheckpoint(in.readLong(), in.readBytes(Integer.MAX_VALUE)));
  }

  /** Returns one chunk, so that a reader in another process cannot mix two versions of the file. */
  List<Bytes> encodeChunks() {
    return List.of(new Encoder().writeLong(position).writeBytes(encodedState).toBytes());
  }

  DerivedState decodeState(DamageReporter reporter) {
    return Decoder.decodeAll(encodedState, in -> new DerivedState(reporter, in));
  }
}
