package org.zinnia.tierlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.consensus.message.EngineMessage.Heartbeat;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;

class CandidateSweepTest {
  private static final int SIZE = 100;
  private static final SigningCluster CLUSTER = new SigningCluster(SIZE, 1);

  /** One more than the validators that a quorum can exclude. */
  private static final int REACH = 34;

  /** The last candidate of round 0, which no sweep of that round reaches. */
  private final ValidatorFixture fixture = new ValidatorFixture(CLUSTER, Tier.TOP_LAYER, SIZE - 1);

  private final List<Integer> candidates = fixture.validators.getCandidates(0);
  private final CandidateSweep sweep =
      new CandidateSweep(fixture.config, fixture.createPeers(), fixture.clock, 0);

  @Test
  void withoutAnswersItDoublesItsReachEachRoundTripUntilItCoversMoreThanAQuorumExcludes() {
    int start = 0;
    for (int end : List.of(4, 8, 16, 32, REACH)) {
      assertThat(pollRoundTrip()).isEqualTo(candidates.subList(start, end));
      if (start == 0) {
        assertThat(poll()).as("before the first candidates have had their fan-out time").isEmpty();
        fixture.clock.setTime(fixture.clock.getNowMs() + fixture.config.getFanOutMs(), 0);
      }
      start = end;
    }
  }

  @Test
  void sendsNothingMoreWithinARoundTrip() {
    poll();
    fixture.clock.setTime(ValidatorFixture.ROUND_TRIP_MS - 1, 0);

    assertThat(poll()).isEmpty();
  }

  @Test
  void stopsAtFourAnswersAndRepeatsEachTimeoutWithSixteenCandidatesAndOneInRotation() {
    int roundTripCount = ValidatorFixture.TIMEOUT_MS / ValidatorFixture.ROUND_TRIP_MS;
    for (int pass = 0; pass < 40; pass++) {
      List<Integer> expected = new ArrayList<>(candidates.subList(0, pass == 0 ? 4 : 16));
      if (pass > 0) {
        expected.add(candidates.get(16 + (pass - 1) % (REACH - 16)));
      }
      List<Integer> recipients = new ArrayList<>();
      for (int step = 0; step < roundTripCount; step++) {
        recipients.addAll(pollRoundTrip());
        recipients.forEach(sweep::onAnswer);
      }
      assertThat(recipients).as("pass %d", pass).containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  private List<Integer> pollRoundTrip() {
    List<Integer> recipients = poll();
    fixture.clock.setTime(fixture.clock.getNowMs() + ValidatorFixture.ROUND_TRIP_MS, 0);
    return recipients;
  }

  private List<Integer> poll() {
    sweep.poll(() -> new Heartbeat(fixture.genesis));
    return fixture.host.takeRecipients();
  }
}
