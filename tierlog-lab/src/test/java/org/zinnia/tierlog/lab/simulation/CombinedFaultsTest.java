package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;

/** Runs observers together with governance and disk loss, at the latest protocol version. */
class CombinedFaultsTest {
  @ParameterizedTest(name = "hasGovernance={0}, hasDiskLoss={1}")
  @CsvSource({"true, false", "false, true", "true, true"})
  void everyInvariantHoldsInASampleOfSeeds(boolean hasGovernance, boolean hasDiskLoss)
      throws InterruptedException {
    Campaign campaign = new Campaign(createOverrides(hasGovernance, hasDiskLoss), null);

    assertThat(campaign.runSeeds(1, 8, 1).failures())
        .as(
            "replay with: tierlog simulate --members 5 --observers --trace --seed SEED, and the case's options")
        .isEmpty();
  }

  @Test
  void everyInvariantHoldsInSeed3001484() throws InterruptedException {
    Campaign campaign = new Campaign(createOverrides(4, true, true), null);

    assertThat(campaign.runSeeds(3_001_484, 1, 1).failures()).isEmpty();
  }

  @Test
  void theGenesisHasTheRequestedProtocolVersion() {
    Cluster cluster = new Cluster(Scenario.draw(1, createOverrides(true, true)).cluster(), 1);

    assertThat(cluster.getEpoch(0).getConfiguration().version()).isEqualTo(ProtocolVersion.LATEST);
    assertThat(cluster.getSpec().hasObservers()).isTrue();
    assertThat(cluster.getSpec().hasGovernance()).isTrue();
  }

  private static Scenario.Overrides createOverrides(boolean hasGovernance, boolean hasDiskLoss) {
    return createOverrides(5, hasGovernance, hasDiskLoss);
  }

  private static Scenario.Overrides createOverrides(
      int memberCount, boolean hasGovernance, boolean hasDiskLoss) {
    return new Scenario.Overrides(
        memberCount,
        null,
        null,
        hasGovernance,
        hasDiskLoss,
        /* hasRetention= */ false,
        /* hasObservers= */ true,
        ProtocolVersion.LATEST);
  }
}
