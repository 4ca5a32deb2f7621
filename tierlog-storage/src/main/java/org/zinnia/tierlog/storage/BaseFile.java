package org.zinnia.tierlog.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.core.message.BasePage;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.ChunkList;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.protocol.state.FeedHead;
import org.zinnia.tierlog.protocol.state.StateProof;

/**
 * A base snapshot, which never changes: a {@link ChunkFile} with a {@link BaseHeader} and then the
 * state's chunks.
 */
record BaseFile(Disk disk, long height) {
  private static final Pattern NAME = Pattern.compile("base-([0-9]{1,18})[.]snapshot([.]draft)?");

  /**
   * A cursor is the offset of a chunk's frame, followed by this many bits for the page in that
   * chunk.
   */
  private static final int PAGE_BITS = 8;

  private record Chunk(Bytes bytes, int laterCount, long nextOffset) {}

  /** Returns none unless {@code name} is that of a base snapshot or of its draft. */
  static OptionalLong parseHeight(String name) {
    Matcher match = NAME.matcher(name);
    return match.matches() ? OptionalLong.of(Long.parseLong(match.group(1))) : OptionalLong.empty();
  }

  static String formatName(long height) {
    return "base-" + height + ".snapshot";
  }

  void writeDurably(BaseHeader header, List<Bytes> chunks) {
    getFile().writeDraft(ChunkList.prependChunk(header.toBytes(), chunks));
    getFile().publishDraft();
  }

  void deleteDurably() {
    getFile().deleteDurably();
  }

  /** Returns null if it is missing or damaged. */
  @Nullable BaseHeader readHeader() {
    Chunk chunk = readChunk(0);
    return chunk == null ? null : Decoder.decodeAll(chunk.bytes(), BaseHeader::decode);
  }

  /** Reads the whole file, one chunk at a time. */
  boolean isIntact() {
    return !readState().isEmpty();
  }

  /** Returns no chunks if the file is missing or damaged. */
  List<Bytes> readState() {
    List<Bytes> chunks = getFile().openChunks();
    return chunks.isEmpty() ? chunks : chunks.subList(1, chunks.size());
  }

  /**
   * Returns the number of event batches by member, or nothing if the file is missing or damaged.
   */
  Optional<Map<Integer, Long>> readFeedSizes() {
    List<Bytes> chunks = readState();
    if (chunks.isEmpty()) {
      return Optional.empty();
    }
    Query query = Query.selectAll(FeedBatch.ACCUMULATORS);
    List<Row> rows = new ArrayList<>();
    try {
      // The first chunk is the header.
      for (Bytes chunk : chunks.subList(1, chunks.size())) {
        rows.addAll(Decoder.decodeAll(chunk, StateProof::decode).listRows(query));
      }
    } catch (DecodeException | IllegalArgumentException _) {
      // A state from before protocol version 4 has no tables, and no events.
    } catch (HistoryUnavailableException _) {
      return Optional.empty();
    }
    return Optional.of(
        rows.stream()
            .collect(
                Collectors.toMap(
                    row -> ByteBuffer.wrap(row.getKey()).getInt(),
                    row -> FeedHead.parseRow(row.getValue()).getBatchCount())));
  }

  /** See {@link RetentionStore#readBasePage}. */
  @Nullable BasePage readPage(long cursor) {
    Frame header = readFrame(0);
    if (header == null || cursor < 0) {
      return null;
    }
    long offset = Math.max(header.getEndAddress(), cursor >> PAGE_BITS);
    int pageIndex = (int) (cursor % (1 << PAGE_BITS));
    int start = pageIndex * BasePage.MAX_BYTES;
    Chunk chunk = offset < disk.getSize(formatName(height)) ? readChunk(offset) : null;
    if (chunk == null || start > chunk.bytes().getLength()) {
      return null;
    }
    int remainingBytes = chunk.bytes().getLength() - start;
    return remainingBytes <= BasePage.MAX_BYTES
        ? new BasePage(
            chunk.bytes().slice(start, remainingBytes),
            /* endsChunk= */ true,
            chunk.laterCount(),
            chunk.nextOffset() << PAGE_BITS)
        : new BasePage(
            chunk.bytes().slice(start, BasePage.MAX_BYTES),
            /* endsChunk= */ false,
            chunk.laterCount(),
            (offset << PAGE_BITS) + pageIndex + 1);
  }

  private @Nullable Chunk readChunk(long offset) {
    Frame frame = readFrame(offset);
    // A peer chooses the offset, and a client may have stored bytes there that look like a header.
    if (frame == null || frame.getEndAddress() > disk.getSize(formatName(height))) {
      return null;
    }
    Bytes bytes = frame.readPayload(disk, formatName(height), offset);
    int laterCount = new Decoder(frame.tag()).readInt();
    return bytes == null
        ? null
        : new Chunk(bytes, laterCount, laterCount == 0 ? 0 : frame.getEndAddress());
  }

  private @Nullable Frame readFrame(long offset) {
    return Frame.readHeader(disk, formatName(height), offset, offset, Integer.BYTES);
  }

  private ChunkFile getFile() {
    return new ChunkFile(disk, formatName(height));
  }
}
