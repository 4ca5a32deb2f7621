package org.zinnia.tierlog.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.server.api.ApiFixture.CLIENT;
import static org.zinnia.tierlog.server.api.ApiFixture.CLUSTER;
import static org.zinnia.tierlog.server.api.ApiFixture.PAYMENT;

import io.grpc.Attributes;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.Status.Code;
import io.grpc.netty.NettyChannelBuilder;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.zinnia.tierlog.ledger.LedgerCluster;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.api.FollowRequest;
import org.zinnia.tierlog.protocol.api.GetBoundariesRequest;
import org.zinnia.tierlog.protocol.api.GetStatusRequest;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.api.SubmitRequest;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.MemberChange;
import org.zinnia.tierlog.protocol.cluster.NextEpoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.ClientToken;
import org.zinnia.tierlog.protocol.proof.WireBytes;
import org.zinnia.tierlog.server.Conditions;

/** Bugs 1043 and 1047: calls that nobody ended kept the quota that others needed. */
@Timeout(60)
class OpenCallsTest {
  private static final int MAX_CALLS = 4;
  private static final ApiLimits LIMITS =
      new ApiLimits(MAX_CALLS, MAX_CALLS, 1, 1, 600_000, 600_000);
  private static final GetBoundariesRequest BOUNDARIES = GetBoundariesRequest.getDefaultInstance();

  /** The member whose first key replaces that of the client. */
  private static final int KEY_DONOR = 0;

  private final List<ManagedChannel> channels = new ArrayList<>();

  /** A call that has sent its headers, and reads no response. */
  private static final class IdleCall<Q, R> extends ClientCall.Listener<R> {
    final CompletableFuture<Status> status = new CompletableFuture<>();
    final ClientCall<Q, R> call;

    IdleCall(Channel channel, MethodDescriptor<Q, R> method) {
      // A unary call would withhold its headers until it has a request.
      call =
          channel.newCall(
              method.toBuilder().setType(MethodDescriptor.MethodType.BIDI_STREAMING).build(),
              CallOptions.DEFAULT);
      call.start(this, new Metadata());
    }

    @Override
    public void onClose(Status closeStatus, Metadata trailers) {
      status.complete(closeStatus);
    }
  }

  @AfterEach
  void closeChannels() {
    channels.forEach(ManagedChannel::shutdownNow);
  }

  @Test
  void anonymousCallerThatFillsTheQuotaLosesOnlyItsOwnCalls() throws Exception {
    try (ApiFixture api = new ApiFixture(LIMITS)) {
      IdleCall<GetBoundariesRequest, ?> slow = openAnonymousCall(api.channel);
      ManagedChannel greedy = openChannel(api, "127.0.0.1");
      List<IdleCall<?, ?>> idle = new ArrayList<>();
      for (int count = 0; count < 3 * MAX_CALLS; count++) {
        idle.add(openAnonymousCall(greedy));
      }

      var _ = LogGrpc.newBlockingStub(api.channel).getBoundaries(BOUNDARIES);

      assertThat(finishCall(slow)).isEqualTo(Code.OK);
      assertThat(idle.getFirst().status.get().getCode()).isEqualTo(Code.RESOURCE_EXHAUSTED);
    }
  }

  @Test
  void hostWithManyConnectionsDisplacesNoCallOfAnotherHost() throws Exception {
    try (ApiFixture api = new ApiFixture(LIMITS)) {
      IdleCall<GetBoundariesRequest, ?> slow = openAnonymousCall(api.channel);
      for (int count = 0; count < 2 * MAX_CALLS; count++) {
        openAnonymousCall(openChannel(api, "127.0.0.3"));
      }

      var _ = LogGrpc.newBlockingStub(api.channel).getBoundaries(BOUNDARIES);

      assertThat(finishCall(slow)).isEqualTo(Code.OK);
    }
  }

  @Test
  void callWithoutItsRequestEndsButAnIdleSubmitCallStays() throws Exception {
    try (ApiFixture api = new ApiFixture(new ApiLimits(8, 8, 1, 1, 600_000, 100))) {
      Channel member = api.createBlockingStub(CLIENT).getChannel();
      IdleCall<SubmitRequest, ?> submit = new IdleCall<>(member, LogGrpc.getSubmitMethod());

      for (IdleCall<?, ?> idle :
          List.of(
              new IdleCall<>(api.channel, LogGrpc.getGetBoundariesMethod()),
              new IdleCall<>(member, LogGrpc.getReadRangeMethod()),
              new IdleCall<>(member, LogGrpc.getFollowMethod()))) {
        assertThat(idle.status.get().getDescription()).contains("has not arrived within 100 ms");
      }

      assertThat(finishCall(submit)).isEqualTo(Code.OK);
    }
  }

