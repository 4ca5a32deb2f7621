package org.zinnia.tierlog.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.AbstractStub;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.execution.BlockExecutor;
import org.zinnia.tierlog.ledger.LedgerCluster;
import org.zinnia.tierlog.ledger.ScriptedLog;
import org.zinnia.tierlog.ledger.SettlementLedger;
import org.zinnia.tierlog.mempool.entry.Admission;
import org.zinnia.tierlog.mempool.entry.LoadState;
import org.zinnia.tierlog.mempool.entry.LogCondition;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.MemberRecord;
import org.zinnia.tierlog.protocol.cluster.SiteSwitch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.governance.RecoveryCertificate;
import org.zinnia.tierlog.protocol.governance.RecoveryReport;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.proof.ClientToken;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.WireBytes;
import org.zinnia.tierlog.replica.ReplicaLifecycle;
import org.zinnia.tierlog.replica.ReplicaStatus;
import org.zinnia.tierlog.replica.sync.NodeIdentity;
import org.zinnia.tierlog.server.egress.EgressScheduler;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/**
 * A {@link LogService} on a loopback socket, over a real store and ledger. The test plays the
 * replica.
 */
final class ApiFixture implements ReplicaHandle, AutoCloseable {
  static final LedgerCluster CLUSTER = new LedgerCluster(100, 1000);
  static final Bytes PAYMENT = LedgerCluster.encodeTransfer("1:0", "2:0", 1);

  /** The member of the default client. The replica is member 0's. */
  static final int CLIENT = 1;

  /** Small enough that a follower that stops reading blocks within one response. */
  private static final int FLOW_CONTROL_WINDOW_BYTES = 64 << 10;

  final EpochChain epochs = new EpochChain(CLUSTER.getEpoch());
  final MemoryDisk disk = new MemoryDisk();
  final ScriptedLog log = new ScriptedLog(CLUSTER.getEpoch(), disk);
  final BlockingQueue<VerifiedBundle> admittedBundles = new LinkedBlockingQueue<>();
  final BlockingQueue<CompletableFuture<Long>> allowanceQueries = new LinkedBlockingQueue<>();
  final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  final Semaphore replyRequests = new Semaphore(0);
  final BlockingQueue<Nonce> requestedNonces = new LinkedBlockingQueue<>();
  final AtomicInteger readCount = new AtomicInteger();
  final ManagedChannel channel;
  final EgressScheduler egress = EgressScheduler.create(ForkJoinPool.commonPool());

  /** Each task of the read executor takes a permit first, so draining them stalls the disk. */
  final Semaphore readPermits = new Semaphore(Integer.MAX_VALUE / 2);

  volatile Admission admission = new Admission.Accepted();
  volatile boolean isActive = true;

  private final ExecutorService readThreads = Executors.newCachedThreadPool();
  private final Deque<StateSummary> summaries = new ArrayDeque<>();
  private final BlockExecutor executor;
  private final LogService service;
  private final Server server;

