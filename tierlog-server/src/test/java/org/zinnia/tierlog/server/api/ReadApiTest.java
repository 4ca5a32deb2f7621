package org.zinnia.tierlog.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.protocol.proof.WireBytes.decodeField;
import static org.zinnia.tierlog.server.api.ApiFixture.CLIENT;
import static org.zinnia.tierlog.server.api.ApiFixture.CLUSTER;
import static org.zinnia.tierlog.server.api.ApiFixture.PAYMENT;
import static org.zinnia.tierlog.server.api.ApiFixture.assertFailsWith;

import io.grpc.Status.Code;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.DamagedStoreException;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.api.FindBlockRequest;
import org.zinnia.tierlog.protocol.api.FollowRequest;
import org.zinnia.tierlog.protocol.api.GetBalanceRequest;
import org.zinnia.tierlog.protocol.api.GetBoundariesRequest;
import org.zinnia.tierlog.protocol.api.GetNextSequencesRequest;
import org.zinnia.tierlog.protocol.api.GetNextSequencesResponse;
import org.zinnia.tierlog.protocol.api.GetOutcomesRequest;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.api.LookUpRequest;
import org.zinnia.tierlog.protocol.api.LookUpResponse;
import org.zinnia.tierlog.protocol.api.RangeResponse;
import org.zinnia.tierlog.protocol.api.ReadEventsRequest;
import org.zinnia.tierlog.protocol.api.ReadRangeRequest;
import org.zinnia.tierlog.protocol.api.StateResponse;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.Account;
import org.zinnia.tierlog.protocol.ledger.AccountRange;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.proof.AccountsProof;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.proof.BlockBounds;
import org.zinnia.tierlog.protocol.proof.BlockBoundsProof;
import org.zinnia.tierlog.protocol.proof.BlockOutcomesProof;
import org.zinnia.tierlog.protocol.proof.BlockSlice;
import org.zinnia.tierlog.protocol.proof.InstructionProof;
import org.zinnia.tierlog.protocol.proof.RunProof;
import org.zinnia.tierlog.protocol.proof.StreamCountersProof;

@Timeout(60)
class ReadApiTest {
  private static final Bytes LARGE_INSTRUCTION = Bytes.wrap(new byte[Limits.MAX_INSTRUCTION_BYTES]);

  private ApiFixture api;
  private LogGrpc.LogBlockingStub stub;

  @BeforeEach
  void startService() throws IOException {
    api = new ApiFixture(ApiLimits.DEFAULT);
    stub = api.createBlockingStub(CLIENT);
  }

  @AfterEach
  void stopService() {
    api.close();
  }

  private static ReadRangeRequest createRangeRequest(long firstIndex, int maxCount, long minIndex) {
    return ReadRangeRequest.newBuilder()
        .setFirstIndex(firstIndex)
        .setMaxCount(maxCount)
        .setMinIndex(minIndex)
        .build();
  }

  /** Verifies a response, and returns the first index of each of its runs. */
  private static List<Long> verifyRange(RangeResponse response) {
    Checkpoint checkpoint =
        decodeField(response.getOrderCertificate(), OrderCertificate::decode).checkpoint();
    return response.getSlicesList().stream()
        .flatMap(slice -> decodeField(slice, BlockSlice::decode).verify(checkpoint).stream())
        .map(Run::firstIndex)
        .toList();
  }

  private static StateSummary verifySummary(StateResponse response) {
    StateSummary summary = decodeField(response.getStateSummary(), StateSummary::decode);
    assertThat(
            decodeField(response.getOrderCertificate(), OrderCertificate::decode)
                .checkpoint()
                .stateDigest())
        .isEqualTo(summary.computeDigest());
    return summary;
  }

  /**
   * Commits runs at indexes 0, 2 and 3, an empty block, and runs at 5 (with a skipped duplicate)
   * and 6.
   */
  private void commitSampleLog() {
    api.commitBlock(
        CLUSTER.signBundle(1, 0, PAYMENT, PAYMENT),
        CLUSTER.signBundle(2, 0, PAYMENT),
        CLUSTER.signBundle(3, 0, PAYMENT, PAYMENT));
    api.commitBlock();
    api.commitBlock(
        CLUSTER.signBundle(1, 1, PAYMENT, Bytes.encodeUtf8("third")),
        CLUSTER.signBundle(2, 1, PAYMENT));
  }

