package org.zinnia.tierlog.protocol.ledger;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/** The accounts of {@code member} with an index from {@code firstIndex} to {@code lastIndex}. */
public record AccountRange(int member, int firstIndex, int lastIndex) implements Encodable {
  public AccountRange {
    Checks.checkRange("member", member, 0, Limits.MAX_MEMBERS - 1);
    Checks.checkRange("firstIndex", firstIndex, 0, lastIndex);
  }

  public static AccountRange selectAccount(AccountId account) {
    return new AccountRange(account.member(), account.index(), account.index());
  }

  public static AccountRange decode(Decoder decoder) {
    return new AccountRange(decoder.readInt(), decoder.readInt(), decoder.readInt());
  }

  /** Returns the part above {@code index}, or null if there is none. */
  public @Nullable AccountRange selectAfter(int index) {
    return index < lastIndex ? new AccountRange(member, index + 1, lastIndex) : null;
  }

  /** Returns the query of this range in {@code table}, which has account keys. */
  public Query createQuery(Table table) {
    return Query.selectRange(
        table,
        LongCodec.encodeKey(LedgerTables.createAccountKey(member, firstIndex)),
        LongCodec.encodeKey(LedgerTables.createAccountKey(member, lastIndex)));
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeInt(member).writeInt(firstIndex).writeInt(lastIndex);
  }
}
