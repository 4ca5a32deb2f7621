package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** Runs the recipe of docs/reference/clients.md, and ends its process after each step in turn. */
class ExactlyOnceRecipeTest extends ClientTestBase {
  private static final int PAYMENT_COUNT = 3;

  /** Prepare, record the token, send, get the receipt, and record it. */
  private static final int STEPS_PER_PAYMENT = 5;

  private static final class CrashException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** A row of the caller's database, which survives a crash. */
  private static final class Payment {
    final Bytes instruction;
    RetryToken token;
    boolean isSaved;

    Payment(String text) {
      instruction = Bytes.encodeUtf8(text);
    }
  }

  private int remainingStepCount;

  /** A crash either loses what is in flight, or comes late enough for that to be ordered. */
  @ParameterizedTest
  @ValueSource(ints = {0, 80})
  void eachPaymentIsOrderedOnceWhicheverStepsTheCrashesFollow(int crashDelayMs)
      throws InterruptedException {
    List<String> expectedTexts = new ArrayList<>();
    for (int step = 1; step <= PAYMENT_COUNT * STEPS_PER_PAYMENT; step++) {
      List<Payment> payments = new ArrayList<>();
      while (payments.size() < PAYMENT_COUNT) {
        expectedTexts.add("payment " + expectedTexts.size());
        payments.add(new Payment(expectedTexts.getLast()));
      }
      runProcess(payments, step, crashDelayMs);
      assertThat(remainingStepCount).as("steps left before crash %d", step).isZero();
      runProcess(payments, 1 + step % STEPS_PER_PAYMENT, crashDelayMs);
      runProcess(payments, Integer.MAX_VALUE, 0);
    }

    List<LogEntry> entries = connectFifoClient().readRange(0, 1000).join().entries();
    assertThat(getTexts(entries))
        .filteredOn(text -> !text.isEmpty())
        .containsExactlyInAnyOrderElementsOf(expectedTexts);
  }

  @Test
  void aPreparedInstructionHoldsBackItsStreamUntilItIsSentOrClosed() {
    TierlogClient client = connectFifoClient();
    PreparedSubmission sent = client.prepare(Bytes.encodeUtf8("sent"));
    PreparedSubmission closed = client.prepare(Bytes.encodeUtf8("closed"));
    Submission later = client.submit(Bytes.encodeUtf8("later"));

    sent.send().join();
    assertThat(getTexts(client.readRange(0, 9).join().entries())).containsExactly("sent");
    assertThat(cluster.countArrivals()).isOne();
    closed.close();
    later.receipt().join();

    assertThat(getTexts(client.readRange(0, 9).join().entries()))
        .containsExactly("sent", "", "later");
    assertThatThrownBy(() -> closed.send().join())
        .hasMessageContaining("already been sent or closed");
  }

  /** Bug 263: the database has stored the token, and then reported a failure. */
  @Test
  void theRetryOfATokenThatWasClosedUnsentMayBePreparedAgain() {
    TierlogClient client = connectFifoClient();
    Bytes payment = Bytes.encodeUtf8("payment");
    PreparedSubmission prepared = client.prepare(payment);
    prepared.close();
    client.submit(Bytes.encodeUtf8("later")).receipt().join();

    Throwable failure =
        catchThrowable(connectFifoClient().retry(prepared.getRetryToken(), payment)::join);

    assertThat(failure.getCause())
        .isInstanceOfSatisfying(
            ConflictException.class, conflict -> assertThat(conflict.isOwnToken()).isFalse());
  }

  @Test
  void closingTheClientFailsWhatIsPrepared() {
    TierlogClient client = connectFifoClient();
    PreparedSubmission prepared = client.prepare(Bytes.EMPTY);
    client.close();

    assertThatThrownBy(() -> prepared.send().join()).hasMessageContaining("is closed");
  }

  @Test
  void retriesThatExceedTheBufferAreRefusedAsAWhole() throws Exception {
    TierlogClient client = connectFifoClient();
    Map<RetryToken, Bytes> retries =
        Map.of(
            FakeCluster.createToken("0:0:0"),
            Bytes.EMPTY,
            FakeCluster.createToken("0:0:999999999999"),
            Bytes.EMPTY);

    assertThatThrownBy(() -> client.retryAll(retries)).isInstanceOf(BufferFullException.class);
    assertThat(saveText(client, "a").getIndex()).isZero();
  }

  private void runProcess(List<Payment> payments, int stepCount, int crashDelayMs)
      throws InterruptedException {
    remainingStepCount = stepCount;
    TierlogClient client = connectFifoClient();
    try {
      Map<RetryToken, Bytes> recorded =
          listUnsaved(payments).stream()
              .filter(payment -> payment.token != null)
              .collect(Collectors.toMap(payment -> payment.token, payment -> payment.instruction));
      awaitReceipts(payments, client.retryAll(recorded));
      while (!listUnsaved(payments).isEmpty()) {
        awaitReceipts(payments, sendPayments(client, listUnsaved(payments)));
      }
    } catch (CrashException _) {
      Thread.sleep(crashDelayMs);
    } finally {
      client.close();
    }
  }

  /** Records the last token first, as concurrent threads may, so that a crash leaves a gap. */
  private Map<RetryToken, CompletableFuture<Receipt>> sendPayments(
      TierlogClient client, List<Payment> payments) {
    Deque<PreparedSubmission> stack = new ArrayDeque<>();
    for (Payment payment : payments) {
      stack.push(client.prepare(payment.instruction));
      finishStep();
    }
    Map<RetryToken, CompletableFuture<Receipt>> receipts = new HashMap<>();
    for (Payment payment : payments.reversed()) {
      PreparedSubmission prepared = stack.pop();
      payment.token = prepared.getRetryToken();
      finishStep();
      receipts.put(payment.token, prepared.send());
      finishStep();
    }
    return receipts;
  }

  private void awaitReceipts(
      List<Payment> payments, Map<RetryToken, CompletableFuture<Receipt>> receipts) {
    for (Payment payment : listUnsaved(payments)) {
      if (payment.token != null) {
        Throwable failure = catchThrowable(receipts.get(payment.token)::join);
        finishStep();
        if (failure == null) {
          payment.isSaved = true;
        } else {
          assertThat(failure).hasCauseInstanceOf(ConflictException.class);
          payment.token = null;
        }
        finishStep();
      }
    }
  }

  private static List<Payment> listUnsaved(List<Payment> payments) {
    return payments.stream().filter(payment -> !payment.isSaved).toList();
  }

  private void finishStep() {
    if (--remainingStepCount == 0) {
      throw new CrashException();
    }
  }
}
