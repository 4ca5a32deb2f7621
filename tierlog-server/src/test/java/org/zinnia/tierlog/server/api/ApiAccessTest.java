package org.zinnia.tierlog.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.server.api.ApiFixture.CLIENT;
import static org.zinnia.tierlog.server.api.ApiFixture.assertFailsWith;
import static org.zinnia.tierlog.server.api.ApiFixture.createToken;

import com.google.protobuf.ByteString;
import io.grpc.Status.Code;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.api.FollowRequest;
import org.zinnia.tierlog.protocol.api.GetBoundariesRequest;
import org.zinnia.tierlog.protocol.api.GetStatusRequest;
import org.zinnia.tierlog.protocol.api.GetStatusResponse;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.api.RangeResponse;
import org.zinnia.tierlog.protocol.api.ReadRangeRequest;
import org.zinnia.tierlog.protocol.api.RecoverRequest;
import org.zinnia.tierlog.protocol.api.SubmitGovernanceRequest;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.MemberChange;
import org.zinnia.tierlog.protocol.cluster.NextEpoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.ClientToken;
import org.zinnia.tierlog.protocol.proof.WireBytes;

@Timeout(60)
class ApiAccessTest {
  private static final ApiLimits ONE_CALL = new ApiLimits(1, 1, 1, 1, 60_000);
  private static final GetStatusRequest STATUS = GetStatusRequest.getDefaultInstance();
  private static final ReadRangeRequest RANGE =
      ReadRangeRequest.newBuilder().setMaxCount(1).build();

  private static Code getStatusCode(LogGrpc.LogBlockingStub stub) {
    try {
      var _ = stub.getStatus(STATUS);
      return Code.OK;
    } catch (StatusRuntimeException e) {
      return e.getStatus().getCode();
    }
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }

  @Test
  void callWithoutAValidTokenIsUnauthenticated() throws IOException {
    Bytes otherSignature = createToken(2, 0, Long.MAX_VALUE).signature();
    Map<String, Bytes> tokensByCause =
        Map.of(
            "input ends", Bytes.parseHex("00"),
            "is for replica 3", createToken(CLIENT, 3, Long.MAX_VALUE).toBytes(),
            "expired at 1 ms", createToken(CLIENT, 0, 1).toBytes(),
            "not signed", new ClientToken(CLIENT, 0, 0, Long.MAX_VALUE, otherSignature).toBytes());
    try (ApiFixture api = new ApiFixture(ApiLimits.DEFAULT)) {
      LogGrpc.LogBlockingStub stub = LogGrpc.newBlockingStub(api.channel);

      assertFailsWith(Code.UNAUTHENTICATED, "no tierlog-token-bin", () -> stub.getStatus(STATUS));
      tokensByCause.forEach(
          (cause, token) ->
              assertFailsWith(
                  Code.UNAUTHENTICATED,
                  cause,
                  () -> ApiFixture.attachToken(stub, token).readRange(RANGE)));
    }
  }

  /** Bug 1360. */
  @Test
  void onlyRecoverAcceptsATokenForTheOtherSiteOfTheSameMember() throws IOException {
    // A call that is admitted fails on the plan.
    RecoverRequest malformed =
        RecoverRequest.newBuilder().setCertificate(ByteString.copyFrom(new byte[1])).build();
    try (ApiFixture api = new ApiFixture(ApiLimits.DEFAULT)) {
      IntFunction<LogGrpc.LogBlockingStub> stubs =
          replica ->
              ApiFixture.attachToken(
                  LogGrpc.newBlockingStub(api.channel),
                  createToken(CLIENT, replica, Long.MAX_VALUE).toBytes());

      assertFailsWith(
          Code.INVALID_ARGUMENT, "malformed", () -> stubs.apply(1000).recover(malformed));
      assertThat(getStatusCode(stubs.apply(1000))).isEqualTo(Code.UNAUTHENTICATED);
      for (int replica : List.of(1, 1001, 2000)) {
        assertFailsWith(
            Code.UNAUTHENTICATED, "is for replica", () -> stubs.apply(replica).recover(malformed));
      }
    }
  }

  @Test
  void boundariesNeedNeitherATokenNorAnActiveReplica() throws IOException {
    try (ApiFixture api = new ApiFixture(ApiLimits.DEFAULT)) {
      api.isActive = false;

      assertThat(
              LogGrpc.newBlockingStub(api.channel)
                  .getBoundaries(GetBoundariesRequest.getDefaultInstance())
                  .getOrderCertificatesList())
          .isEmpty();
    }
  }

  @Test
  void revokingAKeyEndsItsFollower() throws IOException {
    try (ApiFixture api = new ApiFixture(ApiLimits.DEFAULT)) {
      OrderCertificate order = api.commitBlock().getOrderCertificate();
      Iterator<RangeResponse> responses =
          api.createBlockingStub(CLIENT).follow(FollowRequest.getDefaultInstance());
      responses.next();
      Checkpoint boundary =
          new Checkpoint(
              0,
              1,
              0,
              0,
              Hash.ZERO,
              0,
              Hash.ZERO,
              new NextEpoch(Hash.ZERO, List.of(), createUnsignedRevocation()));

      api.epochs.addVerifiedBoundaries(
          List.of(new OrderCertificate(boundary, Hash.ZERO, order.certificate())));
      api.commitBlock();

      assertFailsWith(Code.UNAUTHENTICATED, "has been revoked", responses::next);
    }
  }

