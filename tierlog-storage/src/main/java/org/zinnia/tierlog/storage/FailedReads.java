package org.zinnia.tierlog.storage;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * The first failed read of each archived file. They are stored, because after a restart only the
 * scrub would find an unreadable sector again. Any thread adds; one at a time retries.
 */
final class FailedReads {
  interface RangeReader {
    void readRange(String name, long offset, int length);
  }

  private record Range(long offset, int length) {}

  private static final int MAX_NAME_BYTES = 255;

  private final ChunkFile file;
  private final Map<String, Range> rangesByName = new ConcurrentHashMap<>();

  /** The content of {@link #file}, once it has been read. */
  private @Nullable Map<String, Range> stored;

  FailedReads(Disk local) {
    this.file = new ChunkFile(local, "failed-reads");
  }

  void addRead(String name, long offset, int length) {
    rangesByName.putIfAbsent(name, new Range(offset, length));
  }

  /** Forgets each read that succeeds, up to the first that throws. */
  void retryReads(RangeReader reader) {
    if (stored == null) {
      stored = new HashMap<>();
      for (Bytes chunk : file.readChunks()) {
        Decoder in = new Decoder(chunk);
        stored.put(
            new String(in.readBytes(MAX_NAME_BYTES).toArray(), StandardCharsets.UTF_8),
            new Range(in.readLong(), in.readInt()));
      }
      rangesByName.putAll(stored);
    }
    try {
      rangesByName.forEach(
          (name, range) -> {
            reader.readRange(name, range.offset(), range.length());
            rangesByName.remove(name, range);
          });
    } finally {
      storeReads();
    }
  }

  private void storeReads() {
    Map<String, Range> current = Map.copyOf(rangesByName);
    if (current.equals(stored)) {
      return;
    }
    if (current.isEmpty()) {
      file.deleteDurably();
    } else {
      List<Bytes> chunks = new ArrayList<>();
      current.forEach(
          (name, range) ->
              chunks.add(
                  new Encoder()
                      .writeBytes(Bytes.encodeUtf8(name))
                      .writeLong(range.offset())
                      .writeInt(range.length())
                      .toBytes()));
      file.writeDraft(chunks);
      file.publishDraft();
    }
    stored = current;
  }
}
