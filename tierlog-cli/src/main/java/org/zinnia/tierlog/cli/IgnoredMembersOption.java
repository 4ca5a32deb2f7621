package org.zinnia.tierlog.cli;

import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Option;

/** Names the members whose data a recovery plan gives up. Each step needs it, as a consent. */
final class IgnoredMembersOption {
  @Option(
      names = "--ignore-member",
      paramLabel = "M",
      description = "Disregard this member's answer, and give up its later data. Repeatable.")
  Set<Integer> members = new TreeSet<>();
}
