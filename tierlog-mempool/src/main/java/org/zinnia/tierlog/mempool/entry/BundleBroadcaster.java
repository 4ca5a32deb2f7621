package org.zinnia.tierlog.mempool.entry;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.IntStream;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.budget.TokenBucket;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.mempool.flow.LoadMeter;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * Sends an entry replica's bundles to a whole committee. It uploads every copy itself within a
 * budget, and above that has a nearby member of the committee, the <em>spreader</em>, do it.
 */
final class BundleBroadcaster {
  /** The direct copies may take the log's rate divided by this. */
  private static final int UPLOAD_SHARE_DIVISOR = 4;

  private static final int BUDGET_MS = 200;
  private static final int MIN_BUDGET_BYTES = 100_000;
  private static final int MAX_RECORD_COUNT = 4096;
  private static final int DIRECT = -1;

  private final StepClock clock;
  private final Outbox outbox;
  private final Epoch epoch;
  private final LoadMeter load;
  private final TokenBucket directBudget = new TokenBucket(BUDGET_MS);
  private final SequencedMap<BundleHeader, Broadcast> broadcasts = new LinkedHashMap<>();
  private final Map<Integer, Set<Integer>> spreadersByLane = new HashMap<>();

  private record Broadcast(int lane, int spreader, int hedgeCount) {}

  BundleBroadcaster(StepClock clock, Outbox outbox, Epoch epoch, LoadMeter load) {
    this.clock = clock;
    this.outbox = outbox;
    this.epoch = epoch;
    this.load = load;
  }

  /** Sends nothing if the committee should hold the bundle already, as after a view change. */
  void sendBundle(
      Lane lane, PeerMessage.BundleForward.Route route, VerifiedBundle bundle, int hedgeCount) {
    Broadcast previous = broadcasts.get(bundle.getHeader());
    if (previous != null
        && previous.lane() == lane.getIndex()
        && previous.hedgeCount() >= hedgeCount
        && (previous.spreader() == DIRECT || lane.getRelays().contains(previous.spreader()))) {
      return;
    }
    ValidatorSet committee = lane.getCommittee();
    int spreader = directBudget.hasCredit(clock.getNowMs()) ? DIRECT : selectSpreader(lane, bundle);
    if (spreader == DIRECT) {
      double logRate =
          IntStream.range(0, epoch.getLaneCount()).mapToDouble(load::getLaneLoad).sum();
      directBudget.chargeCost(
          (long) committee.getSize() * bundle.getByteCount(),
          Math.max(MIN_BUDGET_BYTES, (long) (logRate * BUDGET_MS / UPLOAD_SHARE_DIVISOR)),
          clock.getNowMs());
    } else {
      spreadersByLane.computeIfAbsent(lane.getIndex(), _ -> new HashSet<>()).add(spreader);
    }
    broadcasts.putLast(bundle.getHeader(), new Broadcast(lane.getIndex(), spreader, hedgeCount));
    if (broadcasts.size() > MAX_RECORD_COUNT) {
      broadcasts.pollFirstEntry();
    }
    outbox.broadcastBundle(
        spreader == DIRECT ? committee.getMembers() : List.of(spreader),
        new PeerMessage.BundleForward(
            committee.getEngine(), route, bundle.getBundle(), outbox.getSelf(), spreader != DIRECT),
        bundle);
  }

  /** Returns whether a spreader has left the lane's relay topology since the last call. */
  boolean takeSpreaderLoss(Lane lane) {
    Set<Integer> spreaders = spreadersByLane.get(lane.getIndex());
    return spreaders != null && spreaders.retainAll(lane.getRelays());
  }

  /** Forgets what was sent, since an outage may have lost it. */
  void onOutageEnd() {
    broadcasts.clear();
  }

  /** A spreader in the entry replica's region or in the leader's adds no wide-area hop. */
  private int selectSpreader(Lane lane, VerifiedBundle bundle) {
    List<String> regions =
        List.of(
            epoch.getMember(outbox.getSelf()).region(), epoch.getMember(lane.getLeader()).region());
    List<Integer> nearby =
        lane.getRelays().stream()
            .filter(relay -> regions.contains(epoch.getMember(relay).region()))
            .toList();
    List<Integer> candidates = nearby.isEmpty() ? lane.getRelays() : nearby;
    return candidates.get(
        Math.floorMod(bundle.getSummary().signature().hashCode(), candidates.size()));
  }
}
