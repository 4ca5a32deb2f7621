package org.zinnia.tierlog.protocol.ledger;

/**
 * An account without its reserved amount, and its encoding as two numbers.
 *
 * <p>Most accounts are open and in the default currency. For those, {@link LedgerTables#ACCOUNTS}
 * holds the available amount, and a plain transfer reads nothing else. For any other it holds the
 * amount's bitwise complement, and {@link LedgerTables#ACCOUNT_PROFILES} holds the rest.
 *
 * @param packedCurrency {@link CurrencyCode#packed}, or {@link #DEFAULT_CURRENCY}
 * @param available the balance without what reservations hold, in minor units
 */
public record AccountRow(boolean isClosed, int packedCurrency, long available) {
  /** The currency of opening balances and plain transfers, which may not have a name yet. */
  public static final int DEFAULT_CURRENCY = 0;

  private static final int CLOSED_FLAG = 0x8000;

  /** {@code profile} is 0 for an account that has none. */
  public static AccountRow decodeValues(long amount, long profile) {
    return new AccountRow(
        (profile & CLOSED_FLAG) != 0,
        (int) (profile & (CLOSED_FLAG - 1)),
        amount < 0 ? ~amount : amount);
  }

  public AccountRow withAvailable(long amount) {
    return new AccountRow(isClosed, packedCurrency, amount);
  }

  public long encodeAmount() {
    return encodeProfile() == 0 ? available : ~available;
  }

  public long encodeProfile() {
    return (isClosed ? CLOSED_FLAG : 0) | packedCurrency;
  }
}
