package org.zinnia.tierlog.ordering.block;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.service.MisbehaviorRecord;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.MemberRecord;
import org.zinnia.tierlog.protocol.cluster.MemberRecordBatch;
import org.zinnia.tierlog.protocol.cluster.SiteSwitch;

/** Holds the latest valid {@link MemberRecord} of each member in one epoch. */
final class MemberRecordPool {
  /** A failover must not wait for a batch that observer changes have filled. */
  private static final Comparator<MemberRecord> PRIORITY =
      Comparator.comparing(record -> !(record.action() instanceof SiteSwitch));

  private final MisbehaviorRecord misbehavior;
  private final Epoch epoch;
  private final Map<Integer, MemberRecord> recordsByMember = new TreeMap<>();
  private final BitSet faultySenders = new BitSet();

  /**
   * The members whose record arrived with half its lifetime left. A leader is judged only by these,
   * since a liar could time any other to expire on the way.
   */
  private final BitSet watchedMembers = new BitSet();

  MemberRecordPool(MisbehaviorRecord misbehavior, Epoch epoch) {
    this.misbehavior = misbehavior;
    this.epoch = epoch;
  }

  /** Takes a record from a standby or from a voter. {@code committed} is the last checkpoint. */
  void onReport(int sender, MemberRecord record, Checkpoint committed) {
    MemberRecord held = recordsByMember.get(record.member());
    if (faultySenders.get(sender)
        || (held != null && held.logTimeMs() >= record.logTimeMs())
        || record.findTimeFault(epoch, committed.timestampMs()) != null) {
      return;
    }

    String fault = record.findFault(epoch);
    if (fault != null) {
      faultySenders.set(sender);
      misbehavior.reportMisbehavior(sender, "invalid member record: " + fault);
      return;
    }
    recordsByMember.put(record.member(), record);
    watchedMembers.set(
        record.member(),
        committed.timestampMs() - record.logTimeMs() <= MemberRecord.getLifetimeMs(epoch) / 2);
  }

  /**
   * Returns a batch that a block above {@code committed} with the timestamp {@code timestampMs} may
   * hold, or null.
   */
  @Nullable MemberRecordBatch findBatch(Checkpoint committed, long timestampMs) {
    if (!MemberRecordBatch.hasIntervalEnded(epoch, committed.height(), timestampMs)) {
      return null;
    }
    return MemberRecordBatch.selectRecords(
        epoch, recordsByMember.values().stream().sorted(PRIORITY).toList(), timestampMs);
  }

  /**
   * Returns the report, if any, that the leader must order. {@code committed} is the last
   * checkpoint.
   */
  List<PeerMessage> listReports(Checkpoint committed) {
    if (watchedMembers.isEmpty()
        || !MemberRecordBatch.hasIntervalEnded(
            epoch, committed.height(), committed.timestampMs())) {
      return List.of();
    }
    return recordsByMember.values().stream()
        .filter(
            record ->
                watchedMembers.get(record.member())
                    && record.findTimeFault(epoch, committed.timestampMs()) == null)
        .sorted(PRIORITY)
        .limit(1)
        .<PeerMessage>map(
            record ->
                new OrderingMessage.MemberRecordReport(epoch.getValidators().getEngine(), record))
        .toList();
  }
}
