package org.zinnia.tierlog.ledger.settlement;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.State;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.AccountRow;
import org.zinnia.tierlog.protocol.ledger.LedgerTables;
import org.zinnia.tierlog.protocol.ledger.Leg;
import org.zinnia.tierlog.protocol.ledger.Outcome;

/**
 * Checks accounts and changes their amounts. A method that returns a rejection may have written
 * rows, which the runtime rolls back with the instruction.
 */
final class Balances {
  /**
   * The limit on one account's reserved amount. An available amount below it then cannot overflow
   * the balance, so a credit rarely needs to read the reserved amount.
   */
  static final long MAX_RESERVED_AMOUNT = 1L << 62;

  /** Indexed by member. */
  private final boolean[] isActive;

  Balances(ApplicationConfiguration configuration) {
    isActive = new boolean[configuration.members().size()];
    for (int member = 0; member < isActive.length; member++) {
      isActive[member] = configuration.isActive(member);
    }
  }

  static long createKey(AccountId account) {
    return LedgerTables.createAccountKey(account.member(), account.index());
  }

  /** Returns the account of {@code member} with {@code key}, or null if it is unknown or frozen. */
  @Nullable AccountRow findAccount(State state, int member, long key) {
    return isActive(member) ? findRow(state, key) : null;
  }

  boolean isActive(int member) {
    return member >= 0 && member < isActive.length && isActive[member];
  }

  static @Nullable AccountRow findRow(State state, long key) {
    long amount = state.getLong(LedgerTables.ACCOUNTS, key, -1);
    long profile = amount < 0 ? state.getLong(LedgerTables.ACCOUNT_PROFILES, key, 0) : 0;
    return amount < 0 && profile == 0 ? null : AccountRow.decodeValues(amount, profile);
  }

  /** Returns why two accounts cannot exchange {@code packedCurrency}, or null if they can. */
  static @Nullable Outcome checkAccounts(AccountRow payer, AccountRow payee, int packedCurrency) {
    if (payer.isClosed() || payee.isClosed()) {
      return Outcome.ACCOUNT_CLOSED;
    }
    return payer.packedCurrency() == packedCurrency && payee.packedCurrency() == packedCurrency
        ? null
        : Outcome.CURRENCY_MISMATCH;
  }

  /** Returns the rejection that applies to {@code leg} whatever the balances are, or null. */
  @Nullable Outcome checkLeg(State state, Leg leg) {
    int packedCurrency = Currencies.resolveCurrency(state, leg.currency());
    if (packedCurrency == Currencies.UNKNOWN) {
      return Outcome.UNKNOWN_CURRENCY;
    }
    AccountRow payer = findAccount(state, leg.payer().member(), createKey(leg.payer()));
    AccountRow payee = findAccount(state, leg.payee().member(), createKey(leg.payee()));
    return payer == null || payee == null
        ? Outcome.UNKNOWN_ACCOUNT
        : checkAccounts(payer, payee, packedCurrency);
  }

  /** Executes the legs in order, up to the first rejection. */
  Outcome settleLegs(State state, List<Leg> legs) {
    for (Leg leg : legs) {
      Outcome outcome = checkLeg(state, leg);
      if (outcome == null) {
        outcome = settleCheckedLeg(state, leg);
      }
      if (outcome != Outcome.SETTLED) {
        return outcome;
      }
    }
    return Outcome.SETTLED;
  }

  /** Executes a leg that {@link #checkLeg} has accepted. */
  static Outcome settleCheckedLeg(State state, Leg leg) {
    long payerKey = createKey(leg.payer());
    long payeeKey = createKey(leg.payee());
    return moveAmount(
        state,
        payerKey,
        readAccount(state, payerKey),
        payeeKey,
        readAccount(state, payeeKey),
        leg.amount());
  }

  static Outcome moveAmount(
      State state, long payerKey, AccountRow payer, long payeeKey, AccountRow payee, long amount) {
    if (payerKey == payeeKey) {
      return payer.available() < amount ? Outcome.INSUFFICIENT_FUNDS : Outcome.SETTLED;
    }
    Outcome outcome = debitAccount(state, payerKey, payer, amount);
    return outcome == Outcome.SETTLED ? creditAccount(state, payeeKey, payee, amount) : outcome;
  }

  static Outcome debitAccount(State state, long key, AccountRow account, long amount) {
    if (account.available() < amount) {
      return Outcome.INSUFFICIENT_FUNDS;
    }
    writeAmount(state, key, account.withAvailable(account.available() - amount));
    return Outcome.SETTLED;
  }

  static Outcome creditAccount(State state, long key, AccountRow account, long amount) {
    if (account.available() > Long.MAX_VALUE - amount) {
      return Outcome.BALANCE_OVERFLOW;
    }
    long available = account.available() + amount;
    if (available >= MAX_RESERVED_AMOUNT && readReserved(state, key) > Long.MAX_VALUE - available) {
      return Outcome.BALANCE_OVERFLOW;
    }
    writeAmount(state, key, account.withAvailable(available));
    return Outcome.SETTLED;
  }

  /** Moves the amount of a checked leg from its payer's available to its reserved amount. */
  static Outcome holdAmount(State state, Leg leg) {
    long key = createKey(leg.payer());
    Outcome outcome = debitAccount(state, key, readAccount(state, key), leg.amount());
    if (outcome != Outcome.SETTLED) {
      return outcome;
    }
    long reserved = readReserved(state, key);
    if (leg.amount() > MAX_RESERVED_AMOUNT - reserved) {
      return Outcome.LIMIT_EXCEEDED;
    }
    writeReserved(state, key, reserved + leg.amount());
    return Outcome.RESERVED;
  }

  /** Reverses {@link #holdAmount}. It cannot fail, even if the payer's member has been removed. */
  static void releaseAmount(State state, Leg leg) {
    long key = createKey(leg.payer());
    AccountRow account = readAccount(state, key);
    writeAmount(state, key, account.withAvailable(account.available() + leg.amount()));
    writeReserved(state, key, readReserved(state, key) - leg.amount());
  }

  /** Writes a new account, or one whose status has changed. */
  static void writeAccount(State state, long key, AccountRow account) {
    writeAmount(state, key, account);
    if (account.encodeProfile() != 0) {
      state.putLong(LedgerTables.ACCOUNT_PROFILES, key, account.encodeProfile());
    }
  }

  static long readReserved(State state, long key) {
    return state.getLong(LedgerTables.RESERVED_AMOUNTS, key, 0);
  }

  /** Reads an account that is known to exist. */
  private static AccountRow readAccount(State state, long key) {
    return Objects.requireNonNull(findRow(state, key));
  }

  private static void writeAmount(State state, long key, AccountRow account) {
    state.putLong(LedgerTables.ACCOUNTS, key, account.encodeAmount());
  }

  private static void writeReserved(State state, long key, long amount) {
    if (amount == 0) {
      state.removeValue(LedgerTables.RESERVED_AMOUNTS, LongCodec.encodeKey(key));
    } else {
      state.putLong(LedgerTables.RESERVED_AMOUNTS, key, amount);
    }
  }
}
