package org.zinnia.tierlog.gateway.payment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.gateway.payment.Payments.createPayment;

import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.gateway.payment.SubmitResult.Status;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;

class PaymentWriterTest {
  private static final int STREAM = 256;
  private static final int WINDOW = 16;
  private static final StreamSet STREAMS = new StreamSet(ModelLog.MEMBER, STREAM, 1, WINDOW);
  private static final Duration RETENTION = Duration.ofHours(1);

  private final ModelLog log = new ModelLog();
  private final Random random = new Random(1);
  private final ModelProcess first = startProcess(new MemoryKeyTable());

  @Test
  void answersARetryAndAConflictOnlyOnceTheFirstPaymentIsSaved() {
    List<CompletableFuture<SubmitResult>> results =
        first
            .trySubmit(List.of(createPayment("a", 1), createPayment("a", 1), createPayment("a", 2)))
            .orElseThrow();
    assertThat(results).noneMatch(CompletableFuture::isDone);

    first.drainSubmissions();

    assertThat(results)
        .extracting(result -> result.join().status())
        .containsExactly(Status.SAVED, Status.REPLAYED, Status.CONFLICT);
    assertThat(results)
        .extracting(result -> result.join().index())
        .containsOnly(log.entries.getLast().index());
  }

  /** Bug 1182. */
  @Test
  void collectsOneBundleWhileAnEarlierOneWaitsForItsSignature() {
    first.isSigning = true;
    for (int i = 0; i < 5; i++) {
      assertThat(first.trySubmit(List.of(createPayment("key" + i, 1)))).isPresent();
      first.writer.sendPayments();
    }
    assertThat(log.findOrderableBundles()).isEmpty();

    first.isSigning = false;
    first.writer.sendPayments();

    assertThat(log.findOrderableBundles().getFirst().instructions()).hasSize(5);
  }

