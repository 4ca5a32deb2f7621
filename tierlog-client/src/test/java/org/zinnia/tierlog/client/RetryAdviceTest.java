package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** A program that does what each error of a submission advises pays exactly once. */
class RetryAdviceTest extends ClientTestBase {
  private static final long RETENTION_S = 3600;
  private static final Bytes PAYMENT = Bytes.encodeUtf8("payment");

  private final AtomicLong clockMs = new AtomicLong();
  private final List<Class<?>> errors = new ArrayList<>();
  private TierlogClient client;

  @BeforeEach
  void connectClient() throws Exception {
    restartWithRetention(RETENTION_S);
    client = newClient().setStreams(0, 1).setLeaseClock(clockMs::get).connect().join();
  }

  /** Bug 1003. */
  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void newPaymentsUnderPrunedIdentifiersAreSubmittedAgain(int count) {
    cluster.commitBundle("0:0:0", IntStream.range(0, 30).mapToObj(_ -> "").toArray(String[]::new));
    cluster.pruneHistory();
    clockMs.addAndGet(2000 * RETENTION_S);
    List<String> texts = IntStream.range(0, count).mapToObj(i -> "payment " + i).toList();

    List<Submission> submissions = texts.stream().map(Bytes::encodeUtf8).map(this::send).toList();
    for (int i = 0; i < count; i++) {
      followAdvice(submissions.get(i), Bytes.encodeUtf8(texts.get(i)));
    }

    assertThat(errors).containsOnly(ConflictException.class);
    assertThat(readPayments()).containsExactlyInAnyOrderElementsOf(texts);
  }

  /** Bug 1003. After a crash, the retry of a token with a pruned identifier could not be judged. */
  @Test
  void anIdleClientSkipsTheIdentifiersOfAnotherWriter() throws Exception {
    restartWithRetention(1);
    client = connectFifoClient();
    cluster.commitBundle("0:0:0", "a", "b");
    int initialCount = getOwnReplica().nonceLeaves.size();

    while (getOwnReplica().nonceLeaves.size() < initialCount + 3) {
      Thread.sleep(5);
    }

    assertThat(client.prepare(PAYMENT).getRetryToken().id().sequence()).isEqualTo(2);
  }

  @Test
  void aNewPaymentIsNotTakenToBeAsOldAsTheFirstOfItsBundle() {
    PreparedSubmission old = client.prepare(PAYMENT);
    saveThroughOtherProcess(old.getRetryToken());
    cluster.pruneHistory();
    clockMs.addAndGet(1000 * RETENTION_S);
    Submission later = send(Bytes.encodeUtf8("later"));

    assertThatThrownBy(old.send()::get).hasCauseInstanceOf(PrunedHistoryException.class);
    assertThatThrownBy(later.receipt()::get).hasCauseInstanceOf(ConflictException.class);
  }

  @Test
  void aTokenThatAnotherProcessHasSavedAPeriodAgoIsNotReplaced() {
    PreparedSubmission prepared = client.prepare(PAYMENT);
    saveThroughOtherProcess(prepared.getRetryToken());
    cluster.pruneHistory();
    clockMs.addAndGet(1000 * RETENTION_S);

    followAdvice(new Submission(prepared.getRetryToken(), prepared.send()), PAYMENT);

    assertPaidOnceAfter(PrunedHistoryException.class);
  }

  @Test
  void liarsThatHastenTheLogsTimeCannotHaveASavedPaymentReplaced() {
    PreparedSubmission prepared = client.prepare(PAYMENT);
    saveThroughOtherProcess(prepared.getRetryToken());
    FakeLog.Snapshot base = cluster.expireHistory();
    cluster.getReplica(0).horizon = base;
    cluster.getReplica(1).horizon = base;

    followAdvice(new Submission(prepared.getRetryToken(), prepared.send()), PAYMENT);

    assertPaidOnceAfter();
  }

  @Test
  void theRetryOfAPrunedPaymentIsNotSubmittedAgain() {
    RetryToken token = FakeCluster.createToken("0:0:0");
    saveThroughOtherProcess(token);
    cluster.pruneHistory();

    followAdvice(retry(token), PAYMENT);

    assertPaidOnceAfter(PrunedHistoryException.class);
  }

  @Test
  void theLoserOfAConflictIsSubmittedAgain() {
    cluster.commitBundle("0:0:0", "");

    followAdvice(send(PAYMENT), PAYMENT);

    assertPaidOnceAfter(ConflictException.class);
  }

