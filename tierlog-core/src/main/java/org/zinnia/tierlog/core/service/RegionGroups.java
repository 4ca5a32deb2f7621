package org.zinnia.tierlog.core.service;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.zinnia.tierlog.protocol.cluster.Epoch;

/** Splits members into groups that one hub can reach without leaving its region. */
public final class RegionGroups {
  private RegionGroups() {}

  /** Splits each region's members into the fewest even groups of at most {@code maxGroupSize}. */
  public static List<List<Integer>> splitMembers(
      Epoch epoch, List<Integer> members, int maxGroupSize) {
    Map<String, List<Integer>> regions =
        members.stream()
            .collect(
                Collectors.groupingBy(
                    member -> epoch.getConfiguration().getMember(member).region(),
                    TreeMap::new,
                    Collectors.toList()));
    List<List<Integer>> groups = new ArrayList<>();
    for (List<Integer> region : regions.values()) {
      int groupCount = Math.ceilDiv(region.size(), maxGroupSize);
      for (int group = 0; group < groupCount; group++) {
        groups.add(
            IntStream.iterate(group, index -> index < region.size(), index -> index + groupCount)
                .mapToObj(region::get)
                .toList());
      }
    }
    return groups;
  }
}
