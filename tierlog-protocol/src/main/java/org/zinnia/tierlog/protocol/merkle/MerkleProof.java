package org.zinnia.tierlog.protocol.merkle;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * The path from a leaf to the root. It proves {@code index} only to a verifier that knows {@code
 * leafCount} from a trusted source; otherwise it proves that the leaf is somewhere in the tree.
 *
 * @param siblings from the leaf upward
 */
public record MerkleProof(long index, long leafCount, List<Hash> siblings) implements Encodable {
  public MerkleProof {
    Checks.checkRange("leafCount", leafCount, 1, Limits.MAX_COUNTER);
    Checks.checkRange("leaf index", index, 0, leafCount - 1);
    int expectedCount = 0;
    for (long node = index, last = leafCount - 1; last > 0; node >>= 1, last >>= 1) {
      expectedCount += (node ^ 1) <= last ? 1 : 0;
    }
    Checks.checkRange("sibling count", siblings.size(), expectedCount, expectedCount);
    siblings = List.copyOf(siblings);
  }

  public static MerkleProof decode(Decoder decoder) {
    return new MerkleProof(
        decoder.readLong(), decoder.readLong(), decoder.readList(Long.SIZE, Hash::decode));
  }

  public Hash computeRoot(Hash leaf) {
    Hash hash = leaf;
    Iterator<Hash> remaining = siblings.iterator();
    for (long node = index, last = leafCount - 1; last > 0; node >>= 1, last >>= 1) {
      if ((node & 1) == 1) {
        hash = MerkleHasher.hashNode(remaining.next(), hash);
      } else if (node < last) {
        hash = MerkleHasher.hashNode(hash, remaining.next());
      }
    }
    return hash;
  }

  /**
   * Returns the accumulator of the leaves before {@code index}, whose peaks are the left siblings.
   */
  public MerkleAccumulator getPreviousAccumulator() {
    List<Hash> peaks = new ArrayList<>();
    Iterator<Hash> remaining = siblings.iterator();
    for (long node = index, last = leafCount - 1; last > 0; node >>= 1, last >>= 1) {
      if ((node & 1) == 1) {
        peaks.addFirst(remaining.next());
      } else if (node < last) {
        remaining.next();
      }
    }
    return new MerkleAccumulator(index, peaks);
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeLong(index).writeLong(leafCount).writeList(siblings);
  }
}
