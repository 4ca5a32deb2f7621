package example.queue;

import java.util.List;
import org.zinnia.tierlog.application.EventType;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.application.Schema;
import org.zinnia.tierlog.application.Table;

/** The application's declarations. README.md beside pom.xml has the layout of each. */
final class QueueSchema {
  static final OutcomeCode SETTLED = OutcomeCode.createSuccess(0, "settled");
  static final OutcomeCode QUEUED = OutcomeCode.createSuccess(1, "queued");
  static final OutcomeCode LIMIT_SET = OutcomeCode.createSuccess(2, "limit_set");
  static final OutcomeCode CANCELLED = OutcomeCode.createSuccess(3, "cancelled");
  static final OutcomeCode MALFORMED = OutcomeCode.createRejection(4, "malformed");
  static final OutcomeCode UNKNOWN_ACCOUNT = OutcomeCode.createRejection(5, "unknown_account");
  static final OutcomeCode NOT_OWNER = OutcomeCode.createRejection(6, "not_owner");
  static final OutcomeCode AFTER_CUT_OFF = OutcomeCode.createRejection(7, "after_cut_off");
  static final OutcomeCode QUEUE_FULL = OutcomeCode.createRejection(8, "queue_full");
  static final OutcomeCode NOT_QUEUED = OutcomeCode.createRejection(9, "not_queued");

  static final EventType PAYMENT_SETTLED = new EventType(0, "payment_settled");
  static final EventType PAYMENT_RETURNED = new EventType(1, "payment_returned");

  static final Table BALANCES = new Table(0, "balances", Long.BYTES);
  static final Table LIMITS = new Table(1, "limits", Long.BYTES);
  static final Table POSITIONS = new Table(2, "positions", Long.BYTES);

  /** The key's constant last byte gives each queue a Merkle leaf of its own. */
  static final Table QUEUES = new Table(3, "queues", Long.BYTES + 1);

  /**
   * The keys of {@link #QUEUES} again. Neighbours share a leaf here, so an absent one is found
   * faster.
   */
  static final Table QUEUED_ACCOUNTS = new Table(7, "queued_accounts", Long.BYTES);

  static final Table QUEUED_COUNTS = new Table(4, "queued_counts", Long.BYTES);
  static final Table CHANGED_ACCOUNTS = new Table(5, "changed_accounts", Long.BYTES);
  static final Table VARIABLES = new Table(6, "variables", Long.BYTES);

  // The keys of VARIABLES.
  static final long MEMBER_COUNT_KEY = 0;
  static final long TOTAL_BALANCE_KEY = 1;
  static final long CUT_OFF_MS_KEY = 2;
  static final long NEXT_CHANGED_ACCOUNT_KEY = 3;
  static final long NEXT_SWEPT_ACCOUNT_KEY = 4;

  static final Schema SCHEMA =
      new Schema(
          List.of(
              SETTLED,
              QUEUED,
              LIMIT_SET,
              CANCELLED,
              MALFORMED,
              UNKNOWN_ACCOUNT,
              NOT_OWNER,
              AFTER_CUT_OFF,
              QUEUE_FULL,
              NOT_QUEUED),
          List.of(PAYMENT_SETTLED, PAYMENT_RETURNED),
          List.of(
              BALANCES,
              LIMITS,
              POSITIONS,
              QUEUES,
              QUEUED_ACCOUNTS,
              QUEUED_COUNTS,
              CHANGED_ACCOUNTS,
              VARIABLES));

  private QueueSchema() {}
}
