package org.zinnia.tierlog.gateway.payment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.gateway.api.LogTermGuard;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** Bug 170: after a recovery plan, a writer's old bundle paid a key for the second time. */
class WriterOutageTest {
  private static final int WINDOW = 4;
  private static final int OUTAGE_ROUND_COUNT = 8;
  private static final StreamSet STREAMS = new StreamSet(ModelLog.MEMBER, 256, 1, WINDOW);

  private final ModelLog log = new ModelLog();
  private final ModelProcess first = startProcess();

  /** The log stays unavailable to a client until it has grown to that client's floor again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsNoBundleFromBeforeAPlan(boolean isLogUnavailable) {
    savePayments(first, "dropped", () -> {});
    var _ = submitPayment(first, "pending");
    log.truncateLog(1);
    first.isLogUnavailable = isLogUnavailable;
    runMaintenance(isLogUnavailable ? OUTAGE_ROUND_COUNT : 1);

    assertSuccessorPaysOnce(first::resendBundles);
  }

  @Test
  void ordersNoBundleThatALiarHasKeptFromBeforeAPlan() {
    savePayments(first, "dropped", () -> {});
    var _ = submitPayment(first, "pending");
    ModelLog.SignedBundle kept = log.findOrderableBundles().getFirst();
    log.truncateLog(1);

    assertSuccessorPaysOnce(() -> log.orderBundle(kept));
  }

  /** Bug 175: a writer took another process's records for its own, by their sequences. */
  @ParameterizedTest
  @ValueSource(ints = {0, OUTAGE_ROUND_COUNT})
  void provesNoOwnershipAfterAPlanDespiteEqualSequences(int roundCount) {
    savePayments(first, "dropped", () -> {});
    first.isLogUnavailable = true;
    runMaintenance(roundCount);
    log.truncateLog(0);
    savePayments(startProcess(), "new", () -> {});
    first.isLogUnavailable = false;

    assertThat(first.writer.checkOwnership()).isCompletedExceptionally();
  }

  @Test
  void savesEachPendingPaymentOnceAfterALongOutage() {
    CompletableFuture<SubmitResult> ordered = submitPayment(first, "ordered");
    first.resendBundles();
    CompletableFuture<SubmitResult> signed = submitPayment(first, "signed");
    first.isLogUnavailable = true;
    runMaintenance(2 * OUTAGE_ROUND_COUNT);
    CompletableFuture<SubmitResult> unsigned = submitPayment(first, "unsigned");
    first.resendBundles();

    first.isLogUnavailable = false;
    runMaintenance(1);
    first.drainSubmissions();

    assertThat(List.of(ordered, signed, unsigned))
        .allSatisfy(result -> assertThat(result).isCompleted());
    assertThat(log.listPaidKeys()).containsExactly("ordered", "signed", "unsigned");
    assertThat(first.writer.getTermination()).isNotDone();
  }

  /** Bugs 225 and 1024. */
  @Test
  void confirmsNoDroppedPaymentAfterAPauseThroughAPlan() {
    LogTermGuard guard = LogTermGuard.create(first, Duration.ofMinutes(5));
    Supplier<SubmitResult> request =
        () -> {
          CompletableFuture<SubmitResult> result = submitPayment(first, "dropped");
          first.resendBundles();
          Runnable delayedReceipts = first.delayResults();
          first.knownLogTerm = log.term;
          log.truncateLog(1);
          log.skipTime(60_000);
          log.orderForeignInstruction(STREAMS.createId(256, 2), Bytes.EMPTY);
          delayedReceipts.run();
          return result.resultNow();
        };

    assertThatThrownBy(() -> guard.runInOneTerm(request)).hasMessageContaining("recovery plan");
  }

  /**
   * Bug 225. A pause after the last check delays a confirmation as a slow network does, so it may
   * arrive after a plan has dropped the payment. No later answer may rely on it.
   */
  @ParameterizedTest
  @ValueSource(longs = {0, 60_000})
  void aConfirmationThatAPauseDelaysBeyondAPlanSupportsNoLaterAnswer(long observedPauseMs) {
    CompletableFuture<SubmitResult> result = submitPayment(first, "dropped");
    first.resendBundles();
    long savedIndex = log.entries.getLast().index();
    Runnable delayedReceipts = first.delayResults();
    first.knownLogTerm = log.term;
    log.truncateLog(1);
    log.skipTime(observedPauseMs);
    log.orderForeignInstruction(STREAMS.createId(256, 2), Bytes.EMPTY);

    delayedReceipts.run();

    assertThat(result.resultNow().index()).isEqualTo(savedIndex);
    assertThat(first.writer.checkOwnership()).isCompletedExceptionally();
    ModelProcess successor = new ModelProcess(log, first.table, new Random(1));
    successor.start(STREAMS, Duration.ofHours(1));
    assertThat(successor.writer.findPayment("dropped")).isEmpty();
    CompletableFuture<SubmitResult> retry = submitPayment(successor, "dropped");
    successor.drainSubmissions();
    assertThat(retry.resultNow().status()).isEqualTo(SubmitResult.Status.SAVED);
    assertThat(log.listPaidKeys()).containsExactly("dropped");
  }

  /** Bug 225. A hypervisor can hide the pause from every clock. */
  @ParameterizedTest
  @ValueSource(longs = {0, 60_000})
  void paysNoKeyAgainAfterAPauseThroughAPlan(long observedPauseMs) {
    savePayments(first, "dropped", () -> {});
    log.truncateLog(0);
    log.skipTime(observedPauseMs);
    savePayments(startProcess(), "new", () -> {});

    var _ = submitPayment(first, "new0");
    first.drainSubmissions();

    assertThat(log.listPaidKeys()).containsOnlyOnce("new0");
  }

  /** Bugs 321 and 334. */
  @Test
  void keepsTheKeyOfABundleThatWasResentAfterTheRetention() {
    CompletableFuture<SubmitResult> result = submitPayment(first, "key");
    first.resendBundles();
    first.isLogUnavailable = true;
    runMaintenance(OUTAGE_ROUND_COUNT);
    log.skipTime(Duration.ofHours(3).toMillis());
    first.isLogUnavailable = false;
    runMaintenance(1);
    first.drainSubmissions();
    assertThat(result).isCompleted();

    runMaintenance(1);

    assertThat(first.writer.findPayment("key")).isPresent();
  }

  private void assertSuccessorPaysOnce(Runnable afterEachPayment) {
    ModelProcess successor = startProcess();
    var _ = submitPayment(successor, "pending");
    savePayments(successor, "later", afterEachPayment);
    assertThat(log.listPaidKeys()).containsOnlyOnce("pending");
  }

  private void runMaintenance(int roundCount) {
    for (int i = 0; i < roundCount; i++) {
      first.writer.runMaintenance();
    }
  }

  private ModelProcess startProcess() {
    ModelProcess process = new ModelProcess(log, new MemoryKeyTable(), new Random(1));
    process.hasExactSequences = true;
    process.start(STREAMS, Duration.ofHours(1));
    return process;
  }

  private static void savePayments(ModelProcess process, String keyPrefix, Runnable afterEach) {
    for (int i = 0; i < 3 * WINDOW && !process.writer.getTermination().isDone(); i++) {
      var _ = submitPayment(process, keyPrefix + i);
      process.drainSubmissions();
      afterEach.run();
    }
  }

  private static CompletableFuture<SubmitResult> submitPayment(ModelProcess process, String key) {
    var results = process.trySubmit(List.of(Payments.createPayment(key, 1))).orElseThrow();
    process.writer.sendPayments();
    return results.getFirst();
  }
}
