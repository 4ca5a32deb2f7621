package org.zinnia.tierlog.protocol.log;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;

/**
 * The blocks that a {@link ApplicationSpec#retroactive} governance record has executed again. No
 * state from {@code firstHeight} to below {@code lastHeight} is ever certified, since replicas may
 * have computed it under either application.
 *
 * @param firstHeight the first height whose execution the record's checkpoint does not certify
 * @param lastHeight the height of the record
 */
public record RetroactiveUpgrade(long firstHeight, long lastHeight, ApplicationSpec application) {
  /** Returns the upgrade that {@code checkpoint} records, or null. */
  public static @Nullable RetroactiveUpgrade findIn(Checkpoint checkpoint) {
    return checkpoint.listApplications().reversed().stream()
        .filter(ApplicationSpec::retroactive)
        .findFirst()
        .map(
            application ->
                new RetroactiveUpgrade(
                    checkpoint.executedHeight() + 1, checkpoint.height(), application))
        .orElse(null);
  }

  public static List<RetroactiveUpgrade> listUpgrades(List<OrderCertificate> boundaries) {
    return boundaries.stream()
        .flatMap(boundary -> Stream.ofNullable(findIn(boundary.checkpoint())))
        .toList();
  }

  /**
   * Returns the application of the last of {@code upgrades} that covers {@code height}, or null.
   */
  public static @Nullable ApplicationSpec findApplication(
      List<RetroactiveUpgrade> upgrades, long height) {
    for (RetroactiveUpgrade upgrade : upgrades.reversed()) {
      if (upgrade.firstHeight <= height && height <= upgrade.lastHeight) {
        return upgrade.application;
      }
    }
    return null;
  }

  /** Returns whether no checkpoint may certify the state at {@code height}. */
  public boolean excludesState(long height) {
    return firstHeight <= height && height < lastHeight;
  }
}
