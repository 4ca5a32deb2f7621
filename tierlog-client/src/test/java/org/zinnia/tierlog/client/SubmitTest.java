package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.zinnia.tierlog.client.FakeReplica.Arrival;
import org.zinnia.tierlog.client.FakeReplica.Behavior;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;

class SubmitTest extends ClientTestBase {
  @Test
  void aBundleWithChosenIdentifiersHasOneResultForEach() throws Exception {
    cluster.commitBundle("0:600:0", "earlier");
    TierlogClient client = newClient().setStreams(0, 0).connect().join();

    List<CompletableFuture<Receipt>> receipts =
        client.submitBundle(
            new RetryToken(new InstructionId(0, 600, 0), 7),
            List.of(Bytes.encodeUtf8("loses"), Bytes.encodeUtf8("wins")));

    assertThatThrownBy(receipts.getFirst()::join).hasCauseInstanceOf(ConflictException.class);
    assertThat(receipts.getLast().get().getId()).isEqualTo(new InstructionId(0, 600, 1));
    assertThat(client.getNextSequences(List.of(600, 601)).get()).containsExactly(2L, 0L);
  }

  /** Bug 170. */
  @Test
  void aCancelledBundleIsNotSentAgain() throws Exception {
    restartWithShortTimeouts();
    TierlogClient client = newClient().setStreams(0, 0).connect().join();
    RetryToken token = new RetryToken(new InstructionId(0, 600, 0), 7);
    cluster.setRefusingBundles(true);
    cluster.setBehaviorOfAll(Behavior.REFUSING);
    CompletableFuture<Receipt> cancelled =
        client.submitBundle(token, List.of(Bytes.encodeUtf8("cancelled"))).getFirst();
    Thread.sleep(SHORT_RESEND_TIMEOUT_MS); // The client starts to search for a replica.

    client.cancelBundles().get();
    cluster.setBehaviorOfAll(Behavior.CORRECT);

    assertThat(cancelled).isCompletedExceptionally();
    int arrivalCount;
    do {
      arrivalCount = cluster.countArrivals();
      Thread.sleep(3 * SHORT_RESEND_TIMEOUT_MS);
    } while (cluster.countArrivals() != arrivalCount);
    cluster.setRefusingBundles(false);
    RetryToken otherToken = new RetryToken(new InstructionId(0, 601, 0), 7);
    assertThat(
            client
                .submitBundle(otherToken, List.of(Bytes.encodeUtf8("later")))
                .getFirst()
                .get()
                .getId())
        .isEqualTo(otherToken.id());
    assertThatThrownBy(connectFifoClient().cancelBundles()::join)
        .hasMessageContaining("expected none");
  }

  /** Bug 540. */
  @Test
  void bundleOfAGenerationThatHasNotStartedFailsUnsent() throws Exception {
    TierlogClient client = newClient().setStreams(0, 0).connect().get();
    RetryToken token = new RetryToken(new InstructionId(0, 300, 0), 1);

    assertThatThrownBy(client.submitBundle(token, List.of(Bytes.EMPTY)).getFirst()::get)
        .hasCauseInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("writer generation");
    assertThat(cluster.countArrivals()).isZero();

    cluster.commitBundle("0:511:0", "start");
    assertThat(client.submitBundle(token, List.of(Bytes.EMPTY)).getFirst().get().getId())
        .isEqualTo(token.id());
  }

  @Test
  void oneStreamIsBatchedAndOrderedAsSubmitted() throws Exception {
    TierlogClient client = connectFifoClient();
    List<Submission> submissions =
        IntStream.range(0, 10_000)
            .mapToObj(i -> client.submit(Bytes.encodeUtf8("payment " + i)))
            .toList();

    for (int i = 0; i < submissions.size(); i++) {
      Receipt receipt = submissions.get(i).receipt().get();
      assertThat(receipt.getEntry())
          .isEqualTo(new LogEntry(i, new InstructionId(0, 0, i), Bytes.encodeUtf8("payment " + i)));
      assertThat(submissions.get(i).id()).isEqualTo(receipt.getId());
    }
    assertThat(getOwnReplica().arrivals).hasSizeLessThan(submissions.size() / 2);
    ReceiptFile file = submissions.get(7777).receipt().get().toFile();
    assertThat(
            new ReceiptVerifier(cluster.getGenesis(), FakeCluster.CRYPTO)
                .verifyReceipt(file)
                .getIndex())
        .isEqualTo(7777);
  }

  @Test
  void bundlesInFlightAreStripedOverStreamsAndAQuietMemberUsesOne() throws Exception {
    TierlogClient client = newClient().connect().get();
    assertThat(
            List.of(saveText(client, "a").getId().stream(), saveText(client, "b").getId().stream()))
        .containsOnly(0);

    getOwnReplica().behavior = Behavior.CENSORING;
    Bytes large = Bytes.wrap(new byte[200_000]);
    assertThat(IntStream.range(0, 4).map(_ -> client.submit(large).id().stream()))
        .containsExactly(0, 1, 0, 1);
  }

