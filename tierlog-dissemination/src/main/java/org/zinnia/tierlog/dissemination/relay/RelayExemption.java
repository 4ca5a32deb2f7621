package org.zinnia.tierlog.dissemination.relay;

import java.util.function.BooleanSupplier;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.StoredRun;

/**
 * Whether this replica asks to be left off its lane's relay topology, because it has other work of
 * that size. That includes being the entry replica of a large share of the log.
 */
public final class RelayExemption {
  private static final int PERIOD_MS = 1000;

  /** A busy entry replica takes at least this share of the log, so there are few. */
  private static final int MIN_SHARE_DIVISOR = 12;

  /** It also takes this multiple of the mean share, and this rate. */
  private static final int MIN_MEAN_MULTIPLE = 4;

  private static final int MIN_BYTES_PER_MS = 2000;

  private final int memberCount;
  private final BooleanSupplier hasOtherWork;

  private long submittedBytes;
  private long orderedBytes;
  private long periodStartMs;
  private boolean isBusyEntry;

  public RelayExemption(int memberCount, BooleanSupplier hasOtherWork) {
    this.memberCount = memberCount;
    this.hasOtherWork = hasOtherWork;
  }

  boolean isExempt() {
    return isBusyEntry || hasOtherWork.getAsBoolean();
  }

  public void inheritLoad(RelayExemption previous) {
    submittedBytes = previous.submittedBytes;
    orderedBytes = previous.orderedBytes;
    periodStartMs = previous.periodStartMs;
    isBusyEntry = previous.isBusyEntry;
  }

  public void onSubmitted(int byteCount) {
    submittedBytes += byteCount;
  }

  /** A replica stays busy down to half of the threshold. */
  public void onCommitted(CommittedBlock block) {
    orderedBytes += block.runs().stream().mapToLong(StoredRun::length).sum();
    long periodMs = block.getCheckpoint().timestampMs() - periodStartMs;
    if (periodMs >= PERIOD_MS) {
      long threshold =
          Math.max(
              MIN_BYTES_PER_MS * periodMs,
              Math.max(
                  orderedBytes / MIN_SHARE_DIVISOR,
                  MIN_MEAN_MULTIPLE * orderedBytes / memberCount));
      isBusyEntry = submittedBytes > (isBusyEntry ? threshold / 2 : threshold);
      submittedBytes = 0;
      orderedBytes = 0;
      periodStartMs += periodMs;
    }
  }
}
