package org.zinnia.tierlog.lab.stress;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.fault.FaultAction;

/**
 * A lab that first carries a normal load, and then that load under stress.
 *
 * @param ratePerS the normal load of the busy members. The last member is quiet.
 */
public record StressCase(String name, Layout layout, int ratePerS, Stress stress) {
  /**
   * The lab of a case.
   *
   * @param bandwidthMbitS replaces that of the network, unless it is null
   * @param cpuCount how many CPUs all replicas share, or null for all
   */
  public record Layout(
      int memberCount,
      int committeeCount,
      @Nullable Integer bandwidthMbitS,
      @Nullable Integer cpuCount) {
    int getQuietMember() {
      return memberCount - 1;
    }
  }

  /** What a case adds to the normal load. */
  public sealed interface Stress {}

  /** The busy members offer a multiple of {@code capacityPerS}. */
  record Overload(int capacityPerS, int durationS, boolean isDiskThrottled) implements Stress {}

  record Followers(int countPerReplica) implements Stress {}

  /** The quiet member also sends one instruction of the maximum size a second. */
  record LargeInstructions() implements Stress {}

  /** All members but the first and the quiet one sign a bundle for each instruction. */
  record SmallBundles(int normalRatePerS, int ratePerS) implements Stress {}

  record Failure(FaultAction action, String selector, int durationS) implements Stress {}

  record EpochChange() implements Stress {}
}
