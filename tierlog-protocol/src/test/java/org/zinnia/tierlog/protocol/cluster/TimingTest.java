package org.zinnia.tierlog.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class TimingTest {
  /** A genesis or a governance record may carry any valid parameters, and must not be refused. */
  @Property(tries = 2000)
  void allValidParametersGiveOrderedTimeouts(
      @ForAll @IntRange(min = 1, max = 50_000) int roundTripMs,
      @ForAll @IntRange(min = 1, max = 200_000) int intervalMs,
      @ForAll @IntRange(max = 200_000) int laneSlackMs,
      @ForAll @IntRange(max = 200_000) int blockSlackMs,
      @ForAll @IntRange(min = 1, max = 600_000) int resendTimeoutMs,
      @ForAll @IntRange(max = 5000) int paceMs) {
    int minTimeoutMs = 4 * roundTripMs + intervalMs;
    Timing timing =
        Timing.derive(
                new Parameters(
                    roundTripMs,
                    intervalMs,
                    intervalMs,
                    minTimeoutMs + laneSlackMs,
                    minTimeoutMs + blockSlackMs,
                    resendTimeoutMs,
                    0,
                    8 << 20,
                    1000,
                    ""))
            .withPace(paceMs);

    assertThat(
            List.of(
                timing.roundTripMs(),
                timing.hubTimeoutMs(),
                timing.proposalTimeoutMs(),
                timing.blockTimeoutMs(),
                timing.orderDeadlineMs()))
        .isSorted();
  }

  /** Bug 800: the deadline at 992 members was shorter than the leader's remedy for a late batch. */
  @Example
  void theOrderDeadlineCoversTheFanOutOfALargeMembership() {
    Timing timing = Timing.derive(Parameters.derive(154, 2, 40).scaleForMembers(992));

    assertThat(timing.computeOrderDeadlineMs(120)).isEqualTo(timing.orderDeadlineMs());
    assertThat(timing.computeOrderDeadlineMs(992)).isEqualTo(2735);
  }
}
