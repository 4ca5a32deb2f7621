package example.queue;

import static example.queue.QueueFixture.createAccount;
import static example.queue.QueueFixture.createCancellation;
import static example.queue.QueueFixture.createConfiguration;
import static example.queue.QueueFixture.createLimit;
import static example.queue.QueueFixture.createPayment;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.protocol.state.FeedEvent;
import org.zinnia.tierlog.runtime.testkit.ApplicationTester;
import org.zinnia.tierlog.runtime.testkit.ApplicationTester.Submission;
import org.zinnia.tierlog.runtime.testkit.DeterminismScanner;

class QueueApplicationTest {
  private static final long A = createAccount(0, 0);
  private static final long B = createAccount(1, 0);
  private static final long C = createAccount(2, 0);
  private static final long HOUR_MS = 3_600_000;

  private final ApplicationTester tester =
      new ApplicationTester(
          new QueueFactory(), createConfiguration(4, 2, 100), Duration.ofMinutes(1));
  private final List<QueuePayment> settled = new ArrayList<>();
  private final List<QueuePayment> returned = new ArrayList<>();
  private long nowMs = HOUR_MS;

  private List<String> executeBlock(Submission... submissions) {
    ApplicationTester.StepResult result = tester.executeBlock(nowMs, List.of(submissions));
    for (FeedBatch batch : result.events()) {
      for (FeedEvent event : batch.decodeEvents()) {
        QueuePayment payment = QueuePayment.readFrom(event.payload().asByteBuffer());
        if (QueuePayment.getMember(payment.payer()) == batch.member()) {
          (event.typeId() == QueueSchema.PAYMENT_SETTLED.id() ? settled : returned).add(payment);
        }
      }
    }
    assertThat(tester.listExceptions()).isEmpty();
    return IntStream.range(0, submissions.length)
        .mapToObj(index -> QueueFixture.findOutcomeName(result.outcomeCodes().getByte(index)))
        .toList();
  }

  private Map<Long, Long> readTable(Table table) {
    return tester.listRows(Query.selectAll(table)).stream()
        .collect(
            Collectors.toMap(
                row -> LongCodec.decodeKey(row.getKey()),
                row -> LongCodec.decodeValue(row.getValue())));
  }

  @Test
  void usesNothingThatDiffersBetweenReplicas() throws IOException {
    assertThat(DeterminismScanner.scanClasses(Path.of("target/classes"))).isEmpty();
  }

  @Test
  void aPaymentWaitsForFundsAndIsNotOvertaken() {
    assertThat(executeBlock(createPayment(A, B, 150), createPayment(A, C, 1)))
        .containsExactly("queued", "queued");
    assertThat(settled).isEmpty();
    assertThat(executeBlock(createPayment(C, A, 51))).containsExactly("settled");
    assertThat(settled).extracting(QueuePayment::id).containsExactlyInAnyOrder(2L, 0L, 1L);
    assertThat(readTable(QueueSchema.BALANCES))
        .containsEntry(A, 0L)
        .containsEntry(B, 250L)
        .containsEntry(C, 50L);
  }

  @Test
  void aGridlockedCycleSettlesTogetherWithoutItsExcess() {
    executeBlock(createPayment(A, B, 500), createPayment(B, C, 550));
    assertThat(settled).isEmpty();
    executeBlock(createPayment(C, A, 520), createPayment(C, A, 900));
    assertThat(settled).extracting(QueuePayment::id).containsExactlyInAnyOrder(0L, 1L, 2L);
    assertThat(readTable(QueueSchema.BALANCES))
        .containsEntry(A, 120L)
        .containsEntry(B, 50L)
        .containsEntry(C, 130L);
  }

  @Test
  void aBilateralLimitHoldsAPaymentUntilTheCounterpartyPaysAnyAccount() {
    assertThat(executeBlock(createLimit(0, 1, 10), createPayment(A, B, 30)))
        .containsExactly("limit_set", "queued");
    executeBlock(createPayment(B, createAccount(0, 1), 19));
    assertThat(settled).hasSize(1);
    executeBlock(createPayment(B, createAccount(0, 1), 1));
    assertThat(settled).extracting(QueuePayment::id).containsExactlyInAnyOrder(2L, 3L, 1L);
  }

