package org.zinnia.tierlog.protocol.ledger;

import java.util.List;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * A pending {@link LedgerInstruction.Reserve}: a value of {@link LedgerTables#RESERVATIONS}.
 *
 * @param member the member that signed it, whose legs are held
 */
public record Reservation(int member, long expiresAtMs, List<Leg> legs) implements Encodable {
  public Reservation {
    legs = Leg.copyList(legs);
  }

  public static Reservation parse(byte[] value) {
    return Decoder.decodeAll(
        Bytes.wrap(value), in -> new Reservation(in.readInt(), in.readLong(), Leg.decodeList(in)));
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeInt(member).writeLong(expiresAtMs).writeList(legs);
  }
}
