package org.zinnia.tierlog.gateway.payment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.gateway.payment.Payments.createPayment;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Bug 6: a jump of the log's time expired keys early, so a retry paid twice. */
class RetentionClockTest {
  private static final StreamSet STREAMS = new StreamSet(ModelLog.MEMBER, 256, 2, 8);
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();
  private static final Duration RETENTION = Duration.ofHours(24);

  private final ModelLog log = new ModelLog();
  private final MemoryKeyTable table = new MemoryKeyTable();
  private final ModelProcess process;

  RetentionClockTest() {
    log.timeMs = 1000 * HOUR_MS;
    process = startProcess(table, 0);
    assertThat(process.trySubmit(List.of(createPayment("a", 1)))).isPresent();
    process.drainSubmissions();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAKeyThroughAJumpThatTheHostDoesNotConfirm(boolean isJumpLost) {
    log.skipTime(48 * HOUR_MS);
    log.isLostTime = _ -> isJumpLost;
    process.clockErrorMs = -48 * HOUR_MS;

    process.writer.proveOwnership().join();

    assertThat(process.writer.findPayment("a")).isPresent();
    assertKeyPresence(-48 * HOUR_MS, true);
  }

  @Test
  void keepsAKeyForItsTrueRetentionWhileTheLogRunsAhead() {
    log.skipTime(2 * HOUR_MS);
    log.timeMs += 23 * HOUR_MS;
    assertKeyPresence(-2 * HOUR_MS, true);

    log.timeMs += 2 * HOUR_MS;
    assertKeyPresence(-2 * HOUR_MS, false);
  }

  /** Bug 190: no single jump explained half of the difference. */
  @ParameterizedTest
  @ValueSource(ints = {3, 840})
  void keepsAKeyThroughSeveralJumps(int jumpCount) {
    for (int count = 0; count < jumpCount; count++) {
      log.skipTime(42 * HOUR_MS / jumpCount);
      log.timeMs += 2000;
    }

    assertKeyPresence(-42 * HOUR_MS, true);
  }

  /** Bug 190. */
  @Test
  void keepsAKeyThroughAJumpThatIsSmallerThanTheHostsError() {
    log.skipTime(2 * HOUR_MS);
    log.timeMs += 23 * HOUR_MS;

    assertKeyPresence(-8 * HOUR_MS, true);
  }

  /** Bug 190. */
  @Test
  void findsTheSmallestJumpAnywhereInTheRetention() {
    long jumpMs = 120_001;
    log.skipTime(jumpMs);
    process.clockErrorMs = -HOUR_MS;
    for (long ageMs = 0; ageMs < RETENTION.toMillis(); ageMs += 59_999, log.timeMs += 59_999) {
      assertThat(new RetentionClock(process, RETENTION).fetchCutoffMs())
          .as("cutoff %d ms after the jump", ageMs)
          .isLessThanOrEqualTo(log.timeMs - jumpMs - RETENTION.toMillis());
    }
  }

  @Test
  @ExpectedToFail(
      value = "Bug 6: clocks that go wrong in steps of up to two minutes look like a slow host",
      withExceptions = AssertionError.class)
  void keepsAKeyWhileTheLogGainsTimeGradually() {
    for (int count = 0; count < 60; count++) {
      log.skipTime(HOUR_MS / 60);
    }
    log.timeMs += RETENTION.minusMinutes(30).toMillis();

    assertKeyPresence(-HOUR_MS, true);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 6: a gateway that starts with the replicas' wrong time sees a true outage",
      withExceptions = AssertionError.class)
  void keepsAKeyOnAHostThatStartsWithTheSameWrongTime() {
    log.skipTime(48 * HOUR_MS);

    assertKeyPresence(0, true);
  }

  /** Bug 190. */
  @Test
  void keepsAKeyForItsLastMinuteAfterAShortJump() {
    log.timeMs += 2 * HOUR_MS / 60;
    log.skipTime(HOUR_MS / 12);
    log.timeMs += RETENTION.minusMinutes(3).toMillis();

    assertKeyPresence(-HOUR_MS / 12, true);
  }

  @Test
  void countsAnOutageThatTheHostConfirms() {
    log.skipTime(48 * HOUR_MS);

    assertKeyPresence(0, false);
  }

  @Test
  void restoresAKeyOnceAHostThatSharedTheWrongTimeIsCorrected() {
    log.skipTime(48 * HOUR_MS);
    ModelProcess restarted = startProcess(table, 0);
    assertThat(restarted.writer.findPayment("a")).isEmpty();

    restarted.clockErrorMs = -48 * HOUR_MS;

    assertThat(restarted.writer.proveOwnership()).isCompletedExceptionally();
    assertKeyPresence(-48 * HOUR_MS, true);
  }

  private void assertKeyPresence(long clockErrorMs, boolean isExpected) {
    for (MemoryKeyTable disk : List.of(table, new MemoryKeyTable())) {
      assertThat(startProcess(disk, clockErrorMs).writer.findPayment("a").isPresent())
          .isEqualTo(isExpected);
    }
  }

  /** {@code clockErrorMs} is the host's time less the log's. */
  private ModelProcess startProcess(MemoryKeyTable disk, long clockErrorMs) {
    ModelProcess started = new ModelProcess(log, disk, new Random(1));
    started.hasExactSequences = true;
    started.clockErrorMs = clockErrorMs;
    started.writer =
        new KeyIndex(started, STREAMS, disk, Payments.CIPHER, RETENTION)
            .startWriter(CompletableFuture.allOf(), Runnable::run);
    return started;
  }
}
