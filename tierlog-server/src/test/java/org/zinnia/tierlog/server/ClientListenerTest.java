package org.zinnia.tierlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.server.Conditions.waitUntil;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptors;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.StreamObserver;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.protocol.api.GetBalanceRequest;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.api.StateResponse;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.PinnedTrustManager;
import org.zinnia.tierlog.server.api.LogService;
import org.zinnia.tierlog.server.runtime.EventLoops;
import org.zinnia.tierlog.server.transport.TlsIdentity;

class ClientListenerTest {
  private static final int MAX_BUFFER_BYTES = 16 << 20;
  private static final GetBalanceRequest REQUEST = GetBalanceRequest.getDefaultInstance();
  private static final StateResponse RESPONSE =
      StateResponse.newBuilder().setProof(ByteString.copyFrom(new byte[3 << 20])).build();

  private static final LogGrpc.AsyncService SERVICE =
      new LogGrpc.AsyncService() {
        @Override
        public void getBalance(GetBalanceRequest request, StreamObserver<StateResponse> response) {
          response.onNext(RESPONSE);
          response.onCompleted();
        }
      };

  private final List<Channel> accepted = new CopyOnWriteArrayList<>();
  private final ServerHooks hooks =
      new ServerHooks() {
        @Override
        public void onClientAccepted(Channel channel) {
          accepted.add(channel);
        }
      };

  @Test
  void closesOnlyTheConnectionWhoseUnreadResponsesExceedTheBound(@TempDir Path directory)
      throws Exception {
    TestCluster cluster = new TestCluster(directory);
    Member member = cluster.getEpoch().getMember(0);
    ManagedChannel reader = openChannel(member.clientAddress());
    ManagedChannel stalled = openChannel(member.clientAddress());

    try (EventLoops loops = new EventLoops(2);
        ClientListener _ =
            new ClientListener(
                member.clientAddress(),
                new TlsIdentity(cluster.readKey(0, KeyFile.Kind.TLS), member.tlsCertificate()),
                LogGrpc.bindService(SERVICE),
                loops.getBulkGroup(),
                new ClientConnections(8, MAX_BUFFER_BYTES, hooks))) {
      for (int index = 0; index < 12; index++) {
        assertThat(LogGrpc.newBlockingStub(reader).getBalance(REQUEST)).isEqualTo(RESPONSE);
      }

      List<ClientCall<?, ?>> unreadCalls = new ArrayList<>();
      for (int index = 0; index < 12; index++) {
        unreadCalls.add(startCallWithoutReading(stalled));
      }

      waitUntil(
          "the stalled connection is closed",
          () -> accepted.size() > 1 && !accepted.get(1).isOpen());
      assertThat(LogGrpc.newBlockingStub(reader).getBalance(REQUEST)).isEqualTo(RESPONSE);
      assertThat(accepted.getFirst().isOpen()).isTrue();
      UnpooledByteBufAllocator allocator = (UnpooledByteBufAllocator) accepted.get(1).alloc();
      waitUntil("its buffers are released", () -> allocator.metric().usedDirectMemory() == 0);
      // The client releases a failed call's buffers only when they are requested.
      unreadCalls.forEach(call -> call.request(1));
      stalled.shutdown().awaitTermination(10, TimeUnit.SECONDS);
    } finally {
      reader.shutdownNow();
      stalled.shutdownNow();
    }
  }

  @Test
  void idleSocketsDisplaceNeitherANewClientNorAnAuthenticatedOne(@TempDir Path directory)
      throws Exception {
    int maxConnectionCount = 8;
    TestCluster cluster = new TestCluster(directory);
    Member member = cluster.getEpoch().getMember(0);
    Address address = member.clientAddress();
    ManagedChannel earlier = openChannel(address);
    ManagedChannel later = openChannel(address);
    List<Socket> idleSockets = new ArrayList<>();
    try (EventLoops loops = new EventLoops(2);
        ClientListener _ =
            new ClientListener(
                address,
                new TlsIdentity(cluster.readKey(0, KeyFile.Kind.TLS), member.tlsCertificate()),
                ServerInterceptors.intercept(
                    LogGrpc.bindService(SERVICE), ClientListenerTest::authenticateCall),
                loops.getBulkGroup(),
                new ClientConnections(maxConnectionCount, MAX_BUFFER_BYTES, hooks))) {
      assertThat(LogGrpc.newBlockingStub(earlier).getBalance(REQUEST)).isEqualTo(RESPONSE);
      while (idleSockets.size() < 2 * maxConnectionCount) {
        idleSockets.add(new Socket(address.host(), address.port()));
      }
      waitUntil("every socket is accepted", () -> accepted.size() > idleSockets.size());

      assertThat(LogGrpc.newBlockingStub(later).getBalance(REQUEST)).isEqualTo(RESPONSE);
      assertThat(accepted)
          .filteredOn(Channel::isOpen)
          .hasSize(maxConnectionCount)
          .contains(accepted.getFirst());
    } finally {
      earlier.shutdownNow();
      later.shutdownNow();
      for (Socket socket : idleSockets) {
        socket.close();
      }
    }
  }

  private static <Q, R> ServerCall.Listener<Q> authenticateCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    Objects.requireNonNull(call.getAttributes().get(LogService.CALLER_LISTENER)).accept(1);
    return next.startCall(call, headers);
  }

  private static ClientCall<?, ?> startCallWithoutReading(ManagedChannel channel) {
    ClientCall<GetBalanceRequest, StateResponse> call =
        channel.newCall(LogGrpc.getGetBalanceMethod(), CallOptions.DEFAULT);
    call.start(new ClientCall.Listener<>() {}, new Metadata());
    call.sendMessage(REQUEST);
    call.halfClose();
    return call;
  }

  /** The flow control window is fixed, or the client would grow it and buffer the responses. */
  private static ManagedChannel openChannel(Address address) {
    return NettyChannelBuilder.forAddress(
            address.host(),
            address.port(),
            TlsChannelCredentials.newBuilder()
                .trustManager(new PinnedTrustManager(_ -> true))
                .build())
        .flowControlWindow(256 << 10)
        .build();
  }
}
