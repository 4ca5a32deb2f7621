package org.zinnia.tierlog.protocol.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * What a boundary checkpoint fixes of the epoch that follows it.
 *
 * @param doubleSigners the members that evidence of the ending epoch names, in ascending order
 * @param record the change of the configuration, or null if the epoch ends on schedule
 */
public record NextEpoch(Hash seed, List<Integer> doubleSigners, @Nullable GovernanceRecord record)
    implements Encodable {
  public NextEpoch {
    doubleSigners = List.copyOf(doubleSigners);
    // A seed with an invalid term is rejected here, as a decoding error, so getTerm cannot throw.
    Term _ = Term.readSeed(seed);
  }

  /** Creates a transition that only reshuffles the committees. */
  public NextEpoch(Hash seed) {
    this(seed, List.of(), null);
  }

  public Term getTerm() {
    return Term.readSeed(seed);
  }

  static NextEpoch decode(Decoder decoder) {
    return new NextEpoch(
        Hash.decode(decoder),
        decoder.readList(Limits.MAX_MEMBERS, Decoder::readInt),
        decoder.readOptional(GovernanceRecord::decode));
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.write(seed).writeList(doubleSigners, Encoder::writeInt).writeOptional(record);
  }
}
