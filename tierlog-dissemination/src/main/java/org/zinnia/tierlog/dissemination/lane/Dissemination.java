package org.zinnia.tierlog.dissemination.lane;

import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.BatchOffer;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchDelivery;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchOffers;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchRequest;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelaySubscription;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.BatchStore;
import org.zinnia.tierlog.core.port.Keyring;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.service.MisbehaviorRecord;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.dissemination.fetch.Fetcher;
import org.zinnia.tierlog.dissemination.relay.Gossip;
import org.zinnia.tierlog.dissemination.relay.PeerRecords;
import org.zinnia.tierlog.dissemination.relay.Relay;
import org.zinnia.tierlog.dissemination.relay.UploadLimiter;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * Brings the batches and commit certificates of one epoch's lanes to every replica. It fills each
 * {@link Lane}, by relay or else by fetching.
 */
public final class Dissemination {
  /** A neighbour may always subscribe to this many lanes, beside the planned ones. */
  private static final int LANES_PER_NEIGHBOR = 3;

  /**
   * It gets more while all neighbours together have fewer than this, since its other neighbours may
   * be down. That bounds the upload to liars.
   */
  private static final int MAX_SHARED_SUBSCRIPTIONS = 12;

  private final int self;
  private final LaneEnvironment environment;
  private final Gossip gossip;
  private final PeerRecords peers;
  private final List<LaneRuntime> runtimes;

  public Dissemination(
      StepClock clock,
      Outbox outbox,
      RandomGenerator random,
      BatchStore store,
      MisbehaviorRecord misbehavior,
      LaneEnvironment environment) {
    this.self = outbox.getSelf();
    this.environment = environment;
    this.gossip = new Gossip(clock, outbox, environment.epoch());
    this.peers = new PeerRecords(clock, environment.epoch(), self, environment.isOverloaded());
    UploadLimiter upload = new UploadLimiter(clock, environment.epoch().getTiming(), peers);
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
                        gossip,
                        peers,
                        upload))
            .toList();

    // Lanes share only which peers are silent. With shared latencies, all would ask the same peer.
    List<Fetcher> fetchers = runtimes.stream().map(LaneRuntime::getFetcher).toList();
    for (Fetcher fetcher : fetchers) {
      fetcher.setSilenceListener(peer -> fetchers.forEach(other -> other.avoidPeer(peer)));
    }
  }

  /** Creates the voter of this replica's own lane, and routes the committee's messages to it. */
  public <T extends LaneVoter> T attachVoter(Keyring keys, Function<BatchPublisher, T> factory) {
    LaneRuntime runtime = runtimes.get(environment.epoch().getLane(self));
    T voter = factory.apply(runtime.createPublisher(keys));
    runtime.setVoter(voter);
    return voter;
  }

  /** Puts back a batch that an earlier incarnation stored. */
  public void restoreBatch(StoredBatch batch) {
    runtimes.get(batch.lane()).restoreBatch(batch);
  }

  /** Handles a message of one lane, or a neighbour's offers. */
  public void onMessage(int sender, PeerMessage.Scoped message, List<VerifiedBundle> bundles) {
    switch (message) {
      case BatchOffers offers -> onOffers(sender, offers);
      case RelaySubscription subscription -> onSubscription(sender, subscription);
      default -> getRuntime(message.engine()).onMessage(sender, message, bundles);
    }
  }

  public void onConnectionLost(int member) {
    runtimes.forEach(runtime -> runtime.onConnectionLost(member));
  }

  /** Returns the unordered batches that answer {@code request}. */
  public List<StoredBatch> selectAnswer(BatchRequest request) {
    return getRuntime(request.engine()).selectAnswer(request);
  }

  /** Returns whether {@code sender} now has the role and the quota to make such a delivery. */
  public boolean isExpected(int sender, BatchDelivery delivery) {
    return getRuntime(delivery.engine()).isExpected(sender, delivery);
  }

  /** Polls each lane, and the voter with its own. */
  public void poll() {
    peers.onPoll();
    runtimes.forEach(LaneRuntime::poll);
    gossip.poll(
        () ->
            runtimes.stream().mapToInt(runtime -> runtime.getRelay().countBusySubscribers()).sum(),
        peers.computeCongestionMs());
  }

  private void onOffers(int sender, BatchOffers message) {
    if (gossip.isNeighbor(sender)) {
      peers.setSubscriberCount(sender, message.subscriberCount());
      for (BatchOffer offer : message.offers()) {
        gossip.onOffer(sender, offer);
        getRuntime(offer.engine()).onOffer(sender, offer);
      }
    }
  }

  private void onSubscription(int sender, RelaySubscription subscription) {
    Relay relay = getRuntime(subscription.engine()).getRelay();
    if (relay.isPlannedReceiver(sender)
        || (gossip.isNeighbor(sender) && hasRoomFor(sender, relay))) {
      relay.addSubscriber(sender, subscription);
    } else if (gossip.isNeighbor(sender)) {
      relay.refuseSubscriber(sender);
    }
  }

  private boolean hasRoomFor(int neighbor, Relay relay) {
    List<Integer> subscribers =
        runtimes.stream()
            .flatMap(runtime -> runtime.getRelay().listUnplannedSubscribers().stream())
            .toList();
    return relay.isSubscribed(neighbor)
        || subscribers.size() < MAX_SHARED_SUBSCRIPTIONS
        || Collections.frequency(subscribers, neighbor) < LANES_PER_NEIGHBOR;
  }

  private LaneRuntime getRuntime(EngineId lane) {
    return runtimes.get(lane.lane());
  }
}
