package org.zinnia.tierlog.server.api;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.proof.ClientToken;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;

/**
 * Admits a call if its token is valid, the replica is active, and the member has quota left. An
 * observer serves only its owner, and only reads. GetBoundaries needs neither of the first two:
 * every receipt shows the same certificates. ProveFreshness needs no token: its blocks hold no
 * instruction, and governance officers have no client key.
 *
 * <p>It also ends the calls that it has admitted: when their key is revoked, or their request does
 * not arrive.
 */
final class AccessInterceptor implements ServerInterceptor {
  private static final Context.Key<MemberQuota> CALLER = Context.key("tierlog-caller");

  /** What any caller may ask of any node. None of it reveals the log's content. */
  private static final Set<String> METADATA_METHODS =
      listNames(
          LogGrpc.getGetStatusMethod(),
          LogGrpc.getGetBoundariesMethod(),
          LogGrpc.getProveFreshnessMethod(),
          LogGrpc.getRecoverMethod());

  private static final Set<String> VOTER_METHODS =
      listNames(LogGrpc.getSubmitMethod(), LogGrpc.getSubmitGovernanceMethod());

  private final EpochChain epochs;
  private final int siteId;
  private final BooleanSupplier isActive;
  private final ApiLimits limits;
  private final Map<Integer, MemberQuota> quotas = new ConcurrentHashMap<>();
  private final Set<OpenCall<?, ?>> openCalls = ConcurrentHashMap.newKeySet();
  private final AnonymousCalls anonymousCalls;

  AccessInterceptor(EpochChain epochs, int siteId, BooleanSupplier isActive, ApiLimits limits) {
    this.epochs = epochs;
    this.siteId = siteId;
    this.isActive = isActive;
    this.limits = limits;
    this.anonymousCalls = new AnonymousCalls(limits.maxUnaryCalls());
  }

  /** Returns the quota of the member whose call the current thread is handling. */
  static MemberQuota getCaller() {
    return Objects.requireNonNull(CALLER.get(), "the call has not passed the interceptor");
  }

  /** Ends each call whose key has been revoked, or whose request is overdue. */
  void endInvalidCalls() {
    long nowNs = System.nanoTime();
    for (OpenCall<?, ?> call : openCalls) {
      call.endIfRevoked();
      if (call.isAwaitingRequest()
          && TimeUnit.NANOSECONDS.toMillis(nowNs - call.getOpenedNs())
              > limits.requestTimeoutMs()) {
        call.endCall(
            Status.UNAVAILABLE.withDescription(
                "the request has not arrived within " + limits.requestTimeoutMs() + " ms"));
      }
    }
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    MethodDescriptor<Q, R> method = call.getMethodDescriptor();
    boolean isBoundaryQuery = isMethod(method, LogGrpc.getGetBoundariesMethod());
    int ownMember = epochs.getLatestEpoch().getConfiguration().getNodeId(siteId);
    Caller caller;
    try {
      caller = authenticateCaller(headers, ownMember, isMethod(method, LogGrpc.getRecoverMethod()));
      IntConsumer listener = call.getAttributes().get(LogService.CALLER_LISTENER);
      if (listener != null) {
        listener.accept(caller.member());
      }
    } catch (DecodeException | InvalidProofException e) {
      if (!isBoundaryQuery && !isMethod(method, LogGrpc.getProveFreshnessMethod())) {
        return refuseCall(call, Status.UNAUTHENTICATED, "invalid client token: " + e.getMessage());
      }
      caller = new Caller(MemberQuota.ANONYMOUS, () -> true);
    }
    String denial = findDenial(caller.member(), ownMember, method.getFullMethodName());
    if (denial != null) {
      return refuseCall(call, Status.PERMISSION_DENIED, denial);
    }

    MemberQuota quota =
        quotas.computeIfAbsent(caller.member(), member -> MemberQuota.create(member, limits));
    boolean isAboutRecovery =
        isMethod(method, LogGrpc.getGetStatusMethod())
            || isMethod(method, LogGrpc.getRecoverMethod());
    if (!isAboutRecovery && !isBoundaryQuery && !isActive.getAsBoolean()) {
      return refuseCall(call, Status.UNAVAILABLE, "replica " + ownMember + " is not active");
    }
    boolean isUnary = method.getType() == MethodDescriptor.MethodType.UNARY;
    Semaphore calls = isUnary ? quota.unaryCalls() : quota.streamingCalls();
    boolean isAnonymous = caller.member() == MemberQuota.ANONYMOUS;
    if (!isAnonymous && !calls.tryAcquire()) {
      return refuseCall(
          call,
          Status.RESOURCE_EXHAUSTED,
          "member %d has too many %s calls in progress on replica %d"
              .formatted(quota.member(), isUnary ? "unary" : "streaming", ownMember));
    }
    OpenCall<Q, R> open =
        new OpenCall<>(
            call,
            caller.isAuthorized(),
            ended -> {
              openCalls.remove(ended);
              if (isAnonymous) {
                anonymousCalls.removeCall(ended);
              } else {
                calls.release();
              }
            });
    openCalls.add(open);
    if (isAnonymous) {
      anonymousCalls.addCall(open);
    }
    // The key may have been revoked since the token's check.
    open.endIfRevoked();
    Context context = Context.current().withValue(CALLER, quota);
    return open.startHandler(() -> Contexts.interceptCall(context, open, headers, next));
  }