  @ParameterizedTest
  @ValueSource(ints = {17, 25})
  void theCutOffReturnsQueuedPaymentsEvenAfterAnOvernightStop(int hour) {
    executeBlock(createPayment(A, B, 150), createPayment(B, C, 1));
    nowMs = hour * HOUR_MS;
    assertThat(executeBlock(createPayment(C, A, 60))).containsExactly("after_cut_off");
    assertThat(returned).extracting(QueuePayment::id).containsExactly(0L);
    assertThat(readTable(QueueSchema.POSITIONS)).isEmpty();
    nowMs = 26 * HOUR_MS;
    assertThat(executeBlock(createPayment(A, C, 60))).containsExactly("settled");
  }

  @Test
  void invalidInstructionsHaveNamedOutcomes() {
    executeBlock(
        Collections.nCopies(Queues.MAX_PER_ACCOUNT, createPayment(A, B, 500))
            .toArray(Submission[]::new));
    assertThat(
            executeBlock(
                new Submission(0, Bytes.EMPTY),
                createPayment(A, B, -1),
                createPayment(A, -1, 1),
                createLimit(0, 9, 1),
                new Submission(1, createPayment(A, B, 1).payload()),
                new Submission(1, createCancellation(A, 0).payload()),
                createPayment(A, B, 1),
                createCancellation(A, 0),
                createCancellation(A, 0)))
        .containsExactly(
            "malformed",
            "malformed",
            "unknown_account",
            "malformed",
            "not_owner",
            "not_owner",
            "queue_full",
            "cancelled",
            "not_queued");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void everyPaymentEndsOnceAndNoBalanceOrLimitIsExceeded(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Map<Long, Long> expectedBalances = readTable(QueueSchema.BALANCES);
    List<Long> acceptedIds = new ArrayList<>();
    executeBlock(createLimit(0, 1, 50), createLimit(1, 0, 70));
    for (int block = 0; block < 200; block++) {
      nowMs += HOUR_MS / 2;
      long firstIndex = tester.getLogSize();
      List<String> outcomes =
          executeBlock(
              Stream.generate(
                      () ->
                          createPayment(
                              createAccount(random.nextInt(4), random.nextInt(2)),
                              createAccount(random.nextInt(4), random.nextInt(2)),
                              random.nextInt(1, 250)))
                  .limit(8)
                  .toArray(Submission[]::new));
      IntStream.range(0, outcomes.size())
          .filter(index -> outcomes.get(index).matches("settled|queued"))
          .forEach(index -> acceptedIds.add(firstIndex + index));
      assertThat(readTable(QueueSchema.BALANCES).values()).allMatch(balance -> balance >= 0);
      assertThat(readTable(QueueSchema.POSITIONS).getOrDefault(1L, 0L)).isBetween(-70L, 50L);
    }
    nowMs += 24 * HOUR_MS;
    executeBlock();

    assertThat(Stream.concat(settled.stream(), returned.stream()).map(QueuePayment::id).sorted())
        .isEqualTo(acceptedIds);
    assertThat(settled).hasSizeGreaterThan(300);
    Map<Long, Long> lastIds = new HashMap<>();
    for (QueuePayment payment : settled) {
      assertThat(payment.id()).isGreaterThan(lastIds.getOrDefault(payment.payer(), -1L));
      lastIds.put(payment.payer(), payment.id());
      expectedBalances.merge(payment.payer(), -payment.amount(), Long::sum);
      expectedBalances.merge(payment.payee(), payment.amount(), Long::sum);
    }
    assertThat(readTable(QueueSchema.BALANCES)).isEqualTo(expectedBalances);
    assertThat(readTable(QueueSchema.QUEUED_COUNTS).values()).containsOnly(0L);
  }
}
