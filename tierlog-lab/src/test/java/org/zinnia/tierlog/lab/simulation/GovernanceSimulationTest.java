package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GovernanceSimulationTest {
  private static final int SEED_COUNT = 12;

  @Test
  void everyInvariantHoldsWhileMembersKeysAndCommitteesChangeUnderFaults() {
    List<String> proposals = new ArrayList<>();
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      Scenario scenario = Scenario.draw(seed, new Scenario.Overrides(8, 2, null, true, false));
      Simulation simulation =
          new Simulation(
              scenario,
              line -> {
                if (line.contains("governance proposes")) {
                  proposals.add(line);
                }
              });
      assertThat(simulation.runScenario().failure()).as("seed %d", seed).isNull();
    }

    assertThat(proposals)
        .anyMatch(line -> line.contains("changed [8]"))
        .anyMatch(line -> !line.contains("removed []"))
        .anyMatch(line -> line.contains(" 1 committees"));
  }
}
