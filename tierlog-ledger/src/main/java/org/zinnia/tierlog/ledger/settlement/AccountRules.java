package org.zinnia.tierlog.ledger.settlement;

import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.zinnia.tierlog.application.BlockContext;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.MemberInfo;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.State;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.AccountRow;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.LedgerTables;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.state.RowPage;
import org.zinnia.tierlog.runtime.BuiltInContext;

/** Opens, closes, funds and defunds accounts. */
final class AccountRules {
  /** A page of the state takes the heap of about this many accounts that share one. */
  private static final int NEW_PAGE_CHARGE = 32;

  private final LedgerSettings settings;
  private final Balances balances;

  AccountRules(LedgerSettings settings, Balances balances) {
    this.settings = settings;
    this.balances = balances;
  }

  /** Creates the accounts that governance has given a member, unless they already exist. */
  static void createOpeningAccounts(BuiltInContext context, int member, MemberInfo info) {
    State state = context.getState();
    if (state.getLong(LedgerTables.MEMBERS, member, -1) >= 0) {
      return;
    }
    state.putLong(LedgerTables.MEMBERS, member, 0);
    Map<String, String> attributes = info.attributes();
    int accountCount = Integer.parseInt(attributes.getOrDefault(MemberInfo.ACCOUNT_COUNT, "0"));
    long balance = Long.parseLong(attributes.getOrDefault(MemberInfo.OPENING_BALANCE, "0"));
    AccountRow account = new AccountRow(false, AccountRow.DEFAULT_CURRENCY, balance);
    // Such an account has no profile.
    context.fillLongs(
        LedgerTables.ACCOUNTS,
        LedgerTables.createAccountKey(member, 0),
        accountCount,
        account.encodeAmount());
  }

  Outcome openAccount(BuiltInContext context, int signer, LedgerInstruction.OpenAccount open) {
    State state = context.getState();
    if (open.account().member() != signer) {
      return Outcome.NOT_ACCOUNT_OWNER;
    }
    int packedCurrency = Currencies.resolveCurrency(state, open.currency());
    if (packedCurrency == Currencies.UNKNOWN
        || (packedCurrency != AccountRow.DEFAULT_CURRENCY
            && settings.findIssuer(open.currency()) == null)) {
      return Outcome.UNKNOWN_CURRENCY;
    }
    long key = Balances.createKey(open.account());
    if (Balances.findRow(state, key) != null) {
      return Outcome.ACCOUNT_EXISTS;
    }
    boolean hasShares = context.getProtocolVersion() >= ProtocolVersion.LEDGER_SHARES;
    int charge = hasShares && isPageEmpty(state, key) ? NEW_PAGE_CHARGE : 1;
    long shareKey = LedgerTables.FIRST_MEMBER_TOTAL_KEY + signer;
    long ownCount = state.getLong(LedgerTables.TOTALS, shareKey, 0);
    if (open.account().index() >= settings.getMaxAccountCount()
        || !LedgerTotal.OPENED_ACCOUNTS.hasCapacity(
            context, settings.getActiveMemberCount(), ownCount, charge)) {
      return Outcome.LIMIT_EXCEEDED;
    }
    LedgerTotal.OPENED_ACCOUNTS.addCount(state, charge);
    if (hasShares) {
      state.putLong(LedgerTables.TOTALS, shareKey, ownCount + charge);
    }
    Balances.writeAccount(state, key, new AccountRow(false, packedCurrency, 0));
    LedgerEvents.emitExecuted(context, signer, signer);
    return Outcome.OPENED;
  }

  private static boolean isPageEmpty(State state, long key) {
    long firstKey = key - key % RowPage.SLOT_COUNT;
    return Stream.of(LedgerTables.ACCOUNTS, LedgerTables.ACCOUNT_PROFILES)
        .map(
            table ->
                Query.selectRange(
                    table,
                    LongCodec.encodeKey(firstKey),
                    LongCodec.encodeKey(firstKey + RowPage.SLOT_COUNT - 1)))
        .allMatch(page -> state.listRows(page, 1).isEmpty());
  }

  /** The row stays, so that an account id never denotes two accounts or two currencies. */
  Outcome closeAccount(BlockContext context, int signer, AccountId id) {
    State state = context.getState();
    if (id.member() != signer) {
      return Outcome.NOT_ACCOUNT_OWNER;
    }
    long key = Balances.createKey(id);
    AccountRow account = balances.findAccount(state, signer, key);
    if (account == null) {
      return Outcome.UNKNOWN_ACCOUNT;
    }
    if (account.isClosed()) {
      return Outcome.ACCOUNT_CLOSED;
    }
    if (account.available() != 0 || Balances.readReserved(state, key) != 0) {
      return Outcome.ACCOUNT_NOT_EMPTY;
    }
    Balances.writeAccount(state, key, new AccountRow(true, account.packedCurrency(), 0));
    LedgerEvents.emitExecuted(context, signer, signer);
    return Outcome.CLOSED;
  }

  /** Funds the account if {@code change} is positive, and otherwise defunds it. */
  Outcome changeSupply(
      BlockContext context, int signer, AccountId id, long change, CurrencyCode currency) {
    State state = context.getState();
    int packedCurrency = Currencies.resolveCurrency(state, currency);
    if (packedCurrency == Currencies.UNKNOWN) {
      return Outcome.UNKNOWN_CURRENCY;
    }
    if (!Objects.equals(settings.findIssuer(currency), signer)) {
      return Outcome.NOT_ISSUER;
    }
    long key = Balances.createKey(id);
    AccountRow account = balances.findAccount(state, id.member(), key);
    if (account == null) {
      return Outcome.UNKNOWN_ACCOUNT;
    }
    Outcome rejection = Balances.checkAccounts(account, account, packedCurrency);
    if (rejection != null) {
      return rejection;
    }
    LedgerEvents.emitExecuted(context, signer, id.member());
    return change > 0
        ? Balances.creditAccount(state, key, account, change)
        : Balances.debitAccount(state, key, account, -change);
  }
}
