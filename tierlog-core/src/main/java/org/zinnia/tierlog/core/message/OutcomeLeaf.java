package org.zinnia.tierlog.core.message;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.BlockCodes;

/** A leaf of the outcome accumulator, with its {@code outcomes} unless they are lost. */
public record OutcomeLeaf(Hash hash, @Nullable BlockCodes outcomes) implements Encodable {
  public static OutcomeLeaf decode(Decoder in) {
    BlockCodes outcomes = in.readOptional(BlockCodes::decode);
    return new OutcomeLeaf(
        outcomes == null ? Hash.decode(in) : outcomes.computeLeafHash(), outcomes);
  }

  @Override
  public void encode(Encoder out) {
    out.writeOptional(outcomes);
    if (outcomes == null) {
      out.write(hash);
    }
  }
}
