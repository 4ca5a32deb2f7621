package org.zinnia.tierlog.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.proof.ClientToken;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/**
 * One client's authenticated connections, opened on first use. Followers have their own one to each
 * replica, so that no receipt waits behind their pages.
 */
final class ReplicaConnections {
  private static final int IDLE_TIMEOUT_S = 60;

  private record ChannelKey(int replica, boolean isForFollowers) {}

  private final ClientContext context;
  private final Credentials credentials;
  private final ConnectionHook hook;
  private final EventLoop loop;
  private final Map<ChannelKey, ManagedChannel> channels = new HashMap<>();
  private final Map<Integer, ClientToken> tokens = new HashMap<>();
  private final Map<Integer, Member> descriptions = new HashMap<>();
  private boolean isClosed;

  ReplicaConnections(
      ClientContext context, Credentials credentials, ConnectionHook hook, EventLoop loop) {
    this.context = context;
    this.credentials = credentials;
    this.hook = hook;
    this.loop = loop;
  }

  /** Starts a call, whose listener runs on the event loop and never within a method of the call. */
  <Q, R> ClientCall<Q, R> startCall(
      int replica,
      MethodDescriptor<Q, R> method,
      CallOptions options,
      ClientCall.Listener<R> listener) {
    if (isClosed) {
      throw TierlogException.createClosed();
    }
    Metadata headers = new Metadata();
    headers.put(ClientToken.METADATA_KEY, getToken(replica).toBytes().toArray());
    ClientCall<Q, R> call = createCall(replica, method, options);
    call.start(listener, headers);
    call.request(1);
    return call;
  }

  /**
   * Makes one attempt of a unary call. An HSM holds the event loop while it signs, so a call with a
   * new token starts after the tasks that are already queued, which may sign for other replicas.
   */
  <Q, R> CompletableFuture<R> callUnary(
      int replica, MethodDescriptor<Q, R> method, Q request, long timeoutMs) {
    if (isClosed) {
      return CompletableFuture.failedFuture(TierlogException.createClosed());
    }
    CompletableFuture<R> response = new CompletableFuture<>();
    ClientToken previous = tokens.get(replica);
    if (getToken(replica).equals(previous)) {
      startUnary(replica, method, request, timeoutMs, response);
    } else {
      loop.execute(
          () -> {
            try {
              startUnary(replica, method, request, timeoutMs, response);
            } catch (RuntimeException e) {
              response.completeExceptionally(e);
            }
          });
    }
    return response;
  }

  private <Q, R> void startUnary(
      int replica,
      MethodDescriptor<Q, R> method,
      Q request,
      long timeoutMs,
      CompletableFuture<R> response) {
    ClientCall<Q, R> call =
        startCall(
            replica,
            method,
            CallOptions.DEFAULT.withDeadlineAfter(timeoutMs, TimeUnit.MILLISECONDS),
            new ClientCall.Listener<>() {
              @Override
              public void onMessage(R message) {
                response.complete(message);
              }

              @Override
              public void onClose(Status status, Metadata trailers) {
                if (!response.isDone()) {
                  response.completeExceptionally(status.asRuntimeException());
                }
              }
            });
    call.sendMessage(request);
    call.halfClose();
  }

  /**
   * Makes the next call use a new connection if this one is broken or silent, so that neither
   * gRPC's reconnect backoff nor TCP's retransmission backoff delays it. Calls in progress
   * continue.
   */
  void onFailure(int replica, ReplicaFailure failure) {
    for (ChannelKey key : List.of(new ChannelKey(replica, false), new ChannelKey(replica, true))) {
      ManagedChannel channel = channels.get(key);
      if (channel != null
          && (failure.kind() == ReplicaFailure.Kind.STALLED
              || channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE)) {
        channels.remove(key);
        channel.shutdown();
      }
    }
  }

  void close() {
    isClosed = true;
    channels.values().forEach(ManagedChannel::shutdownNow);
    channels.clear();
  }

  private ClientToken getToken(int replica) {
    long wallClockMs = System.currentTimeMillis();
    Credentials current = credentials.applyConfiguration(context.getConfiguration());
    return tokens.compute(
        replica,
        (_, token) ->
            token == null
                    || token.keyIndex() != current.keyIndex()
                    || Credentials.needsRenewal(token, wallClockMs)
                ? current.signToken(replica, wallClockMs)
                : token);
  }

  private <Q, R> ClientCall<Q, R> createCall(
      int replica, MethodDescriptor<Q, R> method, CallOptions options) {
    Configuration configuration = context.getConfiguration();
    if (NodeIds.isObserver(replica) && !configuration.hasNode(replica)) {
      return new UnreachableCall<>("observer " + replica + " has been revoked", loop);
    }
    if (configuration.findSite(replica) == null) {
      return new UnreachableCall<>("a recovery plan has discarded member " + replica, loop);
    }
    Member member = configuration.getMember(replica);
    closeIfMoved(replica, member);
    ManagedChannel channel =
        channels.computeIfAbsent(
            new ChannelKey(replica, method.equals(LogGrpc.getFollowMethod())),
            _ -> member.clientAddress().hasUriHost() ? openChannel(replica, member) : null);
    return channel == null
        ? new UnreachableCall<>(
            "the client address " + member.clientAddress() + " has no valid host name", loop)
        : channel.newCall(method, options);
  }

  /**
   * Ends the calls to a replica that has another address or certificate, as after a site switch.
   */
  private void closeIfMoved(int replica, Member member) {
    Member previous = descriptions.put(replica, member);
    if (previous != null
        && !(previous.clientAddress().equals(member.clientAddress())
            && previous.tlsCertificate().equals(member.tlsCertificate()))) {
      channels.keySet().stream()
          .filter(key -> key.replica() == replica)
          .toList()
          .forEach(key -> Objects.requireNonNull(channels.remove(key)).shutdownNow());
    }
  }

  private ManagedChannel openChannel(int replica, Member member) {
    return NettyChannelBuilder.forTarget(member.clientAddress().toGrpcTarget())
        .eventLoopGroup(loop)
        .executor(loop)
        .channelFactory(
            () -> {
              Channel channel = new EpollSocketChannel();
              hook.initializeChannel(replica, channel);
              return channel;
            })
        .sslContext(context.getTlsContext(replica, member.tlsCertificate()))
        .maxInboundMessageSize(WireBytes.MAX_MESSAGE_BYTES)
        .idleTimeout(IDLE_TIMEOUT_S, TimeUnit.SECONDS)
        .disableRetry()
        .disableServiceConfigLookUp()
        .build();
  }
}
