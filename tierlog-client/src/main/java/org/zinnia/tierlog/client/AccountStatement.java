package org.zinnia.tierlog.client;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.ledger.AccountId;

/**
 * One account's balances before and after a range of the log, in minor units.
 *
 * @param opening reflects exactly the instructions below the range
 * @param closing also reflects those within it
 * @param currency null for the default currency while governance has not named it
 */
public record AccountStatement(
    AccountId account, long opening, long closing, @Nullable String currency) {}
