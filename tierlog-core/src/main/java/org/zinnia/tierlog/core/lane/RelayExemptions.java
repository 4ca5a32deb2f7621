package org.zinnia.tierlog.core.lane;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.StoredRun;

/**
 * The replicas that forward no batches, because they have other work of that size: tier 2's leader,
 * and the entry replicas of the busiest members. Those follow from the committed log, so suppliers
 * and subscribers agree on them without a message.
 */
public final class RelayExemptions {
  private static final int PERIOD_BLOCKS = 16;

  /** A busy member has at least this share of the log, so there are few. */
  private static final int MIN_SHARE_DIVISOR = 12;

  /** It also has this multiple of the mean share, and this rate. */
  private static final int MIN_MEAN_MULTIPLE = 4;

  private static final int MIN_BYTES_PER_MS = 2000;

  private final int memberCount;
  private final IntSupplier topLayerLeader;
  private final Map<Integer, Long> byteCounts = new HashMap<>();

  private Set<Integer> busyMembers = Set.of();
  private long periodStartMs;

  public RelayExemptions(int memberCount, IntSupplier topLayerLeader) {
    this.memberCount = memberCount;
    this.topLayerLeader = topLayerLeader;
  }

  boolean isExempt(int member) {
    return member == topLayerLeader.getAsInt() || busyMembers.contains(member);
  }

  public void onCommitted(CommittedBlock block) {
    for (StoredRun stored : block.runs()) {
      byteCounts.merge(stored.run().bundle().stream().member(), (long) stored.length(), Long::sum);
    }
    if (block.getHeight() % PERIOD_BLOCKS == 0) {
      endPeriod(block.getCheckpoint().timestampMs());
    }
  }

  /** A member stays busy down to half of the threshold. */
  private void endPeriod(long timestampMs) {
    long totalByteCount = byteCounts.values().stream().mapToLong(Long::longValue).sum();
    long threshold =
        Math.max(
            MIN_BYTES_PER_MS * (timestampMs - periodStartMs),
            Math.max(
                totalByteCount / MIN_SHARE_DIVISOR,
                MIN_MEAN_MULTIPLE * totalByteCount / memberCount));
    busyMembers =
        byteCounts.entrySet().stream()
            .filter(
                entry ->
                    entry.getValue()
                        > (busyMembers.contains(entry.getKey()) ? threshold / 2 : threshold))
            .map(Map.Entry::getKey)
            .collect(Collectors.toUnmodifiableSet());
    byteCounts.clear();
    periodStartMs = timestampMs;
  }
}