  @Test
  void revocationEndsEachCallOfTheKeyAndReleasesItsQuota() throws Exception {
    try (ApiFixture api = new ApiFixture(LIMITS)) {
      Bytes[] payments = Collections.nCopies(4096, PAYMENT).toArray(Bytes[]::new);
      OrderCertificate order =
          api.commitBlock(CLUSTER.signBundle(2, 0, payments)).getOrderCertificate();
      Channel thief = api.createBlockingStub(CLIENT).getChannel();
      // Its response exceeds the flow control window, so the call's status cannot leave.
      IdleCall<FollowRequest, ?> unread = new IdleCall<>(thief, LogGrpc.getFollowMethod());
      unread.call.sendMessage(FollowRequest.getDefaultInstance());
      unread.call.halfClose();
      Conditions.waitUntil("the follower has read", () -> api.readCount.get() > 0);
      List<IdleCall<?, ?>> stolen = new ArrayList<>();
      for (int count = 0; count < MAX_CALLS; count++) {
        stolen.add(new IdleCall<>(thief, LogGrpc.getReadRangeMethod()));
      }
      for (int count = 1; count < MAX_CALLS; count++) {
        stolen.add(submitBundle(thief, CLUSTER.signBundle(CLIENT, 0, PAYMENT)));
        if (count == 1) {
          api.admittedBundles.take();
        }
      }
      IdleCall<?, ?> other =
          new IdleCall<>(api.createBlockingStub(2).getChannel(), LogGrpc.getSubmitMethod());
      awaitHeaders(api.channel);

      replaceClientKey(api, order);

      for (IdleCall<?, ?> call : stolen) {
        call.call.request(Integer.MAX_VALUE);
        assertThat(call.status.get().getCode()).isEqualTo(Code.UNAUTHENTICATED);
      }
      LogGrpc.LogBlockingStub owner =
          ApiFixture.attachToken(
              LogGrpc.newBlockingStub(api.channel),
              ClientToken.create(
                      CLUSTER.getEpoch().getClusterId(),
                      CLIENT,
                      0,
                      0,
                      Long.MAX_VALUE,
                      LedgerCluster.getClientKey(KEY_DONOR))
                  .toBytes());
      Conditions.waitUntil(
          "the new key can open all streaming calls",
          () -> {
            List<IdleCall<?, ?>> calls = new ArrayList<>();
            for (int count = 0; count < MAX_CALLS; count++) {
              calls.add(new IdleCall<>(owner.getChannel(), LogGrpc.getSubmitMethod()));
            }
            awaitHeaders(api.channel);
            return calls.stream().filter(call -> finishCall(call) == Code.OK).count() == MAX_CALLS;
          });
      var _ = owner.getStatus(GetStatusRequest.getDefaultInstance());
      assertThat(finishCall(other)).isEqualTo(Code.OK);
    }
  }

  private static IdleCall<?, ?> submitBundle(Channel channel, Bundle bundle) {
    IdleCall<SubmitRequest, ?> idle = new IdleCall<>(channel, LogGrpc.getSubmitMethod());
    idle.call.sendMessage(
        SubmitRequest.newBuilder().setBundle(WireBytes.encodeField(bundle)).build());
    return idle;
  }

  private static void replaceClientKey(ApiFixture api, OrderCertificate order) {
    Epoch epoch = CLUSTER.getEpoch();
    MemberChange change =
        new MemberChange(
            CLIENT,
            epoch.getMember(CLIENT).withClientKeys(epoch.getMember(KEY_DONOR).clientKeys()));
    GovernanceRecord record =
        new GovernanceRecord(
            new GovernanceProposal(
                1, Limits.MAX_COUNTER, List.of(change), List.of(), 1, epoch.getParameters()),
            AggregateSignature.NONE);
    Checkpoint boundary =
        new Checkpoint(
            0, 1, 0, 0, Hash.ZERO, 0, Hash.ZERO, new NextEpoch(Hash.ZERO, List.of(), record));
    api.epochs.addVerifiedBoundaries(
        List.of(new OrderCertificate(boundary, Hash.ZERO, order.certificate())));
  }

  private static IdleCall<GetBoundariesRequest, ?> openAnonymousCall(Channel channel) {
    awaitHeaders(channel);
    IdleCall<GetBoundariesRequest, ?> idle =
        new IdleCall<>(channel, LogGrpc.getGetBoundariesMethod());
    idle.call.sendMessage(BOUNDARIES);
    awaitHeaders(channel);
    return idle;
  }

  /** Returns once the replica has seen the calls that were started on {@code channel}. */
  private static void awaitHeaders(Channel channel) {
    var _ =
        ApiFixture.authenticateAs(3, LogGrpc.newBlockingStub(channel))
            .getStatus(GetStatusRequest.getDefaultInstance());
  }

  private static Code finishCall(IdleCall<?, ?> idle) {
    idle.call.request(1);
    idle.call.halfClose();
    return idle.status.join().getCode();
  }

  private ManagedChannel openChannel(ApiFixture api, String localHost) {
    channels.add(
        NettyChannelBuilder.forAddress(api.getAddress())
            .usePlaintext()
            .localSocketPicker(
                new NettyChannelBuilder.LocalSocketPicker() {
                  @Override
                  public SocketAddress createSocketAddress(
                      SocketAddress remote, Attributes attributes) {
                    return new InetSocketAddress(localHost, 0);
                  }
                })
            .build());
    return channels.getLast();
  }
}
