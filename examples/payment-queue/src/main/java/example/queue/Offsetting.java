package example.queue;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.zinnia.tierlog.application.BlockContext;
import org.zinnia.tierlog.application.State;
import org.zinnia.tierlog.application.Table;

/**
 * Settles queued payments together, so that payments which wait for each other need only their net
 * amounts. It selects whole queues, and then drops the newest payment of each account that would be
 * overdrawn, and of each pair that would exceed its limit, until none would. One instance runs
 * once.
 */
final class Offsetting {
  /** Bounds the work of one block. */
  private static final int MAX_PAYMENTS = 16_384;

  private static final int MAX_CHANGED_ACCOUNTS = 4096;

  /**
   * A change of a limit or a position marks no account, so each block also examines this many in
   * turn.
   */
  private static final int SWEPT_ACCOUNTS = 64;

  /** An account's balance if the first {@code selectedCount} payments of each queue settle. */
  private static final class Position {
    long account;
    List<QueuePayment> queue = List.of();
    int selectedCount;
    long balance;
  }

  /** A pair's headroom if they do. Its payments are by id, and include dropped ones. */
  private static final class Exposure {
    final List<QueuePayment> payments = new ArrayList<>();
    long headroom;
  }

  private final State state;
  private final Accounts accounts;
  private final Queues queues;

  // Both iterate in insertion order, which is the same on every replica.
  private final Map<Long, Position> positions = new LinkedHashMap<>();
  private final Map<Long, Exposure> exposures = new LinkedHashMap<>();

  private final Deque<Position> uncheckedPositions = new ArrayDeque<>();
  private final Deque<Exposure> uncheckedExposures = new ArrayDeque<>();
  private int paymentCount;

  Offsetting(BlockContext context) {
    state = context.getState();
    accounts = new Accounts(context);
    queues = new Queues(state);
  }

  void settleQueues() {
    selectAccounts(
        QueueSchema.QUEUES, QueueSchema.NEXT_SWEPT_ACCOUNT_KEY, SWEPT_ACCOUNTS, MAX_PAYMENTS / 4);
    selectAccounts(
        QueueSchema.CHANGED_ACCOUNTS,
        QueueSchema.NEXT_CHANGED_ACCOUNT_KEY,
        MAX_CHANGED_ACCOUNTS,
        MAX_PAYMENTS);
    dropPayments();
    for (Position position : positions.values()) {
      int count = position.selectedCount;
      if (count > 0) {
        queues.shortenQueue(
            position.account, position.queue.subList(count, position.queue.size()), count);
        for (QueuePayment payment : position.queue.subList(0, count)) {
          accounts.settlePayment(payment);
          queues.markChanged(payment.payee());
        }
      }
    }
  }

  /**
   * Selects the queues of the next accounts in {@code table}, and of every account that they pay.
   */
  private void selectAccounts(Table table, long cursorKey, int maxAccounts, int maxPayments) {
    for (long account :
        queues.listAccounts(
            table, state.getLong(QueueSchema.VARIABLES, cursorKey, 0), maxAccounts)) {
      if (paymentCount >= maxPayments) {
        return;
      }
      state.putLong(QueueSchema.VARIABLES, cursorKey, account + 1);
      queues.clearChanged(account);
      loadPosition(account);
      while (!uncheckedPositions.isEmpty()) {
        for (QueuePayment payment : uncheckedPositions.removeFirst().queue) {
          loadExposure(payment.getPair()).payments.add(payment);
          applyAmount(payment, payment.amount());
        }
      }
    }
  }

  /** {@link Long#hashCode} is the exclusive or of the halves, which are both small here. */
  private static long spreadKey(long key) {
    return key * 0x9E37_79B9_7F4A_7C15L;
  }

  private Position loadPosition(long account) {
    return positions.computeIfAbsent(
        spreadKey(account),
        _ -> {
          Position position = new Position();
          position.account = account;
          position.balance = accounts.getBalance(account);
          if (paymentCount < MAX_PAYMENTS) {
            position.queue = queues.listPayments(account);
            position.selectedCount = position.queue.size();
            paymentCount += position.selectedCount;
            uncheckedPositions.add(position);
          }
          return position;
        });
  }

  private Exposure loadExposure(long pair) {
    return exposures.computeIfAbsent(
        spreadKey(pair),
        _ -> {
          Exposure exposure = new Exposure();
          exposure.headroom = accounts.getHeadroom(pair);
          return exposure;
        });
  }

  private void applyAmount(QueuePayment payment, long amount) {
    loadPosition(payment.payer()).balance -= amount;
    loadPosition(payment.payee()).balance += amount;
    loadExposure(payment.getPair()).headroom -= amount;
    loadExposure(QueuePayment.reversePair(payment.getPair())).headroom += amount;
  }

  private void dropPayments() {
    exposures
        .values()
        .forEach(exposure -> exposure.payments.sort(Comparator.comparingLong(QueuePayment::id)));
    uncheckedPositions.addAll(positions.values());
    uncheckedExposures.addAll(exposures.values());
    while (!uncheckedPositions.isEmpty() || !uncheckedExposures.isEmpty()) {
      if (!uncheckedPositions.isEmpty()) {
        for (Position position = uncheckedPositions.removeFirst(); position.balance < 0; ) {
          dropPaymentsFrom(position.queue.get(position.selectedCount - 1));
        }
      } else {
        for (Exposure exposure = uncheckedExposures.removeFirst(); exposure.headroom < 0; ) {
          dropPaymentsFrom(exposure.payments.removeLast());
        }
      }
    }
  }

  /** Drops {@code first} and the later payments of its account, which must not overtake it. */
  private void dropPaymentsFrom(QueuePayment first) {
    Position position = loadPosition(first.payer());
    while (position.selectedCount > 0
        && position.queue.get(position.selectedCount - 1).id() >= first.id()) {
      QueuePayment payment = position.queue.get(--position.selectedCount);
      applyAmount(payment, -payment.amount());
      uncheckedPositions.add(loadPosition(payment.payee()));
      uncheckedExposures.add(loadExposure(QueuePayment.reversePair(payment.getPair())));
    }
  }
}
