package org.zinnia.tierlog.ledger.settlement;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.Application;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.ApplicationFactory;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;

/** The entry point of the settlement application. */
public final class SettlementFactory implements ApplicationFactory {
  /** The member attribute with the number of accounts that the member gets when it joins. */
  public static final String ACCOUNT_COUNT = "account_count";

  /** The member attribute with the first balance of each, in the default currency. */
  public static final String OPENING_BALANCE = "opening_balance";

  @Override
  public Application createApplication(ApplicationConfiguration configuration) {
    return new SettlementApplication(configuration);
  }

  @Override
  public void checkConfiguration(
      @Nullable ApplicationConfiguration current, ApplicationConfiguration proposed) {
    LedgerSettings settings = new LedgerSettings(proposed);
    Checks.checkArgument(
        settings.listErrors().isEmpty(), "%s", String.join("; ", settings.listErrors()));
    CurrencyCode currency =
        current == null ? null : new LedgerSettings(current).getDefaultCurrency();
    Checks.checkArgument(
        currency == null || currency.equals(settings.getDefaultCurrency()),
        "setting %s is %s, which cannot change",
        LedgerSettings.DEFAULT_CURRENCY,
        String.valueOf(currency));
  }
}
