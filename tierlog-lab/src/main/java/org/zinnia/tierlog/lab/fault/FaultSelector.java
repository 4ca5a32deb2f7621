package org.zinnia.tierlog.lab.fault;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.zinnia.tierlog.protocol.Checks;

/** Names the replicas of a fault: by member id, or by the role that they have at that time. */
public sealed interface FaultSelector {
  /** Parses a selector such as {@code members:3,17} or {@code leader:top_layer}. */
  @JsonCreator
  static FaultSelector parse(String text) {
    String normalized = text.strip().toLowerCase(Locale.ROOT).replaceFirst("\\s*:\\s*", ":");
    if (normalized.startsWith(Members.PREFIX)) {
      return Members.parseList(normalized.substring(Members.PREFIX.length()));
    }
    for (Role role : Role.values()) {
      if (role.text.equals(normalized)) {
        return role;
      }
    }
    throw new IllegalArgumentException(
        "selector is \""
            + text
            + "\", expected members:ID,ID,... or one of "
            + Arrays.toString(Role.values()));
  }

  /** Returns the form that {@link #parse} accepts. */
  @JsonValue
  @Override
  String toString();

  /** The listed members, in ascending order. */
  record Members(List<Integer> members) implements FaultSelector {
    private static final String PREFIX = "members:";

    public Members {
      members = members.stream().distinct().sorted().toList();
    }

    private static Members parseList(String list) {
      List<String> ids = Arrays.stream(list.split(",", -1)).map(String::strip).toList();
      for (String id : ids) {
        Checks.checkArgument(
            id.matches("[0-9]{1,9}"), "selector lists \"%s\", expected a member id such as 3", id);
      }
      return new Members(ids.stream().map(Integer::valueOf).toList());
    }

    @Override
    public String toString() {
      return members.stream().map(String::valueOf).collect(Collectors.joining(",", PREFIX, ""));
    }
  }

  /** A set of replicas that depends on the lab's size or state. */
  enum Role implements FaultSelector {
    ALL("all"),
    TOP_LAYER_LEADER("leader:top_layer"),
    BUSIEST_LANE_LEADER("leader:one_committee"),
    EVERY_LANE_LEADER("leader:every_committee"),
    EVERY_LEADER("leader:all"),
    BUSIEST_COMMITTEE("committee:busiest"),
    EVEN_THIRD("third:even"),
    BUSIEST_THIRD("third:busiest"),
    PACKED_THIRD("third:packed"),
    RANDOM_THIRD("third:random");

    private final String text;

    Role(String text) {
      this.text = text;
    }

    @Override
    public String toString() {
      return text;
    }
  }
}
