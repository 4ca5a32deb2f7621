package org.zinnia.tierlog.gateway.iso20022;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.base.Ascii;
import java.util.Collections;
import java.util.Currency;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.JsonFormat;
import org.zinnia.tierlog.protocol.ledger.AccountId;

/**
 * How ISO 20022 messages map to the ledger.
 *
 * @param currency the ISO 4217 code of the ledger's default currency
 * @param accounts each bank's settlement account, by BIC or member id, such as {@code CHSIC:200000}
 * @param otherCurrencies the same for each further currency
 */
public record Participants(
    String currency,
    Map<String, String> accounts,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Participants> otherCurrencies) {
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
    otherCurrencies = List.copyOf(otherCurrencies);
    Set<String> currencies = new HashSet<>(Set.of(currency));
    // The currency and the account under which each agent is listed first.
    Map<String, Map.Entry<String, String>> firstAccounts = new HashMap<>();
    accounts.forEach((agent, account) -> firstAccounts.put(agent, Map.entry(currency, account)));
    for (Participants other : otherCurrencies) {
      Checks.checkArgument(
          currencies.add(other.currency()), "currency %s is listed twice", other.currency());
      Checks.checkArgument(
          other.otherCurrencies().isEmpty(),
          "currency %s has other_currencies, expected them only at the top level",
          other.currency());
      other
          .accounts()
          .forEach(
              (agent, account) -> {
                Map.Entry<String, String> first =
                    firstAccounts.computeIfAbsent(agent, _ -> Map.entry(other.currency(), account));
                Checks.checkArgument(
                    AccountId.parse(first.getValue()).member() == AccountId.parse(account).member(),
                    "%s has accounts of different members for %s and %s",
                    agent,
                    first.getKey(),
                    other.currency());
              });
    }
  }

  /** Creates the participants of a ledger with one currency. */
  public Participants(String currency, Map<String, String> accounts) {
    this(currency, accounts, List.of());
  }

  /**
   * Returns the participants of {@code code}, or those of the default currency if it is not listed.
   */
  Participants selectCurrency(String code) {
    return otherCurrencies.stream()
        .filter(other -> other.currency.equalsIgnoreCase(code))
        .findAny()
        .orElse(this);
  }

  List<String> listCurrencies() {
    return Stream.concat(Stream.of(this), otherCurrencies.stream())
        .map(Participants::currency)
        .toList();
  }

  Optional<AccountId> findAccount(String agent) {
    return Optional.ofNullable(accounts.get(normalizeAgent(agent))).map(AccountId::parse);
  }

  /** Returns the member that {@code agent} names, under whichever currency it is listed. */
  Optional<Integer> findMember(String agent) {
    return Stream.concat(Stream.of(this), otherCurrencies.stream())
        .flatMap(listing -> listing.findAccount(agent).stream())
        .map(AccountId::member)
        .findFirst();
  }

  int getFractionDigits() {
    return Currency.getInstance(currency).getDefaultFractionDigits();
  }

  static String normalizeAgent(String agent) {
    String upperCase = Ascii.toUpperCase(agent);
    return HEAD_OFFICE_BIC.matcher(upperCase).matches() ? upperCase.substring(0, 8) : upperCase;
  }
}
