package org.zinnia.tierlog.core.port;

import java.util.List;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/**
 * Consecutive leaves of the log accumulator whose blocks a store lacks. The proofs of other blocks
 * need them.
 *
 * @param previousAccumulator the accumulator of all earlier leaves
 */
public record LogLeaves(MerkleAccumulator previousAccumulator, List<Hash> leaves)
    implements Encodable {
  public static LogLeaves decode(Decoder in) {
    return new LogLeaves(
        MerkleAccumulator.decode(in), in.readList(Integer.MAX_VALUE, Hash::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.write(previousAccumulator).writeList(leaves);
  }
}