  @Test
  void aMalformedOrUnsignedGovernanceRecordDoesNotReachTheReplica() throws IOException {
    try (ApiFixture api = new ApiFixture(ApiLimits.DEFAULT)) {
      LogGrpc.LogBlockingStub stub = api.createBlockingStub(CLIENT);
      SubmitGovernanceRequest unsigned =
          SubmitGovernanceRequest.newBuilder()
              .setRecord(WireBytes.encodeField(createUnsignedRevocation()))
              .build();

      assertFailsWith(
          Code.INVALID_ARGUMENT,
          "malformed record",
          () -> stub.submitGovernance(SubmitGovernanceRequest.getDefaultInstance()));
      assertFailsWith(
          Code.FAILED_PRECONDITION, "has 0 signatures", () -> stub.submitGovernance(unsigned));
    }
  }

  private static GovernanceRecord createUnsignedRevocation() {
    Epoch epoch = ApiFixture.CLUSTER.getEpoch();
    MemberChange change =
        new MemberChange(
            CLIENT, epoch.getMember(CLIENT).withClientKeys(epoch.getMember(0).clientKeys()));
    return new GovernanceRecord(
        new GovernanceProposal(
            1, Limits.MAX_COUNTER, List.of(change), List.of(), 1, epoch.getParameters()),
        AggregateSignature.NONE);
  }

  @Test
  void inactiveReplicaAnswersOnlyItsStatus() throws IOException {
    try (ApiFixture api = new ApiFixture(ApiLimits.DEFAULT)) {
      api.commitBlock();
      api.isActive = false;
      LogGrpc.LogBlockingStub stub = api.createBlockingStub(CLIENT);

      assertFailsWith(Code.UNAVAILABLE, "replica 0 is not active", () -> stub.readRange(RANGE));
      GetStatusResponse status = stub.getStatus(STATUS);
      assertThat(status.getActive()).isFalse();
      assertThat(status.getTopLayerRound()).isEqualTo(5);
      assertThat(status.getTopLayerLeader()).isEqualTo(3);
      assertThat(status.getLaneOrderedBytesList()).containsExactly(77L);
    }
  }

  @Test
  void replicaThatStaysBelowTheFloorRefusesTheRead() throws IOException {
    try (ApiFixture api = new ApiFixture(new ApiLimits(8, 8, 1, 1, 50))) {
      api.commitBlock();

      assertFailsWith(
          Code.UNAVAILABLE,
          "log size >= 1",
          () -> api.createBlockingStub(CLIENT).readRange(RANGE.toBuilder().setMinIndex(1).build()));
    }
  }

  @Test
  void memberExhaustsOnlyItsOwnCallsAndCancellingReleasesThem() throws Exception {
    try (ApiFixture api = new ApiFixture(ONE_CALL)) {
      LogGrpc.LogBlockingStub stub = api.createBlockingStub(CLIENT);
      api.commitBlock();
      api.readPermits.drainPermits();
      Future<RangeResponse> stalled = api.createFutureStub(CLIENT).readRange(RANGE);
      waitUntil(api.readPermits::hasQueuedThreads);

      assertFailsWith(
          Code.RESOURCE_EXHAUSTED,
          "member 1 has too many unary calls",
          () -> stub.getStatus(STATUS));
      assertThat(getStatusCode(api.createBlockingStub(2))).isEqualTo(Code.OK);

      stalled.cancel(true);
      waitUntil(() -> getStatusCode(stub) == Code.OK);
    }
  }

  @Test
  void streamingCallsHaveTheirOwnLimit() throws IOException {
    try (ApiFixture api = new ApiFixture(ONE_CALL)) {
      LogGrpc.LogBlockingStub stub = api.createBlockingStub(CLIENT);
      api.commitBlock();
      stub.follow(FollowRequest.getDefaultInstance()).next();

      assertFailsWith(
          Code.RESOURCE_EXHAUSTED,
          "streaming calls",
          () -> stub.follow(FollowRequest.getDefaultInstance()).next());
      assertThat(getStatusCode(stub)).isEqualTo(Code.OK);
    }
  }

  @Test
  void membersReadsWaitTheirTurnBesideThoseOfOthers() throws Exception {
    try (ApiFixture api = new ApiFixture(new ApiLimits(8, 8, 1, 1, 60_000))) {
      api.commitBlock();
      api.readPermits.drainPermits();
      List<Future<RangeResponse>> reads = new ArrayList<>();
      for (int member : List.of(1, 1, 1, 1, 2)) {
        reads.add(api.createFutureStub(member).readRange(RANGE));
      }
      waitUntil(() -> api.readCount.get() >= 2);
      assertThat(getStatusCode(api.createBlockingStub(3))).isEqualTo(Code.OK);
      assertThat(api.readCount).hasValue(2);

      api.readPermits.release(reads.size());

      for (Future<RangeResponse> read : reads) {
        assertThat(read.get().getOrderCertificate().isEmpty()).isFalse();
      }
    }
  }

  @Test
  void closingEndsWaitingReads() throws Exception {
    try (ApiFixture api = new ApiFixture(ApiLimits.DEFAULT)) {
      api.commitBlock();
      Iterator<RangeResponse> follower =
          api.createBlockingStub(CLIENT).follow(FollowRequest.getDefaultInstance());
      follower.next();

      api.closeService();

      assertFailsWith(Code.UNAVAILABLE, "stopping", follower::next);
    }
  }
}