  @Test
  void rangeHasTheWholeRunsOfItsIndexesAcrossEmptyBlocks() {
    commitSampleLog();

    assertThat(verifyRange(stub.readRange(createRangeRequest(0, 100, 7))))
        .containsExactly(0L, 2L, 3L, 5L, 6L);
    assertThat(verifyRange(stub.readRange(createRangeRequest(1, 2, 7)))).containsExactly(0L, 2L);
    assertThat(verifyRange(stub.readRange(createRangeRequest(4, 2, 7)))).containsExactly(3L, 5L);
    assertThat(verifyRange(stub.readRange(createRangeRequest(7, 1, 7)))).isEmpty();
  }

  @Test
  void rangeStopsAtItsSizeLimit() {
    IntStream.range(0, 4)
        .forEach(sequence -> api.commitBlock(CLUSTER.signBundle(1, sequence, LARGE_INSTRUCTION)));

    assertThat(verifyRange(stub.readRange(createRangeRequest(0, 4, 4)))).containsExactly(0L, 1L);
  }

  @Test
  void readWaitsUntilTheLogReachesItsFloor() throws Exception {
    commitSampleLog();
    var response = api.createFutureStub(CLIENT).readRange(createRangeRequest(6, 100, 8));
    stub.readRange(createRangeRequest(0, 1, 7));
    assertThat(response.isDone()).isFalse();

    api.commitBlock(CLUSTER.signBundle(0, 0, PAYMENT));

    assertThat(verifyRange(response.get())).containsExactly(6L, 7L);
  }

  @Test
  void readsInAGapAreUnavailableAndNeverAbsent() {
    api.skipBundleBySnapshot(ApiFixture.CLUSTER.signBundle(1, 0, ApiFixture.PAYMENT));
    LogGrpc.LogBlockingStub stub = api.createBlockingStub(CLIENT);

    List.<Runnable>of(
            () -> stub.lookUp(LookUpRequest.newBuilder().setMember(1).build()),
            () -> stub.readRange(ReadRangeRequest.newBuilder().setMaxCount(1).build()),
            () ->
                stub.getNextSequences(
                    GetNextSequencesRequest.newBuilder().setMember(1).addStreams(0).build()))
        .forEach(read -> ApiFixture.assertFailsWith(Code.UNAVAILABLE, "not backfilled", read::run));
    assertThat(
            stub.lookUp(LookUpRequest.newBuilder().setMember(1).setSequence(1).build())
                .getInstructionProof())
        .isEmpty();
  }

  @Test
  void lookUpRequestsRepliesAndProvesTheInstruction() throws Exception {
    commitSampleLog();
    LookUpRequest request =
        LookUpRequest.newBuilder().setMember(1).setSequence(2).setMinIndex(7).build();

    var response = api.createFutureStub(CLIENT).lookUp(request);
    api.replyRequests.acquire();
    api.saveBlock(api.commitBlock());

    InstructionProof proof =
        decodeField(response.get().getInstructionProof(), InstructionProof::decode);
    proof.verify(
        decodeField(response.get().getSavedCheckpoint(), SavedCheckpoint::decode)
            .order()
            .checkpoint());
    assertThat(proof.instruction()).isEqualTo(Bytes.encodeUtf8("third"));
    assertThat(proof.getIndex()).isEqualTo(5);
    assertThat(response.get().getBundle()).isEmpty();
    assertThat(
            decodeField(
                    stub.lookUp(request.toBuilder().setIncludeBundle(true).build()).getBundle(),
                    Bundle::decode)
                .computeHeader())
        .isEqualTo(proof.runProof().run().bundle());
    assertThat(stub.lookUp(request.toBuilder().setSequence(3).build()))
        .isEqualTo(LookUpResponse.getDefaultInstance());
  }

