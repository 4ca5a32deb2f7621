package org.zinnia.tierlog.protocol.agreement;

import java.util.random.RandomGenerator;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * An unpredictable 128-bit value, of a restarted replica or of a client. A proposal that carries it
 * is newer than it.
 */
public record Nonce(long high, long low) implements Encodable {
  public static final int BYTES = 2 * Long.BYTES;

  public static Nonce draw(RandomGenerator random) {
    return new Nonce(random.nextLong(), random.nextLong());
  }

  public static Nonce decode(Decoder decoder) {
    return new Nonce(decoder.readLong(), decoder.readLong());
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeLong(high).writeLong(low);
  }
}