  @Test
  void aTokenThatHasSavedOtherBytesIsNotReplaced() {
    cluster.commitBundle("0:0:0", "payment with an earlier expiry");

    followAdvice(retry(FakeCluster.createToken("0:0:0")), PAYMENT);

    assertPaidOnceAfter(ConflictException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRevokedPaymentIsRepeatedWithItsToken(boolean isSavedBeforeThePlan) {
    PreparedSubmission prepared = client.prepare(PAYMENT);
    if (isSavedBeforeThePlan) {
      saveThroughOtherProcess(prepared.getRetryToken());
    }
    cluster.startTerm(7);

    followAdvice(new Submission(prepared.getRetryToken(), prepared.send()), PAYMENT);

    assertPaidOnceAfter(RevokedException.class);
  }

  /** Bug 1058. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPlanThatRevokesAnEmptyInstructionLeavesNoGap(boolean isClosedUnsent) {
    cluster.setRefusingBundles(true);
    Submission submission;
    if (isClosedUnsent) {
      PreparedSubmission unsent = client.prepare(PAYMENT);
      submission = send(PAYMENT);
      unsent.close();
    } else {
      submission = retry(FakeCluster.createToken("0:0:2"));
    }
    cluster.startTerm(7);
    cluster.setRefusingBundles(false);

    followAdvice(submission, PAYMENT);

    assertPaidOnceAfter(RevokedException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thePaymentOfAClosedClientIsRepeatedWithItsToken(boolean isSaved) {
    cluster.setRefusingBundles(true);
    Submission submission = send(PAYMENT);
    if (isSaved) {
      saveThroughOtherProcess(submission.retryToken());
    }
    client.close();
    assertThatThrownBy(submission.receipt()::get).hasMessageContaining("may still be ordered");
    cluster.setRefusingBundles(false);
    client = connectFifoClient();

    followAdvice(retry(submission.retryToken()), PAYMENT);

    assertPaidOnceAfter();
  }

  @Test
  void aRetryThatFindsTheBufferFullIsRepeatedWithItsToken() {
    RetryToken token = FakeCluster.createToken("0:0:0");
    saveThroughOtherProcess(token);
    client =
        newClient().setStreams(0, 1).setMaxBufferedBytes(Limits.MAX_BUNDLE_BYTES).connect().join();
    List<PreparedSubmission> held = new ArrayList<>();
    for (int size = Limits.MAX_INSTRUCTION_BYTES; size > 0; size /= 2) {
      Bytes padding = Bytes.wrap(new byte[size]);
      while (catchThrowable(() -> held.add(client.prepare(padding))) == null) {}
    }
    assertThatThrownBy(client.retry(token, PAYMENT)::get)
        .hasCauseInstanceOf(BufferFullException.class)
        .hasMessageContaining("repeat this call");
    held.forEach(PreparedSubmission::close);

    followAdvice(new Submission(token, client.retry(token, PAYMENT)), PAYMENT);

    assertPaidOnceAfter();
  }

  /** The table of docs/reference/clients.md, Exactly once across a crash. */
  private void followAdvice(Submission submission, Bytes instruction) {
    Throwable failure = catchThrowable(submission.receipt()::get);
    if (failure == null) {
      return;
    }
    errors.add(failure.getCause().getClass());
    switch (failure.getCause()) {
      case ConflictException conflict when !conflict.isOwnToken() ->
          followAdvice(send(instruction), instruction);
      case RevokedException _ -> followAdvice(retry(submission.retryToken()), instruction);
      case ConflictException _, PrunedHistoryException _ -> {}
      default -> throw new AssertionError(failure);
    }
  }

  private Submission send(Bytes instruction) {
    try (PreparedSubmission prepared = client.prepare(instruction)) {
      return new Submission(prepared.getRetryToken(), prepared.send());
    }
  }

  private Submission retry(RetryToken token) {
    CompletableFuture<Receipt> receipt = client.retryAll(Map.of(token, PAYMENT)).get(token);
    return new Submission(token, receipt);
  }

  /** In a bundle with another header, so that only a look-up finds it. */
  private void saveThroughOtherProcess(RetryToken token) {
    cluster.getLog().commitBlock(List.of(cluster.createBundle(token, "payment", "")));
  }

  private void assertPaidOnceAfter(Class<?>... expectedErrors) {
    assertThat(errors).containsExactly(expectedErrors);
    assertThat(readPayments()).hasSize(1);
  }

  private List<String> readPayments() {
    return getTexts(client.readRange(0, 1000).join().entries()).stream()
        .filter(text -> !text.isEmpty())
        .toList();
  }
}
