package org.zinnia.tierlog.dissemination.relay;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.ViewCertificate;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelayTopology;
import org.zinnia.tierlog.core.service.MisbehaviorRecord;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.Proposal;

/** The verified relay topologies of one lane whose batches may still be on their way. */
public final class RelayTopologyHistory {
  private static final int MAX_ROUTE_COUNT = 32;

  /**
   * A link is sized for one copy of each lane. All validators may bypass their hubs at once, which
   * would saturate the link of a leader with a larger committee.
   */
  private static final int MAX_BYPASS_COPIES_PER_LANE = 4;

  private final int self;
  private final MisbehaviorRecord misbehavior;
  private final Epoch epoch;
  private final ValidatorSet committee;
  private final NavigableMap<Rank, Route> routes = new TreeMap<>();

  /** The members that have sent an invalid relay topology, and get no further signature check. */
  private final BitSet faultySenders = new BitSet();

  /**
   * This replica's part in a relay topology's plan.
   *
   * @param topology absent for the plan that an epoch starts with
   */
  record Route(
      @Nullable RelayTopology topology, RelayPlan plan, int relayParent, List<Integer> receivers) {}

  public RelayTopologyHistory(
      int self, MisbehaviorRecord misbehavior, Epoch epoch, ValidatorSet committee) {
    this.self = self;
    this.misbehavior = misbehavior;
    this.epoch = epoch;
    this.committee = committee;
    routes.put(
        new Rank(committee.getFirstView(), 0),
        createRoute(null, RelayPlan.createFirst(epoch, committee)));
  }

  /** Returns the highest view that a relay topology has proved. */
  public View getLatestView() {
    return routes.lastKey().view();
  }

  Route getLatest() {
    return routes.lastEntry().getValue();
  }

  /**
   * Returns the route of a batch. One that is older than every kept relay topology gets the oldest.
   */
  Route getRoute(Proposal batch) {
    Map.Entry<Rank, Route> entry = routes.floorEntry(new Rank(batch.getView(), batch.getHeight()));
    return (entry == null ? routes.firstEntry() : entry).getValue();
  }

  /** Returns the members of this lane's committee that its latest relay topology calls absent. */
  IntStream streamAbsentMembers() {
    RelayTopology topology = getLatest().topology();
    return topology == null
        ? IntStream.empty()
        : topology.roles().absentMembers().stream().filter(committee::contains);
  }

  public boolean isRelayParent(int member) {
    return routes.values().stream().anyMatch(route -> route.relayParent() == member);
  }

  public boolean isRelayParentOf(int member, Proposal batch) {
    return getRoute(batch).relayParent() == member;
  }

  /** Returns whether this replica is a validator behind a hub, which the leader could supply. */
  public boolean mayBypassHub() {
    int relayParent = getLatest().relayParent();
    return committee.contains(self)
        && committee.getSize() <= MAX_BYPASS_COPIES_PER_LANE * epoch.getLaneCount()
        && relayParent >= 0
        && relayParent != committee.getLeader(getLatestView());
  }

  /** Keeps a relay topology if it is new and valid. */
  public void addTopology(int sender, RelayTopology topology) {
    Rank rank = topology.getRank(epoch);
    if (!rank.isAbove(routes.firstKey()) || routes.containsKey(rank) || faultySenders.get(sender)) {
      return;
    }
    int leader = committee.getLeader(rank.view());
    if (sender != self && !isValid(topology, leader)) {
      faultySenders.set(sender);
      misbehavior.reportMisbehavior(sender, "invalid relay topology for " + committee.getEngine());
      return;
    }
    RelayPlan plan = new RelayPlan(epoch, committee, leader, topology.roles());
    routes.put(rank, createRoute(topology, plan));
    if (routes.size() > MAX_ROUTE_COUNT) {
      routes.pollFirstEntry();
    }
  }

  /** Drops the relay topologies that apply only to batches below {@code ordered}. */
  public void removeBelow(Rank ordered) {
    Rank current = routes.floorKey(ordered);
    if (current != null) {
      routes.headMap(current).clear();
    }
  }

  private boolean isValid(RelayTopology topology, int leader) {
    BitSet slots = topology.roles().relaySlots();
    return leader >= 0
        && slots.length() <= committee.getSize()
        && topology.roles().weights().size() == committee.getSize()
        && slots.cardinality() >= RelayPlan.getMinRelayCount(committee)
        && !slots.get(committee.getIndex(leader))
        && epoch
            .getCrypto()
            .ed25519()
            .verify(
                epoch.getMember(leader).replyKey(),
                topology.createMessage(epoch),
                topology.signature())
        && isProven(topology.viewCertificate());
  }

  private boolean isProven(@Nullable ViewCertificate certificate) {
    return certificate == null
        || routes.values().stream()
            .map(Route::topology)
            .filter(Objects::nonNull)
            .anyMatch(known -> certificate.equals(known.viewCertificate()))
        || committee.verifyCertificate(certificate);
  }

  private Route createRoute(@Nullable RelayTopology topology, RelayPlan plan) {
    return new Route(topology, plan, plan.getRelayParent(self), plan.listReceivers(self));
  }
}
