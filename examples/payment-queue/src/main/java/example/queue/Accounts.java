package example.queue;

import java.util.List;
import java.util.Map;
import org.zinnia.tierlog.application.BlockContext;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.MemberInfo;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.application.State;
import org.zinnia.tierlog.application.Table;

/** The balances, and each pair of members' limit and net position of the day. */
record Accounts(BlockContext context) {
  static final long NO_ACCOUNT = -1;

  private static final int PAGE_ROW_COUNT = 4096;

  /** The limit on the sum of all balances. */
  private static final long MAX_TOTAL = 1L << 62;

  /** The highest bilateral limit, which applies until another is set. */
  static final long MAX_LIMIT = 1L << 61;

  /** Opens the accounts of new members. One whose balances would exceed the total gets none. */
  void openAccounts(List<MemberInfo> members) {
    State state = context.getState();
    long total = sumBalances();
    for (long member = 0; member < members.size(); member++) {
      if (state.getLong(QueueSchema.MEMBERS, member, -1) >= 0) {
        continue;
      }
      state.putLong(QueueSchema.MEMBERS, member, 0);
      Map<String, String> attributes = members.get((int) member).attributes();
      int accountCount = Integer.parseInt(attributes.get(MemberInfo.ACCOUNT_COUNT));
      long balance = Long.parseLong(attributes.get(MemberInfo.OPENING_BALANCE));
      if (accountCount > 0 && total <= MAX_TOTAL && balance <= (MAX_TOTAL - total) / accountCount) {
        total += balance * accountCount;
        for (int index = 0; index < accountCount; index++) {
          state.putLong(QueueSchema.BALANCES, (member << Integer.SIZE) | index, balance);
        }
      }
    }
    state.putLong(QueueSchema.VARIABLES, QueueSchema.TOTAL_BALANCE_KEY, total);
  }

  /** Returns at most {@link #MAX_TOTAL} + 1. The ledger may have run since the last call. */
  private long sumBalances() {
    long total = 0;
    byte[] lastKey = LongCodec.encodeKey(Long.MAX_VALUE);
    List<Row> rows;
    long firstAccount = 0;
    do {
      Query page =
          Query.selectRange(QueueSchema.BALANCES, LongCodec.encodeKey(firstAccount), lastKey);
      rows = context.getState().listRows(page, PAGE_ROW_COUNT);
      for (Row row : rows) {
        total += Math.clamp(LongCodec.decodeValue(row.getValue()), 0, MAX_TOTAL + 1 - total);
        firstAccount = LongCodec.decodeKey(row.getKey()) + 1;
      }
    } while (rows.size() == PAGE_ROW_COUNT);
    return total;
  }

  /** Returns whether the ledger has left so much money that a balance could overflow. */
  boolean exceedsTotal() {
    return context.getState().getLong(QueueSchema.VARIABLES, QueueSchema.TOTAL_BALANCE_KEY, 0)
        > MAX_TOTAL;
  }

  /** Returns {@link #NO_ACCOUNT} if there is none. */
  long getBalance(long account) {
    return Math.max(
        NO_ACCOUNT, context.getState().getLong(QueueSchema.BALANCES, account, NO_ACCOUNT));
  }

  /** Returns how much more the first member of {@code pair} may pay the second, net. */
  long getHeadroom(long pair) {
    State state = context.getState();
    long key = Math.min(pair, QueuePayment.reversePair(pair));
    long position = state.getLong(QueueSchema.POSITIONS, key, 0);
    return Math.max(
        0,
        state.getLong(QueueSchema.LIMITS, pair, MAX_LIMIT) - (key == pair ? position : -position));
  }

  /** Moves the money unconditionally. The caller checks the balances and limits. */
  void settlePayment(QueuePayment payment) {
    addAmount(QueueSchema.BALANCES, payment.payer(), -payment.amount());
    addAmount(QueueSchema.BALANCES, payment.payee(), payment.amount());
    payment.notifyMember(context, payment.payer(), QueueSchema.PAYMENT_SETTLED);
    long pair = payment.getPair();
    long reversed = QueuePayment.reversePair(pair);
    if (pair != reversed) {
      addAmount(
          QueueSchema.POSITIONS,
          Math.min(pair, reversed),
          pair < reversed ? payment.amount() : -payment.amount());
      payment.notifyMember(context, payment.payee(), QueueSchema.PAYMENT_SETTLED);
    }
  }

  private void addAmount(Table table, long key, long amount) {
    State state = context.getState();
    state.putLong(table, key, state.getLong(table, key, 0) + amount);
  }
}
