package org.zinnia.tierlog.lab.liar;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.PeerMessage.BundleForward;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;

/**
 * As a lane leader, sends false overload notices and admits one bundle of each stream just before
 * its entry replica would move it. It admits escalated bundles at once.
 */
final class OverloadFalsifier extends Behavior {

  /**
   * A stream moves after four target delays without an ordered bundle. Ordering takes up to one.
   */
  private static final int RELEASE_TARGET_DELAYS = 3;

  private final Map<StreamId, HeldStream> streams = new LinkedHashMap<>();
  private final Deadline nextNotice;

  private record HeldStream(Deadline nextRelease, NavigableMap<Long, Runnable> releases) {}

  OverloadFalsifier(LiarContext context, Network next) {
    super(context, next);
    this.nextNotice = new Deadline(context.getClock());
  }

  @Override
  boolean acceptMessage(int sender, InboundMessage message) {
    return switch (message.getMessage()) {
      case BundleForward forward
          when isLeader(forward.engine())
              && message.isVerified()
              && forward.route() != BundleForward.Route.MEMBER -> {
        BundleHeader header = message.getBundles().getFirst().getHeader();
        streams
            .computeIfAbsent(header.stream(), _ -> createStream())
            .releases()
            .put(header.firstSequence(), () -> context.injectMessage(sender, forward));
        yield false;
      }
      case PeerMessage.StreamProbe probe -> !isLeader(probe.engine());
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
    if (nextNotice.restartIfExpired(epoch.getTiming().roundTripMs())) {
      next.multicast(
          epoch.getValidators().getMembers().stream()
              .filter(member -> member != context.getSelf())
              .toList(),
          new PeerMessage.OverloadNotice(lane));
      context.reportDeviation(Deviation.FALSE_STATUS);
    }
    for (HeldStream stream : streams.values()) {
      if (!stream.releases().isEmpty()
          && stream.nextRelease().restartIfExpired(getReleaseIntervalMs())) {
        stream.releases().pollFirstEntry().getValue().run();
        context.getClock().requestPoll();
      }
    }
  }

  private HeldStream createStream() {
    Deadline nextRelease = new Deadline(context.getClock());
    nextRelease.restart(getReleaseIntervalMs());
    return new HeldStream(nextRelease, new TreeMap<>());
  }

  private long getReleaseIntervalMs() {
    return (long) RELEASE_TARGET_DELAYS * context.getEpoch().getTiming().targetDelayMs();
  }

  private boolean isLeader(EngineId lane) {
    return context.getLeader(lane) == context.getSelf();
  }
}