  private static boolean isMethod(MethodDescriptor<?, ?> method, MethodDescriptor<?, ?> expected) {
    return method.getFullMethodName().equals(expected.getFullMethodName());
  }

  private static Set<String> listNames(MethodDescriptor<?, ?>... methods) {
    return Stream.of(methods)
        .map(MethodDescriptor::getFullMethodName)
        .collect(Collectors.toUnmodifiableSet());
  }

  private static @Nullable String findDenial(int caller, int ownId, String method) {
    if (METADATA_METHODS.contains(method)) {
      return null;
    }
    if (NodeIds.isObserver(caller) && caller != ownId) {
      return "a key of observer %d reads only from that observer".formatted(caller);
    }
    if (!NodeIds.isObserver(ownId)) {
      return null;
    }
    if (caller != ownId && caller != NodeIds.getOwner(ownId)) {
      return "observer %d does not serve member %d".formatted(ownId, caller);
    }
    return VOTER_METHODS.contains(method) ? "observer %d serves only reads".formatted(ownId) : null;
  }

  private record Caller(int member, BooleanSupplier isAuthorized) {}

  /**
   * {@code acceptsOtherSite} admits a token for the other site of this replica's member. A site
   * that has lost its disk may not know of the switch that has exchanged their ids.
   */
  private Caller authenticateCaller(Metadata headers, int ownMember, boolean acceptsOtherSite) {
    byte[] encoding = headers.get(ClientToken.METADATA_KEY);
    if (encoding == null) {
      throw new InvalidProofException(
          "the call has no " + ClientToken.METADATA_KEY.name() + " metadata");
    }
    ClientToken token = Decoder.decodeAll(Bytes.wrap(encoding), ClientToken::decode);
    Epoch epoch = epochs.getLatestEpoch();
    boolean isForOtherSite =
        acceptsOtherSite
            && (NodeIds.isStandby(ownMember)
                ? token.replica() == NodeIds.getOwner(ownMember)
                : !NodeIds.isObserver(ownMember)
                    && token.replica() == NodeIds.getStandbyId(ownMember));
    token.verify(epoch, isForOtherSite ? token.replica() : ownMember, System.currentTimeMillis());
    Bytes key = findKey(epoch, token);
    return new Caller(
        token.member(), () -> Objects.equals(key, findKey(epochs.getLatestEpoch(), token)));
  }

  private static @Nullable Bytes findKey(Epoch epoch, ClientToken token) {
    return epoch.getConfiguration().findClientKey(token.member(), token.keyIndex());
  }

  private static <Q> ServerCall.Listener<Q> refuseCall(
      ServerCall<Q, ?> call, Status status, String cause) {
    call.close(status.withDescription(cause), new Metadata());
    return new ServerCall.Listener<>() {};
  }
}
