package example.queue;

import java.util.List;
import org.zinnia.tierlog.application.EventType;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.application.Schema;
import org.zinnia.tierlog.application.Table;

/**
 * The application's declarations. README.md beside pom.xml has the layout of each. Those with an id
 * below 64 are the built-in ledger's, so that a cluster can change from it to this application and
 * back.
 */
final class QueueSchema {
  static final OutcomeCode SETTLED = OutcomeCode.createSuccess(0, "settled");
  static final OutcomeCode QUEUED = OutcomeCode.createSuccess(64, "queued");
  static final OutcomeCode LIMIT_SET = OutcomeCode.createSuccess(65, "limit_set");
  static final OutcomeCode CANCELLED = OutcomeCode.createSuccess(66, "cancelled");
  static final OutcomeCode MALFORMED = OutcomeCode.createRejection(1, "malformed");
  static final OutcomeCode UNKNOWN_ACCOUNT = OutcomeCode.createRejection(3, "unknown_account");
  static final OutcomeCode BALANCE_OVERFLOW = OutcomeCode.createRejection(5, "balance_overflow");
  static final OutcomeCode NOT_OWNER = OutcomeCode.createRejection(67, "not_owner");
  static final OutcomeCode AFTER_CUT_OFF = OutcomeCode.createRejection(68, "after_cut_off");
  static final OutcomeCode QUEUE_FULL = OutcomeCode.createRejection(69, "queue_full");
  static final OutcomeCode NOT_QUEUED = OutcomeCode.createRejection(70, "not_queued");

  static final EventType PAYMENT_SETTLED = new EventType(64, "payment_settled");
  static final EventType PAYMENT_RETURNED = new EventType(65, "payment_returned");

  /** A negative value is an account of the ledger that is closed, or in another currency. */
  static final Table BALANCES = new Table(0, "accounts", Long.BYTES);

  /** Has a row for each member whose opening accounts exist. */
  static final Table MEMBERS = new Table(5, "members", Long.BYTES);

  static final Table LIMITS = new Table(64, "limits", Long.BYTES);
  static final Table POSITIONS = new Table(65, "positions", Long.BYTES);

  /** The key's constant last byte gives each queue a Merkle leaf of its own. */
  static final Table QUEUES = new Table(66, "queues", Long.BYTES + 1);

  /**
   * The keys of {@link #QUEUES} again. Neighbours share a leaf here, so an absent one is found
   * faster.
   */
  static final Table QUEUED_ACCOUNTS = new Table(67, "queued_accounts", Long.BYTES);

  static final Table QUEUED_COUNTS = new Table(68, "queued_counts", Long.BYTES);
  static final Table CHANGED_ACCOUNTS = new Table(69, "changed_accounts", Long.BYTES);
  static final Table VARIABLES = new Table(70, "variables", Long.BYTES);

  // The keys of VARIABLES.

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
              BALANCE_OVERFLOW,
              NOT_OWNER,
              AFTER_CUT_OFF,
              QUEUE_FULL,
              NOT_QUEUED),
          List.of(PAYMENT_SETTLED, PAYMENT_RETURNED),
          List.of(
              BALANCES,
              MEMBERS,
              LIMITS,
              POSITIONS,
              QUEUES,
              QUEUED_ACCOUNTS,
              QUEUED_COUNTS,
              CHANGED_ACCOUNTS,
              VARIABLES));

  private QueueSchema() {}
}
