package org.zinnia.tierlog.dissemination.lane;

import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.BatchStore;
import org.zinnia.tierlog.core.port.Keyring;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.service.MisbehaviorRecord;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.dissemination.fetch.Fetcher;
import org.zinnia.tierlog.dissemination.relay.Relay;
import org.zinnia.tierlog.dissemination.relay.RelayTopologyHistory;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * Brings the batches and commit certificates of one epoch's lanes to every replica. It fills each
 * {@link Lane}, by relay or else by repair.
 */
public final class Dissemination {
  /**
   * One neighbour may subscribe to the number of lanes divided by this, which bounds the upload.
   */
  private static final int SUBSCRIPTION_SHARE_DIVISOR = 4;

  private final int self;
  private final List<Lane> lanes;
  private final int ownLane;
  private final List<RelayTopologyHistory> topologies;
  private final List<LaneRuntime> runtimes;
  private final TipGossip gossip;

  public Dissemination(
      StepClock clock,
      Outbox outbox,
      RandomGenerator random,
      BatchStore store,
      MisbehaviorRecord misbehavior,
      LaneEnvironment environment) {
    Epoch epoch = environment.epoch();
    this.self = outbox.getSelf();
    this.lanes = environment.lanes();
    this.ownLane = epoch.getLane(outbox.getSelf());
    this.gossip = new TipGossip(clock, outbox, epoch, environment.lanes());
    this.topologies =
        epoch.getCommittees().stream()
            .map(
                committee ->
                    new RelayTopologyHistory(outbox.getSelf(), misbehavior, epoch, committee))
            .toList();

    this.runtimes =
        environment.lanes().stream()
            .map(
                lane ->
                    new LaneRuntime(
                        clock,
                        outbox,
                        random,
                        store,
                        misbehavior,
                        environment,
                        lane,
                        topologies.get(lane.getIndex()),
                        gossip::isNeighbor,
                        this::maySubscribe))
            .toList();
    // Lanes share only which peers are silent. With shared latencies, all would ask the same peer.
    List<Fetcher> fetchers = runtimes.stream().map(LaneRuntime::getFetcher).toList();
    for (Fetcher fetcher : fetchers) {
      fetcher.setSilenceListener(peer -> fetchers.forEach(other -> other.avoidPeer(peer)));
    }
  }

  /** Creates the voter of this replica's own lane, and routes the committee's messages to it. */
  public <T extends LaneVoter> T attachVoter(Keyring keys, Function<BatchPublisher, T> factory) {
    LaneRuntime runtime = runtimes.get(ownLane);
    T voter = factory.apply(runtime.createPublisher(keys, topologies));
    runtime.setVoter(voter);
    return voter;
  }

  /** Puts back a batch that an earlier incarnation stored. */
  public void restoreBatch(StoredBatch batch) {
    runtimes.get(batch.lane()).restoreBatch(batch);
  }

  /** Handles a message of one lane. */
  public void onMessage(int sender, PeerMessage.Scoped message, List<VerifiedBundle> bundles) {
    if (message instanceof DisseminationMessage.RelaySubscription subscription) {
      onSubscription(sender, subscription);
    } else {
      getRuntime(message).onMessage(sender, message, bundles);
    }
  }

  public void onLaneTips(int sender, DisseminationMessage.LaneTips tips) {
    if (gossip.isNeighbor(sender)) {
      for (QuorumCertificate commit : tips.commits()) {
        runtimes.get(commit.statement().engine().lane()).onOffer(sender, commit);
      }
    }
  }

  public void onConnectionLost(int member) {
    runtimes.forEach(runtime -> runtime.onConnectionLost(member));
  }

  /** Returns the unordered batches that answer {@code request}. */
  public List<StoredBatch> selectAnswer(DisseminationMessage.BatchRequest request) {
    return getRuntime(request).selectAnswer(request);
  }

  /** Returns whether {@code sender} now has the role and the quota to make such a delivery. */
  public boolean isExpected(int sender, DisseminationMessage.BatchDelivery delivery) {
    return getRuntime(delivery).isExpected(sender, delivery);
  }

  /** Polls each lane, and the voter with its own. */
  public void poll() {
    runtimes.forEach(LaneRuntime::poll);
  }

  /** Offers the held commits to this replica's neighbours, if that is due. */
  public void pollGossip() {
    gossip.poll();
  }

  /** A neighbour that is refused goes on fetching. */
  private void onSubscription(int sender, DisseminationMessage.RelaySubscription subscription) {
    Relay relay = getRuntime(subscription).getRelay();
    Lane lane = lanes.get(subscription.engine().lane());
    if (lane.getLeader() == self && lane.getCommittee().contains(sender)) {
      // A relay uploads one copy for each other lane. The leader does not relay, so it has that
      // room.
      relay.setSubscribed(
          sender,
          subscription.isActive()
              && (relay.isSubscribed(sender) || relay.countSubscribers() < lanes.size() - 1));
      return;
    }
    if (!gossip.isNeighbor(sender)) {
      return;
    }
    long otherCount =
        runtimes.stream()
            .map(LaneRuntime::getRelay)
            .filter(other -> !other.equals(relay) && other.isSubscribed(sender))
            .count();
    relay.setSubscribed(
        sender,
        subscription.isActive()
            && hasRoomForSubscription(otherCount)
            && lanes.get(ownLane).getLeader() != self);
  }

  private boolean maySubscribe(int peer) {
    return hasRoomForSubscription(
        runtimes.stream().filter(runtime -> runtime.isSubstitute(peer)).count());
  }

  private boolean hasRoomForSubscription(long subscriptionCount) {
    return subscriptionCount * SUBSCRIPTION_SHARE_DIVISOR < lanes.size();
  }

  private LaneRuntime getRuntime(PeerMessage.Scoped message) {
    return runtimes.get(message.engine().lane());
  }
}
