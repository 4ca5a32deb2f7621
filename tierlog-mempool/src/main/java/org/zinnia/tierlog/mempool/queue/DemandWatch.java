package org.zinnia.tierlog.mempool.queue;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.EngineConfig;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.core.message.PeerMessage.BundleForward.Route;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.core.service.StreamCounters;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * Notices a leader of the only lane that censors a stream while it claims a queue or a rate limit.
 * It judges the order of service and not its speed: a correct leader admits a demanded bundle, and
 * its {@link BundleQueue} then serves no other stream of that member twice before it. One escalated
 * bundle is demanded at a time, the oldest first.
 */
final class DemandWatch {
  /** Each demand follows a bypass, and all but the last have had a base timeout to arrive. */
  private static final int MAX_DEMAND_COUNT = 6;

  /** A full pipeline may have been proposed before a demand arrived. */
  private static final int MIN_BATCH_COUNT = 2 * EngineConfig.PIPELINE_DEPTH;

  /** Between two turns of a member, a fair queue serves another one two bundles and a burst. */
  private static final long MAX_COST_PER_TURN = 3L * Limits.MAX_BUNDLE_BYTES;

  private final Outbox outbox;
  private final int timeoutMs;
  private final Lane lane;
  private final StreamCounters counters;
  private final Deadline nextDemand;
  private final SequencedMap<Integer, Omission> omissionsByMember = new LinkedHashMap<>();

  // What has been committed since the last demand: the member's streams, and others' cost.
  private final Set<StreamId> servedStreams = new HashSet<>();
  private final Map<Integer, Long> costByMember = new HashMap<>();

  private @Nullable Omission watched;
  private int watchedLeader = -1;
  private boolean isBypassed;
  private int demandCount;
  private int batchCount;

  private record Omission(VerifiedBundle bundle, StreamId stream, long sequence) {}

  DemandWatch(StepClock clock, Outbox outbox, int timeoutMs, Lane lane, StreamCounters counters) {
    this.outbox = outbox;
    this.timeoutMs = timeoutMs;
    this.lane = lane;
    this.counters = counters;
    this.nextDemand = new Deadline(clock);
  }

  /** Keeps an escalated bundle until it is ordered, if it continues its stream. */
  void addBundle(VerifiedBundle bundle) {
    BundleHeader header = bundle.getHeader();
    long sequence = counters.getNextSequence(header.stream());
    if (header.firstSequence() <= sequence
        && sequence < header.getEndSequence()
        && counters.matchesGeneration(header)) {
      omissionsByMember.putIfAbsent(
          header.stream().member(), new Omission(bundle, header.stream(), sequence));
    }
  }

  void onCommitted(HeldBatch batch) {
    if (watched == null) {
      return;
    }
    batchCount += demandCount > 0 ? 1 : 0;
    for (HeldBatch.Slot slot : batch.bundles()) {
      StreamId stream = slot.header().stream();
      if (stream.member() == watched.stream().member()) {
        isBypassed |= !servedStreams.add(stream);
        costByMember.clear();
      } else {
        long cost = Cost.computeBundleCost(slot.length());
        isBypassed |= costByMember.merge(stream.member(), cost, Long::sum) > MAX_COST_PER_TURN;
      }
    }
  }

  /**
   * Sends a demand if one is due, and returns whether the leader has ignored too many.
   *
   * @param hasUploadQueue whether a demand would wait on this replica's uplink
   */
  boolean pollDemands(int leader, boolean hasUploadQueue) {
    omissionsByMember
        .values()
        .removeIf(
            omission ->
                counters.getNextSequence(omission.stream()) > omission.sequence()
                    || !counters.matchesGeneration(omission.bundle().getHeader()));
    Omission oldest =
        omissionsByMember.isEmpty() ? null : omissionsByMember.firstEntry().getValue();
    if (!Objects.equals(oldest, watched) || leader != watchedLeader) {
      watched = oldest;
      watchedLeader = leader;
      demandCount = 0;
      batchCount = 0;
      clearBypass();
    }
    if (oldest == null) {
      return false;
    }
    if (isBypassed && !hasUploadQueue && nextDemand.hasExpired()) {
      if (StreamWatch.awaitsOrder(oldest.stream(), oldest.sequence(), lane)) {
        omissionsByMember.pollFirstEntry();
        return false;
      }
      sendDemand(leader, oldest.bundle());
    }
    return demandCount >= MAX_DEMAND_COUNT && batchCount >= MIN_BATCH_COUNT;
  }

  private void sendDemand(int leader, VerifiedBundle bundle) {
    outbox.forwardBundle(List.of(leader), lane.getCommittee().getEngine(), Route.DEMANDED, bundle);
    nextDemand.restart(
        (long) timeoutMs
            * Math.ceilDiv(bundle.getByteCount(), BundleWatch.FORWARDED_BYTES_PER_TIMEOUT));
    demandCount++;
    clearBypass();
  }

  private void clearBypass() {
    isBypassed = false;
    servedStreams.clear();
    costByMember.clear();
  }
}
