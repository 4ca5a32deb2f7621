package org.zinnia.tierlog.protocol.crypto;

import java.util.BitSet;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * One BLS signature of several validators. The bitmap is indexed by position in the validator set,
 * so it cannot count a signer twice. It must not be modified.
 */
public record AggregateSignature(BitSet signers, Bytes signature) implements Encodable {
  /** The signature of a genesis certificate. */
  public static final AggregateSignature NONE =
      new AggregateSignature(new BitSet(), Bytes.wrap(new byte[BlsScheme.SIGNATURE_BYTES]));

  public static AggregateSignature decode(Decoder decoder) {
    return new AggregateSignature(
        decoder.readBitmap(Limits.MAX_MEMBERS), decoder.readFixedBytes(BlsScheme.SIGNATURE_BYTES));
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeBitmap(signers).writeFixedBytes(signature);
  }
}
