package org.zinnia.tierlog.ordering.block;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.service.ClockMonitor;
import org.zinnia.tierlog.core.service.MisbehaviorRecord;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;

/**
 * Holds the first valid governance record that this replica has received in the epoch. One is
 * enough: whichever record a block takes ends the epoch, and makes all others of its number void.
 */
final class GovernancePool {
  private final int self;
  private final StepClock clock;
  private final ClockMonitor clockMonitor;
  private final MisbehaviorRecord misbehavior;
  private final Epoch epoch;

  private final BitSet faultySenders = new BitSet();
  private @Nullable GovernanceRecord pending;

  GovernancePool(
      int self,
      StepClock clock,
      ClockMonitor clockMonitor,
      MisbehaviorRecord misbehavior,
      Epoch epoch) {
    this.self = self;
    this.clock = clock;
    this.clockMonitor = clockMonitor;
    this.misbehavior = misbehavior;
    this.epoch = epoch;
  }

  /**
   * Takes a record from a peer, or from this replica's client API, which has verified it in some
   * epoch.
   */
  void onReport(int sender, GovernanceRecord record) {
    // A sender with a slower clock is not at fault for a record that has expired here.
    long nowMs = clock.getWallClockMs();
    if (pending != null || faultySenders.get(sender) || record.proposal().expiresAtMs() < nowMs) {
      return;
    }
    String fault = record.findFault(epoch, nowMs);
    if (fault == null) {
      pending = record;
    } else if (sender != self) {
      faultySenders.set(sender);
      misbehavior.reportMisbehavior(sender, "invalid governance record: " + fault);
    }
  }

  /** Returns the record that a block with the timestamp {@code timestampMs} may take, or null. */
  @Nullable GovernanceRecord findRecord(long timestampMs) {
    return pending != null && timestampMs <= pending.proposal().expiresAtMs() ? pending : null;
  }

  /**
   * Returns the record's report, unless it has expired. {@code committed} is the last checkpoint.
   */
  List<PeerMessage> listReports(Checkpoint committed) {
    if (clockMonitor.isClockTrusted()) {
      pending = findRecord(Math.max(committed.timestampMs(), clock.getWallClockMs()));
    }
    return pending == null
        ? List.of()
        : List.of(new OrderingMessage.GovernanceReport(epoch.getValidators().getEngine(), pending));
  }
}