  @Test
  void nextSequenceIsProvenByTheLastRun() {
    commitSampleLog();

    GetNextSequencesResponse response =
        stub.getNextSequences(
            GetNextSequencesRequest.newBuilder().setMember(1).addStreams(5).addStreams(0).build());

    assertThat(response.getLastRuns(0).isEmpty()).isTrue();
    RunProof proof = decodeField(response.getLastRuns(1), RunProof::decode);
    proof.verify(
        decodeField(response.getOrderCertificate(), OrderCertificate::decode).checkpoint());
    assertThat(proof.run().bundle().getEndSequence()).isEqualTo(3);
  }

  @Test
  void everyBlockIsFoundByIndexAndByTimeWithOrWithoutItsOwnCertificate() {
    int blockCount = 11;
    for (int i = 0; i < blockCount; i++) {
      api.log.commitBlock(List.of(CLUSTER.signBundle(1, i, PAYMENT)), null, i % 4 == 2);
    }
    api.commitBlock();

    // Block i + 1 has index i, and its height as its timestamp.
    for (long i = 0; i < blockCount; i++) {
      for (FindBlockRequest.Builder request :
          List.of(
              FindBlockRequest.newBuilder().setIndex(i),
              FindBlockRequest.newBuilder().setAfterTimeMs(i))) {
        BlockBoundsProof proof =
            decodeField(stub.findBlock(request.build()).getProof(), BlockBoundsProof::decode);
        assertThat(proof.verifyBounds(_ -> true)).isEqualTo(new BlockBounds(i, i + 1, i, i + 1));
      }
    }
  }

  @Test
  void streamCountersAreProvenByACertifiedStateAtTheFloor() {
    commitSampleLog();
    IntStream.range(0, 3).forEach(_ -> api.commitBlock());

    StateResponse response =
        stub.getNextSequences(
                GetNextSequencesRequest.newBuilder().setMember(1).setMinIndex(7).build())
            .getCounters();

    StreamCountersProof proof = decodeField(response.getProof(), StreamCountersProof::decode);
    proof.verify(verifySummary(response), 1);
    assertThat(proof.nextSequences()).containsExactly(3L);
  }

  @Test
  void outcomesAndBalancesWaitForACertifiedStateThatCoversTheIndex() throws Exception {
    IntStream.range(0, 5).forEach(_ -> api.commitBlock());
    commitSampleLog();
    LogGrpc.LogFutureStub futures = api.createFutureStub(CLIENT);
    GetBalanceRequest balanceRequest = GetBalanceRequest.newBuilder().setMember(2).build();
    var outcomes = futures.getOutcomes(GetOutcomesRequest.newBuilder().setIndex(6).build());
    var balance = futures.getBalance(balanceRequest.toBuilder().setMinIndex(7).build());
    assertThat(verifySummary(stub.getBalance(balanceRequest)).logSize()).isEqualTo(5);

    api.commitBlock();

    BlockOutcomesProof outcomesProof =
        decodeField(outcomes.get().getProof(), BlockOutcomesProof::decode);
    assertThat(outcomesProof.computeOutcomeRoot())
        .isEqualTo(verifySummary(outcomes.get()).outcomeRoot());
    assertThat(outcomesProof.outcomes().getCode(5)).isEqualTo(Outcome.MALFORMED.getCode());
    assertThat(outcomesProof.outcomes().getCode(6)).isEqualTo(Outcome.NOT_PAYER_MEMBER.getCode());
    GetOutcomesRequest.Builder pageRequest = GetOutcomesRequest.newBuilder().setIndex(6);
    StateResponse page = stub.getOutcomes(pageRequest.setCodeOffset(1).build());
    assertThat(
            decodeField(page.getProof(), BlockOutcomesProof::decode).outcomes().codes().getLength())
        .isEqualTo(outcomesProof.outcomes().codes().getLength() - 1);
    assertThatThrownBy(() -> stub.getOutcomes(pageRequest.setCodeOffset(7).build()))
        .hasMessageStartingWith("INVALID_ARGUMENT: code_offset");
    AccountRange range = new AccountRange(2, 0, 0);
    assertThat(
            decodeField(balance.get().getProof(), AccountsProof::decode)
                .verifyAccounts(range, verifySummary(balance.get()).applicationDigest())
                .accounts())
        .map(Account::balance)
        .containsExactly(1002L);
  }

