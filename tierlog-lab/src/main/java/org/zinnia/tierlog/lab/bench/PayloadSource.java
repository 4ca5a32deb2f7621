package org.zinnia.tierlog.lab.bench;

import org.zinnia.tierlog.protocol.codec.Bytes;

/** Creates the instruction of each row. A deterministic source is thread-safe. */
interface PayloadSource {
  Bytes createPayload(TraceRow row);

  /**
   * Returns whether every call for one row returns the same bytes. Otherwise the sender requests
   * each instruction once, in the order of the rows.
   */
  default boolean isDeterministic() {
    return true;
  }
}
