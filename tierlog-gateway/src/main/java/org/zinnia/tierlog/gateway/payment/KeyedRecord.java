package org.zinnia.tierlog.gateway.payment;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.crypto.Hash;

/** What the writer saves at most once under its key. */
public sealed interface KeyedRecord permits Payment, KeyedInstruction, RejectionRecord {
  String idempotencyKey();

  /**
   * Returns false if it is meant for another application than this jar, or for null, the ledger.
   */
  boolean matchesApplication(@Nullable Hash jarSha256);
}