  /** Bug 1080. Each member has the accounts 0 to 99. */
  @Test
  void accountAboveTheMembersCountIsProvenAbsent() {
    IntStream.range(0, 5).forEach(_ -> api.commitBlock());

    assertThat(readProvenAccounts(99)).map(Account::balance).containsExactly(1000L);
    assertThat(readProvenAccounts(100)).isEmpty();
  }

  private List<Account> readProvenAccounts(int accountIndex) {
    StateResponse response =
        stub.getBalance(GetBalanceRequest.newBuilder().setAccount(accountIndex).build());
    AccountsProof.Result result =
        decodeField(response.getProof(), AccountsProof::decode)
            .verifyAccounts(
                new AccountRange(0, accountIndex, accountIndex),
                verifySummary(response).applicationDigest());
    assertThat(result.remainder()).isNull();
    return result.accounts();
  }

  @Test
  void followerGetsTheHistoryAndThenEachNewCertificate() {
    commitSampleLog();
    Iterator<RangeResponse> responses =
        stub.follow(FollowRequest.newBuilder().setFirstIndex(4).setMinIndex(7).build());
    assertThat(verifyRange(responses.next())).containsExactly(3L, 5L, 6L);

    api.commitBlock();
    assertThat(verifyRange(responses.next())).isEmpty();

    api.commitBlock(CLUSTER.signBundle(0, 0, PAYMENT));
    assertThat(verifyRange(responses.next())).containsExactly(7L);
  }

  @Test
  void followerThatStopsReadingIsNotReadAheadOfAndDelaysNobody() {
    int blockCount = 24;
    IntStream.range(0, blockCount)
        .forEach(sequence -> api.commitBlock(CLUSTER.signBundle(1, sequence, LARGE_INSTRUCTION)));
    FollowRequest request = FollowRequest.newBuilder().setMinIndex(blockCount).build();
    Iterator<RangeResponse> slowFollower = stub.follow(request);
    List<Long> slowIndexes = new ArrayList<>(verifyRange(slowFollower.next()));
    Iterator<RangeResponse> fastFollower = stub.follow(request);
    int responseCount = 0;

    for (int entryCount = 0; entryCount < blockCount; responseCount++) {
      entryCount += verifyRange(fastFollower.next()).size();
    }

    // The slow one has read one response, its stub holds the second, and the transport the third.
    assertThat(api.readCount.get()).isLessThanOrEqualTo(responseCount + 3);
    while (slowIndexes.size() < blockCount) {
      slowIndexes.addAll(verifyRange(slowFollower.next()));
    }
    assertThat(slowIndexes).isEqualTo(LongStream.range(0, blockCount).boxed().toList());
  }

  @Test
  void logWithoutABoundaryHasNoBoundaryCertificates() {
    assertThat(
            stub.getBoundaries(GetBoundariesRequest.newBuilder().setFirstEpoch(3).build())
                .getOrderCertificatesList())
        .isEmpty();
  }

