package org.zinnia.tierlog.lab.bench;

import org.zinnia.tierlog.protocol.codec.Bytes;

/** Creates the instruction of each row. Thread-safe. */
interface PayloadSource {
  Bytes createPayload(TraceRow row);

  /** Returns whether every call for one row returns the same bytes. */
  default boolean isDeterministic() {
    return true;
  }
}
