package org.zinnia.tierlog.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableSortedMap;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.gateway.payment.FoundPayments;
import org.zinnia.tierlog.gateway.payment.KeyGap;
import org.zinnia.tierlog.gateway.payment.KeyedRecord;
import org.zinnia.tierlog.gateway.payment.Payment;
import org.zinnia.tierlog.gateway.payment.SubmitResult;
import org.zinnia.tierlog.gateway.payment.SubmitResult.Status;
import org.zinnia.tierlog.gateway.writer.PaymentStore;
import org.zinnia.tierlog.gateway.writer.WriterOverloadedException;
import org.zinnia.tierlog.gateway.writer.WriterSource;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Transfer;

@Timeout(60)
class WriterRouterTest {

  private static final long FLOOR = 10;
  private static final Payment PAYMENT =
      new Payment("a", new Transfer(new AccountId(0, 0), new AccountId(1, 0), 1, Bytes.EMPTY));

  private final ScriptedWriter writer = new ScriptedWriter();
  private final WriterRouter router =
      new WriterRouter(writer, () -> FLOOR, new Admission().getMetrics(), Duration.ZERO);

  @Test
  void reportsARefusalOfTheFirstAttempt() {
    writer.addFailure(new WriterOverloadedException());

    assertSubmissionFails(ApiException.Kind.OVERLOADED);
  }

  /** Bug 15: a stopping standby passed on the refusal of a second attempt. */
  @Test
  void reportsNoRefusalAfterAnAttemptWithoutAResult() {
    writer.addFailure(new IOException("connection reset"));
    writer.addFailure(new WriterOverloadedException());

    assertSubmissionFails(ApiException.Kind.UNAVAILABLE);
  }

  /** Bug 15: a writer fails its pending payments with any exception that has stopped it. */
  @Test
  void reportsNoInvalidRequestForAFailureOfTheWriter() {
    writer.addFailure(new IllegalArgumentException("invalid host"));

    assertSubmissionFails(ApiException.Kind.UNAVAILABLE);
  }

  /** Bug 27: the only request for a key was told that an earlier request had saved it. */
  @Test
  void reportsNoReplayOfAPaymentThatItsOwnAttemptMayHaveSaved() {
    writer.addFailure(new IOException("connection reset"));
    writer.addResult(Status.REPLAYED, FLOOR);
    writer.addResult(Status.REPLAYED, FLOOR);

    assertSubmissionFails(ApiException.Kind.UNAVAILABLE);
  }

  @Test
  void reportsAReplayOfAPaymentThatPrecedesTheRequest() {
    writer.addFailure(new IOException("connection reset"));
    writer.addResult(Status.REPLAYED, FLOOR - 1);
    writer.addResult(Status.REPLAYED, FLOOR - 1);

    assertThat(submitPayment().status()).isEqualTo(Status.REPLAYED);
  }

  /** Bug 1159: a gateway without the gap can still accept the key. */
  @Test
  void doesNotCallAKeyUnusableThatMayOnlyBeLost() {
    long deadlineNs = System.nanoTime() + Duration.ofMinutes(1).toNanos();

    assertThatThrownBy(() -> router.findPayments(List.of("a"), deadlineNs))
        .hasMessageContaining("first wait until that request has expired")
        .hasMessageNotContaining("is below the cutoff");
  }

  private SubmitResult submitPayment() {
    return router
        .submitPayments(
            List.of(PAYMENT), "UID:0", System.nanoTime() + Duration.ofMinutes(1).toNanos())
        .getFirst();
  }

  private void assertSubmissionFails(ApiException.Kind expectedKind) {
    assertThatThrownBy(this::submitPayment)
        .isInstanceOfSatisfying(
            ApiException.class, failure -> assertThat(failure.getKind()).isEqualTo(expectedKind));
  }

  /** Answers submissions from a queue. The gateway stops when the queue is empty. */
  private static final class ScriptedWriter implements WriterSource, PaymentStore {
    private final ArrayDeque<CompletableFuture<List<SubmitResult>>> answers = new ArrayDeque<>();

    void addFailure(Exception failure) {
      answers.add(CompletableFuture.failedFuture(failure));
    }

    void addResult(Status status, long index) {
      answers.add(
          CompletableFuture.completedFuture(
              List.of(new SubmitResult("a", status, new InstructionId(0, 256, 2), index))));
    }

    @Override
    public CompletableFuture<WriterSource.Writer> getWriter() {
      return CompletableFuture.completedFuture(new WriterSource.Writer(0, this));
    }

    @Override
    public CompletableFuture<Void> getTermination() {
      return answers.isEmpty() ? CompletableFuture.allOf() : new CompletableFuture<>();
    }

    @Override
    public CompletableFuture<List<SubmitResult>> submitPayments(
        List<? extends KeyedRecord> payments, String caller) {
      return answers.remove();
    }

    @Override
    public CompletableFuture<FoundPayments> findPayments(List<String> keys) {
      KeyGap gap = new KeyGap(FLOOR, 0, Map.of(256L, 1L), ImmutableSortedMap.of());
      return CompletableFuture.completedFuture(new FoundPayments(Map.of(), 0, Optional.of(gap)));
    }

    @Override
    public CompletableFuture<Void> proveOwnership() {
      return CompletableFuture.allOf();
    }

    @Override
    public CompletableFuture<Void> checkOwnership() {
      return CompletableFuture.allOf();
    }
  }
}
