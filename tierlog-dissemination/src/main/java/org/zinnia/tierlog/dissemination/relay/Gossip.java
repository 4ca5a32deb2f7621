package org.zinnia.tierlog.dissemination.relay;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.BatchOffer;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchOffers;
import org.zinnia.tierlog.core.message.DisseminationMessage.LaneCommit;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;

/**
 * Offers the newest batch of each lane to a few fixed <em>neighbours</em>. They take turns, so a
 * replica hears from one of its own in each interval, at the cost of one message.
 */
public final class Gossip {
  /** The distances to the neighbours, each way, on the ring of a region. */
  private static final List<Integer> REGIONAL_OFFSETS = List.of(1, 3, 8, 21);

  /** A member of such a region has four more neighbours, or a third could include all of them. */
  private static final int MAX_SMALL_REGION_SIZE = 5;

  private static final int MIN_INTERVAL_MS = 16;
  private static final int INTERVALS_PER_BATCH = 5;

  private final StepClock clock;
  private final Outbox outbox;
  private final Epoch epoch;

  /** By neighbour, in the order of their turns: the offers that each lacks, by lane. */
  private final SequencedMap<Integer, Map<Integer, BatchOffer>> unsentOffers =
      new LinkedHashMap<>();

  private final Deadline nextMessage;
  private boolean hasUnsentOffers;

  public Gossip(StepClock clock, Outbox outbox, Epoch epoch) {
    this.clock = clock;
    this.outbox = outbox;
    this.epoch = epoch;
    this.nextMessage = new Deadline(clock);
    listNeighbors(epoch, outbox.getSelf())
        .forEach(neighbor -> unsentOffers.put(neighbor, new TreeMap<>()));
  }

  /** Lists up to eight members of the region and about two of others. The relation is symmetric. */
  public static Set<Integer> listNeighbors(Epoch epoch, int self) {
    ValidatorSet voters = epoch.getValidators();
    if (!voters.contains(self)) {
      return Set.of();
    }
    // The candidates' order is a shuffle that no member chooses, so nobody picks its neighbours.
    List<Integer> ring =
        Stream.concat(voters.getCandidates(0).stream(), voters.getMembers().stream())
            .distinct()
            .sorted(Comparator.comparing(member -> epoch.getMember(member).region()))
            .toList();
    String region = epoch.getMember(self).region();
    List<Integer> regionalRing =
        ring.stream().filter(member -> epoch.getMember(member).region().equals(region)).toList();

    Set<Integer> neighbors = new LinkedHashSet<>();
    addRingNeighbors(neighbors, regionalRing, self, REGIONAL_OFFSETS);
    addRingNeighbors(neighbors, ring, self, List.of(1, ring.size() * 2 / 5));
    Map<String, Long> regionSizes =
        ring.stream()
            .collect(
                Collectors.groupingBy(
                    member -> epoch.getMember(member).region(), Collectors.counting()));
    IntPredicate isInSmallRegion =
        member ->
            regionSizes.getOrDefault(epoch.getMember(member).region(), 0L) <= MAX_SMALL_REGION_SIZE;
    Set<Integer> spares = new LinkedHashSet<>();
    addRingNeighbors(spares, ring, self, List.of(ring.size() / 6, ring.size() / 4));
    spares.stream()
        .filter(spare -> isInSmallRegion.test(self) || isInSmallRegion.test(spare))
        .forEach(neighbors::add);
    neighbors.remove(self);
    return neighbors;
  }

  private static void addRingNeighbors(
      Set<Integer> neighbors, List<Integer> ring, int self, List<Integer> offsets) {
    int index = ring.indexOf(self);
    for (int offset : offsets) {
      neighbors.add(ring.get(Math.floorMod(index + offset, ring.size())));
      neighbors.add(ring.get(Math.floorMod(index - offset, ring.size())));
    }
  }

  public boolean isNeighbor(int member) {
    return unsentOffers.containsKey(member);
  }

  /** Reports a batch that this replica would push to a new subscriber. */
  public void addOffer(BatchOffer offer) {
    unsentOffers.values().forEach(offers -> offers.put(offer.engine().lane(), offer));
    hasUnsentOffers = true;
  }

  /** Sends a verified commit to all neighbours at once. */
  public void offerCommit(QuorumCertificate commit) {
    outbox.multicast(unsentOffers.keySet(), new LaneCommit(commit));
  }

  /** A neighbour needs no offer of a batch that it has offered itself. */
  public void onOffer(int neighbor, BatchOffer offer) {
    Objects.requireNonNull(unsentOffers.get(neighbor))
        .computeIfPresent(
            offer.engine().lane(), (_, own) -> own.batch().equals(offer.batch()) ? null : own);
  }

  /**
   * Sends the next neighbour what it lacks, if that is due. Congestion delays repairs, and so
   * offers.
   */
  public void poll(IntSupplier subscriberCount, long congestionMs) {
    if (!hasUnsentOffers || !nextMessage.hasExpired()) {
      return;
    }
    Integer neighbor =
        unsentOffers.entrySet().stream()
            .filter(entry -> !entry.getValue().isEmpty())
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse(null);
    hasUnsentOffers = neighbor != null;
    if (neighbor != null) {
      Map<Integer, BatchOffer> offers =
          Objects.requireNonNull(unsentOffers.putLast(neighbor, new TreeMap<>()));
      outbox.send(
          neighbor,
          new BatchOffers(
              epoch.getValidators().getEngine(),
              subscriberCount.getAsInt(),
              List.copyOf(offers.values())));
      int laneIntervalMs = clock.applyPace(epoch.getTiming()).laneIntervalMs();
      nextMessage.restart(
          Math.max(MIN_INTERVAL_MS, (laneIntervalMs + congestionMs) / INTERVALS_PER_BATCH));
    }
  }
}
