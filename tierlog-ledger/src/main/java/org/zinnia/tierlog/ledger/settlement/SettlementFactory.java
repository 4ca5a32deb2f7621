package org.zinnia.tierlog.ledger.settlement;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.Application;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.ApplicationFactory;
import org.zinnia.tierlog.application.Schema;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;

/** The entry point of the settlement application. */
public final class SettlementFactory implements ApplicationFactory {

  private final int protocolVersion;

  /** Creates the ledger of the latest protocol version. */
  public SettlementFactory() {
    this(ProtocolVersion.LATEST);
  }

  public SettlementFactory(int protocolVersion) {
    this.protocolVersion = protocolVersion;
  }

  public static Schema getSchema(int protocolVersion) {
    return SettlementApplication.createSchema(protocolVersion);
  }

  @Override
  public Application createApplication(ApplicationConfiguration configuration) {
    return new SettlementApplication(configuration, protocolVersion);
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