  @Test
  void bundlesGrowWithTheBytesThatAwaitReceipts() throws Exception {
    TierlogClient client = newClient().connect().get();
    Bytes instruction = Bytes.wrap(new byte[60_000]);
    List<Integer> streams =
        IntStream.range(0, 400)
            .mapToObj(_ -> client.prepare(instruction).getRetryToken().id().stream())
            .toList();
    IntPredicate startsBundle = index -> !streams.get(index).equals(streams.get(index - 1));

    assertThat(IntStream.range(1, 41).filter(startsBundle)).hasSizeGreaterThanOrEqualTo(20);
    assertThat(IntStream.range(360, 400).filter(startsBundle)).hasSizeBetween(5, 10);
  }

  @Test
  void largestAndEmptyInstructionsAreSavedAndALargerOneIsRejected() throws Exception {
    TierlogClient client = connectFifoClient();
    Submission empty = client.submit(Bytes.EMPTY);
    Submission largest = client.submit(Bytes.wrap(new byte[Limits.MAX_INSTRUCTION_BYTES]));

    assertThat(List.of(empty.receipt().get().getIndex(), largest.receipt().get().getIndex()))
        .containsExactly(0L, 1L);
    assertThatThrownBy(() -> client.submit(Bytes.wrap(new byte[Limits.MAX_INSTRUCTION_BYTES + 1])))
        .hasMessageContaining("instruction size in bytes is 1048577");
  }

  @ParameterizedTest
  @EnumSource(names = {"CORRECT", "STALE", "WRONG_SUBJECT", "NOT_ACTIVE"})
  void newClientResumesAtTheNextSequence(Behavior behavior) throws Exception {
    cluster.commitBundle("0:0:0", "a", "b");
    cluster.commitBundle("1:0:0", "c", "d", "e");
    getOwnReplica().behavior = behavior;

    assertThat(saveText(connectFifoClient(), "f").getId()).isEqualTo(new InstructionId(0, 0, 2));
  }

  @Test
  void retryGoesThroughAnotherReplicaAndReturnsTheOriginalIndex() throws Exception {
    cluster.commitBundle("0:0:0", "a", "b", "c");

    Receipt receipt =
        connectFifoClient().retry(FakeCluster.createToken("0:0:1"), Bytes.encodeUtf8("b")).get();

    assertThat(receipt.getIndex()).isEqualTo(1);
    assertThat(cluster.getLog().getLogSize()).isEqualTo(3);
    assertThat(getOwnReplica().arrivals).isEmpty();
  }

  @Test
  void retryOfTheNextSequenceAdvancesTheStreamAndOneBeyondItIsRejected() throws Exception {
    TierlogClient client = connectFifoClient();

    assertThatThrownBy(() -> client.retry(FakeCluster.createToken("0:0:1"), Bytes.EMPTY).get())
        .hasMessageContaining("gap");
    assertThatThrownBy(() -> client.retry(FakeCluster.createToken("1:0:0"), Bytes.EMPTY).get())
        .hasMessageContaining("not of this client");
    assertThat(client.retry(FakeCluster.createToken("0:0:0"), Bytes.EMPTY).get().getIndex())
        .isZero();
    assertThat(saveText(client, "next").getId().sequence()).isEqualTo(1);
  }

  @Test
  void otherBytesUnderAnIdentifierGiveAConflictThatProvesTheWinner() throws Exception {
    cluster.commitBundle("0:0:0", "original");

    Throwable error =
        catchThrowable(
            () ->
                connectFifoClient()
                    .retry(FakeCluster.createToken("0:0:0"), Bytes.encodeUtf8("other"))
                    .get());

    ReceiptFile proof = ((ConflictException) error.getCause()).getWinner().toFile();
    assertThat(context.getVerifier().verifyReceipt(proof).getInstruction())
        .isEqualTo(Bytes.encodeUtf8("original"));
  }

  @Test
  void equalSubmitsOfTwoClientsUnderOneIdentifierGetOneReceiptAlsoWhenRetried() throws Exception {
    TierlogClient winner = connectFifoClient();
    TierlogClient loser = connectFifoClient();
    Bytes payment = Bytes.encodeUtf8("payment");
    Submission saved = winner.submit(payment);
    saved.receipt().get();

    Submission lost = loser.submit(payment);

    assertThat(lost.id()).isEqualTo(saved.id());
    assertThatThrownBy(lost.receipt()::get).hasCauseInstanceOf(ConflictException.class);
    TierlogClient restarted = connectFifoClient();
    assertThatThrownBy(restarted.retry(lost.retryToken(), payment)::get)
        .hasCauseInstanceOf(ConflictException.class);
    RetryToken recorded = RetryToken.parse(saved.retryToken().toString());
    assertThat(restarted.retry(recorded, payment).get().getIndex()).isZero();
    assertThat(cluster.getLog().getLogSize()).isEqualTo(1);
  }

