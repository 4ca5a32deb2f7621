package org.zinnia.tierlog.protocol.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * A pending {@link LedgerInstruction.Reserve}: a value of {@link LedgerTables#RESERVATIONS}.
 *
 * @param member the member that signed it, whose legs are held
 * @param term the term in which it was made, or null if that was before {@link
 *     ProtocolVersion#RESERVATION_TERMS}
 */
public record Reservation(int member, long expiresAtMs, List<Leg> legs, @Nullable Long term)
    implements Encodable {
  public Reservation {
    legs = Leg.copyList(legs);
  }

  public static Reservation parse(byte[] value) {
    return Decoder.decodeAll(
        Bytes.wrap(value),
        in ->
            new Reservation(
                in.readInt(),
                in.readLong(),
                Leg.decodeList(in),
                in.getOffset() < value.length ? in.readLong() : null));
  }

  /** Returns the term that a post or a void names. */
  public long getTermOrFirst() {
    return term == null ? 0 : term;
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeInt(member).writeLong(expiresAtMs).writeList(legs);
    if (term != null) {
      encoder.writeLong(term);
    }
  }
}
