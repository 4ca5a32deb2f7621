package org.zinnia.tierlog.protocol.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * What a boundary checkpoint fixes of the epoch that follows it.
 *
 * @param doubleSigners the members that evidence of the ending epoch names, in ascending order
 * @param change null if the epoch ends on schedule
 * @param namedProcesses those of the recovery plan whose term this starts, or else empty
 */
public record NextEpoch(
    Hash seed,
    List<Integer> doubleSigners,
    @Nullable ConfigurationChange change,
    List<NamedProcess> namedProcesses)
    implements Encodable {
  private static final int NO_CHANGE = 0;
  private static final int GOVERNANCE_RECORD = 1;
  private static final int PROMOTION = 2;
  private static final int MEMBER_RECORDS = 3;
  private static final int CARRIED_CHANGES = 4;

  public NextEpoch {
    doubleSigners = List.copyOf(doubleSigners);
    namedProcesses = List.copyOf(namedProcesses);
    // A seed with an invalid term is rejected here, as a decoding error, so getTerm cannot throw.
    Term _ = Term.readSeed(seed);
  }

  /** Creates a transition that names no process. */
  public NextEpoch(Hash seed, List<Integer> doubleSigners, @Nullable ConfigurationChange change) {
    this(seed, doubleSigners, change, List.of());
  }

  /** Creates a transition that only reshuffles the committees. */
  public NextEpoch(Hash seed) {
    this(seed, List.of(), null);
  }

  public Term getTerm() {
    return Term.readSeed(seed);
  }

  static NextEpoch decode(Decoder decoder) {
    Hash seed = Hash.decode(decoder);
    List<NamedProcess> named = decoder.readExtension(NamedProcess::decodeList);
    if (named != null && named.isEmpty()) {
      throw new DecodeException("namedProcesses is present, but empty");
    }
    return new NextEpoch(
        seed,
        decoder.readList(Limits.MAX_MEMBERS, Decoder::readInt),
        decodeChange(decoder),
        named == null ? List.of() : named);
  }

  private static @Nullable ConfigurationChange decodeChange(Decoder decoder) {
    int kind = decoder.readByte();
    return switch (kind) {
      case NO_CHANGE -> null;
      case CARRIED_CHANGES -> CarriedChanges.decode(decoder);
      default -> decodeSingleChange(decoder, kind);
    };
  }

  static ConfigurationChange decodeSingleChange(Decoder decoder, int kind) {
    return switch (kind) {
      case GOVERNANCE_RECORD -> GovernanceRecord.decode(decoder);
      case PROMOTION -> Promotion.decode(decoder);
      case MEMBER_RECORDS -> MemberRecordBatch.decode(decoder);
      default -> throw new DecodeException("configuration change has the invalid kind " + kind);
    };
  }

  static void encodeChange(Encoder encoder, @Nullable ConfigurationChange change) {
    switch (change) {
      case null -> encoder.writeByte(NO_CHANGE);
      case GovernanceRecord record -> encoder.writeByte(GOVERNANCE_RECORD).write(record);
      case Promotion promotion -> encoder.writeByte(PROMOTION).write(promotion);
      case MemberRecordBatch batch -> encoder.writeByte(MEMBER_RECORDS).write(batch);
      case CarriedChanges carried -> encoder.writeByte(CARRIED_CHANGES).write(carried);
    }
  }

  @Override
  public void encode(Encoder encoder) {
    encoder
        .write(seed)
        .writeExtension(namedProcesses.isEmpty() ? null : namedProcesses, Encoder::writeList)
        .writeList(doubleSigners, Encoder::writeInt);
    encodeChange(encoder, change);
  }
}
