package org.zinnia.tierlog.protocol;

/** Size limits that are part of the protocol: every replica and client applies the same ones. */
public final class Limits {
  public static final int MIN_MEMBERS = 4;
  public static final int MAX_MEMBERS = 1000;
  public static final int MAX_COMMITTEES = MAX_MEMBERS / MIN_MEMBERS;

  /** A replica holds every balance in memory, at a little over 8 bytes each. */
  public static final int MAX_ACCOUNTS = 1 << 27;

  public static final int MAX_CLIENT_KEYS = 64;
  public static final int MAX_STREAMS_PER_MEMBER = 1024;
  public static final int MAX_INSTRUCTION_BYTES = 1 << 20;
  public static final int MAX_BUNDLE_INSTRUCTIONS = 4096;

  /** An encoded bundle has room for one instruction of the maximum size. */
  public static final int MAX_BUNDLE_BYTES = MAX_INSTRUCTION_BYTES + 1024;

  /** A bundle above this size may travel in chunks, ahead of the rest of its batch. */
  public static final int MAX_UNCHUNKED_BUNDLE_BYTES = 96 << 10;

  /** The size of each chunk of a bundle but the last. */
  public static final int CHUNK_BYTES = 32 << 10;

  public static final int MAX_BATCH_BYTES = 4 << 20;

  /** Bounds the signatures that one message can make a replica verify. */
  public static final int MAX_BATCH_BUNDLES = 2048;

  /** A message between replicas has room for a batch body and its proposal. */
  public static final int MAX_MESSAGE_BYTES = MAX_BATCH_BYTES + (1 << 20);

  /**
   * Heights, rounds, sequences and indexes stay below this, so that sums of them cannot overflow.
   */
  public static final long MAX_COUNTER = 1L << 62;

  private Limits() {}
}
