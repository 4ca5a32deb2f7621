package org.zinnia.tierlog.gateway.api;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.Proven;
import org.zinnia.tierlog.protocol.ledger.Account;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;

/**
 * An account's certified balance after exactly the instructions below {@code logSize}.
 *
 * @param currency with {@code reserved}, null until governance has named the default currency
 * @param reserved the part of {@code amount} that reservations hold
 */
public record AccountBalance(
    AccountId account,
    long amount,
    long logSize,
    @Nullable String currency,
    @Nullable Long reserved) {
  public static AccountBalance fromAccount(Proven<Account> proven) {
    Account account = proven.value();
    CurrencyCode currency = account.currency();
    return new AccountBalance(
        account.id(),
        account.balance(),
        proven.logSize(),
        currency == null ? null : currency.toString(),
        currency == null ? null : account.reserved());
  }
}
