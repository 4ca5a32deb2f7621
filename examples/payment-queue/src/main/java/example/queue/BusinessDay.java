package example.queue;

import java.time.Duration;
import java.time.LocalTime;
import java.util.List;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.BlockContext;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.application.State;

/**
 * A day runs from midnight UTC to the cut-off. The next one opens only after the queues and
 * positions of the last have been cleared, even if the log was stopped overnight.
 */
final class BusinessDay {
  static final String CUT_OFF_SETTING = "cut_off";
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  /** Bounds the work of one block. */
  private static final int MAX_CLEARED_ROWS = 1024;

  private final long durationMs;

  BusinessDay(ApplicationConfiguration configuration) {
    String cutOff = configuration.settings().getOrDefault(CUT_OFF_SETTING, "");
    durationMs = isValidCutOff(cutOff) ? LocalTime.parse(cutOff).toSecondOfDay() * 1000L : DAY_MS;
  }

  static boolean isValidCutOff(String text) {
    return text.matches("([01][0-9]|2[0-3]):[0-5][0-9]");
  }

  /** Returns whether payments can settle at the block's time, after opening a day if one is due. */
  boolean tryOpen(BlockContext context) {
    State state = context.getState();
    long nowMs = context.getTimestampMs();
    if (nowMs < state.getLong(QueueSchema.VARIABLES, QueueSchema.CUT_OFF_MS_KEY, 0)) {
      return true;
    }
    long cutOffMs = nowMs - nowMs % DAY_MS + durationMs;
    if (nowMs >= cutOffMs
        || !state.listRows(Query.selectAll(QueueSchema.QUEUES), 1).isEmpty()
        || !state.listRows(Query.selectAll(QueueSchema.POSITIONS), 1).isEmpty()) {
      return false;
    }
    state.putLong(QueueSchema.VARIABLES, QueueSchema.CUT_OFF_MS_KEY, cutOffMs);
    return true;
  }

  /** Returns some unsettled payments to their senders, and resets some positions. */
  static void clearRows(BlockContext context) {
    State state = context.getState();
    Queues queues = new Queues(state);
    for (long account : queues.listAccounts(QueueSchema.QUEUES, 0, MAX_CLEARED_ROWS)) {
      List<QueuePayment> payments = queues.listPayments(account);
      payments.forEach(
          payment -> payment.notifyMember(context, account, QueueSchema.PAYMENT_RETURNED));
      queues.shortenQueue(account, List.of(), payments.size());
    }
    for (Row row : state.listRows(Query.selectAll(QueueSchema.POSITIONS), MAX_CLEARED_ROWS)) {
      state.removeValue(QueueSchema.POSITIONS, row.getKey());
    }
  }
}
