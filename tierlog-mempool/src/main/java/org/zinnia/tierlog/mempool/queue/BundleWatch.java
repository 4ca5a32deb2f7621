package org.zinnia.tierlog.mempool.queue;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.core.service.StreamCounters;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * Checks that a lane's leader serves the members whose bundles entry replicas have escalated. A
 * committee member blames the leader only for a bundle that it has forwarded itself. The whole
 * committee forwards the same bundles, so each member keeps to a byte budget, smallest first.
 */
final class BundleWatch {
  /** For each base timeout. A larger bundle is forwarded alone, and uses up further timeouts. */
  static final int FORWARDED_BYTES_PER_TIMEOUT = 128 << 10;

  private static final int OVERLOAD_TIMEOUTS = 2;

  private final StepClock clock;
  private final Outbox outbox;
  private final int timeoutMs;
  private final EngineId engine;
  private final StreamCounters counters;
  private final Deadline nextForward;
  private final StreamWatch streamWatch;

  /** At most one escalated bundle for each member. */
  private final Map<Integer, Watch> watches = new LinkedHashMap<>();

  /** For each member, the height of the last committed batch with one of its bundles. */
  private final Map<Integer, Long> servedHeights = new HashMap<>();

  private int watchedLeader = -1;

  private static final class Watch {
    final VerifiedBundle bundle;

    /** Null until the current leader has been sent the bundle. */
    @Nullable Deadline overdue;

    long forwardedMs;

    Watch(VerifiedBundle bundle) {
      this.bundle = bundle;
    }
  }

  BundleWatch(
      StepClock clock, Outbox outbox, int timeoutMs, EngineId engine, StreamCounters counters) {
    this.clock = clock;
    this.outbox = outbox;
    this.timeoutMs = timeoutMs;
    this.engine = engine;
    this.counters = counters;
    this.nextForward = new Deadline(clock);
    this.streamWatch = new StreamWatch(clock, timeoutMs, counters);
  }

  /** Returns the watch that is told of each forwarded bundle. */
  StreamWatch getStreamWatch() {
    return streamWatch;
  }

  /** Starts to watch a bundle, if it continues its stream and so can be ordered. */
  void addBundle(VerifiedBundle bundle) {
    BundleHeader header = bundle.getHeader();
    if (header.firstSequence() <= counters.getNextSequence(header.stream())
        && counters.matchesGeneration(header)) {
      watches.computeIfAbsent(header.stream().member(), _ -> new Watch(bundle));
    }
  }

  /** A leader owes each member a turn, not each bundle: any committed bundle ends its watch. */
  void onCommitted(HeldBatch batch) {
    for (HeldBatch.Slot slot : batch.bundles()) {
      int member = slot.header().stream().member();
      watches.remove(member);
      servedHeights.put(member, batch.getRef().height());
    }
  }

  /**
   * Forwards bundles, and returns whether one is overdue. A correct leader may have the bundle in
   * its queue while {@code isWindowFull}, or in a batch of that member above {@code orderedHeight}.
   * A slow tier 2 alone is no excuse, or two lying leaders could censor for ever.
   */
  boolean poll(int leader, BooleanSupplier isWindowFull, long orderedHeight) {
    if (leader != watchedLeader) {
      watchedLeader = leader;
      watches.values().forEach(watch -> watch.overdue = null);
    }
    if (watches.isEmpty()) {
      return false;
    }
    watches
        .values()
        .removeIf(
            watch ->
                counters.isOrdered(watch.bundle.getHeader())
                    || !counters.matchesGeneration(watch.bundle.getHeader()));
    boolean isCongested = isWindowFull.getAsBoolean();
    if (!isCongested) {
      forwardSmallestBundle(leader);
    }
    boolean isOverdue = false;
    for (Map.Entry<Integer, Watch> entry : watches.entrySet()) {
      Deadline overdue = entry.getValue().overdue;
      if (overdue != null) {
        if (isCongested || servedHeights.getOrDefault(entry.getKey(), 0L) > orderedHeight) {
          overdue.restart(timeoutMs);
        }
        isOverdue |= overdue.hasExpired();
      }
    }
    return isOverdue;
  }

  /**
   * A leader that says that it is overloaded gets further timeouts, since its batches may wait on
   * their way here. Only a few, because nothing proves it.
   */
  void extendTimeouts() {
    for (Watch watch : watches.values()) {
      if (watch.overdue != null
          && clock.getNowMs() - watch.forwardedMs < (long) OVERLOAD_TIMEOUTS * timeoutMs) {
        watch.overdue.restart(timeoutMs);
      }
    }
  }

  private void forwardSmallestBundle(int leader) {
    if (!nextForward.hasExpired()) {
      return;
    }
    watches.values().stream()
        .filter(watch -> watch.overdue == null)
        .min(Comparator.comparingInt(watch -> watch.bundle.getByteCount()))
        .ifPresent(
            watch -> {
              outbox.forwardBundle(
                  List.of(leader), engine, PeerMessage.BundleForward.Route.MEMBER, watch.bundle);
              watch.overdue = new Deadline(clock);
              watch.overdue.restart(timeoutMs);
              watch.forwardedMs = clock.getNowMs();
              streamWatch.onForwarded(watch.bundle.getHeader());
              nextForward.restart(
                  Math.ceilDiv(
                      (long) timeoutMs * watch.bundle.getByteCount(), FORWARDED_BYTES_PER_TIMEOUT));
            });
  }
}
