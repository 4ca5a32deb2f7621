package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junitpioneer.jupiter.ExpectedToFail;

/** It needs 20 GiB of heap and several minutes, so it runs only with {@code -Dsimulation.large}. */
@EnabledIfSystemProperty(named = "simulation.large", matches = "true")
@Timeout(value = 30, unit = TimeUnit.MINUTES)
class ThousandMembersTest {
  /** What the measured replicas did with the 1.5 cores that contention left them. */
  private static final int CAPACITY_MEGABYTES_PER_S = 72;

  /** The load rises from 35,000 to 120,000 instructions/s, which is two thirds of that capacity. */
  @Test
  @ExpectedToFail(
      value = "Bug 800: 992 members on two contended cores each do not carry 120,000/s",
      withExceptions = AssertionError.class)
  void theTargetLoadIsSavedWithinTwoSeconds() {
    LoadScenario scenario =
        new LoadScenario(
            992,
            40,
            LoadScenario.CONTINENTAL,
            14,
            CAPACITY_MEGABYTES_PER_S,
            33,
            LoadFault.parse("overload_2x"),
            2,
            1,
            0);

    assertThat(new LoadSimulation(scenario, Fixtures.SEED).runLoad().worstP99Ms()).isLessThan(2000);
  }
}
