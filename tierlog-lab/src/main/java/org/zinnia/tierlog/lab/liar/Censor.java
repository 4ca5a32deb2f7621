package org.zinnia.tierlog.lab.liar;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.LaneStatus;
import org.zinnia.tierlog.core.message.MempoolMessage;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.OrderingMessage.GroupReport;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * Leaves out the busiest and the quietest honest members, judged by the instructions that it has
 * seen. It drops their bundles as entry replica, committee member and lane leader. As tier 2's
 * leader it skips the lanes that carry them, by hiding from its replica that anyone holds those.
 */
final class Censor extends Behavior {
  /** A lane is skipped for this many base timeouts after it last carried a censored bundle. */
  private static final int LANE_PENALTY_TIMEOUTS = 8;

  private static final ProposalRef NO_BATCH = new ProposalRef(0, Hash.ZERO);

  private final Map<Integer, Long> instructionCounts = new TreeMap<>();
  private final Map<Integer, Deadline> penaltiesByLane = new HashMap<>();

  Censor(LiarContext context, Network next) {
    super(context, next);
  }

  /** As a hub, it reports that its group holds nothing. */
  @Override
  public void multicast(Collection<Integer> members, PeerMessage message) {
    if (message instanceof GroupReport report && !penaltiesByLane.isEmpty()) {
      Map<Integer, OrderingMessage.Status> statuses = new TreeMap<>(report.statuses());
      statuses.replaceAll((_, status) -> hidePenalizedLanes(status));
      next.multicast(members, new GroupReport(report.engine(), report.votes(), statuses));
    } else {
      next.multicast(members, message);
    }
  }

  @Override
  boolean acceptBundle(VerifiedBundle bundle) {
    if (!countAndCheckVictim(bundle)) {
      return true;
    }
    context.reportDeviation(Deviation.CENSORED_BUNDLE);
    return false;
  }

  @Override
  boolean acceptMessage(int sender, InboundMessage message) {
    return switch (message.getMessage()) {
      case MempoolMessage.BundleForward _ ->
          message.getBundles().stream().allMatch(this::acceptBundle);
      case DisseminationMessage.BatchDelivery batch -> {
        if (message.getBundles().stream().filter(this::countAndCheckVictim).count() > 0) {
          penaltiesByLane
              .computeIfAbsent(batch.engine().lane(), _ -> new Deadline(context.getClock()))
              .restart(
                  (long) LANE_PENALTY_TIMEOUTS
                      * context.getEpoch().getParameters().blockTimeoutMs());
        }
        yield true;
      }
      case OrderingMessage.Status status when !penaltiesByLane.isEmpty() -> {
        context.injectMessage(sender, hidePenalizedLanes(status));
        yield false;
      }
      default -> true;
    };
  }

  @Override
  void poll() {
    penaltiesByLane.values().removeIf(Deadline::hasExpired);
  }

  private OrderingMessage.Status hidePenalizedLanes(OrderingMessage.Status status) {
    List<LaneStatus> lanes = new ArrayList<>(status.lanes());
    penaltiesByLane.keySet().stream()
        .filter(lane -> lane < lanes.size())
        .forEach(lane -> lanes.set(lane, new LaneStatus(NO_BATCH, NO_BATCH)));
    context.reportDeviation(Deviation.CENSORED_LANE);
    return new OrderingMessage.Status(
        status.engine(), status.executedHeight(), status.digestTag(), lanes);
  }

  private boolean countAndCheckVictim(VerifiedBundle bundle) {
    BundleHeader header = bundle.getHeader();
    int member = header.stream().member();
    if (!context.isHonest(member)) {
      return false;
    }
    long count = instructionCounts.merge(member, (long) header.instructionCount(), Long::sum);
    return count == Collections.max(instructionCounts.values())
        || count == Collections.min(instructionCounts.values());
  }
}