  /** Bug 1012. */
  @ParameterizedTest
  @CsvSource({
    ", EUR, REPLAYED",
    "EUR, , REPLAYED",
    ", USD, CONFLICT",
    "USD, , CONFLICT",
    "USD, EUR, CONFLICT"
  })
  void aRetryMayNameOrOmitTheDefaultCurrency(
      String firstCurrency, String retryCurrency, Status expectedStatus) {
    List<Payment> payments =
        Stream.of(firstCurrency, retryCurrency)
            .map(code -> code == null ? null : CurrencyCode.parse(code))
            .map(
                currency ->
                    new Payment("a", createPayment("a", 1).transfer(), currency, null, null))
            .toList();

    var whilePending = first.trySubmit(payments).orElseThrow().getLast();
    first.drainSubmissions();
    var afterSaving = first.trySubmit(payments).orElseThrow().getLast();

    assertThat(List.of(whilePending.join().status(), afterSaving.join().status()))
        .containsOnly(expectedStatus);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, KeyLookUps.MAX_RECENT_WRITES - 1, KeyLookUps.MAX_RECENT_WRITES})
  void findsAKeyThatWasSavedAfterItsLookUp(int laterWriteCount) {
    List<Payment> payment = List.of(createPayment("a", 1));
    PaymentWriter.PreparedPayments retry = first.writer.preparePayments(payment, null);
    savePayments(first, payment);
    for (int i = 0; i < laterWriteCount; i++) {
      savePayments(first, List.of(createPayment("k" + i, 1)));
    }

    assertThat(first.writer.trySubmit(retry).orElseThrow().getFirst())
        .isCompletedWithValueMatching(result -> result.status() == Status.REPLAYED);
  }

  /** Bug 104: each retry of a pending payment stayed in memory after its request had ended. */
  @Test
  void releasesACancelledRetryOfAPendingPayment() {
    List<Payment> payment = List.of(createPayment("a", 1));
    assertThat(first.trySubmit(payment)).isPresent();
    CompletableFuture<SubmitResult> waiting = first.trySubmit(payment).orElseThrow().getFirst();
    List<WeakReference<?>> cancelled =
        List.of(
            cancelCall(first.trySubmit(payment).orElseThrow().getFirst()),
            cancelCall(first.writer.findPayment("a").orElseThrow()));

    first.writer.runMaintenance();
    System.gc();

    assertThat(cancelled).allMatch(reference -> reference.refersTo(null));
    first.drainSubmissions();
    assertThat(waiting).isCompleted();
  }

  private static WeakReference<?> cancelCall(CompletableFuture<?> call) {
    call.cancel(false);
    return new WeakReference<>(call);
  }

  @Test
  void savesEachKeyOnceAlthoughAnotherProgramWritesItsStream() {
    List<Payment> payments = List.of(createPayment("a", 1), createPayment("b", 1));
    assertThat(first.trySubmit(payments)).isPresent();
    log.orderBundle(
        log.signBundle(STREAMS.createId(STREAM, 0), List.of(Bytes.encodeUtf8("foreign"))));
    first.drainSubmissions();
    assertThat(first.writer.getTermination()).isCompletedExceptionally();

    ModelProcess successor = startProcess(first.table);
    var results = successor.trySubmit(payments).orElseThrow();
    successor.drainSubmissions();

    assertThat(results)
        .extracting(result -> result.join().status())
        .containsExactly(Status.SAVED, Status.REPLAYED);
  }

  @Test
  void takesOverWithTwoRecordsAfterAStopAndAfterACrash() {
    int fingerprintSize = 8;
    assertThat(log.entries).hasSize(fingerprintSize + 2);
    first.writer.stopAfterDrain();
    assertThat(first.writer.getTermination()).isCompleted();

    assertThat(startProcess(first.table).trySubmit(List.of(createPayment("a", 1)))).isPresent();
    assertThat(log.entries).hasSize(fingerprintSize + 4);
    assertThat(log.findOrderableBundles()).hasSize(1);

    startProcess(first.table);
    assertThat(log.entries).hasSize(fingerprintSize + 6);
    assertThat(log.findOrderableBundles()).isEmpty();
  }

  @Test
  void refusesWhileTooManyBytesArePending() {
    Bytes attachment = Bytes.wrap(new byte[Payment.MAX_ATTACHMENT_BYTES]);
    int acceptedCount = 0;
    while (first
        .trySubmit(List.of(createPayment("k" + acceptedCount, 1, attachment)))
        .isPresent()) {
      acceptedCount++;
    }
    assertThat(acceptedCount)
        .isEqualTo(Math.ceilDiv(PaymentWriter.MAX_PENDING_BYTES, attachment.getLength()));
    assertThat(first.writer.findPayment("k" + acceptedCount)).isEmpty();

    first.drainSubmissions();

    assertThat(first.trySubmit(List.of(createPayment("later", 1)))).isPresent();
  }

  @Test
  void anIdleProcessStopsWhenItHasASuccessor() {
    startProcess(new MemoryKeyTable());

    first.writer.runMaintenance();

    assertThatThrownBy(first.writer.getTermination()::join)
        .hasCauseInstanceOf(FencedException.class);
  }

  @Test
  void onlyOneOfTwoEqualAnnouncementsStartsAGeneration() {
    ModelProcess second = new ModelProcess(log, new MemoryKeyTable(), random);
    second.onStartBundleSigned = () -> startProcess(new MemoryKeyTable());

    assertThatThrownBy(() -> second.start(STREAMS, RETENTION))
        .hasCauseInstanceOf(FencedException.class);
    assertThat(log.getGeneration()).isEqualTo(2);
  }

  @Test
  void rebuildsEveryKeyWithoutReadingOtherMembersTraffic() {
    savePayments(first, IntStream.range(0, 5000).mapToObj(i -> createPayment("k" + i, 1)).toList());
    log.timeMs += RETENTION.toMillis() + 1;
    savePayments(first, List.of(createPayment("recent", 1)));
    for (int i = 0; i < 5000; i++) {
      log.orderForeignInstruction(STREAMS.createId(STREAM, i), Bytes.EMPTY);
    }

    ModelProcess second = startProcess(new MemoryKeyTable());

    assertThat(second.writer.findPayment("recent")).isPresent();
    assertThat(second.writer.findPayment("k0")).isPresent();
    assertThat(second.readEntryCount).isLessThan(5000 + 100);
  }

  @Test
  void rebuildsAPaymentThatPrecedesDelayedFenceRecordsOfAnEarlierRelease() {
    ModelLog.SignedBundle fillers =
        log.signBundle(
            STREAMS.createId(STREAM, 1),
            Stream.of("TLG1C", "TLG1F", "TLG1R")
                .map(
                    magic ->
                        new Encoder()
                            .writeFixedBytes(Bytes.encodeUtf8(magic))
                            .writeLong(log.timeMs)
                            .toBytes())
                .toList());
    log.timeMs += RETENTION.toMillis() + 1;
    savePayments(first, List.of(createPayment("recent", 1)));
    log.orderBundle(fillers);

    assertThat(startProcess(new MemoryKeyTable()).writer.findPayment("recent")).isPresent();
  }

  @Test
  void rebuildsATableThatIsAheadOfTheLog() {
    savePayments(first, List.of(createPayment("a", 1)));
    ModelProcess other = new ModelProcess(new ModelLog(), first.table, random);

    other.start(STREAMS, RETENTION);
    assertThat(other.writer.findPayment("a")).isEmpty();
  }

  @Test
  void adoptsTheKeysOfAnInstanceThatHadItsOwnStreamsAndFencesItsUnorderedPayments() {
    ModelProcess instance = new ModelProcess(log, new MemoryKeyTable(), random);
    instance.start(new StreamSet(ModelLog.MEMBER, 264, 8, WINDOW), RETENTION);
    savePayments(instance, List.of(createPayment("saved", 1)));
    assertThat(instance.trySubmit(List.of(createPayment("a", 1), createPayment("b", 1))))
        .isPresent();
    ModelProcess successor = new ModelProcess(log, new MemoryKeyTable(), random);
    successor.hasExactSequences = true;
    KeyIndex keys =
        new KeyIndex(successor, ModelLog.MEMBER, successor.table, Payments.CIPHER, RETENTION);

    successor.start(keys);

    assertThat(log.findOrderableBundles()).isEmpty();
    assertThat(successor.writer.findPayment("saved")).isPresent();
  }

  private ModelProcess startProcess(MemoryKeyTable table) {
    ModelProcess process = new ModelProcess(log, table, random);
    process.start(STREAMS, RETENTION);
    return process;
  }

  private static void savePayments(ModelProcess process, List<Payment> payments) {
    assertThat(process.trySubmit(payments)).isPresent();
    process.drainSubmissions();
  }
}
