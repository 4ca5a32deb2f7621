package org.zinnia.tierlog.gateway.payment;

import java.util.List;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * The keys of a bundle that a writer is about to sign. The log may order and prune that bundle
 * while the gateway is down, and this is then the only copy of them.
 *
 * @param keys one for each record of the bundle
 */
public record SignedKeys(WriterStart start, int stream, long firstSequence, List<Key> keys)
    implements Encodable {
  /** {@code digest} is the whole record for a cutoff, and empty for another that is no caller's. */
  public record Key(String key, Bytes digest, boolean isMessage) {}

  private static final int MAX_KEY_COUNT = 1 << 20;
  private static final int MAX_FIELD_BYTES = 1 << 10;

  static SignedKeys decode(Decoder decoder) {
    return new SignedKeys(
        WriterStart.decode(decoder),
        decoder.readInt(),
        decoder.readLong(),
        decoder.readList(
            MAX_KEY_COUNT,
            in ->
                new Key(
                    in.readString(MAX_FIELD_BYTES),
                    in.readBytes(MAX_FIELD_BYTES),
                    in.readBoolean())));
  }

  long getEndSequence() {
    return firstSequence + keys.size();
  }

  @Override
  public void encode(Encoder encoder) {
    encoder
        .write(start)
        .writeInt(stream)
        .writeLong(firstSequence)
        .writeList(
            keys,
            (out, key) ->
                out.writeString(key.key).writeBytes(key.digest).writeBoolean(key.isMessage));
  }
}
