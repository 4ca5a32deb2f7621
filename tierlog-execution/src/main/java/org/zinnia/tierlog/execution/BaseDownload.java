package org.zinnia.tierlog.execution;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.zinnia.tierlog.core.port.BasePage;
import org.zinnia.tierlog.core.port.Horizon;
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
  private final List<Bytes> chunks = new ArrayList<>();
  private Encoder chunk = new Encoder();
  private long cursor;

  /** {@code chunkCheck} is a result of {@link StateTransfer#createChunkCheck}. */
  public BaseDownload(Horizon horizon, Consumer<Bytes> chunkCheck) {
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
    return cursor == 0 && !chunks.isEmpty();
  }

  /** Returns the chunks that are complete. */
  public List<Bytes> getChunks() {
    return List.copyOf(chunks);
  }

  /** Throws {@link IllegalArgumentException} or {@link DecodeException} for an invalid page. */
  public void addPage(BasePage page) throws DecodeException {
    Bytes bytes = chunk.writeFixedBytes(page.bytes()).toBytes();
    Checks.checkRange("chunk size in bytes", bytes.getLength(), 1, StateTransfer.MAX_CHUNK_BYTES);
    Checks.checkRange("chunk count", chunks.size() + 1L, 1, StateTransfer.MAX_CHUNKS);
    cursor = page.nextCursor();
    if (page.endsChunk()) {
      if (chunks.isEmpty()) {
        var _ = new StateHeader(horizon.base().summary(), bytes);
      } else {
        chunkCheck.accept(bytes);
      }
      chunks.add(bytes);
      chunk = new Encoder();
    }
  }
}
