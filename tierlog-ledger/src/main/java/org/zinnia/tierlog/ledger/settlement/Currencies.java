package org.zinnia.tierlog.ledger.settlement;

import org.zinnia.tierlog.application.State;
import org.zinnia.tierlog.protocol.ledger.AccountRow;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.LedgerTables;

/**
 * Resolves currency codes. The default currency's name is kept in the state, so that no later
 * configuration can relabel existing balances.
 */
final class Currencies {
  /** The result of {@link #resolveCurrency} while the default currency has no name. */
  static final int UNKNOWN = -1;

  private Currencies() {}

  static void nameDefaultCurrency(State state, CurrencyCode currency) {
    if (state.getLong(LedgerTables.DEFAULT_CURRENCY, 0, UNKNOWN) == UNKNOWN) {
      state.putLong(LedgerTables.DEFAULT_CURRENCY, 0, currency.packed());
    }
  }

  /**
   * Returns the {@link AccountRow#packedCurrency} of {@code currency}. Every currency is {@link
   * #UNKNOWN} until the default one has a name, since any code could become that name.
   */
  static int resolveCurrency(State state, CurrencyCode currency) {
    long defaultCode = state.getLong(LedgerTables.DEFAULT_CURRENCY, 0, UNKNOWN);
    if (defaultCode == UNKNOWN) {
      return UNKNOWN;
    }
    return currency.packed() == defaultCode ? AccountRow.DEFAULT_CURRENCY : currency.packed();
  }
}
