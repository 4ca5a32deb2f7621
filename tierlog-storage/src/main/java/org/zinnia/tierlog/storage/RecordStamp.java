package org.zinnia.tierlog.storage;

import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * The tag of a record's frame, and of the sync watermark.
 *
 * @param secret a random number of the segment. A search for the next record after damage looks for
 *     it, so a client cannot plant a record in an instruction.
 * @param syncedPosition how far the log was durable when the frame was written
 * @param safetyVersion the {@link SafetyState#version} up to and including this record
 */
record RecordStamp(long secret, long syncedPosition, long safetyVersion) implements Encodable {
  static final int BYTES = 3 * Long.BYTES;

  /** The offset of {@code secret} in a frame. */
  static final int SECRET_OFFSET = Integer.BYTES;

  /** Differs from every version, for a frame that is written out of order. */
  static final long UNKNOWN_VERSION = -1;

  static RecordStamp decode(Decoder in) {
    return new RecordStamp(in.readLong(), in.readLong(), in.readLong());
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(secret).writeLong(syncedPosition).writeLong(safetyVersion);
  }
}
