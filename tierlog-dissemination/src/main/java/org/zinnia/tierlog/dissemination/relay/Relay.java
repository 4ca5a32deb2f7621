package org.zinnia.tierlog.dissemination.relay;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelayTopology;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.Proposal;

/** Pushes one lane's batches to this replica's receivers in each batch's {@link RelayPlan}. */
public final class Relay {
  /**
   * A batch whose copies for the whole committee are smaller than this is not worth a hub. The
   * leader uploads up to this much in each interval, so it must fit a slow link.
   */
  private static final int MAX_DIRECT_BYTES = 256 << 10;

  /**
   * A replica receives at most this many repeated relay topologies in a timeout, from all lanes.
   */
  private static final int ANNOUNCEMENTS_PER_TIMEOUT = 12;

  private final StepClock clock;
  private final Outbox outbox;
  private final Parameters parameters;
  private final ValidatorSet committee;
  private final RelayTopologyHistory topologies;
  private final UploadMonitor upload;

  /** When each pause expires, by member. */
  private final Map<Integer, Long> pauseEndsMs = new HashMap<>();

  /** When each subscription expires, by member. */
  private final Map<Integer, Long> subscriptionEndsMs = new LinkedHashMap<>();

  private final List<Push> deferred = new ArrayList<>();
  private final Deadline deferralEnd;
  private final Deadline nextAnnouncement;
  private final long announcementIntervalMs;
  private @Nullable RelayTopology announced;

  private record Push(Collection<Integer> receivers, PeerMessage message) {}

  public Relay(
      StepClock clock,
      Outbox outbox,
      Epoch epoch,
      ValidatorSet committee,
      RelayTopologyHistory topologies) {
    this.clock = clock;
    this.outbox = outbox;
    this.parameters = epoch.getParameters();
    this.committee = committee;
    this.topologies = topologies;
    this.upload = new UploadMonitor(clock, outbox, epoch.getTiming(), committee.getEngine());

    this.deferralEnd = new Deadline(clock);
    this.announcementIntervalMs =
        (long) parameters.laneTimeoutMs()
            * Math.ceilDiv(epoch.getLaneCount(), ANNOUNCEMENTS_PER_TIMEOUT);
    this.nextAnnouncement = new Deadline(clock);
  }

  /** Returns how long a pause or an exemption lasts unless it is renewed. */
  static long getLeaseMs(Parameters parameters) {
    return 2L * parameters.laneTimeoutMs();
  }

  /** Returns whether the batch goes through hubs. The leader sends a smaller one to all members. */
  boolean isLarge(Proposal batch) {
    return (long) batch.getBatch().byteCount() * (committee.getSize() - 1) > MAX_DIRECT_BYTES;
  }

  /** Passes on a batch that has just been stored. */
  public void pushBatch(DisseminationMessage.BatchDelivery delivery) {
    Proposal batch = delivery.proposal();
    RelayTopologyHistory.Route route = topologies.getRoute(batch);
    int proposer = committee.getLeader(batch.getView());
    Set<Integer> receivers = listReceivers(route);
    receivers.remove(proposer);
    if (proposer == outbox.getSelf() || !isLarge(batch)) {
      receivers.removeIf(committee::contains);
    }
    if (proposer != outbox.getSelf()) {
      announceTopology(route, route.receivers());
    }

    upload.beforePush(receivers, batch.getBatch().byteCount());
    deferred.removeIf(push -> isCoveredBy(push, batch));
    defer(receivers, delivery);
    if (batch.getBatch().hasContent()) {
      flush();
    }
  }

  /** Passes on a chunk that the leader has signed, without waiting for the rest of its bundle. */
  public void pushChunk(DisseminationMessage.PushedChunk chunk) {
    defer(listReceivers(topologies.getLatest()), chunk);
    flush();
  }

  /** Passes on a commit that no later batch will carry. */
  public void pushCommit(DisseminationMessage.LaneCommit commit) {
    Set<Integer> receivers = listReceivers(topologies.getLatest());
    receivers.removeIf(committee::contains);
    defer(receivers, commit);
  }

  /**
   * Sends the route's relay topology ahead of its first batch, and repeatedly for receivers that
   * have lost it.
   */
  void announceTopology(RelayTopologyHistory.Route route, Collection<Integer> receivers) {
    RelayTopology topology = route.topology();
    if (topology != null && (!topology.equals(announced) || nextAnnouncement.hasExpired())) {
      announced = topology;
      nextAnnouncement.restart(announcementIntervalMs);
      outbox.multicast(receivers, topology);
    }
  }

  public void onProbe(int sender, DisseminationMessage.RelayProbe probe) {
    if (topologies.isRelayParent(sender)) {
      outbox.send(sender, new DisseminationMessage.RelayEcho(probe.engine(), probe.sentMs()));
    }
  }

  public void onEcho(int sender, DisseminationMessage.RelayEcho echo) {
    upload.onEcho(sender, echo);
  }

  public int computeQueueDelayMs() {
    return upload.computeQueueDelayMs();
  }

  public void setPaused(int member, boolean isPaused) {
    pauseEndsMs.put(member, isPaused ? clock.getNowMs() + getLeaseMs(parameters) : 0);
  }

  public void setSubscribed(int member, boolean isActive) {
    subscriptionEndsMs.put(member, isActive ? clock.getNowMs() + getLeaseMs(parameters) : 0);
  }

  public boolean isSubscribed(int member) {
    return subscriptionEndsMs.getOrDefault(member, 0L) > clock.getNowMs();
  }

  public long countSubscribers() {
    return subscriptionEndsMs.keySet().stream().filter(this::isSubscribed).count();
  }

  public void poll() {
    if (!deferred.isEmpty() && deferralEnd.hasExpired()) {
      flush();
    }
  }

  private Set<Integer> listReceivers(RelayTopologyHistory.Route route) {
    Set<Integer> receivers = new LinkedHashSet<>(route.receivers());
    receivers.removeIf(member -> pauseEndsMs.getOrDefault(member, 0L) > clock.getNowMs());
    subscriptionEndsMs.keySet().stream().filter(this::isSubscribed).forEach(receivers::add);

    return receivers;
  }

  /** A deferred commit is redundant once a batch carries it, or a later one, in its header. */
  private static boolean isCoveredBy(Push push, Proposal batch) {
    return push.message() instanceof DisseminationMessage.LaneCommit(QuorumCertificate commit)
        && batch.getJustify().isCommit()
        && batch.getJustify().getCommitted().height() >= commit.getCommitted().height();
  }

  /**
   * Keeps a message that nobody waits for until the next push, so that it costs no packet or
   * wake-up of its own.
   */
  private void defer(Collection<Integer> receivers, PeerMessage message) {
    if (receivers.isEmpty()) {
      return;
    }
    if (deferred.isEmpty()) {
      deferralEnd.restart(parameters.laneIntervalMs());
    }
    deferred.add(new Push(receivers, message));
  }

  private void flush() {
    deferred.forEach(push -> outbox.multicast(push.receivers(), push.message()));
    deferred.clear();
  }
}