  ApiFixture(ApiLimits limits) throws IOException {
    SegmentStore store = log.getStore();
    Genesis genesis = CLUSTER.getGenesis();
    executor =
        new BlockExecutor(genesis, 0, store, store, new SettlementLedger(genesis), summaries::add);
    service =
        new LogService(epochs, List::of, 0, this, store, store, this::executeRead, egress, limits);
    InetAddress loopback = InetAddress.getLoopbackAddress();
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress(loopback, 0))
            .directExecutor()
            .maxInboundMessageSize(LogService.MAX_REQUEST_BYTES)
            .addService(service)
            .build()
            .start();
    channel =
        NettyChannelBuilder.forAddress(new InetSocketAddress(loopback, server.getPort()))
            .usePlaintext()
            .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
            .maxInboundMessageSize(WireBytes.MAX_MESSAGE_BYTES)
            .build();
  }

  static ClientToken createToken(int member, int replica, long expiresAtMs) {
    return ClientToken.create(
        CLUSTER.getEpoch().getClusterId(),
        member,
        0,
        replica,
        expiresAtMs,
        LedgerCluster.getClientKey(member));
  }

  static <S extends AbstractStub<S>> S attachToken(S stub, Bytes token) {
    Metadata headers = new Metadata();
    headers.put(ClientToken.METADATA_KEY, token.toArray());
    return stub.withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
  }

  static <S extends AbstractStub<S>> S authenticateAs(int member, S stub) {
    return attachToken(stub, createToken(member, 0, Long.MAX_VALUE).toBytes());
  }

  static void assertFailsWith(Status.Code code, String cause, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            StatusRuntimeException.class, e -> assertThat(e.getStatus().getCode()).isEqualTo(code))
        .hasMessageContaining(cause);
  }

  SocketAddress getAddress() {
    return server.getListenSockets().getFirst();
  }

  LogGrpc.LogBlockingStub createBlockingStub(int member) {
    return authenticateAs(member, LogGrpc.newBlockingStub(channel));
  }

  LogGrpc.LogFutureStub createFutureStub(int member) {
    return authenticateAs(member, LogGrpc.newFutureStub(channel));
  }

  /** Commits and executes a block, which certifies the latest executed state. */
  CommittedBlock commitBlock(Bundle... bundles) {
    CommittedBlock block =
        log.commitBlock(List.of(bundles), summaries.peekLast(), /* hasCertificate= */ true);
    service.onCommitted(block);
    executor.executeNextBlock();
    if (executor.getCertifiedState() != null) {
      service.onCertified(executor.getCertifiedState());
    }
    return block;
  }

  /** Skips a first block with {@code bundle} by a snapshot, and commits an empty one above it. */
  void skipBundleBySnapshot(Bundle bundle) {
    ScriptedLog peer = new ScriptedLog(CLUSTER.getEpoch(), new MemoryDisk());
    Proposal skipped = peer.commitBlock(bundle).proposal();
    MerkleAccumulator accumulator = peer.getStore().readAccumulator(1);
    Map<StreamId, Long> nextSequences =
        Map.of(bundle.getStream(), bundle.computeHeader().getEndSequence());
    log.getStore()
        .appendSnapshot(
            new CertifiedSnapshot(
                skipped, List.of(), accumulator, accumulator, nextSequences, List.of()));
    CommittedBlock next = peer.commitBlock(List.of(), null, /* hasCertificate= */ true);
    log.getStore().appendCommit(next);
    service.onCommitted(next);
  }

  void saveBlock(CommittedBlock block) {
    service.onSaved(new SavedCheckpoint(block.getOrderCertificate(), List.of()));
  }

  void closeService() {
    service.close();
  }

  private void executeRead(Runnable task) {
    readCount.incrementAndGet();
    readThreads.execute(
        () -> {
          readPermits.acquireUninterruptibly();
          task.run();
        });
  }

  @Override
  public CompletableFuture<Admission> submit(VerifiedBundle bundle) {
    Admission answer = admission;
    admittedBundles.add(bundle);
    return CompletableFuture.completedFuture(answer);
  }

  @Override
  public CompletableFuture<Long> queryAllowance(int member) {
    CompletableFuture<Long> allowance = new CompletableFuture<>();
    allowanceQueries.add(allowance);
    return allowance;
  }

  @Override
  public CompletableFuture<Optional<String>> submitGovernance(GovernanceRecord record) {
    throw new AssertionError("the API has admitted " + record);
  }

  @Override
  public CompletableFuture<RecoveryReport> createRecoveryReport() {
    return new CompletableFuture<>();
  }

  @Override
  public void submitRecoveryPlan(RecoveryCertificate certificate) {
    throw new AssertionError("the API has admitted " + certificate);
  }

  @Override
  public void requestReplies() {
    replyRequests.release();
  }

  @Override
  public void requestNonceCommit(Nonce nonce) {
    requestedNonces.add(nonce);
  }

  @Override
  public ReplicaStatus getStatus() {
    return new ReplicaStatus(
        0,
        CLUSTER.getEpoch().getSeed(),
        null,
        0,
        isActive ? ReplicaLifecycle.VOTER : ReplicaLifecycle.SYNCING,
        true,
        null,
        false,
        null,
        null,
        new View(5, 2),
        3,
        List.of(1),
        List.of(77L),
        List.of(),
        List.of(),
        LogCondition.NORMAL,
        false,
        new LoadState(4096, 1, 0, 0, false, 0),
        Checkpoint.GENESIS,
        0,
        0,
        0,
        0,
        List.of(),
        null);
  }

  @Override
  public CompletableFuture<Optional<SiteSwitch>> prepareSiteSwitch() {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Optional<String>> submitMemberRecord(MemberRecord record) {
    throw new UnsupportedOperationException();
  }

  @Override
  public NodeIdentity getIdentity() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void reportFailure(Throwable cause) {
    failures.add(cause);
  }

  @Override
  public void close() {
    channel.shutdownNow();
    server.shutdownNow();
    service.close();
    readPermits.release(1000);
    readThreads.close();
    assertThat(failures).isEmpty();
  }
}
