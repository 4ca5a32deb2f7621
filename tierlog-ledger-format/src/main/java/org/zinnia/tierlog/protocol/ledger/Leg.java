package org.zinnia.tierlog.protocol.ledger;

import java.util.List;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * One movement of money within a {@link LedgerInstruction}.
 *
 * @param amount in minor units
 * @param currency that of both accounts
 */
public record Leg(AccountId payer, AccountId payee, long amount, CurrencyCode currency)
    implements Encodable {
  public static final int BYTES = 4 * Integer.BYTES + Long.BYTES + CurrencyCode.BYTES;

  /** The limit on the legs of one instruction. */
  public static final int MAX_COUNT = 64;

  public Leg {
    Checks.checkRange("amount", amount, 1, Long.MAX_VALUE);
  }

  static List<Leg> decodeList(Decoder decoder) {
    return decoder.readList(MAX_COUNT, Leg::decode);
  }

  static Leg decode(Decoder in) {
    return new Leg(
        AccountId.decode(in), AccountId.decode(in), in.readLong(), CurrencyCode.decode(in));
  }

  static List<Leg> copyList(List<Leg> legs) {
    Checks.checkRange("leg count", legs.size(), 1, MAX_COUNT);
    return List.copyOf(legs);
  }

  public boolean involvesMember(int member) {
    return payer.member() == member || payee.member() == member;
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.write(payer).write(payee).writeLong(amount).write(currency);
  }
}
