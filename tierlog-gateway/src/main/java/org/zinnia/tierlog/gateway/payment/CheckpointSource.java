package org.zinnia.tierlog.gateway.payment;

import java.io.IOException;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** The newest checkpoint of a gateway's key table. Nothing that it returns is trusted. */
@FunctionalInterface
public interface CheckpointSource {
  CheckpointSource NONE = _ -> new Page(-1, Bytes.EMPTY);

  /**
   * A range of the file, which is empty at its end.
   *
   * @param index the log index of the checkpoint's digest, or -1 if there is no checkpoint
   */
  record Page(long index, Bytes bytes) {
    public static final int MAX_BYTES = 1 << 20;
  }

  /** Returns the page at {@code offset}. It blocks. */
  Page readPage(long offset) throws IOException;
}
