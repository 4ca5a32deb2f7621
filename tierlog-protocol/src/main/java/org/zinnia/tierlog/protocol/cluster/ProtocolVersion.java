package org.zinnia.tierlog.protocol.cluster;

/**
 * The versions that governance chooses among. A version names the rules that decide outcomes and
 * the formats that clients decode. A build applies those of every version up to {@link #LATEST},
 * since history must replay, but it speaks only one wire protocol with its peers.
 */
public final class ProtocolVersion {
  /** The version of a genesis that names none. */
  public static final int FIRST = 1;

  /** The first version in which a member can have a {@link GovernanceKey}. */
  public static final int GOVERNANCE_KEYS = 2;

  /** The first version in which a member can have a separate key for decrypting. */
  public static final int ENCRYPTION_KEYS = 4;

  /** The first version in which a new member is a learner until its {@link Promotion}. */
  public static final int LEARNERS = 4;

  /** The first version with observers, secondary sites and {@link MemberRecord}s. */
  public static final int OBSERVERS = 4;

  /** The first version in which governance can set a retention period. */
  public static final int RETENTION = 4;

  /**
   * The first version in which a transfer can expire. Before it, one with an expiry is malformed.
   */
  public static final int TRANSFER_EXPIRY = 2;

  /** The first version in which an encrypted message must name a client key of its payee. */
  public static final int MESSAGE_RECIPIENTS = 3;

  /** The first version under which every recovery plan starts a {@link Term}. */
  public static final int PLAN_TERMS = 3;

  /** The first version in which every bundle names its term, and a gateway's its generation. */
  public static final int BUNDLE_REVOCATION = 4;

  /** The first version in which the ledger is an application on a Merkle key-value state. */
  public static final int APPLICATIONS = 4;

  /** From this version on, a committee without the leader region prefers its largest region. */
  public static final int REGION_RANKS = 4;

  /** The first version in which a reply attests a lock, and so may precede the commit. */
  public static final int LOCK_REPLIES = 4;

  /** The first version whose gateways refuse a pacs.008 with a key that is dated ahead. */
  public static final int MESSAGE_KEY_DATES = 5;

  /** From this version on, an application's checked exception is rolled back like any other. */
  public static final int CHECKED_EXCEPTIONS = 5;

  /** From this version on, only the application that a bundle names executes it. */
  public static final int BUNDLE_APPLICATIONS = 5;

  /** From this version on, a post or a void must name the term of its reservation. */
  public static final int RESERVATION_TERMS = 5;

  /**
   * From this version on, a jar finds its own resources and services, and a fixed set of modules,
   * locales and charsets.
   */
  public static final int JAR_ENVIRONMENT = 5;

  /** The first version in which a recovery plan has {@link CarriedChanges}. */
  public static final int CARRIED_CHANGES = 5;

  /** From this version on, a lane that has lost a quorum of its disks ends the epoch. */
  public static final int LOST_QUORUMS = 5;

  /** From this version on, each member has an equal share of the ledger's totals. */
  public static final int LEDGER_SHARES = 5;

  /** From this version on, replicas refuse a record that fails the {@link MemberChecks}. */
  public static final int MEMBER_CHECKS = 5;

  /** From this version on, no block holds a {@link Promotion} with a later time than its own. */
  public static final int PROMOTION_TIMES = 5;

  /** From this version on, a new epoch duration refills the limits of {@link MemberRecord}s. */
  public static final int RECORD_LIMIT_REFILL = 5;

  /** From this version on, a term's first boundary states its plan's {@link NamedProcess}es. */
  public static final int NAMED_PROCESSES = 5;

  /** From this version on, observers of different members may list the same TLS certificate. */
  public static final int SHARED_OBSERVER_CERTIFICATES = 5;

  /**
   * From this version on, the votes of a cluster that was founded before {@link #PLAN_TERMS} sign
   * the governance records that have led to it. See {@link Epoch#getVoteContext}. In every cluster,
   * a file's boundaries and certificates must then be of one log.
   */
  public static final int BOUND_RECORDS = 5;

  /** From this version on, blocks also end the interval between two {@link MemberRecordBatch}es. */
  public static final int RECORD_INTERVAL_BLOCKS = 5;

  /**
   * From this version on, gateways encrypt idempotency keys and attachments. A client of an earlier
   * release verifies none of its certificates; see {@link Epoch#getVoteContext}.
   */
  public static final int ENCRYPTED_RECORDS = 6;

  /** From this version on, the state after each small block can be certified. */
  public static final int BLOCK_SUMMARIES = 6;

  /** The highest version that this build runs, and that of a cluster that it founds. */
  public static final int LATEST = 6;

  private ProtocolVersion() {}
}
