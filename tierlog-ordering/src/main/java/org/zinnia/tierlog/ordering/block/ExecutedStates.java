package org.zinnia.tierlog.ordering.block;
import java.util.Objects;
import java.util.TreeSet;
import java.util.NavigableSet;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.RetroactiveUpgrade;
import org.zinnia.tierlog.protocol.log.StateSummary;

/**
 * The state digests that this replica has computed and that no committed checkpoint has passed yet.
 */
public final class ExecutedStates {
  private final NavigableMap<Long, Hash> digestsByHeight = new TreeMap<>();
  private final NavigableMap<Long, Long> timestampsMsByHeight = new TreeMap<>();
  /** The heights in {@link #digestsByHeight} whose states have more outcomes than the one before. */
  private final NavigableSet<Long> outcomeHeights = new TreeSet<>();

  private long executedLogSize;
  private long executedHeight;
  private long certifiedHeight;

  /** The height after the last gap between summaries, which may be that of a snapshot. */
  private long resumedHeight;

  private long firstSkippedHeight;

  /**
   * Below this, a digest may be of an application that a {@link RetroactiveUpgrade} has replaced.
   */
  private long minValidHeight;

  /** Takes the value of {@code StateTransfer.getFirstSkippedHeight}. */
  public void setFirstSkippedHeight(long height) {
    firstSkippedHeight = height;
  }

  long getFirstSkippedHeight() {
    return firstSkippedHeight;
  }

  public void add(StateSummary summary) {
    if (summary.block().height() > executedHeight + StateSummary.INTERVAL_BLOCKS) {
      resumedHeight = summary.block().height();
    }
    executedHeight = summary.block().height();
    if (executedHeight > certifiedHeight && executedHeight >= minValidHeight) {
      digestsByHeight.put(executedHeight, summary.computeDigest());
      if (summary.logSize() > executedLogSize) {
        outcomeHeights.add(executedHeight);
      }
      executedLogSize = summary.logSize();
    }
  }

  public void onCommitted(Checkpoint checkpoint) {
    timestampsMsByHeight.put(checkpoint.height(), checkpoint.timestampMs());
    timestampsMsByHeight.headMap(checkpoint.height() - BlockRules.MAX_EXECUTION_LAG_BLOCKS).clear();
    certifiedHeight = checkpoint.executedHeight();
    digestsByHeight.headMap(certifiedHeight, true).clear();
outcomeHeights.headSet(certifiedHeight, true).clear();
    if (RetroactiveUpgrade.findIn(checkpoint) != null) {
      minValidHeight = checkpoint.height();
      digestsByHeight.headMap(minValidHeight).clear();
    }
  }

  /** Returns the height of the latest summary. */
  public long getExecutedHeight() {
    return executedHeight;
  }

  /**
   * Returns whether execution has passed through {@code height}. A block that names a state below a
   * snapshot cannot be judged, and need not be: it is committed, or on a branch that has lost.
   */
  boolean hasExecuted(long height) {
    return digestsByHeight.containsKey(height)
        || (resumedHeight <= height && height <= executedHeight);
  }

  /**
   * Returns the first uncertified state above {@code height} that adds outcomes, or {@link Long#MAX_VALUE}.
   */
  long findOutcomeHeightAbove(long height) {
    return Objects.requireNonNullElse(outcomeHeights.higher(height), Long.MAX_VALUE);
  }

  /** Returns the log time that the recent committed blocks above {@code height} span. */
  long computeLagMs(long height) {
    Map.Entry<Long, Long> oldest = timestampsMsByHeight.higherEntry(height);
    return oldest == null ? 0 : timestampsMsByHeight.lastEntry().getValue() - oldest.getValue();
  }

  @Nullable Hash getDigest(long height) {
    return digestsByHeight.get(height);
  }

  /** Returns 0 if the digest is unknown or already certified. */
  int getDigestTag(long height) {
    return (int) digestsByHeight.getOrDefault(height, Hash.ZERO).word0();
  }

  boolean contradictsTag(long height, int tag) {
    int ownTag = getDigestTag(height);
    return tag != 0 && ownTag != 0 && tag != ownTag;
  }

  /** Returns the latest height and digest at or below {@code height}. */
  Map.@Nullable Entry<Long, Hash> findAtOrBelow(long height) {
    return digestsByHeight.floorEntry(height);
  }
}
