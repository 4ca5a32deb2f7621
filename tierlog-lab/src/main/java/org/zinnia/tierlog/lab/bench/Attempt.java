package org.zinnia.tierlog.lab.bench;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.RetryToken;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** One trace row on its way to a receipt. */
final class Attempt {
  static final long NO_RECEIPT = -1;

  final TraceRow row;
  final long sentUs;

  /** For a retry, the attempt of the first row with this member and key. */
  private final @Nullable Attempt original;

  /** Set by the sender when a client accepts the row, before it subscribes to the receipt. */
  @Nullable RetryToken token;

  /** Owned by the recorder, on the first attempt: the index in the instruction's first receipt. */
  long receiptIndex = NO_RECEIPT;

  /** Null if the payload can be derived again. */
  private @Nullable Bytes retainedPayload;

  Attempt(TraceRow row, long sentUs, @Nullable Attempt original) {
    this.row = row;
    this.sentUs = sentUs;
    this.original = original;
  }

  /** Creates the instruction now, unless {@code payloads} can derive it at any time. */
  void retainPayload(PayloadSource payloads) {
    if (!isRetry() && !payloads.isDeterministic()) {
      retainedPayload = payloads.createPayload(row);
    }
  }

  /** Returns the same bytes for every attempt of the instruction. */
  Bytes getPayload(PayloadSource payloads) {
    Attempt first = getFirstAttempt();
    return first.retainedPayload != null
        ? first.retainedPayload
        : payloads.createPayload(first.row);
  }

  boolean isRetry() {
    return original != null;
  }

  /**
   * Returns the instruction's first attempt, whose row fixes the payload and starts the latency.
   */
  Attempt getFirstAttempt() {
    return original == null ? this : original;
  }
}
