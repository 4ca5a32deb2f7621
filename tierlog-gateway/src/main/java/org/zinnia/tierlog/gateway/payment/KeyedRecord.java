package org.zinnia.tierlog.gateway.payment;

/** What the writer saves at most once under its key. */
public sealed interface KeyedRecord permits Payment, RejectionRecord {
  String idempotencyKey();
}
