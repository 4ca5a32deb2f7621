package org.zinnia.tierlog.client;

/**
 * A recovery plan has revoked the instruction's bundle before the client had a result. The
 * instruction may have been ordered before the plan. Repeat it with {@link TierlogClient#retry},
 * unless its retry token has lost a conflict: the plan may have discarded that conflict, and the
 * token would then be ordered beside the one that replaced it.
 */
public final class RevokedException extends TierlogException {
  private static final long serialVersionUID = 1;

  RevokedException(long term) {
    super(
        "the recovery plan of term %d has revoked the bundle, which may have been ordered before it. Repeat it with the same retry token, unless that token has lost a conflict"
            .formatted(term));
  }
}