  @Test
  void submitGetsItsReceiptWhenAnotherClientsRetryOfItIsOrderedFirst() throws Exception {
    TierlogClient client = connectFifoClient();
    getOwnReplica().behavior = Behavior.CENSORING;
    Submission first = client.submit(Bytes.encodeUtf8("a"));
    Submission second = client.submit(Bytes.encodeUtf8("b"));

    connectFifoClient().retry(first.retryToken(), Bytes.encodeUtf8("a")).get();
    cluster.stopReplica(0);

    assertThat(first.receipt().get().getIndex()).isZero();
    assertThat(second.receipt().get().getIndex()).isEqualTo(1);
  }

  @Test
  void consecutiveRetriesShareBundles() throws Exception {
    TierlogClient client = connectFifoClient();
    RetryToken first = FakeCluster.createToken("0:0:0");

    List<CompletableFuture<Receipt>> receipts =
        IntStream.range(0, 5000)
            .mapToObj(i -> client.retry(first.advanceSequence(i), Bytes.encodeUtf8("a" + i)))
            .toList();

    for (int i = 0; i < receipts.size(); i++) {
      assertThat(receipts.get(i).get().getIndex()).isEqualTo(i);
    }
    assertThat(cluster.countArrivals()).isLessThan(receipts.size() / 2);
  }

  @Test
  void retriesOfSavedInstructionsNeedFewLookUps() throws Exception {
    for (int first = 0; first < 1200; first += 300) {
      cluster.commitBundle(
          "0:0:" + first,
          IntStream.range(first, first + 300).mapToObj(i -> "a" + i).toArray(String[]::new));
    }
    TierlogClient client = connectFifoClient();
    RetryToken first = FakeCluster.createToken("0:0:0");

    List<CompletableFuture<Receipt>> receipts =
        IntStream.range(0, 1100)
            .mapToObj(
                i ->
                    client.retry(
                        first.advanceSequence(i), Bytes.encodeUtf8(i == 700 ? "other" : "a" + i)))
            .toList();

    for (int i = 0; i < receipts.size(); i++) {
      if (i != 700) {
        assertThat(receipts.get(i).get().getIndex()).isEqualTo(i);
      }
    }
    assertThatThrownBy(receipts.get(700)::get).hasCauseInstanceOf(ConflictException.class);
    assertThat(
            context.getVerifier().verifyReceipt(receipts.get(444).get().toFile()).getInstruction())
        .isEqualTo(Bytes.encodeUtf8("a444"));
    assertThat(
            IntStream.range(0, FakeCluster.MEMBER_COUNT)
                .map(member -> cluster.getReplica(member).readCount.get())
                .sum())
        .isLessThan(receipts.size() / 2);
  }

  @Test
  void alteredBundleInALookUpCausesNoFalseConflict() throws Exception {
    TierlogClient client = connectFifoClient();
    RetryToken next = saveText(client, "first").getRetryToken().advanceSequence(1);
    cluster
        .getLog()
        .commitBlock(
            List.of(
                cluster.createBundle(next, "a"),
                cluster.createBundle(next.advanceSequence(1), "b", "c")));
    getOwnReplica().behavior = Behavior.ALTERED_BUNDLE;

    List<Submission> submissions =
        Stream.of("a", "b", "c").map(text -> client.submit(Bytes.encodeUtf8(text))).toList();

    for (Submission submission : submissions) {
      assertThat(submission.receipt().get().getIndex()).isEqualTo(submission.id().sequence());
    }
  }

  @Test
  void partlyDuplicateBundleResolvesEachInstructionByItself() throws Exception {
    TierlogClient client = connectFifoClient();
    RetryToken next = saveText(client, "first").getRetryToken().advanceSequence(1);
    cluster.getLog().commitBlock(List.of(cluster.createBundle(next, "same", "winner")));

    List<Submission> submissions =
        Stream.of("same", "loser", "new")
            .map(text -> client.submit(Bytes.encodeUtf8(text)))
            .toList();

    assertThat(submissions.get(0).receipt().get().getIndex()).isEqualTo(1);
    assertThatThrownBy(() -> submissions.get(1).receipt().get())
        .hasCauseInstanceOf(ConflictException.class);
    assertThat(
            context
                .getVerifier()
                .verifyReceipt(submissions.get(2).receipt().get().toFile())
                .getIndex())
        .isEqualTo(3);
  }

