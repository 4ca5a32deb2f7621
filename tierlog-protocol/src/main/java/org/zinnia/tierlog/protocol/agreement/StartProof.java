package org.zinnia.tierlog.protocol.agreement;

import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;

/**
 * A member's signed statement that its nonce has committed in the block at {@code height}. Peers
 * keep the latest and hand it back, and only the member verifies it.
 */
public record StartProof(long height, Bytes signature) implements Encodable {
  public StartProof {
    Checks.checkRange("height", height, 1, Limits.MAX_COUNTER);
  }

  public static StartProof decode(Decoder in) {
    return new StartProof(in.readLong(), in.readFixedBytes(Ed25519Scheme.SIGNATURE_BYTES));
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(height).writeFixedBytes(signature);
  }
}
