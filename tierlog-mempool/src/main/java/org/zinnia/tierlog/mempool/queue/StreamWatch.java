package org.zinnia.tierlog.mempool.queue;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.service.StreamCounters;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;

/**
 * Notices a lane leader that leaves out one stream of a member, and satisfies {@link BundleWatch}
 * with that member's other bundles. It counts how often the leader has been forwarded the same
 * sequence while it had no reason to refuse or to queue it.
 */
final class StreamWatch {
  /** Each forward but the last has had a base timeout to be committed. */
  private static final int MAX_FORWARD_COUNT = 4;

  /** A stream that has not been forwarded for this many base timeouts has gone elsewhere. */
  private static final int EXPIRY_TIMEOUTS = 8;

  private final StepClock clock;
  private final int timeoutMs;
  private final StreamCounters counters;
  private final Map<Integer, Omission> omissionsByMember = new HashMap<>();
  private int watchedLeader = -1;

  private record Omission(BundleHeader bundle, long sequence, int forwardCount, long forwardedMs) {
    StreamId getStream() {
      return bundle.stream();
    }
  }

  StreamWatch(StepClock clock, int timeoutMs, StreamCounters counters) {
    this.clock = clock;
    this.timeoutMs = timeoutMs;
    this.counters = counters;
  }

  /** Reports that the leader has been sent a bundle that continues its stream. */
  void onForwarded(BundleHeader header) {
    StreamId stream = header.stream();
    long nowMs = clock.getNowMs();
    omissionsByMember.merge(
        stream.member(),
        new Omission(header, counters.getNextSequence(stream), 1, nowMs),
        (previous, _) ->
            previous.getStream().equals(stream) && nowMs - previous.forwardedMs() >= timeoutMs
                ? new Omission(
                    previous.bundle(), previous.sequence(), previous.forwardCount() + 1, nowMs)
                : previous);
  }

  /**
   * Returns whether a stream is overdue.
   *
   * @param mayDelayMember whether a correct leader may now queue or refuse a member's bundles
   */
  boolean pollOmissions(int leader, Lane lane, IntPredicate mayDelayMember) {
    if (leader != watchedLeader) {
      watchedLeader = leader;
      omissionsByMember.clear();
    }
    if (omissionsByMember.isEmpty()) {
      return false;
    }
    omissionsByMember
        .values()
        .removeIf(
            omission ->
                counters.getNextSequence(omission.getStream()) > omission.sequence()
                    || !counters.matchesGeneration(omission.bundle())
                    || clock.getNowMs() - omission.forwardedMs()
                        > (long) EXPIRY_TIMEOUTS * timeoutMs
                    || mayDelayMember.test(omission.getStream().member())
                    || (isOverdue(omission)
                        && awaitsOrder(omission.getStream(), omission.sequence(), lane)));
    return omissionsByMember.values().stream().anyMatch(StreamWatch::isOverdue);
  }

  private static boolean isOverdue(Omission omission) {
    return omission.forwardCount() >= MAX_FORWARD_COUNT;
  }

  /** Returns whether the lane has committed the sequence, so that only tier 2 is late. */
  static boolean awaitsOrder(StreamId stream, long sequence, Lane lane) {
    return lane.getChain().getPath(0, lane.getStatus().committed()).stream()
        .flatMap(batch -> batch.bundles().stream())
        .map(HeldBatch.Slot::header)
        .anyMatch(
            header ->
                header.stream().equals(stream)
                    && header.firstSequence() <= sequence
                    && sequence < header.getEndSequence());
  }
}