  @Test
  void conflictMakesTheStreamSkipTheIdentifiersThatAreTaken() throws Exception {
    TierlogClient client = connectFifoClient();
    int takenCount = 4000;
    cluster.commitBundle("0:0:0", Collections.nCopies(takenCount, "taken").toArray(String[]::new));

    int conflictCount = 0;
    while (catchThrowable(() -> saveText(client, "mine")) != null) {
      conflictCount++;
    }

    assertThat(conflictCount).isBetween(1, takenCount / 2);
    assertThat(cluster.getLog().getLogSize()).isEqualTo(takenCount + 1);
  }

  @Test
  void refusedBundlesAreSentAgainAfterTheHintAndInOrder() throws Exception {
    TierlogClient client = connectFifoClient();
    getOwnReplica().retryAfterMs = 100;
    getOwnReplica().remainingRefusals.set(3);

    List<Submission> submissions =
        IntStream.range(0, 4).mapToObj(_ -> client.submit(Bytes.wrap(new byte[200_000]))).toList();

    for (Submission submission : submissions) {
      assertThat(submission.receipt().get().getIndex()).isEqualTo(submission.id().sequence());
    }
    List<Arrival> attempts =
        getOwnReplica().arrivals.stream()
            .filter(arrival -> arrival.header().firstSequence() == 0)
            .toList();
    // A lower bound only, which a slow machine cannot break.
    assertThat(attempts.get(1).timeNs() - attempts.get(0).timeNs())
        .isGreaterThan(TimeUnit.MILLISECONDS.toNanos(98));
  }

  @Test
  void fullBufferRefusesUntilAReceiptArrives() throws Exception {
    TierlogClient client = newClient().setMaxBufferedBytes(Limits.MAX_BUNDLE_BYTES).connect().get();
    Bytes large = Bytes.wrap(new byte[600_000]);
    getOwnReplica().behavior = Behavior.CENSORING;
    Submission accepted = client.submit(large);

    assertThat(client.trySubmit(large)).isEmpty();
    assertThatThrownBy(() -> client.submit(large)).isInstanceOf(BufferFullException.class);
    cluster.stopReplica(0);
    accepted.receipt().get();
    assertThat(client.submit(large).receipt().get().getId().sequence()).isEqualTo(1);
  }

  @Test
  void closeFailsWhatHasNoReceipt() throws Exception {
    TierlogClient client = connectFifoClient();
    cluster.setBehaviorOfAll(Behavior.PAUSED);
    Submission submission = client.submit(Bytes.EMPTY);
    CompletableFuture<LogPage> read = client.readRange(0, 1);
    CompletableFuture<LogPage> page = client.follow(0).readNextPage();

    client.close();

    for (CompletableFuture<?> future : List.of(submission.receipt(), read, page)) {
      assertThatThrownBy(future::get).hasMessageContaining("is closed");
    }
    assertThatThrownBy(() -> client.submit(Bytes.EMPTY)).hasMessageContaining("is closed");
  }

  @Test
  void clientFollowsEpochsAndItsReceiptsCarryTheBoundaries() throws Exception {
    TierlogClient client = connectFifoClient();
    cluster.getLog().endEpoch();
    cluster.getLog().endEpoch();

    ReceiptFile file = saveText(client, "a").toFile();

    assertThat(
            new ReceiptVerifier(cluster.getGenesis(), FakeCluster.CRYPTO)
                .verifyReceipt(file)
                .getCheckpoint()
                .epoch())
        .isEqualTo(2);
  }

  /** Bug 3. */
  @Test
  void aCallerMayReuseItsListsAndArraysOnceTheCallHasReturned() throws Exception {
    cluster.commitBundle("0:7:0", "earlier");
    TierlogClient client = connectFifoClient();
    CompletableFuture<Boolean> loopRelease = new CompletableFuture<>();
    context.selectEventLoop().execute(loopRelease::join);
    byte[] array = {'a'};
    List<Bytes> instructions = new ArrayList<>(List.of(Bytes.wrap(array)));
    List<Integer> streams = new ArrayList<>(List.of(7));

    List<CompletableFuture<Receipt>> receipts =
        List.of(
            client.submitBundle(FakeCluster.createToken("0:9:0"), instructions).getFirst(),
            client.retry(FakeCluster.createToken("0:0:0"), Bytes.wrap(array)));
    PreparedSubmission prepared = client.prepare(Bytes.wrap(array));
    CompletableFuture<List<Long>> sequences = client.getNextSequences(streams);
    array[0] = 'b';
    instructions.set(0, Bytes.encodeUtf8("c"));
    streams.set(0, 8);
    loopRelease.complete(true);

    assertThat(receipts)
        .map(receipt -> receipt.join().getInstruction())
        .containsOnly(Bytes.encodeUtf8("a"));
    assertThat(prepared.send().get().getInstruction()).isEqualTo(Bytes.encodeUtf8("a"));
    assertThat(sequences.get()).containsExactly(1L);
  }
}
