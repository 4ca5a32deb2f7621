package org.zinnia.tierlog.lab.liar;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.MempoolMessage;
import org.zinnia.tierlog.core.message.MempoolMessage.BundleForward;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Timing;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;

/**
 * As a lane leader, admits one bundle of each stream just before its entry replica would hedge it,
 * and grants no credit. It admits what validators forward at once.
 */
final class OverloadFalsifier extends Behavior {

  private final Map<StreamId, HeldStream> streams = new LinkedHashMap<>();

  private record HeldStream(Deadline nextRelease, NavigableMap<Long, Runnable> releases) {}

  OverloadFalsifier(LiarContext context, Network next) {
    super(context, next);
  }

  @Override
  public void multicast(Collection<Integer> members, PeerMessage message) {
    if (!(message instanceof MempoolMessage.CreditGrant)) {
      next.multicast(members, message);
    }
  }

  @Override
  boolean acceptMessage(int sender, InboundMessage message) {
    return switch (message.getMessage()) {
      case BundleForward forward
          when isLeader(forward.engine())
              && message.isVerified()
              && forward.route() != BundleForward.Route.MEMBER
              && forward.route() != BundleForward.Route.WATCHED
              && forward.route() != BundleForward.Route.DEMANDED -> {
        BundleHeader header = message.getBundles().getFirst().getHeader();
        streams
            .computeIfAbsent(header.stream(), _ -> createStream())
            .releases()
            .put(header.firstSequence(), () -> context.injectMessage(sender, forward));
        yield false;
      }

      default -> true;
    };
  }

  @Override
  void poll() {
    Epoch epoch = context.getEpoch();
    EngineId lane = epoch.getCommittees().get(epoch.getLane(context.getSelf())).getEngine();
    if (!isLeader(lane)) {
      streams.clear();
      return;
    }

    for (HeldStream stream : streams.values()) {
      if (!stream.releases().isEmpty()
          && stream.nextRelease().restartIfExpired(getReleaseIntervalMs())) {
        stream.releases().pollFirstEntry().getValue().run();
        context.getClock().requestPoll();
        context.reportDeviation(Deviation.FALSE_STATUS);
      }
    }
  }

  private HeldStream createStream() {
    Deadline nextRelease = new Deadline(context.getClock());
    nextRelease.restart(getReleaseIntervalMs());
    return new HeldStream(nextRelease, new TreeMap<>());
  }

  private long getReleaseIntervalMs() {
    Timing timing = context.getEpoch().getTiming();
    return (long) timing.minHedgeDelayMs() - timing.laneIntervalMs();
  }

  private boolean isLeader(EngineId lane) {
    return context.getLeader(lane) == context.getSelf();
  }
}
