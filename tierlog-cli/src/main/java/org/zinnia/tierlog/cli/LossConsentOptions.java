package org.zinnia.tierlog.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.governance.LossConsent;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Names the data that a recovery plan gives up. Each step needs the same options, so a proposer
 * cannot give up data in the name of those who sign.
 */
final class LossConsentOptions {
  @Option(
      names = "--ignore-member",
      paramLabel = "M",
      description =
          "Resume without this member's replica, and give up whatever only it holds. Repeatable.")
  List<Integer> ignoredMembers = new ArrayList<>();

  @Option(
      names = "--ignore-observer",
      paramLabel = "ID",
      description =
          "Copy nothing from this standby, observer or learner, and give up whatever only it holds. Repeatable.")
  List<Integer> ignoredFollowers = new ArrayList<>();

  @Option(
      names = "--give-up-from-index",
      paramLabel = "I",
      description = "Agree that saved instructions from this index on may be lost.")
  @Nullable Long firstDiscardedIndex;

  @Option(
      names = "--give-up-height",
      paramLabel = "H",
      description =
          "Give up the certified blocks that no replica of the plan holds, up to this height.")
  long maxDiscardedHeight;

  @Mixin KnownChangeOptions changes = new KnownChangeOptions();

  LossConsent createConsent() {
    Checks.checkRange("--give-up-height", maxDiscardedHeight, 0, Limits.MAX_COUNTER);
    return new LossConsent(ignoredMembers, maxDiscardedHeight);
  }

  /** Returns the ids of all replicas whose data the options give up, with or without a vote. */
  Set<Integer> getIgnoredNodes() {
    return Stream.concat(ignoredMembers.stream(), ignoredFollowers.stream())
        .collect(Collectors.toSet());
  }

  /** Throws {@link IllegalArgumentException} unless the options cover every index at risk. */
  void checkFirstIndex(RecoverySummary summary) {
    if (firstDiscardedIndex != null) {
      Checks.checkRange("--give-up-from-index", firstDiscardedIndex, 0, Limits.MAX_COUNTER);
    }
    Checks.checkArgument(
        !summary.mayLoseInstructions()
            || (firstDiscardedIndex != null && firstDiscardedIndex <= summary.firstIndexAtRisk()),
        "the recovery plan may lose %s. Compare that with your receipts. To keep more, start a replica with later data, and propose a new plan. To agree, pass --give-up-from-index %d",
        summary.describeRisk(),
        summary.firstIndexAtRisk());
  }

  /** Throws {@link IllegalArgumentException} unless the options are exactly those of the plan. */
  void checkConsent(RecoveryPlan plan) {
    Checks.checkArgument(
        plan.consent().equals(createConsent()),
        "the recovery plan was proposed with %s, but this command has %s. These options can lose saved instructions: pass the same ones only if you agree",
        formatOptions(plan.consent()),
        formatOptions(createConsent()));
  }

  private static String formatOptions(LossConsent consent) {
    StringJoiner options =
        new StringJoiner(" ").setEmptyValue("neither --ignore-member nor --give-up-height");
    consent.ignoredMembers().forEach(member -> options.add("--ignore-member " + member));
    if (consent.maxDiscardedHeight() > 0) {
      options.add("--give-up-height " + consent.maxDiscardedHeight());
    }
    return options.toString();
  }
}
