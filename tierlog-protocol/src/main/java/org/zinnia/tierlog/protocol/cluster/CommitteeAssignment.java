package org.zinnia.tierlog.protocol.cluster;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * Splits the membership into committees whose sizes, and shares of each region, differ by at most
 * one.
 */
public final class CommitteeAssignment {
  private static final int PREFERRED_COMMITTEE_SIZE = 25;

  private CommitteeAssignment() {}

  public static int getDefaultCommitteeCount(int memberCount) {
    return Math.max(1, Math.round((float) memberCount / PREFERRED_COMMITTEE_SIZE));
  }

  /** Returns the size of each committee; the larger ones come first. */
  public static List<Integer> getCommitteeSizes(int memberCount, int committeeCount) {
    return IntStream.range(0, committeeCount)
        .mapToObj(committee -> Math.ceilDiv(memberCount - committee, committeeCount))
        .toList();
  }

  /**
   * Shuffles the members, groups them by region, and deals them to the committees in turn. A
   * member's index in its committee is its slot. Equal slots are therefore mostly in one region.
   */
  public static List<List<Integer>> assignCommittees(Configuration configuration, Hash seed) {
    List<Integer> ids = configuration.listVoters();
    int committeeCount = configuration.committeeCount();
    // Regions are taken in order of first appearance, so a member cannot choose a committee by
    // naming its region.
    Map<String, List<Integer>> membersByRegion = new LinkedHashMap<>();
    for (int id : Shuffle.shuffleMembers(ids, seed, encoder -> encoder.writeString("committees"))) {
      membersByRegion
          .computeIfAbsent(configuration.getMember(id).region(), _ -> new ArrayList<>())
          .add(id);
    }
    List<Integer> order = membersByRegion.values().stream().flatMap(List::stream).toList();
    List<List<Integer>> committees = new ArrayList<>();
    for (int committee = 0; committee < committeeCount; committee++) {
      committees.add(
          IntStream.iterate(
                  committee, index -> index < order.size(), index -> index + committeeCount)
              .mapToObj(order::get)
              .toList());
    }
    return List.copyOf(committees);
  }
}
