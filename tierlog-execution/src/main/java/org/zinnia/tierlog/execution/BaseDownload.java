package org.zinnia.tierlog.execution;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.BasePage;
import org.zinnia.tierlog.core.message.Horizon;
import org.zinnia.tierlog.core.port.ChunkSink;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * Collects the pages of the state at a horizon. It checks each chunk on arrival, so a source cannot
 * make it hold more than the real state.
 */
public final class BaseDownload {
  private final Horizon horizon;
  private final Consumer<Bytes> chunkCheck;
  private final ChunkSink sink;
  private int chunkCount;
  private @Nullable StateHeader header;
  private Encoder chunk = new Encoder();
  private long cursor;

  /** {@code chunkCheck} is a result of {@link StateTransfer#createChunkCheck}. */
  public BaseDownload(Horizon horizon, Consumer<Bytes> chunkCheck, ChunkSink sink) {
    this.sink = sink;
    this.horizon = horizon;
    this.chunkCheck = chunkCheck;
  }

  public Horizon getHorizon() {
    return horizon;
  }

  /** Returns the cursor of the next page. */
  public long getCursor() {
    return cursor;
  }

  public boolean isComplete() {
    return cursor == 0 && chunkCount > 0;
  }

  /** Returns null until the first chunk is complete. */
  public @Nullable StateHeader getHeader() {
    return header;
  }

  /** Returns all chunks, once the download is complete. */
  public List<Bytes> finishChunks() {
    return sink.finishChunks();
  }

  /** Throws {@link IllegalArgumentException} or {@link DecodeException} for an invalid page. */
  public void addPage(BasePage page) throws DecodeException {
    Checks.checkArgument(
        page.endsChunk() || page.bytes().getLength() == BasePage.MAX_BYTES,
        "a page inside a chunk has %d bytes, expected %d",
        page.bytes().getLength(),
        BasePage.MAX_BYTES);
    Checks.checkArgument(
        (page.nextCursor() == 0) == (page.endsChunk() && page.laterChunkCount() == 0),
        "nextCursor is %d, expected 0 only after the last page",
        page.nextCursor());
    Bytes bytes = chunk.writeFixedBytes(page.bytes()).toBytes();
    Checks.checkRange("chunk size in bytes", bytes.getLength(), 1, StateTransfer.MAX_CHUNK_BYTES);
    Checks.checkRange("chunk count", chunkCount + 1L, 1, StateTransfer.MAX_CHUNKS);
    cursor = page.nextCursor();
    if (page.endsChunk()) {
      if (chunkCount++ == 0) {
        header = new StateHeader(horizon.base().summary(), bytes);
      } else {
        chunkCheck.accept(bytes);
      }
      sink.appendChunk(bytes, page.laterChunkCount());
      chunk = new Encoder();
    }
  }
}
