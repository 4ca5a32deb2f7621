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
import org.zinnia.tierlog.core.message.PeerMessage.RelayRoster;
import org.zinnia.tierlog.core.service.MisbehaviorRecord;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.Proposal;

/** The verified rosters of one lane whose batches may still be on their way. */
public final class RosterHistory {
  private static final int MAX_ROUTE_COUNT = 32;

  private final int self;
  private final MisbehaviorRecord misbehavior;
  private final Epoch epoch;
  private final ValidatorSet committee;
  private final NavigableMap<Rank, Route> routes = new TreeMap<>();

  /** The members that have sent an invalid roster, and get no further signature check. */
  private final BitSet faultySenders = new BitSet();

  /**
   * This replica's part in a roster's plan.
   *
   * @param roster absent for the plan that an epoch starts with
   */
  record Route(
      @Nullable RelayRoster roster, RelayPlan plan, int supplier, List<Integer> receivers) {}

  public RosterHistory(
      int self, MisbehaviorRecord misbehavior, Epoch epoch, ValidatorSet committee) {
    this.self = self;
    this.misbehavior = misbehavior;
    this.epoch = epoch;
    this.committee = committee;
    routes.put(
        new Rank(committee.getFirstView(), 0),
        createRoute(null, RelayPlan.createFirst(epoch, committee)));
  }

  /** Returns the highest view that a roster has proved. */
  public View getLatestView() {
    return routes.lastKey().view();
  }

  Route getLatest() {
    return routes.lastEntry().getValue();
  }

  /** Returns the route of a batch. One that is older than every kept roster gets the oldest. */
  Route getRoute(Proposal batch) {
    Map.Entry<Rank, Route> entry = routes.floorEntry(new Rank(batch.getView(), batch.getHeight()));
    return (entry == null ? routes.firstEntry() : entry).getValue();
  }

  /** Returns the members of this lane's committee that its latest roster calls absent. */
  IntStream streamAbsentMembers() {
    RelayRoster roster = getLatest().roster();
    return roster == null
        ? IntStream.empty()
        : roster.roles().absentMembers().stream().filter(committee::contains);
  }

  public boolean isSupplier(int member) {
    return routes.values().stream().anyMatch(route -> route.supplier() == member);
  }

  /** Keeps a roster if it is new and valid. */
  public void addRoster(int sender, RelayRoster roster) {
    Rank rank = roster.getRank(epoch);
    if (!rank.isAbove(routes.firstKey()) || routes.containsKey(rank) || faultySenders.get(sender)) {
      return;
    }
    int leader = committee.getLeader(rank.view());
    if (sender != self && !isValid(roster, leader)) {
      faultySenders.set(sender);
      misbehavior.reportMisbehavior(sender, "invalid roster for " + committee.getEngine());
      return;
    }
    RelayPlan plan = new RelayPlan(epoch, committee, leader, roster.roles());
    routes.put(rank, createRoute(roster, plan));
    if (routes.size() > MAX_ROUTE_COUNT) {
      routes.pollFirstEntry();
    }
  }

  /** Drops the rosters that apply only to batches below {@code ordered}. */
  public void removeBelow(Rank ordered) {
    Rank current = routes.floorKey(ordered);
    if (current != null) {
      routes.headMap(current).clear();
    }
  }

  private boolean isValid(RelayRoster roster, int leader) {
    BitSet slots = roster.roles().relaySlots();
    return leader >= 0
        && slots.length() <= committee.getSize()
        && roster.roles().weights().size() == committee.getSize()
        && slots.cardinality() >= RelayPlan.getMinRelayCount(committee)
        && !slots.get(committee.getIndex(leader))
        && epoch
            .getCrypto()
            .ed25519()
            .verify(
                epoch.getMember(leader).replyKey(), roster.createMessage(epoch), roster.signature())
        && isProven(roster.viewCertificate());
  }

  private boolean isProven(@Nullable ViewCertificate certificate) {
    return certificate == null
        || routes.values().stream()
            .map(Route::roster)
            .filter(Objects::nonNull)
            .anyMatch(known -> certificate.equals(known.viewCertificate()))
        || committee.verifyCertificate(certificate);
  }

  private Route createRoute(@Nullable RelayRoster roster, RelayPlan plan) {
    return new Route(roster, plan, plan.getSupplier(self), plan.listReceivers(self));
  }
}
