package org.zinnia.tierlog.mempool.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.MempoolMessage.Probe;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;

/** Member 0 of ten, whose peers the test plays. Members 1 to 3 are the faulty third. */
class PaceMonitorTest {
  private static final int USUAL_ROUND_TRIP_MS = 40;
  private static final int NEVER_MS = 1_000_000;

  private final Epoch epoch = new SigningCluster(10, 1).getEpoch();
  private final int maxRoundTripMs = epoch.getTiming().roundTripMs();
  private final StepClock clock = new StepClock(0, 0);
  private final List<Answer> answers = new ArrayList<>();
  private final PaceMonitor monitor =
      new PaceMonitor(clock, new Outbox(0, this::answerProbe, clock), new SplittableRandom(1));
  private IntUnaryOperator roundTripsMs = _ -> USUAL_ROUND_TRIP_MS;
  private IntUnaryOperator reportedDelaysMs = _ -> 0;

  private int ownDelayMs;

  private record Answer(int member, Probe probe, long dueMs) {}

  @BeforeEach
  void measureUsualRoundTrips() {
    clock.setQueueDelayUs(0);
    runFor(3000);
    assertThat(clock.getPaceMs()).isZero();
  }

  @Test
  void thePaceFollowsLongerRoundTripsAndReturnsToZero() {
    reportedDelaysMs = _ -> ownDelayMs;
    roundTripsMs = _ -> 400;
    runFor(2400);
    assertThat(clock.getPaceMs()).isEqualTo(400 - USUAL_ROUND_TRIP_MS - maxRoundTripMs / 4);

    roundTripsMs = _ -> USUAL_ROUND_TRIP_MS;
    runFor(8000);
    assertThat(clock.getPaceMs()).isZero();
  }

  @Test
  void thePaceFollowsAShortageOfCpuUpToItsLimit() {
    clock.setQueueDelayUs(100_000);
    reportedDelaysMs = _ -> 120;
    runFor(1000);
    assertThat(clock.getPaceMs()).isEqualTo(120);

    reportedDelaysMs = _ -> Integer.MAX_VALUE;
    runFor(1000);
    assertThat(clock.getPaceMs()).isEqualTo(4 * maxRoundTripMs);
  }

  /** Its validators' limits would not cover the longer intervals of such a leader. */
  @Test
  void aReplicaThatAloneIsSlowHardlyRaisesItsPace() {
    roundTripsMs = _ -> 600;
    clock.setQueueDelayUs(100_000);
    runFor(5000);

    assertThat(ownDelayMs).isGreaterThan(1000);
    assertThat(clock.getPaceMs()).isEqualTo(maxRoundTripMs / 4);
  }

  /** Bug 1640. */
  @Test
  void reportsThatTheOwnProbesDoNotConfirmLeaveThePace() {
    reportedDelaysMs = _ -> 600;
    runFor(5000);

    assertThat(clock.getPaceMs()).isZero();
  }

  @Test
  void aLyingThirdCannotRaiseThePace() {
    roundTripsMs = member -> member <= 3 ? 900 : USUAL_ROUND_TRIP_MS;
    reportedDelaysMs = member -> member <= 3 ? Integer.MAX_VALUE : 0;
    runFor(5000);

    assertThat(clock.getPaceMs()).isZero();
  }

  @Test
  void aLyingThirdCannotHideAShortageOfCpu() {
    clock.setQueueDelayUs(14_000);
    reportedDelaysMs = member -> member <= 3 ? 0 : 120;
    runFor(2000);

    assertThat(clock.getPaceMs()).isEqualTo(120);
  }

  @Test
  void silentPeersRaiseThePaceOnlyWithTheOwnQueue() {
    roundTripsMs = _ -> NEVER_MS;
    runFor(10_000);
    assertThat(clock.getPaceMs()).isZero();

    clock.setQueueDelayUs(14_000);
    runFor(200);
    assertThat(clock.getPaceMs()).isEqualTo(120);
  }

  @Test
  void probesThatAnOutageHasHeldDoNotRaiseThePace() {
    reportedDelaysMs = _ -> ownDelayMs;
    long endMs = clock.getNowMs() + 10_000;
    roundTripsMs = _ -> USUAL_ROUND_TRIP_MS + (int) Math.max(0, endMs - clock.getNowMs());

    for (int step = 0; step < 120; step++) {
      runFor(100);
      assertThat(ownDelayMs).isZero();
      assertThat(clock.getPaceMs()).isZero();
    }
  }

  private void answerProbe(Collection<Integer> members, PeerMessage message) {
    Probe probe = (Probe) message;
    ownDelayMs = probe.delayMs();
    for (int member : members) {
      answers.add(
          new Answer(
              member,
              new Probe(probe.engine(), probe.sentMs(), reportedDelaysMs.applyAsInt(member), true),
              clock.getNowMs() + roundTripsMs.applyAsInt(member)));
    }
  }

  private void runFor(int durationMs) {
    for (int step = 0; step < durationMs; step++) {
      clock.setTime(clock.getNowMs() + 1, 0);
      for (Answer answer : answers) {
        if (answer.dueMs() == clock.getNowMs()) {
          monitor.onProbe(answer.member(), answer.probe());
        }
      }
      monitor.poll(epoch);
    }
  }
}
