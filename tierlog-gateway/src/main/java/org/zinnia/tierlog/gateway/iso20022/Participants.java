package org.zinnia.tierlog.gateway.iso20022;

import com.google.common.base.Ascii;
import java.util.Collections;
import java.util.Currency;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.JsonFormat;
import org.zinnia.tierlog.protocol.ledger.AccountId;

/**
 * How ISO 20022 messages map to the ledger.
 *
 * @param currency the ISO 4217 code of the ledger's one currency
 * @param accounts each bank's settlement account, by BIC or member id, such as {@code CHSIC:200000}
 */
public record Participants(String currency, Map<String, String> accounts) {
  public static final JsonFormat<Participants> FORMAT =
      new JsonFormat<>("participants file", Participants.class, 1, 16 << 20);

  private static final Pattern HEAD_OFFICE_BIC =
      Pattern.compile("[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}XXX");

  public Participants {
    Checks.checkArgument(
        Currency.availableCurrencies()
            .anyMatch(
                known ->
                    known.getCurrencyCode().equals(currency)
                        && known.getDefaultFractionDigits() >= 0),
        "currency is \"%s\", expected an ISO 4217 code such as EUR",
        currency);
    Map<String, String> normalized = new TreeMap<>();
    accounts.forEach(
        (agent, account) ->
            Checks.checkArgument(
                normalized.put(normalizeAgent(agent), AccountId.parse(account).toString()) == null,
                "accounts lists %s twice",
                agent));
    accounts = Collections.unmodifiableMap(normalized);
  }

  Optional<AccountId> findAccount(String agent) {
    return Optional.ofNullable(accounts.get(normalizeAgent(agent))).map(AccountId::parse);
  }

  int getFractionDigits() {
    return Currency.getInstance(currency).getDefaultFractionDigits();
  }

  static String normalizeAgent(String agent) {
    String upperCase = Ascii.toUpperCase(agent);
    return HEAD_OFFICE_BIC.matcher(upperCase).matches() ? upperCase.substring(0, 8) : upperCase;
  }
}
