package org.zinnia.tierlog.protocol.cluster;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * The candidates of each round of one engine. Candidate 0 follows a rotation, so a deposed leader
 * gets its next turn only after everyone else. The other candidates are a shuffle. Thread-safe.
 *
 * <p>Round 0 and every odd round go to the region that is nearest to a quorum, while it has members
 * left. The largest other region stands in for it. The other rounds are uniform, so that a faulty
 * or lost region costs one round in two. Only the smallest regions, which from {@link
 * ProtocolVersion#REGION_RANKS} on rank last, have the last turns.
 */
final class LeaderSchedule {
  /** The first candidates of an odd round that come from each of its two regions. */
  private static final int REGIONAL_CANDIDATE_COUNT = 2;

  /** The outlying regions together hold at most one member in this many. */
  private static final int OUTLYING_SHARE_DIVISOR = 6;

  private final Hash seed;
  private final EngineId engine;
  private final Configuration configuration;

  /** The leader region and then the largest other one, or none if there is no leader region. */
  private final List<String> preferredRegions;

  /** The members that may lead: those that are not barred, or all if every one is. */
  private final List<Integer> eligibleMembers;

  /** Replicas that the epoch's boundary has changed or promoted. They are still catching up. */
  private final List<Integer> changedMembers;

  private final List<Integer> busyMembers;
  private final Map<String, Integer> regionRanks;
  private final Set<String> outlyingRegions;
  private final List<Integer> rotation;

  /** The most recently used round; a shuffle costs a hash per validator. */
  private volatile Round cachedRound = new Round(-1, List.of());

  private record Round(long number, List<Integer> candidates) {}

  /**
   * Creates a schedule in which {@code busyMembers}, tier 2's first leaders, have the last turns.
   */
  LeaderSchedule(Epoch epoch, EngineId engine, List<Integer> members, List<Integer> busyMembers) {
    this.seed = epoch.getSeed();
    this.engine = engine;
    this.configuration = epoch.getConfiguration();
    this.preferredRegions = listPreferredRegions(members);
    List<Integer> unbarred =
        members.stream().filter(member -> !epoch.getBarredMembers().contains(member)).toList();
    this.eligibleMembers = unbarred.isEmpty() ? members : unbarred;
    this.changedMembers =
        epoch.getStartCheckpoint().listChanges().stream()
            .flatMap(
                change ->
                    change instanceof GovernanceRecord record
                        ? record.proposal().changedMembers().stream().map(MemberChange::id)
                        : change.getNoncesByPromotedMember().keySet().stream())
            .toList();
    this.busyMembers = busyMembers;
    this.regionRanks = rankRegions();
    this.outlyingRegions = findOutlyingRegions();
    this.rotation = createRotation();
  }

  int getCandidateCount() {
    return rotation.size();
  }

  /** Returns the leader of {@code view}, or -1 if there is no such candidate. */
  int getLeader(View view) {
    if (view.candidate() == 0) {
      return getFirstCandidate(view.getRoundInTerm());
    }
    return view.candidate() < rotation.size()
        ? getCandidates(view.round()).get(view.candidate())
        : -1;
  }

  List<Integer> getCandidates(long round) {
    Round cached = cachedRound;
    if (cached.number() != round) {
      cached = new Round(round, orderCandidates(new View(round, 0).getRoundInTerm()));
      cachedRound = cached;
    }
    return cached.candidates();
  }

  int getSuccessor(int leader) {
    return getFirstCandidate(rotation.indexOf(leader) + 1L);
  }

  int getRegionRank(int member) {
    return regionRanks.getOrDefault(getRegion(member), 0);
  }

  boolean isPreferredLeader(int member, int leader) {
    return getRegionRank(member) < getRegionRank(leader)
        && !changedMembers.contains(member)
        && !busyMembers.contains(member);
  }

  /** Ranks the regions besides the leader region. A large one holds more of a quorum. */
  private Map<String, Integer> rankRegions() {
    String leaderRegion = configuration.parameters().leaderRegion();
    Map<String, Long> sizes =
        configuration.listVoters().stream()
            .map(this::getRegion)
            .filter(region -> !leaderRegion.isEmpty() && !region.equals(leaderRegion))
            .collect(Collectors.groupingBy(region -> region, Collectors.counting()));
    Map<String, Integer> ranks = new HashMap<>();
    boolean ranksBySize = configuration.version() >= ProtocolVersion.REGION_RANKS;
    sizes.forEach(
        (region, size) -> {
          long largerCount = sizes.values().stream().filter(other -> other > size).count();
          ranks.put(region, ranksBySize ? 1 + (int) largerCount : 1);
        });
    return ranks;
  }

  /** Finds the smallest regions, whose members are likely to be far from every quorum. */
  private Set<String> findOutlyingRegions() {
    List<Integer> voters = configuration.listVoters();
    int[] ranks = voters.stream().mapToInt(this::getRegionRank).sorted().toArray();
    int maxCentralRank = ranks[ranks.length - 1 - ranks.length / OUTLYING_SHARE_DIVISOR];
    // Some region must stand in for the leader region, however large that is.
    return regionRanks.entrySet().stream()
        .filter(region -> region.getValue() > Math.max(1, maxCentralRank))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  private boolean isOutlying(int member) {
    return outlyingRegions.contains(getRegion(member));
  }

  private int getFirstCandidate(long round) {
    return rotation.get(Math.floorMod(round, rotation.size()));
  }

  private List<Integer> orderCandidates(long round) {
    int first = getFirstCandidate(round);
    Set<Integer> recentLeaders =
        LongStream.range(Math.max(0, round - Quorums.getFaultTolerance(rotation.size())), round)
            .mapToObj(this::getFirstCandidate)
            .collect(Collectors.toSet());
    // The complement keeps this shuffle apart from the two that the rotation is drawn from.
    List<Integer> candidates =
        shuffleMembers(~round).stream()
            .sorted(
                Comparator.comparing((Integer member) -> member != first)
                    .thenComparing(recentLeaders::contains)
                    .thenComparing(changedMembers::contains)
                    .thenComparing(this::isOutlying))
            .toList();
    if (round % 2 == 0) {
      return candidates;
    }

    Set<Integer> reordered = new LinkedHashSet<>(List.of(first));
    for (String region : preferredRegions) {
      candidates.stream()
          .filter(member -> getRegion(member).equals(region))
          .filter(member -> !recentLeaders.contains(member) && !changedMembers.contains(member))
          .limit(REGIONAL_CANDIDATE_COUNT)
          .forEach(reordered::add);
    }
    reordered.addAll(candidates);
    return List.copyOf(reordered);
  }

  private List<String> listPreferredRegions(List<Integer> members) {
    String leaderRegion = configuration.parameters().leaderRegion();
    Stream<String> largestOther =
        members.stream()
            .map(this::getRegion)
            .filter(region -> !region.equals(leaderRegion))
            .collect(Collectors.groupingBy(region -> region, TreeMap::new, Collectors.counting()))
            .entrySet()
            .stream()
            .max(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .stream();
    return leaderRegion.isEmpty()
        ? List.of()
        : Stream.concat(Stream.of(leaderRegion), largestOther).toList();
  }

  private String getRegion(int member) {
    return configuration.getMember(member).region();
  }

  private List<Integer> createRotation() {
    Comparator<Integer> anyRegion =
        Comparator.<Integer, Boolean>comparing(changedMembers::contains)
            .thenComparing(busyMembers::contains);
    Comparator<Integer> leaderRegion = anyRegion.thenComparingInt(this::getRegionRank);
    Set<Integer> leaders =
        new LinkedHashSet<>(List.of(Collections.min(shuffleMembers(0), leaderRegion)));
    // The sorts are stable, so the shuffle breaks ties.
    List<Integer> shuffled = shuffleMembers(1);
    Iterator<Integer> oddTurns = shuffled.stream().sorted(leaderRegion).iterator();
    Iterator<Integer> evenTurns =
        shuffled.stream().sorted(anyRegion.thenComparing(this::isOutlying)).iterator();
    while (leaders.size() < shuffled.size()) {
      leaders.add((leaders.size() % 2 == 1 ? oddTurns : evenTurns).next());
    }
    return List.copyOf(leaders);
  }

  private List<Integer> shuffleMembers(long salt) {
    return Shuffle.shuffleMembers(eligibleMembers, seed, out -> out.write(engine).writeLong(salt));
  }
}
