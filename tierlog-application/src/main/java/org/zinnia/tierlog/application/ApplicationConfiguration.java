package org.zinnia.tierlog.application;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The part of the genesis and of later governance records that an application can read.
 *
 * @param members indexed by member id. A removed member keeps its entry.
 * @param settings the application's own settings, which iterate in key order
 */
public record ApplicationConfiguration(List<MemberInfo> members, Map<String, String> settings) {
  public ApplicationConfiguration {
    members = List.copyOf(members);
    settings = Collections.unmodifiableSortedMap(new TreeMap<>(settings));
  }

  /** Returns whether {@code member}, which may be any integer, is the id of a current member. */
  public boolean isActive(int member) {
    return member >= 0 && member < members.size() && members.get(member).isActive();
  }
}