  /** Bug 1401: a block that the replica lacks may have added the member. */
  @Test
  void aReplicaBehindTheFloorDoesNotCallAnUnknownMemberInvalid() throws IOException {
    try (ApiFixture lagging = new ApiFixture(new ApiLimits(8, 8, 1, 1, 50))) {
      LogGrpc.LogBlockingStub laggingStub = lagging.createBlockingStub(CLIENT);
      GetBalanceRequest.Builder balance = GetBalanceRequest.newBuilder().setMember(4);
      ReadEventsRequest.Builder events = ReadEventsRequest.newBuilder().setMember(4);
      List<ThrowingCallable> calls =
          List.of(
              () -> laggingStub.getBalance(balance.clone().setMinHeight(1).build()),
              () -> laggingStub.getBalance(balance.clone().setMinIndex(1).build()),
              () -> laggingStub.readEvents(events.clone().setMinHeight(1).build()),
              () -> laggingStub.readEvents(events.clone().setMinIndex(1).build()),
              () ->
                  laggingStub.lookUp(
                      LookUpRequest.newBuilder().setMember(4).setMinIndex(1).build()),
              () ->
                  laggingStub.getNextSequences(
                      GetNextSequencesRequest.newBuilder()
                          .setMember(4)
                          .addStreams(0)
                          .setMinIndex(1)
                          .build()));

      calls.forEach(call -> assertFailsWith(Code.UNAVAILABLE, "a committed checkpoint", call));

      lagging.commitBlock(CLUSTER.signBundle(1, 0, PAYMENT));
      calls.forEach(call -> assertFailsWith(Code.INVALID_ARGUMENT, "member is 4", call));
    }
  }

  @Test
  void invalidRequestsNameTheField() {
    assertFailsWith(
        Code.INVALID_ARGUMENT,
        "first_index is -1",
        () -> stub.readRange(createRangeRequest(-1, 1, 0)));
    assertFailsWith(
        Code.INVALID_ARGUMENT, "max_count is 0", () -> stub.readRange(createRangeRequest(0, 0, 0)));
    assertFailsWith(
        Code.INVALID_ARGUMENT,
        "member is 4",
        () -> stub.lookUp(LookUpRequest.newBuilder().setMember(4).build()));
    assertFailsWith(
        Code.INVALID_ARGUMENT,
        "stream is 1024",
        () -> stub.getNextSequences(GetNextSequencesRequest.newBuilder().addStreams(1024).build()));
    assertFailsWith(
        Code.INVALID_ARGUMENT,
        "account is -1, expected 0 to",
        () -> stub.getBalance(GetBalanceRequest.newBuilder().setAccount(-1).build()));
    assertFailsWith(
        Code.INVALID_ARGUMENT,
        "min_index is -1",
        () -> stub.follow(FollowRequest.newBuilder().setMinIndex(-1).build()).next());
  }

  @Test
  void damagedBatchStopsTheReplicaInsteadOfReachingAClient() throws Exception {
    api.commitBlock(CLUSTER.signBundle(1, 0, LARGE_INSTRUCTION));
    api.log.getStore().sync();
    String segment =
        api.disk.listFiles().stream()
            .max(Comparator.comparingLong(api.disk::getSize))
            .orElseThrow();
    api.disk.flipByte(segment, Limits.MAX_INSTRUCTION_BYTES / 2);

    assertFailsWith(
        Code.UNAVAILABLE, "failed to read", () -> stub.readRange(createRangeRequest(0, 1, 1)));
    assertThat(api.failures.take()).isInstanceOf(DamagedStoreException.class);
  }

  /** Bug 46. */
  @Test
  void aStreamContinuesFromItsCertifiedCounterIfItsLastBlockIsLost() {
    CommittedBlock lost = api.commitBlock(CLUSTER.signBundle(1, 0, PAYMENT));
    IntStream.range(0, 600)
        .forEach(sequence -> api.commitBlock(CLUSTER.signBundle(2, sequence, PAYMENT)));
    api.log.getStore().sync();
    long offset = lost.batches().getFirst().position();
    LongStream.range(offset, offset + 2000)
        .forEach(next -> api.disk.flipByte("00000000.log", next));
    ApiFixture.assertFailsWith(
        Code.UNAVAILABLE,
        "not backfilled",
        () -> stub.lookUp(LookUpRequest.newBuilder().setMember(1).build()));

    GetNextSequencesResponse response =
        stub.getNextSequences(
            GetNextSequencesRequest.newBuilder().setMember(1).addStreams(0).setMinIndex(1).build());

    assertThat(response.getLastRuns(0).isEmpty()).isTrue();
    assertThat(
            decodeField(response.getCounters().getProof(), StreamCountersProof::decode)
                .nextSequences())
        .containsExactly(1L);
  }
}
